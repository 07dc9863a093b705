// A program's types and expressions, as terms.
//
// A length of `any` is a symbol with no upper bound, which the front end has kept in each type and constant
// that depends on it. Terms have no bound, whereas the program's arithmetic wraps at 64 bits. So a value
// beyond 2^61 is an alarm, wherever the types allow one.
//
// A cell whose type is 0..m - 1, for an m by which the program reduces what it stores, is kept *unwrapped*:
// its symbol holds any number with the right remainder. That is exact, and turns a cursor into a counter.
#pragma once

#include <functional>
#include <set>

#include "induction/translation/command.h"

namespace ringcheck::induction {

// An expression is not linear, though it might be if its variables were constants.
struct NotLinear {
  ExprId expr = kNone;
  std::string what;
};

class Values {
 public:
  explicit Values(const Program& program);

  const Program& program() const { return program_; }
  Term length() const { return length_; }

  // Of a word's type, or of one that a kFit checks.
  Term high(const Type& type) const;
  Formula misfits(Term value, const Type& type) const;
  Term messages(const Stream& stream) const;

  static bool has_at_most(const Type& type, int64_t values);
  // Such a word or variable is part of the control.
  static bool is_small(const Type& type) { return has_at_most(type, 5); }
  int64_t modulus(const Type& type) const;  // 0, unless such a cell is unwrapped.

  std::string at(Location where) const;  // " at FILE:LINE".

  // The value of element `index` of a variable or an array.
  using Reader = std::function<Term(const Expr& cell, Term index)>;

  // Adds an alarm to the command for each way in which the expression can fail. Throws NotLinear.
  Term term_of(ExprId id, const Reader& read, Command& command) const;

 private:
  class Evaluation;

  const Program& program_;
  Term length_;
  std::set<int64_t> moduli_;
  std::set<int64_t> counts_;
};

}  // namespace ringcheck::induction
