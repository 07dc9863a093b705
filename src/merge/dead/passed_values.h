// The values that a rising cursor has passed for good. A consumer that waits for `flag[rail] > taken` can
// never again tell apart those up to `taken`.
//
// Unlike value_classes.h, this needs no flow and no fixed index, and its cost is linear in the number of
// values.
#pragma once

#include "merge/dead/value_classes.h"

namespace ringcheck {

struct Plan;

struct PassedValues {
  static constexpr uint64_t kMostValues = 1 << 14;

  ValueSource source;
  uint32_t thread = 0;
  uint32_t cursor = 0;  // A scalar of that thread.
  // By pc: the scalar that says how far the cursor has come, or kNone. A dead one says that it is at its
  // highest.
  std::vector<uint32_t> floors;
  // For each value, from the lowest: the one that stands for it, once the cursor has come so far.
  std::vector<int64_t> leaders;
  std::vector<int64_t> passed_at;
};

// Only that thread may read the source. Nothing if no cursor passes any value.
std::optional<PassedValues> find_passed_values(const Plan& plan, uint32_t thread, const ValueSource& source);

}  // namespace ringcheck
