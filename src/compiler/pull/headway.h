// Why a proof may leave a hang to a later state.
//
// An action is *sure* if its pull took it with no history and after each history, and none of those woke a
// thread or was cut. It then has a step in every quiet successor. No load of an old value is sure, nor a
// `reset`, `drained` or `quiet()`. A step makes *headway* in one of three ways:
//
// - It delivers, spends a fault, or finds an end in error that is never reset. Nothing undoes that.
// - It takes its thread from one *anchor* to another, and raises its *rank*. An anchor is a step that is
//   neither eager nor follows at once. A rank orders the thread's own states, by its counters and its place,
//   and ignores values that can be outrun. Only the thread's next action moves it from there.
// - It begins at no anchor. Each loop that could go on for ever has one.
//
// A state that is not done, and has no timer, gets no quiet successors if all the steps of a sure action make
// headway, or a thread waits in `settle`. Suppose that one of them is stuck, for some goal. The action is no
// fault there, so that goal stays out of reach, and a successor of the state leads by events to the same
// hang. Follow such steps, and those by which the fabric comes to rest. The latter move no thread whose rank
// has been raised. So the run ends, in a state that is judged. That also covers a quiet successor which has a
// step that was visible or explicit before an error, and which no pull tried: follow that step first.
//
// Likewise a time-out is left out of the way to quiet successors if a thread *heeds* it. That thread waits at
// an eager `poll` of the end, or has an action that begins with `poll`, `has_completion` or `failed` there,
// is taken after each history, and makes headway in each step that finds the end in error.
// awaited_events.cc builds on this.
//
// A step leaves each event pending, or pulls it. So an event that fails, or a fault that can fire, is met at
// the end of such a run too, and a proof does not look for them in a state that cannot become quiet. A bound
// that held up only the way to a quiet successor that was left out is not named. No history that the proof
// took waited there, so with more room the same steps are still all that it needs, and it is a proof there
// too. Under `srd` and `ud` it may then need fewer.
//
// Beside an avoidable end a hang can have steps that leave it. So there only a delivery is headway, which is
// itself a way out.
//
// Any order of a thread's states would be a sound rank; this one follows the thread's loops. Immutable.
#pragma once

#include <compare>
#include <vector>

#include "compiler/pull/pull_table.h"

namespace ringcheck::compiler {

class Headway {
 public:
  explicit Headway(const PullTable& table);

  // Both states must have had their dead values blanked.
  bool is_made(uint32_t thread, const uint64_t* state, const uint64_t* next) const {
    return for_good_.differ_in(state, next) || raises_rank(thread, state, next);
  }
  // Whether some thread's rank has risen, and each that was at an anchor is at one of no lower rank,
  // which no pulled step passes.
  bool raises_ranks(const uint64_t* state, const uint64_t* later) const;
  bool delivers(const uint64_t* state, const uint64_t* next) const {
    return delivered_.differ_in(state, next);
  }

 private:
  struct OfPosition {
    // Only a step that begins with the thread's own action moves it from here.
    bool is_anchor = false;
    // The `poll` of a shared queue, which a pulled step can take together with the test before it.
    bool may_be_passed = false;
    std::vector<Place> rank;  // The most significant first.
  };
  struct OfThread {
    Place position;
    std::vector<OfPosition> positions;
  };

  static OfThread describe(const PullTable& table, uint32_t thread, const std::vector<bool>& can_be_outrun);
  static std::strong_ordering compare(const OfPosition& from, const uint64_t* state, const OfPosition& to,
                                      const uint64_t* next);
  bool raises_rank(uint32_t thread, const uint64_t* state, const uint64_t* next) const;

  BitSet delivered_;
  BitSet for_good_;  // Each of these fields moves only one way.
  std::vector<OfThread> threads_;
};

}  // namespace ringcheck::compiler
