// The counted work of one attempt. It depends on the program alone, never on time or the machine.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/interruption.h"
#include "induction/logic/unproved.h"

namespace ringcheck::induction {

inline constexpr uint64_t kMostEffort = 5'000'000'000;  // Of a job's attempt: about a quarter of an hour.

// The unit is that of z3's `rlimit`. Other work is weighted to take about as long.
class Effort {
 public:
  explicit Effort(uint64_t budget, bool heeds_forecasts = false)
      : budget_(budget), limit_(budget), heeds_forecasts_(heeds_forecasts) {}

  // Forecasts a whole proof from what is known of its size so far. An attempt that runs out of effort has
  // wasted it all. So one whose forecast passes the budget ends at once, and any other may take what its
  // forecast could be off by. The factors are from journal/the-cost-of-an-attempt.md. Throws Unproved.
  void foresee(uint64_t controls, uint64_t moves, uint64_t features = 0) {
    if (!heeds_forecasts_) return;
    const uint64_t units = controls * (kEffortOfAMove * moves + kEffortOfAPair * features * features);
    if (units > budget_) throw Unproved(Obstacle::kEffort, "induction would need more than its budget");
    limit_ = std::max(limit_, std::min(kErrorOfForecasts * units, kMostEffort));
  }

  // Throws Unproved past the limit, and Interrupted.
  void spend(uint64_t units) {
    spent_ += units;
    if (spent_ > limit_) throw Unproved(Obstacle::kEffort, "induction used up its budget");
    Interruptible::end_if_stopped();
  }
  uint64_t spent() const { return spent_; }

 private:
  static constexpr uint64_t kEffortOfAMove = 800;  // These two are in each control.
  static constexpr uint64_t kEffortOfAPair = 80;
  static constexpr uint64_t kErrorOfForecasts = 5;

  uint64_t budget_;
  uint64_t limit_;
  bool heeds_forecasts_;
  uint64_t spent_ = 0;
};

}  // namespace ringcheck::induction
