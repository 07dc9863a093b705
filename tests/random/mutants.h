// Real protocols with small changes. The same dice or seed always give the same variant. Thread-safe.
#pragma once

#include <random>

#include "language/program.h"

namespace ringcheck {

// With up to two lines edited, and up to three settings of the fabric changed. It may not be valid.
Variant mutated(Variant variant, std::mt19937_64& dice);

// A valid mutant of a protocol of the coupled night, at a size that literal steps can mostly search.
Variant mutant_of_protocol(uint64_t seed);

// Likewise of a ring of bench/outsider.
Variant mutant_of_outsider(uint64_t seed);

// Likewise of a litmus test on which a reduction once lost a run. Such a variant needs so much at once that a
// random one is seldom near it.
Variant mutant_of_trigger(uint64_t seed);

}  // namespace ringcheck
