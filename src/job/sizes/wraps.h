// Finds out whether a job's wide counters survive their wrap, which its own runs are seldom long enough to
// show. Its work is counted, so it depends on the variant alone. Thread-safe.
#pragma once

#include "report/smaller_sizes.h"

namespace ringcheck {

struct JobVerdict;

// With neither of the first two, they survive it.
struct WrapTry {
  std::optional<SmallerViolation> violation;
  std::string undecided;            // Why, as a clause.
  bool is_worth_repeating = false;  // After a `safe`, with more states and its own sizes.

  bool is_safe() const { return !violation && undecided.empty(); }
};

// Whether some use of its counters may feel their wrap. It takes milliseconds.
bool owes_try_of_wrap(const Program& job);

// Each copy may have so many states.
WrapTry try_wraps(const Program& job, uint64_t max_states, bool is_last);

// Whether the runs of that `safe` have themselves shown what the try has left open.
bool has_own_wraps(const JobVerdict& safe, const WrapTry& tried);

}  // namespace ringcheck
