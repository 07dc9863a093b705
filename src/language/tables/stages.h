// Under `transport = srd`, each word and notice of a request goes its own way, through these stages.
#pragma once

#include <cstdint>

namespace ringcheck {

enum class PieceStage : uint8_t {
  kUnfetched,  // A write's word goes through these three. It keeps its value, since it can arrive again.
  kWord,
  kArrived,
  kRead,  // A read's word goes through these three, and is then done.
  kUnsampled,
  kResult,
  kNotice,  // A notice is then done, or refused for want of a receive.
  kDone,
  kRefused,
};

// What comes before a packet in the sequence numbers of its connection.
enum class Precursor : uint8_t {
  kNothing,  // Or nothing that is known.
  kGone,     // A packet of which no copy is kept.
  kCopy,     // The copy before it.
};

}  // namespace ringcheck
