#include "net/frame.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "base/error.h"

namespace ringcheck::net {

static_assert(std::endian::native == std::endian::little, "frames are little-endian");

FrameHeader frame_header(ByteView payload, uint64_t position) {
  const auto length = static_cast<uint32_t>(payload.size());
  const uint64_t checksum = XXH3_64bits_withSeed(payload.data(), payload.size(), position);
  FrameHeader header;
  std::memcpy(header.data(), &length, sizeof length);
  std::memcpy(header.data() + sizeof length, &checksum, sizeof checksum);
  return header;
}

// How long the frame at `start` is, as far as its bytes tell so far.
size_t FrameReader::frame_bytes(ByteView start) const {
  if (start.size() < kFrameHeaderBytes) return kFrameHeaderBytes;
  uint32_t length = 0;
  std::memcpy(&length, start.data(), sizeof length);
  if (length > limit_bytes_) {
    throw InputError(fmt::format("a frame of {} bytes, over the limit of {}", length, limit_bytes_));
  }
  return kFrameHeaderBytes + length;
}

ByteView FrameReader::checked_payload(ByteView frame) {
  const ByteView payload = frame.subspan(kFrameHeaderBytes);
  if (!std::ranges::equal(frame_header(payload, position_++), frame.first(kFrameHeaderBytes))) {
    throw InputError("a frame with a wrong checksum");
  }
  return payload;
}

void FrameReader::feed(ByteView bytes, const std::function<bool(ByteView)>& on_frame) {
  while (!bytes.empty()) {
    if (const size_t whole = partial_.empty() ? frame_bytes(bytes) : SIZE_MAX; whole <= bytes.size()) {
      if (!on_frame(checked_payload(bytes.first(whole)))) return;
      bytes = bytes.subspan(whole);
      continue;
    }
    const ByteView more = bytes.first(std::min(bytes.size(), frame_bytes(partial_) - partial_.size()));
    partial_.insert(partial_.end(), more.begin(), more.end());
    bytes = bytes.subspan(more.size());
    if (partial_.size() == frame_bytes(partial_)) {
      const Bytes frame = std::exchange(partial_, {});
      if (!on_frame(checked_payload(frame))) return;
    }
  }
}

}  // namespace ringcheck::net
