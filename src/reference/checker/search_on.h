// A fix that only makes a thread wait can block the old order of events and leave the bug. So the search goes
// on from where the old execution stopped. Thread-safe.
#pragma once

#include <cstdint>

#include "reference/trace/transplant.h"

namespace ringcheck {

inline constexpr uint64_t kSearchOnStates = 30'000;

// Searches `other` from the end of `tried.run`, with the faults that are left. A violation of any kind makes
// the result kViolates. To find none shows nothing.
void search_on(const Program& other, Transplant& tried, uint64_t max_states = kSearchOnStates);

}  // namespace ringcheck
