// A delivery is *due* in a state if one thread alone can make it, or a violation, from each of the state's
// rests. No rest is then stuck, so none has to be made, and each hang is still met in the first state that
// has it.
//
// A thread is *bound* to deliver if each path from its place leads to a `deliver` by loads and local steps
// alone, and each loop on the way raises a count that does not wrap and that nothing else there sets. If one
// of those steps fails, that is a way out too. A delivery is *due* if a thread is bound, or if each step of
// some action delivers or binds a thread, and the action has a step in every quiet successor:
//
// - It is sure.
// - Or it waits for an *inevitable* notice. A commit is inevitable, and so is a word or notice that `rc` has
//   accepted, or whose queue pair has no time-out and no packets that can vanish.
// - Or it loads a word that has only plain writes, of which one is inevitable, and it passes after each that
//   can be the last.
//
// No pull tries an action after a step that is visible or explicit. An error can make an event of such a
// step, as when it drops the atomic that made device memory visible, and a quiet successor can then have it.
// A hang there is also one of the state behind that step, which is enough for a proof. Any other search takes
// no action's delivery for due in such a state, since it would meet the hang a level late.
//
// A state that is done, or has a timer, keeps its quiet successors. In one that gets none, the events are
// taken only if one of them might fail: an atomic on a type that does not wrap, a copy to a smaller type, or
// a late receive.
//
// Immutable.
#pragma once

#include <algorithm>
#include <vector>

#include "compiler/pull/pull_table.h"

namespace ringcheck::compiler {

class DueDeliveries {
 public:
  explicit DueDeliveries(const PullTable& table);

  // A thread is *bound* to deliver if it comes to a `deliver` without a wait, whatever its loads give.
  bool has_bound_thread(const uint64_t* state) const {
    return std::ranges::any_of(deliverers_, [&](const Deliverer& thread) {
      return thread.is_bound[thread.position.read(state)] != 0;
    });
  }
  bool delivers_or_binds(const uint64_t* state, const uint64_t* next) const {
    return delivered_.differ_in(state, next) || has_bound_thread(next);
  }

 private:
  struct Deliverer {
    Place position;
    std::vector<uint8_t> is_bound;  // By position.
  };

  std::vector<Deliverer> deliverers_;
  BitSet delivered_;
};

}  // namespace ringcheck::compiler
