// Holds the translation to counters against the reference checker, one run of literal steps at a time.
//
// Transactions and lazy errors reorder steps, so single steps cannot be compared. Instead it searches for a
// run of the counter system in which each thread takes the same steps with the same results. If the literal
// run ends in a violation, that run must enable a hazard. Otherwise it must end with the same memory and
// deliveries, and with `quiet`, `done` and each thread's Wait true where the literal state says so. A hazard
// excuses the rest, since there is no proof beside one. Each state on the way must satisfy all that is
// `known`.
#pragma once

#include <string>

#include "induction/mapping/literal_run.h"
#include "induction/translation/translate.h"

namespace ringcheck::induction {

struct MappedRun {
  enum Kind : uint8_t {
    kWhole,      // With its last state.
    kSteps,      // Its steps alone, since it ends within a transaction.
    kViolation,  // To a hazard.
    kExcused,    // To a hazard, though it has no violation.
    kUndecided,  // The search was too large.
    kLost,
    kKinds,
  };
  Kind kind = kLost;
  std::string account;  // Of one that is lost.
};

// The program's length must be fixed.
MappedRun map_run(const Translation& translation, const LiteralRun& run);

}  // namespace ringcheck::induction
