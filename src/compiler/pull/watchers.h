// A proof leaves out the rests after a time-out if some thread is bound to find it, however many steps that
// takes and whatever they do to its rank. This adds to the argument of headway.h.
//
// A thread *watches* an end in a state if, once that end has timed out and the fabric is at rest, the thread
// has a run of its own that comes to a `poll` of the end, or to a true `failed` of it. That is
// worked out on the thread's code, from its scalars. The run picks its arms, and the values of an `any`. But
// each load and each other test may give any result, and no step on the way may be one that can wait for
// another thread or for a packet. A guard counts only if it holds.
//
// Let a rest after that time-out be stuck. The run takes no fault, so it stays in that hang, and the proof
// follows it. It ends in a stored state that leads to the hang by events, and is further on in one of these:
//
// - It has the time-out. Nothing undoes that, since the end is never reset, or else no time-out of its queue
//   pair is possible without a fault.
// - The hang has one completion fewer there that is `OK`. It gets no more while the end is in error. If the
//   proof defers that poll, the arm polls on to the error, which is the case above.
//
// Neither can happen for ever, so they can come before the ranks in the measure of headway.h.
//
// An `abort` or a false `assume` behind that step cannot cut the run short unseen: each is a loop head, so
// the state before it is stored and judged.
//
// It remembers what it works out, so its answers depend on the state alone. For one thread at a time.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "compiler/pull/pull_table.h"
#include "merge/dead/local_run.h"

namespace ringcheck::compiler {

using EndSet = uint64_t;  // The bit_of_end() each.
inline EndSet bit_of_end(EndId end) { return end < 63 ? uint64_t{2} << end : 0; }

class Watchers {
 public:
  explicit Watchers(const PullTable& table) : table_(table) {}

  // Those of `ends` that are watched. None may be in error, or be of `srd` or `ud`.
  EndSet among(EndSet ends, const uint64_t* state);

 private:
  // Where a thread's run has got to.
  struct Run {
    Pc pc = kNone;
    KnownScalars values;
    bool has_waited = false;  // It has begun a guard, which must hold.
    bool has_tried = false;   // And that guard is not empty. It then begins no other.
    EndSet found = 0;         // In error, by that guard.
  };

  EndSet watched_by(uint32_t id, const uint64_t* state);
  EndSet watched_from(Run run);
  EndSet after(Run run, Pc next, std::optional<int64_t> result);
  EndSet after_any(const Run& run);
  EndSet after_test(const Run& run);
  EndSet picked_by(const Run& run) const;

  const PullTable& table_;
  boost::unordered_flat_map<std::vector<int64_t>, EndSet> known_;  // By thread, position and scalars.
  std::vector<int64_t> key_;

  // Of the question in hand.
  const Thread* thread_ = nullptr;
  int instructions_left_ = 0;
};

}  // namespace ringcheck::compiler
