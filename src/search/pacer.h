// Decides when the group takes a checkpoint, copies one, or pauses to move partitions. These choices cost
// time, never an answer. Every member keeps a pacer, so that any can take over, but only the leader's orders
// are sent.
#pragma once

#include <cstdint>

#include "search/context.h"

namespace ringcheck::search {

class Pacer {
 public:
  explicit Pacer(Setting& setting);

  // The Order bits for this member's report.
  uint32_t orders() const;

  void closed_round(const RoundReport& all);
  void checkpoint_took(uint32_t orders, uint64_t spent_us);

 private:
  double losses_per_us() const;
  uint32_t log_orders() const;
  double snapshot_gap_us() const;
  bool wants_stream() const;
  bool wants_checkpoint(double gaps) const;
  bool wants_copy() const;
  bool wants_move() const;

  Setting& setting_;
  Context& context_;
  const SearchTuning& tuning_;

  RoundReport last_;
  uint64_t rounds_ = 0;
  bool paused_ = false;
  bool streamed_ = true;  // Every level since the last checkpoint.
  uint32_t first_memory_permille_ = 0;
  uint64_t started_us_;
  uint64_t now_us_;
  uint64_t checkpoint_us_;
  uint64_t load_us_ = 0;  // From the plan to the end of the first round.
  uint64_t checkpoint_cost_us_ = 0;
  uint64_t aged_us_;
  uint32_t copy_level_ = 0;  // Of the last copy that was ordered.

  uint64_t rate_us_;
  uint64_t rate_states_ = 0;
};

}  // namespace ringcheck::search
