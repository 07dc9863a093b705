// All that knows of z3: a stack of assertions, and queries whose work is counted by z3's `rlimit`.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "induction/logic/effort.h"
#include "induction/logic/term.h"

namespace ringcheck::induction {

class Z3Stack {
 public:
  // The length's bound always holds.
  Z3Stack(Term length, Effort& effort);
  ~Z3Stack();

  void push(Formula formula);
  void keep(size_t depth);  // Pops any that are deeper.

  // Nothing if the formula cannot hold with the stack, and else the values of the terms where it does. Throws
  // Unproved if z3 cannot tell, and what Effort does.
  std::optional<std::vector<int64_t>> solve(Formula formula, const std::function<std::vector<Term>()>& terms);

  uint64_t queries() const;

 private:
  class Context;
  std::unique_ptr<Context> context_;
};

}  // namespace ringcheck::induction
