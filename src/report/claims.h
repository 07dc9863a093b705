// What a variant states of its own intent, and so what a `safe` does and does not show. Thread-safe.
#pragma once

#include <string>
#include <vector>

#include "language/program.h"

namespace ringcheck {

// The sentences of a result's `claims`. There are none for a variant that neither gives up nor exempts.
// `reached` is the coverage of a `safe`, which survives no kind of fault that never fired. Null for other
// verdicts.
std::vector<std::string> claims_of(const Program& program, const std::vector<bool>* reached);

}  // namespace ringcheck
