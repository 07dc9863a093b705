// A depth-first search without faults, for a way from one state to progress.
//
// It takes one successor at a time, and a state's hash says which action is tried first. So no thread or arm
// is starved, and searches that meet in a state tend to go on alike. Its end depends on the arguments of
// begin() alone. For one thread at a time.
//
// Beside an avoidable end it remembers the states whose fair runs are all cut, and a first try stops at them.
// All that follows such a state is another, so no hang and no way is left out. The try knows of fewer aborts,
// so it can only find more hangs. And it has only the room that those states would leave. So
// where it finds no hang, nor would the whole search, and otherwise that search follows.
#pragma once

#include <deque>
#include <map>
#include <utility>
#include <vector>

#include "compiler/expander/answer_cache.h"
#include "compiler/expander/stepper.h"
#include "merge/hang_graph.h"
#include "merge/parts.h"

namespace ringcheck::compiler {

struct StateHash {
  explicit StateHash(std::span<const uint64_t> state);

  uint64_t rank;  // Puts states in an order that has nothing to do with their steps.
  uint64_t rest;
};

enum class Way : uint8_t {
  kUnfinished,
  kProgress,
  kNone,       // The state is stuck.
  kUndecided,  // A step passes a limit of the language, a cut is doubted, or a fair run may be hidden.
  kCut,        // Only of one step: a run goes no further, and that is no way by itself.
  kTooLarge,   // There are too many states.
  kHigher,     // It reached a state above its ceiling.
};

// What a way must bring about.
struct WayEnd {
  int64_t before = 0;  // A change from this value of Kernel::progress; or if it is kNothingOwed,
  uint32_t point = 0;  // this point.
};

// Readies the stepper for way_after().
inline WayEnd begin_way(Stepper& stepper, const Program& program, uint32_t goal, const uint64_t* root) {
  const uint32_t point = goal == kAnyGoal ? uint32_t{Points::kProgress} : program.goals[goal].point;
  stepper.coverage()[point] = stepper.coverage()[Points::kCountRaised] = 0;
  return {goal == kAnyGoal ? stepper.run(stepper.kernel->progress, root) : Kernel::kNothingOwed, point};
}

// What the step that gave `status` and `state` settles, or kUnfinished.
inline Way way_after(Stepper& stepper, int64_t status, const uint64_t* state, WayEnd end, bool has_cuts) {
  if ((status & kStatusMask) >= kOutOfRounds && (status & kStatusMask) < kFirstViolation) {
    return Way::kUndecided;
  }
  if (status == kCutShort) {
    return Way::kCut;
  }
  // Beside an avoidable end a hang can have steps that leave it, and one of those may raise a count.
  const bool is_raised = std::exchange(stepper.coverage()[Points::kCountRaised], 0) != 0;
  const bool progress =
      status != kTaken || (is_raised && !has_cuts) ||
      (end.before == Kernel::kNothingOwed ? stepper.coverage()[end.point] != 0
                                          : stepper.run(stepper.kernel->progress, state) != end.before);
  return progress ? Way::kProgress : is_raised ? Way::kCut : Way::kUnfinished;
}

// Whether the action loads an old value.
bool loads_old(const Program& program, const Action& action);

class WaySearch {
 public:
  // A search that would take more than this is too large.
  static constexpr size_t kMostBytes = size_t{128} << 20U;

  // What it does if the plan has cuts judged. With kJudge there can be no ceiling, and kProgress also stands
  // for a state from which every fair run comes to such an end. With kAvoid it looks only for real progress,
  // and without any it is undecided.
  enum class AtCuts : uint8_t { kJudge, kAvoid };

  WaySearch(Stepper& stepper, std::span<const Action> actions, const Plan& plan, AtCuts at_cuts);

  // Of the threads, only the team moves. It must last as long as this.
  void begin(std::span<const uint64_t> root, const Team& team, uint64_t ceiling,
             uint64_t most_states = UINT64_MAX);
  // Likewise with no ceiling, but it gives kUndecided if each way loads an old value.
  void begin_without_old_values(std::span<const uint64_t> root, const Team& team, uint64_t most_states);
  // Stops short once the stepper's work has reached `stop_work`.
  Way resume(uint64_t stop_work);

  size_t states() const { return states_; }
  std::span<const uint64_t> higher() const { return next_; }  // After kHigher.
  // Whether the search ended in kNone and saw the state, which is then stuck too.
  bool is_in_hang(std::span<const uint64_t> state);
  // Forgets the search, and frees what a long one took.
  void release();

 private:
  // A state of the path, and the step to try next.
  struct Frame {
    uint32_t state = 0;
    uint32_t action = 0;  // An index into its `order_`.
    uint32_t choice = 0;  // Past the action's first.
  };

  void aim(std::span<const uint64_t> root, const Team& team, uint64_t ceiling, uint64_t most_states);
  void start(std::span<const uint64_t> root);
  AnswerCache::Question question_of(std::span<const uint64_t> state, const StateHash& hash) const;
  Way conclude(Way way);
  void remember_all_cut();
  void begin_tries();
  size_t bytes_per_state() const;
  size_t bytes() const;
  Way take_next_step();
  const Instruction& first_step_of(const Action& action) const;
  Way way_by_cuts() const;
  HangGraph::Deed take_deed(const Action& action, uint32_t choice);
  Way enter(const StateHash& hash, const HangGraph::Deed& deed);
  bool ends_at_remembered(const StateHash& hash, HangGraph::Deed deed);
  bool list_actions(const uint64_t* state, const StateHash& hash);
  std::span<uint64_t> state_at(uint32_t index);
  uint32_t& slot_of(std::span<const uint64_t> state, const StateHash& hash);

  Stepper& stepper_;
  std::span<const Action> actions_;
  const Program& program_;
  bool has_cuts_;  // They are judged.
  bool avoids_cuts_;
  bool doubts_cuts_;
  // A hasty search leaves threads more old values than some of its runs have, so a way that loads one may not
  // be theirs.
  bool is_hasty_;
  bool doubts_old_values_ = false;
  HangGraph graph_;  // Only if cuts are judged. Its state 0 stands for all that are remembered.
  const Team* team_ = nullptr;
  uint64_t ceiling_ = 0;
  size_t most_states_ = 0;
  WayEnd end_;
  Way way_ = Way::kUnfinished;
  // Old values that are in doubt are left out at first. If there is no way without them, it starts again.
  enum class Old : uint8_t { kTrusted, kNotMet, kLeftOut, kTaken } old_ = Old::kTrusted;
  // A step that raises a count is a cut at first. If that leaves no way, it starts again and goes past them.
  enum class Raises : uint8_t { kNotMet, kCut, kPassed } raises_ = Raises::kNotMet;
  Way way_short_of_raises_ = Way::kUnfinished;
  bool is_all_cut_ = false;      // It ended in kProgress after it had seen every state.
  AnswerCache all_cut_;          // The states of earlier such searches, with their HangGraph::movers().
  size_t remembered_bytes_ = 0;  // What those searches took, since it was last empty.
  enum class Shortcuts : uint8_t { kBarred, kNotMet, kTaken } shortcuts_ = Shortcuts::kBarred;
  uint32_t team_number_ = 0;
  std::map<const Team*, uint32_t> team_numbers_;

  size_t states_ = 0;
  std::vector<std::vector<uint64_t>> chunks_;  // The states seen.
  std::vector<uint32_t> slots_;                // A hash table of their indices, plus 1.
  std::deque<Frame> path_;
  std::vector<uint32_t> order_;  // The actions of the path's last state.
  std::vector<uint64_t> next_;
  std::vector<uint32_t> served_;  // The goals that the step to it has served.
};

}  // namespace ringcheck::compiler
