// What the counters say of a quiet state, where the fabric has nothing left to do.
//
// A proof that there is no hang needs to know what is sure to happen, and the rules only say what can. In a
// quiet state little is left open: each request is placed and has its completion, unless its end is in error
// or a notice waits for a receive. An error that no thread has found is *hidden*, and is left to the solver.
#pragma once

#include <optional>

#include "induction/translation/rule.h"

namespace ringcheck::induction {

// It holds in every quiet state.
Formula quiet_formula(const Counters& counters);

// An end that is in error in a quiet state has nothing in flight or in its peer's placement queue, and its
// later posts send nothing. So no more of its log is ever placed, even while its error stays hidden.
std::vector<Term> frozen_terms(const Counters& counters);

// For a test: the ways in which it can go in a quiet state. They change no variable.
std::optional<Alternatives> quiet_rule_of(const Counters& counters, const Action& action);
// For a `poll` or a `recv`: it holds in every quiet state in which that waits.
Formula may_wait_when_quiet(const Counters& counters, const Action& action);

// These hold in any state.

// A signaled request is not polled, and no error completion has been.
Formula awaits_signaled(const Counters& counters, EndId end);
Formula has_placed_notice(const Counters& counters, EndId sender);
// The send queue may still be full once the fabric has done all that it can.
Formula may_stay_full(const Counters& counters, EndId end, Formula may_be_down);

}  // namespace ringcheck::induction
