// What a System's guards and moves mean, as formulas. The search for an invariant and its check both use
// these.
#pragma once

#include <functional>

#include "induction/check/invariant.h"
#include "induction/logic/solver.h"
#include "induction/logic/substitution.h"
#include "induction/logic/system.h"

namespace ringcheck::induction {

Formula has_control(std::span<const Term> splits, const Control& control);

// All that may be assumed of a state with that control.
Formula state_with(const System& system, const std::vector<Term>& splits, const Control& control,
                   const Facts& facts);

// It follows if the guard is enabled in a state of which the facts hold, with the inputs that enable it.
Formula enabled(const System& system, const Facts& facts, const Guard& guard);

// Whether the solver's definitions alone show that the guard is not enabled.
bool is_plainly_disabled(Solver& solver, const Guard& guard);

// Throws Unproved if one may be enabled in the state that the solver assumes.
void rule_out_hazards(Solver& solver, const System& system, const Facts& facts);

// Turns a formula on the state after the move into one on the state before it.
Substitution effect_of(const Move& move);

// Calls `visit` for each control that the state after an effect can have, while the solver assumes that it
// has.
void for_each_control(Solver& solver, const std::vector<Term>& splits, const Substitution& effect,
                      const std::function<void(const Control&)>& visit);

// Some records of a view, in the state after a move or at the start.
struct RecordCase {
  uint32_t view = 0;
  Formula premise;
  Substitution effect;  // It also gives the fields.
};

// Every record is of one of these, or else it keeps its facts for sure. `is_shared` is by view: all controls
// have the same facts of it.
std::vector<RecordCase> records_after(const System& system, const Facts& facts, const Move& move,
                                      const std::vector<bool>& is_shared);
std::vector<RecordCase> records_at_start(const System& system);

Substitution initial_state(const System& system);

}  // namespace ringcheck::induction
