// The points of its flow that a thread may pass again and again, in a run that has no fault and delivers
// nothing. The plan must outlive it. Not thread-safe.
#pragma once

#include <functional>

#include "merge/dead/thread_flow.h"
#include "merge/plan.h"

namespace ringcheck {

class RecurringPoints {
 public:
  // Whether the run can go from a point to the next. It may only ever become stricter.
  using Allows = std::function<bool(uint32_t point, uint32_t next)>;

  RecurringPoints(const Plan& plan, uint32_t thread);

  // `is_fed` says of each end whether posts on it may recur. Gives false if it took out no point.
  bool narrow(const std::vector<bool>& is_fed, const Allows& allows = {});
  void add_fed_ends(std::vector<bool>& is_fed) const;

  const ThreadFlow& flow() const { return flow_; }
  bool recurs(uint32_t point) const { return recurs_[point]; }

  template <typename Visit>
  void for_each(const Visit& visit) const {
    for (uint32_t point = 0; point < recurs_.size(); ++point) {
      if (recurs_[point]) visit(point, flow_.instruction(point));
    }
  }

  bool any_of(const auto& test) const {
    bool found = false;
    for_each([&](uint32_t point, const Instruction& at) { found = found || test(point, at); });
    return found;
  }

 private:
  bool is_possible(uint32_t point, uint32_t next) const;
  // Takes out the points that lie on no cycle, and gives the set of each.
  std::vector<uint32_t> keep_cycles(const Allows& allows);

  const Plan& plan_;
  ThreadFlow flow_;
  std::vector<bool> recurs_;
};

// Narrows all threads, by `narrow(thread, is_fed)`, until that takes out no more or has cost enough.
void narrow_together(const std::vector<RecurringPoints>& threads, uint32_t ends,
                     const std::function<bool(uint32_t, const std::vector<bool>&)>& narrow);

}  // namespace ringcheck
