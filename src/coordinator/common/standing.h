// What the start gate (gate/gate.h) notes on a member's disk.
#pragma once

#include <compare>
#include <cstdint>

#include "coordinator/common/history.h"

namespace ringcheck::coordinator {

inline constexpr int kNoMember = -1;

// The defaults stand for a disk without notes: theirs is damaged, or a release up to 0.3.0 ran on it last.
struct Standing {
  int64_t round_ms = 0;    // Names the last round that started this disk, or found it running.
  int64_t cold_ms = 0;     // The time of the last cold round. Job ids go on from there.
  int64_t asked_ms = 0;    // When the operator asked for the last restore.
  int keeper = kNoMember;  // The peer that may hold a receipt for this disk.
  bool benched = true;     // A cold round has stopped it, and counts on it to stay down.
  bool behind = false;     // It came empty, or as a copy or an old image, and has not caught up since.
  bool outlived = false;   // A worker or a client has seen more of the job log than any disk holds.
  int64_t moved_ms = 0;    // This very disk was started as one of three copies, in a move that began then.
  LogPosition missed{};    // With `outlived`: the entry that was seen.

  // A disk without notes cannot show that it is no copy.
  bool is_in_doubt() const { return behind || round_ms == 0; }

  auto operator<=>(const Standing&) const = default;
};

}  // namespace ringcheck::coordinator
