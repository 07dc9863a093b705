// Random variants that mostly keep to what induction translates, so that each of its rules meets each other.
// The same seed always gives the same variant.
#pragma once

#include "language/program.h"

namespace ringcheck::induction {

// Threads of a few random statements. Many hang.
Variant random_statements(uint64_t seed);

// A litmus test with its lines or settings changed.
Variant mutant_of_litmus_test(uint64_t seed);

// An example that induction proves, with its lines or settings changed, and long enough to have counters.
Variant mutant_of_ring(uint64_t seed);

}  // namespace ringcheck::induction
