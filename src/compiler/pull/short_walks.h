// A proof's walk need not go on to a delivery. It can end once it has made headway.
//
// That is the argument of sure steps (headway.h), with a walk for the step. Suppose that the
// rest of a stored state is stuck. A walk takes no fault, so the state in which the fabric next comes to rest
// is stuck too. The proof follows the walk's run, and meets that hang in a later stored state, or behind
// further steps that make headway. Now let the walk have raised some thread's rank, and have left each thread
// that stood at an anchor at one of no lower rank. No run can do that for ever, so some rest that is stuck
// has no such walk. Its walk fails, and it is judged in full.
//
// The proof must stop where the walk does. So no thread may end at a step that a pulled step can take
// together with the one before: one that follows at once, which is no anchor, or the `poll` of a shared
// queue.
//
// A proof does not follow a poll that it defers, so a walk that has taken a polling arm goes on to its end.
// Beside an avoidable end a hang can have steps that leave it, so there each walk does. For one thread at a
// time.
#pragma once

#include "compiler/expander/rest_judge.h"
#include "compiler/pull/headway.h"

namespace ringcheck::compiler {

class ShortWalks final : public WalkEnd {
 public:
  static bool apply_to(const Plan& plan) {
    return plan.reductions.applies(Reduction::kSureSteps) && plan.cuts != Cuts::kJudged;
  }

  explicit ShortWalks(const PullTable& table);

  bool survives(uint32_t action) const override { return is_polling_arm_[action] == 0; }
  bool is_reached(const uint64_t* rest, const uint64_t* here) const override {
    return headway_.raises_ranks(rest, here);
  }

 private:
  Headway headway_;
  std::vector<uint8_t> is_polling_arm_;  // By action.
};

}  // namespace ringcheck::compiler
