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

// How a stale packet's sequence number stands to the one that its responder expects, under `reuse = same`.
enum class StaleFit : uint8_t {
  kPossible,
  kDue,     // It follows the packet that the responder took last.
  kEarly,   // Until the responder accepts some other packet, or resets.
  kPassed,  // Until the responder resets.
};

// What joins such a packet to the stale one before it.
enum class StaleBond : uint8_t {
  kNothing,
  kConnection,
  kImmediate,  // It is that word's `imm`.
};

}  // namespace ringcheck
