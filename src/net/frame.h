// Frames on a byte stream: a 4-byte length, an 8-byte checksum, then the payload. The checksum's seed
// includes the frame's position in the stream, so a frame that was dropped, repeated or moved fails it too.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace ringcheck::net {

using Bytes = std::vector<uint8_t>;
using ByteView = std::span<const uint8_t>;

inline constexpr size_t kFrameHeaderBytes = 12;
using FrameHeader = std::array<uint8_t, kFrameHeaderBytes>;

// `position` counts the stream's frames from 0.
FrameHeader frame_header(ByteView payload, uint64_t position);

// Cuts a stream into frames. It copies only a frame that straddles two calls, and its memory grows with the
// bytes that have arrived, not with the length that a header claims. Not thread-safe.
class FrameReader {
 public:
  explicit FrameReader(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // Applies from the next frame on, also when called from `on_frame`.
  void set_limit(size_t limit_bytes) { limit_bytes_ = limit_bytes; }

  // Calls `on_frame` with each payload that these bytes complete, until it returns false. A payload lasts
  // for that call. Throws InputError on a frame that is too long or corrupt; the stream is then useless.
  void feed(ByteView bytes, const std::function<bool(ByteView)>& on_frame);

 private:
  size_t frame_bytes(ByteView start) const;
  ByteView checked_payload(ByteView frame);

  size_t limit_bytes_;
  uint64_t position_ = 0;
  Bytes partial_;
};

}  // namespace ringcheck::net
