// Which of the rules for failed requests an end has. Thread-safe.
#pragma once

#include <algorithm>

#include "language/program.h"

namespace ringcheck {

inline bool can_die(const Program& program, EndId end) {
  return program.nic_failures > 0 && !program.queue_pair_of(end).reliable;
}

// Whether its requests can go on once its adapter has died, as after a `close`. None outlives a crash.
inline bool outlives_death(const Program& program, EndId end) {
  return can_die(program, end) && !program.old.death_stops_requests &&
         !(program.old.death_ends_service && program.queue_pair_of(end).has_pieces());
}

// Whether its responder keeps the accepted reads that the end no longer waits for. All that such an orphan
// can do is to put the responder in error, so it is kept only where that could show.
inline bool leaves_orphans(const Program& program, EndId end) {
  const auto an_instruction = [&](EndId on, const auto& test) {
    return std::ranges::any_of(program.threads, [&](const Thread& thread) {
      return std::ranges::any_of(thread.code, [&](const Instruction& at) {
        return test(at) && std::ranges::count(at.pick.ids, on) != 0;
      });
    });
  };
  const auto reads_a_region = [](const Instruction& at) {
    return at.code == Code::kPost && is_sampled(at.post.verb) && at.post.region != kNone;
  };
  const auto shows_error = [](const Instruction& at) {
    return at.code == Code::kPost || at.code == Code::kFailed || at.code == Code::kDrained;
  };
  return !program.old.errors_end_reads && an_instruction(end, reads_a_region) &&
         an_instruction(peer_of(end), shows_error);
}

// The orphans of a direction are a set of regions, or just this once one of them has a wrong key.
inline constexpr int64_t kWrongOrphan = 1;
constexpr int64_t orphan_in(uint32_t region) { return int64_t{2} << std::min(region, 61U); }

}  // namespace ringcheck
