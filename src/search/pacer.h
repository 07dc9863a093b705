// Decides when the group pauses to move partitions. That costs time, never an answer. Every member keeps a
// pacer, so that any can take over, but only the leader's orders are sent.
#pragma once

#include <cstdint>

#include "search/context.h"

namespace ringcheck::search {

class Pacer {
 public:
  explicit Pacer(Setting& setting);

  // The Order bits for this member's report. A pause would waste a snapshot that is being copied.
  uint32_t orders(bool copying_snapshot) const;

  void closed_round(const RoundReport& all);

 private:
  bool wants_move() const;

  Setting& setting_;
  Context& context_;
  const SearchTuning& tuning_;

  RoundReport last_;
  uint64_t rounds_ = 0;
  bool paused_ = false;
  uint32_t first_memory_permille_ = 0;
  uint64_t started_us_;
  uint64_t now_us_;
  uint64_t load_us_ = 0;  // From the plan to the end of the first round.
  uint64_t aged_us_;

  uint64_t rate_us_;
  uint64_t rate_states_ = 0;
};

}  // namespace ringcheck::search
