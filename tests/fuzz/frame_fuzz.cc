// What a node reads from a socket: frames, the handshake inside them, and the scheduler's messages.
#include "base/error.h"
#include "fuzz/target.h"
#include "net/handshake.h"
#include "scheduler/protocol.h"

namespace ringcheck {
namespace {

std::string text_of(net::ByteView bytes) { return {bytes.begin(), bytes.end()}; }

template <typename Parse>
void may_refuse(Parse parse) {
  try {
    parse();
  } catch (const InputError&) {
    return;
  }
}

// Whatever decodes must encode to bytes that are a fixed point.
template <typename Decode>
void check_round_trip(net::ByteView payload, Decode decode) {
  net::Bytes bytes;
  may_refuse([&] { bytes = fleet::encode(decode(payload)); });
  ensure(bytes.empty() || fleet::encode(decode(bytes)) == bytes, "a message changed on its way");
}

void read_payload(net::ByteView payload) {
  check_round_trip(payload, fleet::decode_from_worker);
  check_round_trip(payload, fleet::decode_to_worker);
  net::Handshake handshake(net::Handshake::Role::kListener, "secret", {"build", 1});
  may_refuse([&] {
    handshake.receive(payload);
    handshake.receive(payload.last(32));
  });
  ensure(!handshake.done(), "a stranger got in");
}

std::vector<std::string> frames_in(net::ByteView stream, size_t piece) {
  net::FrameReader reader(1000);
  std::vector<std::string> frames;
  may_refuse([&] {
    for (size_t at = 0; at < stream.size(); at += piece) {
      reader.feed(stream.subspan(at, std::min(piece, stream.size() - at)), [&](net::ByteView frame) {
        frames.push_back(text_of(frame));
        return true;
      });
    }
  });
  return frames;
}

}  // namespace

std::vector<std::string> fuzz_seeds() {
  using namespace fleet;
  const Report report{3, {{.job = 1, .identity = "id", .status = {.suspects = {4}, .released = {5}}}}, {6}};
  const JobSpec job{1, "ada", {{{"a.ring", "text"}}, {{"N", "4"}}}, 9, 9};
  const Group group{{1, 2, {2}, {3}}, {{2, 7, "a:1"}, {3, 8, "b:1"}}};
  std::vector<std::string> seeds = {""};
  for (const net::Bytes& payload :
       {encode(Hello{1, "w", "w:1", 2, 3, {4}, report}), encode(report),
        encode(Finished{1, "id", {"{}", "t"}}), encode(Start{std::make_shared<JobSpec>(job), 2}),
        encode(Assign{1, std::make_shared<Group>(group)}),
        net::Handshake(net::Handshake::Role::kDialer, "", {"build", 2}).hello()}) {
    std::string seed = text_of(payload);
    if (seed.starts_with("ringchk1")) seed.replace(8, 32, 32, 'n');  // Its nonce is random.
    const net::Bytes fixed(seed.begin(), seed.end());
    seeds[0] += text_of(net::frame_header(fixed, seeds.size() - 1)) + seed;
    seeds.push_back(seed);
  }
  return seeds;
}

}  // namespace ringcheck

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  using namespace ringcheck;
  const net::ByteView bytes(data, size);
  read_payload(bytes);
  ensure(frames_in(bytes, 7) == frames_in(bytes, size + 1), "frames depend on how the stream was cut");
  return 0;
}
