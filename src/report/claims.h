// What a variant states of its own intent, and so what a `safe` does and does not show. Thread-safe.
#pragma once

#include <string>
#include <vector>

#include "language/program.h"

namespace ringcheck {

// The sentences of a result's `claims`. There are none for a variant that neither gives up nor exempts.
std::vector<std::string> claims_of(const Program& program);

}  // namespace ringcheck
