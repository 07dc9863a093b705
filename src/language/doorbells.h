// On EFA, posting a receive ends in a write to the adapter, which nothing waits for. Until the adapter has
// seen it, a notice can miss that receive. The bus keeps only that adapter's own work behind the write, so
// this can show only on a host with another adapter. docs/fabric/srd-and-ud.md has the rules.
#pragma once

#include <algorithm>
#include <bit>
#include <vector>

#include "language/program.h"

namespace ringcheck {

// The index in Program::doorbells of the end's receives, or kNone.
inline uint32_t doorbell_at(const Program& program, EndId end) {
  const auto found = std::ranges::find_if(program.doorbells, [&](const Doorbell& doorbell) {
    return std::ranges::count(doorbell.ends, end) != 0;
  });
  return found == program.doorbells.end() ? kNone : found - program.doorbells.begin();
}

// Whether a late receive of the end can stay unseen where a prompt one would have been seen.
inline bool late_receives_stay_unseen(const Program& program, EndId end) {
  const uint32_t doorbell = doorbell_at(program, end);
  return doorbell != kNone && program.doorbells[doorbell].is_seen_out_of_turn;
}

// Whether the end is on the doorbell's adapter.
inline bool is_behind(const Program& program, const Doorbell& doorbell, EndId end) {
  return std::ranges::any_of(doorbell.ends, [&](EndId own) { return same_adapter(program, own, end); });
}
inline bool is_behind_a_doorbell(const Program& program, EndId end) {
  return std::ranges::any_of(program.doorbells,
                             [&](const Doorbell& doorbell) { return is_behind(program, doorbell, end); });
}

// Whether the queue pair can be EFA's, and drops a notice that finds no receive.
inline bool drops_missed_notices(const QueuePair& pair) { return pair.has_pieces() && pair.rnr_fails; }

// Whether a notice of this end can miss a receive that is posted.
inline bool can_outrun_doorbell(const Program& program, EndId requester) {
  const uint32_t doorbell = doorbell_at(program, peer_of(requester));
  return doorbell != kNone && drops_missed_notices(program.queue_pair_of(requester)) &&
         !is_behind(program, program.doorbells[doorbell], requester);
}

// A request carries, for each doorbell of its adapter, the count of the unseen receives that were posted
// before it. So do its packets and pieces. The counts lie side by side in one number.
struct UnseenField {
  uint32_t doorbell = 0;
  uint32_t shift = 0;
  uint32_t bits = 0;
  int64_t mask() const { return (int64_t{1} << bits) - 1; }
};
inline constexpr uint32_t kMostUnseenBits = 63;

inline std::vector<UnseenField> unseen_fields(const Program& program, EndId end) {
  std::vector<UnseenField> fields;
  for (uint32_t doorbell = 0, shift = 0; doorbell < program.doorbells.size(); ++doorbell) {
    if (is_behind(program, program.doorbells[doorbell], end)) {
      const uint32_t bits = std::bit_width(program.doorbells[doorbell].receives);
      fields.push_back({doorbell, shift, bits});
      shift += bits;
    }
  }
  return fields;
}

inline uint32_t unseen_bits(const Program& program, EndId end) {
  const std::vector<UnseenField> fields = unseen_fields(program, end);
  return fields.empty() ? 0 : fields.back().shift + fields.back().bits;
}

}  // namespace ringcheck
