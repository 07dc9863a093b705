// Holds the native search for starvation against the reference checker's, on literal steps. Thread-safe.
#pragma once

#include "cycles/starvation.h"

namespace ringcheck {

// Threads that contend for queues, locks and leases; or a variant of another generator that never ends, or
// must.
Variant contended_variant(uint64_t seed);

struct NativeComparison {
  std::optional<bool> starves;  // Nothing, if the variant is refused or too large.
  bool is_proved_by_moves = false;
  bool needs_reference = false;  // Small steps had a cycle, along which none was fair.
  std::string disagreement;
};

NativeComparison compare_native_cycles(const Variant& variant, uint64_t most_states);

}  // namespace ringcheck
