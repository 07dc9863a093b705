// The header of every message between members.
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "search/common/encoding.h"
#include "search/environment.h"

namespace ringcheck::search {

// An assignment's term, then a count kept by the leader that it names.
struct Epoch {
  uint64_t term = 0;
  uint32_t count = 0;

  auto operator<=>(const Epoch&) const = default;
};

// Each lane has its own order and credits, so that none waits behind another.
enum class Lane : uint8_t { kControl, kLevels, kLoans, kPieces };
inline constexpr size_t kLanes = 4;

enum class FrameKind : uint8_t {
  kData,
  kFragment,  // Data that the next frame continues.
  kCredit,
  kProbe,   // `sequence` is how many frames have been sent.
  kAnswer,  // Echoes a probe's `sequence`.
  kBehind,  // Answers a probe of an epoch that the member has not entered,
  kGone,    // or has left behind.
};

struct FrameHeader {
  uint64_t checksum = 0;  // Of all that follows, with the job, the sender and the receiver.
  uint64_t term = 0;
  uint32_t count = 0;
  FrameKind kind = FrameKind::kData;
  Lane lane = Lane::kControl;
  uint16_t unused = 0;
  uint64_t sequence = 0;
  // Of the frames that go the other way: how many have arrived without a gap, and how many have been used.
  uint64_t received = 0;
  uint64_t consumed = 0;

  Epoch epoch() const { return {term, count}; }
};

// The hash by which frames and logs name a job.
uint64_t job_of(std::string_view identity);

// Stamps and checks the frames of one member of one job.
struct Framer {
  uint64_t job = 0;
  MemberId self = 0;

  // `frame` begins with room for the header.
  Message seal(MemberId to, FrameHeader header,
               std::string frame = std::string(sizeof(FrameHeader), 0)) const;
  // The answer to a probe of an epoch that this member has left behind, or else has not entered.
  Message refuse(MemberId to, const FrameHeader& probe, bool has_left) const;
  // Nothing if the frame is damaged, or was meant for another job, build or member.
  std::optional<FrameHeader> open(MemberId from, std::string_view frame) const;
};

FrameHeader header_of(std::string_view frame);

}  // namespace ringcheck::search
