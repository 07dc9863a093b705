#include "search/links/frame.h"

#include <bit>
#include <cstring>

namespace ringcheck::search {
namespace {

static_assert(std::endian::native == std::endian::little && sizeof(FrameHeader) == 48);

constexpr uint64_t kProtocolVersion = 7;  // Raise it with any change to the messages.

uint64_t frame_checksum(std::string_view frame, uint64_t job, MemberId from, MemberId to) {
  return checksum(frame.substr(sizeof(uint64_t)), job ^ from ^ std::rotl(to * 0x9e3779b97f4a7c15, 29));
}

}  // namespace

uint64_t job_of(std::string_view identity) { return checksum(identity, kProtocolVersion); }

FrameHeader header_of(std::string_view frame) {
  FrameHeader header;
  std::memcpy(&header, frame.data(), sizeof header);
  return header;
}

Message Framer::seal(MemberId to, FrameHeader header, std::string frame) const {
  std::memcpy(frame.data(), &header, sizeof header);
  header.checksum = frame_checksum(frame, job, self, to);
  std::memcpy(frame.data(), &header.checksum, sizeof header.checksum);
  return std::make_shared<const std::string>(std::move(frame));
}

Message Framer::refuse(MemberId to, const FrameHeader& probe, bool has_left) const {
  return seal(to, {.term = probe.term,
                   .count = probe.count,
                   .kind = has_left ? FrameKind::kGone : FrameKind::kBehind,
                   .lane = probe.lane});
}

std::optional<FrameHeader> Framer::open(MemberId from, std::string_view frame) const {
  if (frame.size() < sizeof(FrameHeader) || frame.size() > kMaxMessageBytes) {
    return std::nullopt;
  }
  const FrameHeader header = header_of(frame);
  if (header.checksum != frame_checksum(frame, job, from, self) || header.kind > FrameKind::kGone ||
      header.lane > Lane::kPieces) {
    return std::nullopt;
  }
  return header;
}

}  // namespace ringcheck::search
