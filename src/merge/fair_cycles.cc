// Eager steps keep a fair cycle unless threads compete for a queue. Take a fair run, and move each eager step
// up. The run takes it anyway, since it stays enabled. No word changes at another moment, so all loads give
// what they gave. What remains is that a duty may now be due for longer, or a try of a guard no longer fail:
//
// - A queue of the fabric that keeps getting work sooner is bounded and never reset, so it keeps moving too.
// - A thread that keeps passing guards does all its duties by that, and its failed tries can be left out.
// - Any other thread at last stops posting and receiving. If nobody else uses its queues, they come to rest,
//   so from then on no step that it could wait for or test has been moved.
//
// Where another thread keeps such a queue busy, eager steps can keep it from ever being empty, and hide that
// a thread always comes at the wrong moment. Pulled steps do the same to words, so they never apply.
#include <map>

#include "merge/reductions.h"

namespace ringcheck {

bool gaps::has_contested_queue(const Program& program) {
  std::map<std::pair<EndId, bool>, const Thread*> users;  // By end, and whether it is as a receiver.
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      if (at.code == Code::kReset || is_on_events(at.code)) return true;
      if (!is_on_end(at.code)) continue;
      const bool receives = at.code == Code::kRecv || at.code == Code::kHasNotice;
      for (const EndId end : at.pick.ids) {
        if (users.try_emplace({end, receives}, &thread).first->second != &thread) return true;
      }
    }
  }
  return !program.pools.empty();
}

Reductions keeping_fair_cycles(const Program& program, Reductions asked) {
  for (const Reduction reduction : kReductions) {
    const ReductionRow& row = kReductions[reduction];
    if ((row.preserves & Preserved::kFairCycles) == 0 ||
        (row.loses_cycles != nullptr && row.loses_cycles(program)))
      asked = asked.without(reduction);
  }
  return asked;
}

Reductions for_moves(Reductions asked) {
  Reductions kept{.switched_off = asked.switched_off,
                  .waived = kHopeful.waived,
                  .widths = asked.widths,
                  .for_cycles = true};
  for (const Reduction reduction : kReductions) {
    if ((kReductions[reduction].preserves & Preserved::kMoves) == 0) kept = kept.without(reduction);
  }
  return kept;
}

Reductions for_duties(Reductions asked) {
  return Reductions{.switched_off = asked.switched_off, .widths = asked.widths, .for_cycles = true}.without(
      Reduction::kEagerSteps);
}

}  // namespace ringcheck
