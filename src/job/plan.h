// Which search of a job comes next, and at last its verdict. Both depend on the variant, the options and the
// outcomes so far, and on nothing else, so `check` and the workers agree. A JobPlan stands at one search, and
// all that it knows of the earlier ones is its note. job/rules/table.cc has the rules. Immutable, and so
// thread-safe.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "job/stage.h"

namespace ringcheck {

struct ReferenceResult;  // reference/checker/checker.h

namespace rules {
struct Turn;
}

using PlanNote = std::vector<uint8_t>;  // It is empty for the first search.

struct NextSearch {
  PlanNote note;
  Reach whole;  // If that search says nothing of the job's depth: how far the job has got.
  std::optional<JobVerdict> early;  // A violation that stands, to be shown while the job goes on.
  // For JobPlan::after().
  std::shared_ptr<const Stage> stage;
  std::optional<JobVerdict> chosen;
};

class JobPlan {
 public:
  // A note of another build counts as empty.
  JobPlan(const std::shared_ptr<const Program>& job, const PlanOptions& options, const PlanNote& note = {});
  JobPlan after(const NextSearch& next) const;

  // If is_alone(), it is an empty one, for whoever must have a search to host.
  const Search& due() const { return due_; }
  // Which search that is and why, as "part 2 of 3, since independent parts are proved one by one".
  std::string purpose() const;
  std::string name() const;  // One word for its kind.
  const std::optional<Survey>& survey() const { return stage_->facts.survey; }
  uint64_t expected_states() const;  // Of that search, or 0 if nothing tells.
  // What is worth telling while the job goes on, as paragraphs.
  std::vector<std::string> news() const;
  bool is_hunt() const { return stage_->facts.hunt.has_value(); }  // That search has only random runs.
  bool has_random_runs() const;                                    // Beside it.
  bool is_try() const { return stage_->facts.is_in_try(); }        // The job can do without it.
  bool has_violation() const { return stage_->facts.kept.has_value(); }
  // Whether search_alone() is due, in place of a search on the fast engine.
  bool is_alone() const { return !stage_->facts.alone.empty(); }

  // Each throws as the errands do. Those of next() are short. It takes the outcome of the search that is due.
  using Step = std::variant<NextSearch, JobVerdict>;
  Step next(SearchOutcome outcome, const Errands& errands) const;
  Step next(const ReferenceResult& found, const Errands& errands) const;
  Step search_alone(const Errands& errands) const;
  Step without_try(const std::string& why, const Errands& errands) const;  // For one that cannot be made.
  // As next(), for an outcome after which no search may follow, whatever its cause. Only one with a violation
  // needs an errand.
  JobVerdict stopped(SearchOutcome outcome, const Errands& errands = Errands()) const;
  // Likewise, for one who has nowhere to replay that violation.
  JobVerdict without_trace(SearchOutcome outcome, Cause cause, const std::string& obstacle) const;

  // For a violation that random runs have met while that search goes on. Nothing, unless it stands.
  std::optional<JobVerdict> early(const FoundViolation& found, const Errands& errands) const;
  // For one who makes no further search.
  JobVerdict only(SearchOutcome outcome, const Errands& errands) const;

 private:
  JobPlan(std::shared_ptr<const Stage> stage, std::optional<JobVerdict> chosen);
  Step take(rules::Turn& turn, std::shared_ptr<const Stage> (*follow)(rules::Turn&)) const;

  std::shared_ptr<const Stage> stage_;
  std::optional<JobVerdict> chosen_;
  Search due_;
};

}  // namespace ringcheck
