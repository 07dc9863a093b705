// An event loop can poll at any time, so each number of unpolled completions would be a state. A *polling
// arm* of a `choose` tests and polls one send queue and, given `OK`, only sets variables, as in `acked += 1`.
// Its poll commutes with all that other threads and the fabric do, if the queue is the thread's alone and has
// no shared completion queue, owned words, `srd` or `ud`, the thread keeps no old values, and there is no
// avoidable end.
//
// The arm's polls are *deferred* in a state if each that the queue could give also commutes with the other
// arms. To tell, each other arm is run without the poll and after it, with every step free to give any
// result:
//
// - The two must run the same instructions with the same operands, but for setting the polling arm's
//   variables. No guard, step or assertion can tell whether the poll was taken.
// - The two must only post on that queue or test its room, and never lack room without the polls. Nothing
//   waits for a poll, or sees a completion.
// - The two must be made equal by the poll, if they come back. The poll can be taken after the arm.
//
// An arm that fails this only behind its guard does no harm while it has no step, since the polls cannot give
// it one. The poll itself must not fail, wrap or leave the loop, and may close its own guard only if no
// request is left that could give an error. It must take the same branches each time, since only the first is
// tried for coverage. The test knows no variable of another polling arm, so it holds however many of that
// arm's polls are deferred.
//
// A deferred poll is left pending like an event, and the arm's only step is to pull a time-out and poll up to
// its error. Once the polls no longer commute, or an error is in the queue, each is a step again. So every
// state is a stored state followed by events and deferred polls. A hang is judged without them: a way out
// that they did not commute with would make them steps.
//
// It remembers what polling_arm.h works out, so its answers depend on the state alone. For one thread at a
// time.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <map>

#include "compiler/pull/polling_arm.h"
#include "compiler/pull/pull_table.h"

namespace ringcheck::compiler {

inline constexpr uint32_t kMostDeferredPolls = 128;  // Of one end.

class DeferredPolls {
 public:
  explicit DeferredPolls(const PullTable& table);

  bool has_arm(uint32_t action) const { return arm_of_[action] != kNone; }
  // The end whose polls are deferred, or kNone if the next one is a step as usual. `stepping` has the actions
  // of threads that may give a step in the state.
  EndId end_of(uint32_t action, const uint64_t* state, std::span<const uint32_t> stepping);

 private:
  // The values of an arm's key, side by side.
  using Key = uint64_t;

  struct Poll {
    uint32_t path = kNone;  // Its number. kNone if it cannot wait.
    uint32_t most_room = 0;
    ArmSet clashing = 0;
    Key after = 0;
    EndId end_after = kNone;
  };

  struct Field {
    uint32_t variable = 0;
    uint32_t shift = 0;
    uint32_t bits = 0;
    int64_t low = 0;
    const Column* column = nullptr;
  };

  struct Arm {
    PollingArm code;
    std::vector<Field> fields;
    boost::unordered_flat_map<Key, EndId> ends;
    boost::unordered_flat_map<std::pair<Key, int64_t>, Poll> polls;
  };

  KnownScalars values_of(const Arm& arm, Key key) const;
  Poll poll_of(Arm& arm, Key key, int64_t id);

  const PullTable& table_;
  std::vector<Arm> arms_;
  std::vector<uint32_t> arm_of_;  // By action.
  std::map<std::vector<Pc>, uint32_t> paths_;
  std::vector<int64_t> ids_;
};

}  // namespace ringcheck::compiler
