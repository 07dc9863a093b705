// The searches that decide one program at the bounds that it has. A Round stands at one of them, and all that
// it knows of the earlier ones is its note. Immutable, and so thread-safe.
#pragma once

#include <memory>
#include <string>

#include "base/reach.h"
#include "job/child_process.h"
#include "job/default_bounds.h"
#include "report/result.h"
#include "search/outcome.h"

namespace ringcheck {

// How a job is searched.
struct ChainOptions {
  SearchLimits limits;
  bool exhaustive = false;    // It is not split into parts.
  bool as_written = false;    // Nor are its default bounds raised.
  bool every_step = false;    // No search is hasty.
  bool second_search = true;  // A `safe` must survive search_literally().
};

struct DueSearch {
  std::shared_ptr<const Program> program;
  uint32_t part = kNone;    // As in compile_job().
  uint32_t refinement = 0;  // As in CompileOptions.
  SearchLimits limits;      // With no `traces`, a violation is none of the job's.
  std::string name;         // As "MESSAGES=5". It is empty for the program itself.
  Bounds raised;            // For this search alone.
};

class Round {
 public:
  virtual ~Round() = default;

  const DueSearch& due() const { return due_; }

  struct Ending {
    Result result;
    std::string next;  // The note for the next search. Unless this is empty, there is no result yet.
    std::string next_if_too_large;  // If that search does not fit, the note for one that still may, if any.
    Reach whole;                    // If that search is of a part: all that is known of the whole.
    bool speaks_for_larger = true;  // One search of the program with a larger bound can clear that bound.
    bool maybe_stuck = false;       // It has no proof, only because some form may or may not be stuck.
    Needs needs;                    // Of the searches of other programs, which `result` does not show.
  };
  // Takes the outcome of the search that is due. Throws as finish_job() does.
  virtual Ending finish(const SearchOutcome& outcome, double seconds, const ChildControl& control) const = 0;

  // Turns a result for the search that is due, which is not `safe`, into one for the round's program.
  virtual Result for_round(Result result) const { return result; }

 protected:
  DueSearch due_;
};

}  // namespace ringcheck
