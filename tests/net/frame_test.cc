#include "net/frame.h"

#include <gtest/gtest.h>

#include "base/error.h"
#include "net/address.h"
#include "net/handshake.h"

namespace ringcheck::net {
namespace {

Bytes stream_of(const std::vector<Bytes>& payloads) {
  Bytes stream;
  for (size_t i = 0; i < payloads.size(); ++i) {
    for (const uint8_t byte : frame_header(payloads[i], i)) stream.push_back(byte);
    for (const uint8_t byte : payloads[i]) stream.push_back(byte);
  }
  return stream;
}

std::vector<Bytes> read_in_pieces(ByteView stream, size_t piece) {
  FrameReader reader(100);
  std::vector<Bytes> frames;
  for (size_t at = 0; at < stream.size(); at += piece) {
    reader.feed(stream.subspan(at, std::min(piece, stream.size() - at)), [&](ByteView frame) {
      frames.emplace_back(frame.begin(), frame.end());
      return true;
    });
  }
  return frames;
}

TEST(Frames, ArriveWholeHoweverTheStreamIsCut) {
  const std::vector<Bytes> payloads = {{1, 2, 3}, {}, Bytes(100, 7), {9}};
  const Bytes stream = stream_of(payloads);
  for (size_t piece = 1; piece <= stream.size(); ++piece) EXPECT_EQ(read_in_pieces(stream, piece), payloads);
}

TEST(Frames, EveryFlippedBitIsCaught) {
  const Bytes stream = stream_of({{1, 2, 3}, Bytes(100, 7)});
  for (size_t bit = 0; bit < 8 * (kFrameHeaderBytes + 3); ++bit) {
    Bytes damaged = stream;
    damaged[bit / 8] ^= 1 << bit % 8;
    EXPECT_THROW(read_in_pieces(damaged, 5), InputError) << bit;
  }
}

TEST(Frames, ALongFrameIsRefusedByItsHeader) {
  EXPECT_THROW(read_in_pieces(frame_header(Bytes(101), 0), 1), InputError);
}

TEST(Frames, ARepeatedFrameIsRefused) {
  Bytes stream = stream_of({{1}});
  for (const uint8_t byte : stream_of({{1}})) stream.push_back(byte);
  EXPECT_THROW(read_in_pieces(stream, 64), InputError);
}

TEST(Handshake, ARecordedOrReflectedProofIsRefused) {
  Handshake dialer(Handshake::Role::kDialer, "secret", {"build", 1});
  Handshake listener(Handshake::Role::kListener, "secret", {"build", 2});
  EXPECT_FALSE(listener.receive(dialer.hello()));
  const Bytes proof = dialer.receive(listener.hello()).value();
  EXPECT_TRUE(listener.receive(proof));
  EXPECT_TRUE(listener.done());
  EXPECT_THROW(dialer.receive(proof), InputError);

  Handshake later(Handshake::Role::kListener, "secret", {"build", 2});
  later.receive(dialer.hello());
  EXPECT_THROW(later.receive(proof), InputError);
}

TEST(Address, ReadsNamesAndBothKindsOfNumber) {
  for (const char* text : {"host7:7420", "127.0.0.1:1", "[::1]:65535"})
    EXPECT_EQ(parse_address(text).text(), text);
  for (const char* text : {"", "host7", ":1", "host7:", "host7:65536", "host7:1x", "::1:5"}) {
    EXPECT_THROW(parse_address(text), InputError) << text;
  }
}

}  // namespace
}  // namespace ringcheck::net
