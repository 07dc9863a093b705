// The searches that decide one program at the bounds that it has. A Round stands at one of them, and all that
// it knows of the earlier ones is its note. Immutable, and so thread-safe.
#pragma once

#include <string>
#include <variant>

#include "base/reach.h"
#include "job/errands.h"
#include "job/search.h"

namespace ringcheck {

class Round {
 public:
  virtual ~Round() = default;

  const Search& due() const { return due_; }

  struct GoesOn {
    std::string note;             // For the next search.
    Reach whole;                  // If that search is of a part: all that is known of the whole.
    bool explains_alarm = false;  // It is likely to meet a violation, so no proof is tried first.
  };
  struct Ends {
    JobVerdict verdict;
    bool speaks_for_larger = true;  // One search of the program with a larger bound can clear that bound.
    bool maybe_stuck = false;       // It has no proof, only because some form may or may not be stuck.
  };
  using Step = std::variant<GoesOn, Ends>;
  // Takes the outcome of the search that is due, which has a violation only as an alarm.
  virtual Step next(const SearchOutcome& outcome, const Errands& errands) const = 0;

  // Turns a verdict on the search that is due, which is not `safe`, into one on the round's program.
  virtual JobVerdict for_round(JobVerdict verdict) const = 0;

 protected:
  Search due_;
};

// What a search says by itself. Where hardware has runs that the model lacks, a `safe` is withheld.
JobVerdict verdict_of(std::shared_ptr<const Program> program, SearchOutcome outcome);

}  // namespace ringcheck
