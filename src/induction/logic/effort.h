// The counted work of one attempt. It depends on the program alone, never on time or the machine.
#pragma once

#include <cstdint>

#include "base/interruption.h"
#include "induction/logic/unproved.h"

namespace ringcheck::induction {

// The unit is that of z3's `rlimit`. Other work is weighted to take about as long.
class Effort {
 public:
  explicit Effort(uint64_t limit) : limit_(limit) {}

  // Throws Unproved past the limit, and Interrupted.
  void spend(uint64_t units) {
    spent_ += units;
    if (spent_ > limit_) throw Unproved(Obstacle::kEffort, "induction used up its budget");
    Interruptible::end_if_stopped();
  }
  uint64_t spent() const { return spent_; }

 private:
  uint64_t limit_;
  uint64_t spent_ = 0;
};

}  // namespace ringcheck::induction
