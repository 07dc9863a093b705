// One thread's code as a graph of its steps, with no knowledge of the fabric or of other threads.
//
// A *spot* is a step, with a value for each live variable that has few. The other variables are symbols or
// rings. An edge holds the local instructions from one step to the next, on one way through their branches.
#pragma once

#include <vector>

#include "induction/logic/effort.h"
#include "induction/translation/own_rings.h"
#include "merge/liveness.h"

namespace ringcheck::induction {

// A word, or the first of a span.
struct Address {
  uint32_t array = kNone;
  Term index;
};

// A step with its operands, which read the thread's variables.
struct Action {
  const Instruction* at = nullptr;  // At the thread's start, a kJump.
  uint32_t thread = 0;
  uint32_t picked = kNone;  // Its end or stream.
  Address word;             // Instruction::word, or Post::remote.
  Address local;
  Term value;
  Term last;
  std::vector<Term> values;
  Term notice;
  Term id;
  Term key;
  bool signaled = false;
  bool takes_id = false;  // A poll, whose thread may read the id.
};

// The ends at which a `poll` or `has_completion` looks.
inline std::vector<EndId> polled_ends(const Action& action) {
  return action.at->pick.completion_queue == kNone ? std::vector{action.picked} : action.at->pick.ids;
}

// The symbols in which a step's rule leaves what the step gives.
struct Results {
  Term value = symbol("result");
  Term id = symbol("result.id");
  Term which = symbol("result.which");
};

struct Edge {
  Command command;
  uint32_t to = kNone;  // None, if it surely meets an alarm.
  bool retries = false;
  std::set<uint32_t> goals;  // Of its `progress` statements.
};

// An arm of a `choose`, or else a step for one of the ends that it can pick.
struct Branch {
  Command before;
  Action action;
  std::vector<Edge> edges;
};

struct Spot {
  const Instruction* at = nullptr;  // A step, a kAwait or a kEnd. At the thread's start, a kJump.
  std::vector<Term> live;           // Of the variables that are symbols.
  std::vector<Branch> branches;
};

// The start comes first. Throws Unproved.
std::vector<Spot> flow_of(const Values& values, const Liveness& liveness, const Results& results,
                          const OwnRings& rings, uint32_t thread, Effort& effort);

}  // namespace ringcheck::induction
