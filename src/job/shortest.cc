#include "job/shortest.h"

namespace ringcheck {

Violated::Doubt doubt_of(uint64_t depth, const LeftOpen& open) {
  if (open.levels) return Violated::kNotSearchedFor;
  if (open.undecided_depth < depth) return Violated::kUndecidedHang;
  if (depth > 0 && open.runs) return Violated::kLeftOutRuns;
  if (depth > 0 && open.bounds) return Violated::kDefaultBound;
  return Violated::kNoDoubt;
}

void judge_depths(JobVerdict& verdict, const LeftOpen& open) {
  for (Violated& violation : verdict.violations) violation.doubt = doubt_of(violation.depth, open);
}

}  // namespace ringcheck
