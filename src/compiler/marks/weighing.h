// A marked array has no dead values, which can multiply the states by more than marks divide them. This
// finds out before a proof. Nothing rests on it but time, and its work is counted. Thread-safe.
#pragma once

#include "compiler/compile.h"

namespace ringcheck {

struct WeighedMarks {
  uint64_t unmarked = 0;  // As in Reductions: the arrays on which no load would leave a mark anyway.
  bool lose = false;      // Even then, the first levels have far fewer states without them.
  std::optional<compiler::Scouted> scouted;

  void apply_to(CompileOptions& proof) const;
};

// Marks must apply under `proof`.
WeighedMarks weigh_marks(const Program& program, Reductions proof);

}  // namespace ringcheck
