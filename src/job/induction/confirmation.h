// The prover is a third copy of the fabric, so its proof stands only if the other two agree where they can:
// the ordinary searches prove a copy with smaller sizes, and random runs at the job's own meet no violation.
// Those searches also decide the lengths below least_length(), of which an invariant says nothing. They give
// the proof its coverage. The work is counted. It is an errand.
#pragma once

#include "report/verdict.h"

namespace ringcheck {

struct Confirmed {
  Induction induction;    // With what this has added, or with why it does not stand.
  SearchOutcome outcome;  // It has only coverage.
  std::optional<LengthFacts> length;
};

// `proof` has the smaller sizes.
Confirmed confirm_induction(const Program& job, Induction proof);

}  // namespace ringcheck
