#pragma once

#include <cstdint>

#include "language/program.h"

namespace ringcheck {

// Only an `abort` is left, beside threads whose loops may or may not end.
Variant random_quitters(uint64_t seed);
// Whether there is a way out depends on which of some racing writes lands last.
Variant random_last_writes(uint64_t seed);

}  // namespace ringcheck
