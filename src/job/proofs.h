// Each large search that a round asks for is first tried as a proof, which can only show `safe`. This says
// which try is due. docs/design/methods.md has the rules. Not thread-safe.
#pragma once

#include "base/reach.h"
#include "compiler/marks/weighing.h"
#include "job/search.h"
#include "job/widths.h"

namespace ringcheck {

// A search of no more states than this is by levels alone, unless a level is wider than `widest_level`.
inline constexpr uint64_t kStatesBeforeProof = 50'000;

struct ProofOptions {
  uint64_t states_before = kStatesBeforeProof;
  uint32_t switched_off = 0;  // As in Reductions.
  uint64_t least_limit_for_any_order = 2'000'000;
  uint64_t states_before_trace = 100'000;  // After a violation among fewer, levels are sure to be quick.
  uint64_t widest_level = 2'000;  // An opening that has a wider one would hardly ever end within its states.
};

struct Proofs {
  enum Try : uint8_t {
    kBold,     // With every reduction.
    kCareful,  // Without those that over-approximate.
    kLevels,   // No proof is left to try.
  };

  Reach opening;  // Of the search by levels that showed the job to be large. It is empty before that.
  Try due = kBold;
  bool in_order = false;  // That try is to tell what an alarm was. A careful one also gives its trace.
  WeighedMarks marks;
  std::optional<std::string> weighed;  // The name of the search that `marks` is of.

  // Makes the search the opening one, or the proof that is due.
  void shape(Search& search, const Widths& widths, const ProofOptions& options) const;

  // Takes an outcome that the plan reads. The next search has all its tries.
  void take(const Search& search, const SearchOutcome& outcome, const Widths& widths,
            const ProofOptions& options);

  // Takes the outcome of the proof that is due, and moves on to the next try, unless the plan may read it as
  // it would that of a search by levels.
  bool moves_on(const Search& proof, const SearchOutcome& outcome);
  void heed_alarm(const Search& proof, const SearchOutcome& alarm);
};

// In no order, that is whatever is no proof.
bool has_alarm(const Search& proof, const SearchOutcome& outcome);

}  // namespace ringcheck
