// The values of a word, or of an end's notices, that their only reader will never tell apart again. Once a
// cursor is at 5, a test for a greater one treats 0 to 5 alike, now and from then on.
//
// Two values are alike where the thread takes one if it then runs the same instructions, and is left with the
// same live variables. They are in one class at a point if they are alike wherever it can take one from
// there.
#pragma once

#include <functional>

#include "merge/dead/lookup.h"

namespace ringcheck {

// A run of words, or the notices that an end receives.
struct ValueSource {
  uint32_t array = kNone;
  uint32_t element = 0;
  EndId end = kNone;
  Type values;
  uint32_t words = 1;
};

struct ValueClasses {
  ValueSource source;
  // For each way to divide the values and each value, the least of its class. Both count from the lowest
  // value.
  std::vector<std::vector<uint16_t>> leaders;
  std::vector<Lookup> lookups;  // By pc: which of those holds.
};

bool takes_from(const Program& program, const Instruction& at, const ValueSource& source);

// The variables that decide what the thread makes of values from the sources.
std::vector<ExprId> compared_with(const Program& program, const Thread& thread,
                                  std::span<const ValueSource> sources);

using IsDead = std::function<bool(uint32_t point, uint32_t variable)>;

// Nothing if no two values are ever in one class, or if finding out would take long, which sets
// `passed_budget`.
std::optional<ValueClasses> find_value_classes(const Program& program, const Liveness& liveness,
                                               uint32_t thread, const ThreadFlow& flow, const IsDead& is_dead,
                                               const ValueSource& source, bool& passed_budget);

}  // namespace ringcheck
