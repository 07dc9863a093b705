// Looks for a violation with random runs beside a job's search, and shrinks the first that it finds.
//
// It is one fixed sequence of work. How much of that may be done is counted, from the states that the search
// has found, and a search that does not end `safe` waits for all of it. So the outcome depends on the
// variant and the limits alone. The clock decides only how soon the work is done. Not thread-safe.
#pragma once

#include <memory>
#include <optional>

#include "hunt/random_runs.h"
#include "hunt/shrinker.h"
#include "hunt/state_cost.h"
#include "search/environment.h"
#include "search/outcome.h"

namespace ringcheck {

class Hunt {
 public:
  // The clock must outlive it.
  Hunt(const std::shared_ptr<const Model>& model, const SearchLimits& limits, MemberClock& clock);

  // Works for about a millisecond, if a search with this many states allows more and has had its share of the
  // time. Gives true if it did.
  bool work(uint64_t searched_states);

  // What it has met, however long its path still is. A job that is stopped replays that.
  std::optional<FoundViolation> found() const;

  // A violation to show while the search goes on. Each is shorter than the last.
  std::optional<FoundViolation> take_news();
  // The machine failed the replay of the last, which is news again after a while.
  void offer_again();

  // Why the search should end now, or kNone. Beside a proof, which has no traces in its limits, that is as
  // soon as a run has met anything. The proof shows no news: its plan replays the find.
  Cause ends_search(uint64_t searched_states) const;

  // Works for about a millisecond on what the search's outcome has to wait for. Gives true once nothing is
  // left, and the outcome then has the violation if it had none, or a deeper one.
  bool finish(SearchOutcome& outcome);

 private:
  bool may_work(uint64_t searched_states) const;
  uint64_t work_done() const { return parts_ ? parts_->runner.work() : 0; }
  bool advance();  // False if it was refused memory.

  const std::shared_ptr<const Model> model_;
  const uint64_t states_at_limit_;  // A guess.
  const bool traces_;
  // A find ends the search past this many states. They earn the work that the find took, so a search with
  // more has the same outcome whether or not the clock let the runs get there in time.
  uint64_t cut_;
  uint64_t states_before_runs_;
  MemberClock& clock_;
  const uint64_t started_us_;
  uint64_t worked_us_ = 0;

  // If memory is refused before a find, these begin anew a while later, and so come to the same.
  struct Parts {
    explicit Parts(const Model& model) : cost(model), runner(model), runs(runner, {}) {}

    hunt::StateCost cost;
    hunt::Runner runner;
    hunt::RandomRuns runs;
  };
  std::optional<Parts> parts_;
  uint32_t refusals_ = 0;
  uint64_t waits_until_us_;
  std::optional<hunt::Shrinker> shrinker_;
  bool ended_;
  uint64_t free_work_;  // It may do this much, however small the search.
  uint64_t quiet_until_us_;
  uint32_t offers_ = 0;
  size_t shown_depth_ = SIZE_MAX;
};

}  // namespace ringcheck
