// For the tools that measure one proof, without the plan that would lead a job to it.
#pragma once

#include "compiler/compile.h"
#include "compiler/marks/weighing.h"
#include "merge/plan.h"

namespace ringcheck {

// Those of a job's first proof, or if `is_careful`, of the one that follows a false alarm.
inline Reductions proof_reductions(const Program& program, bool is_careful) {
  Reductions reductions = for_proof(kHasty);
  if (!Plan(program, reductions).reductions.applies(Reduction::kMarks))
    return is_careful ? careful(reductions) : reductions;
  const WeighedMarks marks = weigh_marks(program, reductions);
  reductions.unmarked = marks.unmarked;
  return is_careful || marks.lose ? careful(reductions) : reductions;
}

}  // namespace ringcheck
