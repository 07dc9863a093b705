// What the start gate (gate/gate.h) notes on a member's disk.
#pragma once

#include <compare>
#include <cstdint>

namespace ringcheck::coordinator {

inline constexpr int kNoMember = -1;

// The defaults stand for a disk without notes: theirs is damaged, or a release up to 0.3.0 ran on it last.
struct Standing {
  int64_t round_ms = 0;       // Names the last round that started this disk, or found it running.
  int64_t cold_ms = 0;        // The time of the last cold round. Job ids go on from there.
  int64_t asked_ms = 0;       // When the operator asked for the last restore.
  int keeper = kNoMember;     // The peer that may hold a receipt for this disk.
  bool benched = true;        // A cold round has stopped it, and counts on it to stay down.
  bool behind = false;        // It came empty, or as a copy or an old image, and has not caught up since.
  bool all_noted = false;     // All three disks have had a `round_ms`, so one without has gone back in time.
  bool notes_erased = false;  // Unless it is the same disk, on which an earlier release has run since.
  int64_t moved_ms = 0;       // This very disk was started as one of three copies, in a move that began then.

  // A disk that started with a proof from 0.3.0 has noted none.
  bool shares_round_with(const Standing& other) const { return round_ms != 0 && round_ms == other.round_ms; }

  // `all_had_notes` is whether any of the three disks says `all_noted`.
  bool is_in_doubt(bool all_had_notes) const {
    return behind || (all_had_notes && round_ms == 0 && !notes_erased);
  }

  auto operator<=>(const Standing&) const = default;
};

}  // namespace ringcheck::coordinator
