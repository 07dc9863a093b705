// A variant may state a depth of 1,024 and use 20 places. So the queues of such a variant get bits only for
// the entries that seeded runs have needed, and a search that outgrows those is repeated with more. A width
// changes no step (compiler/layout/storage.h), so no choice here can change a verdict. Not thread-safe.
#pragma once

#include "job/errands.h"

namespace ringcheck {

struct Widths {
  // Comes last in making a search, since it adds a stop point.
  void shape(Search& search) const;

  // Comes before an outcome is read. If it gives true, the outcome is void, and the same search is due again.
  bool must_repeat(const Search& search, const SearchOutcome& outcome, const Errands& errands);

  bool is_guess_for(const Search& search) const;  // It has deep queues, which no runs have measured.
  void measure(const Search& search, uint64_t expected_states, const Errands& errands);

  // The most that a send queue is likely to hold. A deep one counts only once it has outgrown its first
  // width.
  uint32_t likely_depth(const Program& program) const;

  std::optional<QueueWidths> chosen;  // Once runs have measured the queues.
  uint32_t doublings = 0;             // Of all widths, on top of that, by proofs in no order.
};

}  // namespace ringcheck
