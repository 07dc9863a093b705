// The random runs beside the search of `check`, and the traces that they show while it goes on. For the
// thread that prints.
#pragma once

#include <atomic>
#include <future>
#include <mutex>
#include <optional>
#include <stop_token>

#include "cli/show.h"
#include "cli/terminal.h"
#include "hunt/hunt.h"
#include "job/plan.h"

namespace ringcheck::cli {

class LocalHunt final : MemberClock {
 public:
  // These must outlive it. `shown` is the last trace that was shown for the job, in any of its searches.
  LocalHunt(const JobPlan& plan, const ShowOptions& options, const Stopwatch& watch,
            std::optional<JobVerdict>& shown, bool ends_at_first = false)
      : ends_at_first_(ends_at_first), plan_(plan), options_(options), watch_(watch), shown_(shown) {}
  ~LocalHunt() override { stop_replay(); }

  // Without this, the calls below do nothing.
  void begin(const std::shared_ptr<const Model>& model, const SearchLimits& limits) {
    hunt_.emplace(model, limits, static_cast<MemberClock&>(*this));
  }
  // As Hunt::work(). It also prints and saves what has been found and replayed.
  void work(uint64_t searched_states);
  Cause ends_search(uint64_t states) const { return hunt_ ? hunt_->ends_search(states) : Cause::kNone; }
  // As Hunt::finish(), to the end or until `interrupted`.
  void finish(SearchOutcome& outcome, const std::atomic<bool>& interrupted);

  // What it has found, if no trace has been shown and the replay of this has failed or was stopped.
  std::optional<FoundViolation> unreplayed() const { return has_shown() ? std::nullopt : unreplayed_; }

  // Gives a verdict the last violation that was shown, if any, unless it has one that is no deeper.
  // Thread-safe.
  JobVerdict with_shown(JobVerdict verdict) const;
  // Prints its news, if it has any.
  void tell(std::vector<std::string> paragraphs) const;
  bool has_shown() const;  // Thread-safe.
  // Notes a violation that the job keeps, as if it had been shown. False if a shorter one has been.
  bool keep(JobVerdict early);
  // Keeps, prints and saves a find of random runs, if it stands.
  void show(const std::optional<JobVerdict>& early);

 private:
  uint64_t now_us() override { return static_cast<uint64_t>(watch_.seconds() * 1e6); }
  void stop_replay();

  const bool ends_at_first_;
  const JobPlan& plan_;
  const ShowOptions& options_;
  const Stopwatch& watch_;
  std::optional<Hunt> hunt_;
  std::optional<FoundViolation> unreplayed_;
  std::stop_source stop_;
  std::future<std::optional<JobVerdict>> replayed_;
  mutable std::mutex mutex_;
  std::optional<JobVerdict>& shown_;
};

}  // namespace ringcheck::cli
