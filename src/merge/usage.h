// Who does what to each end, array and stream: the facts from which the merges are derived. They come from
// the rows of language/tables alone. A step whose row declares nothing counts as doing everything,
// everywhere.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "language/program.h"

namespace ringcheck {

using ThreadSet = std::set<uint32_t>;

inline bool has_other(const ThreadSet& threads, uint32_t thread) {
  return threads.size() > (threads.contains(thread) ? 1U : 0U);
}

// The rows of some steps of one thread on one end, joined.
struct EndUse {
  Guards waits_for = 0;
  Guards tests = 0;
  Guards two_way = 0;  // The tests that can act on a false result, rather than only wait for a true one.
  Guards depends = 0;  // Those, and the room that a post needs if it is not to overflow.
  Guards enables = 0;
  Guards disables = 0;
};
EndUse use_of(const Program& program, Code code, EndId end, bool only_waits);

struct EndUsage {
  std::vector<const Post*> posts;   // They point into the program.
  std::map<uint32_t, EndUse> uses;  // By thread.
  bool ids_read = false;

  ThreadSet threads(Guards EndUse::* column, Guards any_of) const;
  ThreadSet posters() const { return threads(&EndUse::enables, of(StepKind::kTransmit)); }
  ThreadSet settlers() const { return threads(&EndUse::disables, of(Condition::kSettled)); }
  ThreadSet senders() const;  // The threads that can tell what the send queue holds.
  ThreadSet resetters() const { return threads(&EndUse::disables, of(Condition::kInError)); }
  bool resets() const { return !resetters().empty(); }
  bool posts_keys() const;
  bool posts_revocations() const;
  bool posts_any(bool (*kind)(Verb)) const;
  bool posts_notices() const;
  bool lends_array(uint32_t array) const;
};

struct ArrayUsage {
  ThreadSet storers;
  bool fabric_writes = false;  // By a placement, a result or an undeclared step; or it is a crash mark.
  bool read = false;           // By a load, the fabric or a property.

  bool changes_under(uint32_t thread) const { return fabric_writes || has_other(storers, thread); }
};

struct Usage {
  std::vector<EndUsage> ends;
  std::vector<ArrayUsage> arrays;
  std::vector<ThreadSet> deliverers;  // For each stream.
  // By thread and pc: a test that is the first step of its guard, and makes the guard fail if it is false.
  // Such a test only waits, so it can tell that something has happened but never that it has not.
  std::vector<std::vector<bool>> waits;
  // By thread: it matters that the fabric can be quiet just before the thread sets it going. The plan adds
  // those that pause for an avoidable end.
  std::vector<bool> may_pause;
  bool shows_contests = false;  // See show_contests().

  bool resets_either_end(EndId end) const { return ends[end].resets() || ends[peer_of(end)].resets(); }
};

Usage find_usage(const Program& program);

// An end is *contested* if two threads use its send queue or its notices, or if it or its peer is reset. A
// fair run can leave a thread waiting there for ever, if it always comes at the wrong moment. So this makes
// each wait on such an end count as a two-way test, and the plan then keeps those moments.
void show_contests(const Program& program, Usage& usage);

// The ends on which it matters to `ownership` whether this step comes before or after another thread's.
std::vector<EndId> contested_loans(const Program& program, const Usage& usage,
                                   const Instruction& instruction);

// Whether the step can add to a shared completion queue, take from one or test one.
bool uses_completion_queue(const Program& program, const Instruction& instruction);

// Whether the ends of a shared completion queue can hold more completions than it does. False for kNone.
bool can_overrun(const Program& program, uint32_t queue);

inline bool tries_guard(const Instruction& at) { return at.in_guard || at.code == Code::kChoose; }

// The steps that can come next from `pc`, which may be one itself, without a retry. With `in_guard`, only
// within the guard that `pc` is part of.
std::vector<Pc> next_steps(const Thread& thread, Pc pc, bool in_guard);
// By pc: whether it is a step that can come after another of its guard.
std::vector<bool> later_steps_of_guards(const Thread& thread);
// The steps that a merged step from `pc` can start with, after any `choose` has picked `arm`.
std::vector<Pc> first_steps(const Thread& thread, Pc pc, uint32_t arm);

}  // namespace ringcheck
