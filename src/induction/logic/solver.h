// Decides formulas with z3, under assumptions that come and go in nested scopes.
//
// An assumed equation that gives the value of a symbol is kept as its definition, and z3 never sees that
// symbol. Nor is z3 asked about a goal that, by the definitions, is among the assumptions.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "induction/logic/effort.h"
#include "induction/logic/substitution.h"

namespace ringcheck::induction {

// Every member function may throw what Effort does, and Unproved if z3 cannot decide.
class Solver {
 public:
  using Values = std::vector<int64_t>;

  // `length` is the only symbol that may have a bound of its own.
  Solver(Term length, Effort& effort);
  ~Solver();

  // Assumes the formula for as long as it lives.
  class Assumption {
   public:
    Assumption(Solver& solver, Formula formula);
    ~Assumption();
    Assumption(const Assumption&) = delete;
    Assumption& operator=(const Assumption&) = delete;

   private:
    Solver& solver_;
  };

  // An equal one, by the definitions alone.
  Term simplified(Term term);
  Formula simplified(Formula formula);

  // Nothing if the goal follows. Otherwise, the values of the terms in a case where it is false. The effect
  // applies to both.
  std::optional<Values> refute(Formula goal, std::span<const Term> terms = {},
                               const Substitution& effect = {});
  bool proves(Formula goal) { return !refute(goal); }

  uint64_t queries() const;

 private:
  class Scopes;
  std::unique_ptr<Scopes> scopes_;
};

}  // namespace ringcheck::induction
