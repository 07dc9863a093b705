#include "hunt/hunt.h"

#include <algorithm>

#include "base/error.h"
#include "base/failed_check.h"
#include "base/memory_limit.h"
#include "search/proof/setback.h"

namespace ringcheck {
namespace {

constexpr uint64_t kSliceWork = 1 << 20;
constexpr uint64_t kSamplingShare = 32;  // Of its work, this part goes to estimating the search's.

// What it may do is a tenth of a second or so to find a bug, half that to shrink it, and beyond that a share
// of the search's work. After a few seconds, few bugs are left that random runs would find.
constexpr uint64_t kFindingWork = 110'000'000;
constexpr uint64_t kShrinkingWork = 50'000'000;
constexpr double kEarlyShare = 1.0 / 8;
constexpr double kEarlyWork = 2e9;
constexpr double kLateShare = 1.0 / 500;
// A search may have many cores, and at a limit it waits for this one. So of all that its limits let it do,
// the share is smaller.
constexpr double kLimitShare = 1.0 / 100;
constexpr uint64_t kUsualWidth = 100'000;

// A search with stop points often ends at once, to be repeated with more room, and gets no runs before this.
constexpr uint64_t kStatesBeforeRuns = 2'000;

// How soon it does that. Most searches end before it begins.
constexpr uint64_t kWaitUs = 100'000;
constexpr uint64_t kFreeUs = 80'000;
constexpr uint32_t kMostRefusals = 12;
constexpr uint64_t kTimeShare = 10;
constexpr uint64_t kQuietUs = 500'000;  // A search that ends this soon needs no news.

// All that is known of a search that has passed so many states, however soon after that it was ended.
SearchOutcome cut_at(const SearchOutcome& outcome, uint64_t most_states) {
  SearchOutcome cut{.cause = Cause::kStateLimit,
                    .reason = "random runs met a violation",
                    .recoveries = outcome.recoveries,
                    .workers = outcome.workers};
  for (size_t level = 0; level < outcome.level_widths.size() && cut.states <= most_states; ++level) {
    cut.states += outcome.level_widths[level];
    cut.depth = level;
  }
  return cut;
}

}  // namespace

Hunt::Hunt(const std::shared_ptr<const Model>& model, const SearchLimits& limits, MemberClock& clock)
    : model_(model, &model->for_runs()),
      states_at_limit_(std::min(limits.max_states, limits.depth_limit() * kUsualWidth)),
      traces_(limits.traces),
      cut_(std::max<uint64_t>(limits.states_to_shorten, 1)),
      states_before_runs_(limits.stop_points.empty() ? 0 : kStatesBeforeRuns),
      clock_(clock),
      started_us_(clock.now_us()),
      waits_until_us_(started_us_ + kWaitUs),
      ended_(model_->initial_violation().has_value()),
      free_work_(kFindingWork),
      quiet_until_us_(started_us_ + kQuietUs) {}

bool Hunt::may_work(uint64_t searched_states) const {
  const auto work_of = [&](uint64_t states) {
    return parts_ ? static_cast<double>(states) * parts_->cost.mean() : 0;
  };
  if (shrinker_) searched_states = std::min(searched_states, cut_);
  const double searched = work_of(searched_states);
  const double earned = std::min({searched * kEarlyShare, kEarlyWork + searched * kLateShare,
                                  work_of(std::max(searched_states, states_at_limit_)) * kLimitShare});
  return !ended_ && (work_done() < free_work_ || static_cast<double>(work_done()) < earned);
}

// It is called only while some number of states allows more work, so `cut_` stops below twice that number.
bool Hunt::advance() {
  while (!shrinker_ && !may_work(cut_)) cut_ *= 2;
  try {
    const Refusable refusable;
    auto& [cost, runner, runs] = parts_ ? *parts_ : parts_.emplace(*model_);
    if (cost.work() * kSamplingShare < runner.work()) {
      cost.sample(runs.state());
    } else if (shrinker_) {
      shrinker_->work();
    } else if (std::optional<hunt::Bug> bug = runs.work()) {
      shrinker_.emplace(runner, *std::move(bug));
      free_work_ = runner.work() + kShrinkingWork;
    }
    ended_ = shrinker_ && (shrinker_->ended() || (!traces_ && !may_work(0)));
  } catch (const std::bad_alloc&) {
    ended_ = shrinker_ || ++refusals_ == kMostRefusals;
    if (!shrinker_) parts_.reset();
    waits_until_us_ = clock_.now_us() + (kWaitUs << refusals_);
    return false;
  } catch (const InputError&) {
    ended_ = true;  // A step has passed a limit of the language. The search will say so, if it gets that far.
  } catch (const FailedCheck&) {
    ended_ = true;  // No verdict rests on these runs.
  }
  return true;
}

bool Hunt::work(uint64_t searched_states) {
  if (searched_states < states_before_runs_ || !may_work(searched_states)) return false;
  const uint64_t before_us = clock_.now_us();
  const uint64_t age_us = before_us - started_us_;
  if (before_us < waits_until_us_ || worked_us_ > (shrinker_ ? 2 : 1) * kFreeUs + age_us / kTimeShare)
    return false;
  for (const uint64_t end = work_done() + kSliceWork; work_done() < end && may_work(searched_states);) {
    if (!advance()) break;
  }
  worked_us_ += clock_.now_us() - before_us;
  return true;
}

std::optional<FoundViolation> Hunt::found() const {
  if (!shrinker_) return {};
  FoundViolation found = shrinker_->violation();
  found.is_of_runs = true;
  return found;
}

// Each costs a replay and a write, so while it shrinks, only a gain of a fifth is news.
std::optional<FoundViolation> Hunt::take_news() {
  if (!traces_ || !shrinker_ || shrinker_->depth() >= shown_depth_) return std::nullopt;
  const bool ripe = ended_ || (work_done() >= free_work_ && shrinker_->depth() <= shown_depth_ / 5 * 4);
  if (!ripe || clock_.now_us() < quiet_until_us_) return std::nullopt;
  shown_depth_ = shrinker_->depth();
  return shrinker_->violation();
}

void Hunt::offer_again() {
  shown_depth_ = SIZE_MAX;
  quiet_until_us_ = clock_.now_us() + (kQuietUs << std::min(offers_++, 6U));
}

Cause Hunt::ends_search(uint64_t searched_states) const {
  if (!shrinker_) return Cause::kNone;
  if (!traces_) return Cause::kStopPoint;
  return searched_states > cut_ ? Cause::kStateLimit : Cause::kNone;
}

bool Hunt::finish(SearchOutcome& outcome) {
  if (outcome.unordered && !shrinker_) return true;  // Its count depends on timing, and so allows nothing.
  if (!shrinker_ && outcome.cause == Cause::kStopPoint && outcome.states < states_before_runs_) return true;
  for (const uint64_t end = work_done() + kSliceWork;
       outcome.verdict != Verdict::kSafe && may_work(outcome.states); advance()) {
    if (work_done() >= end) return false;
  }
  if (ends_search(outcome.states) == Cause::kStateLimit && !search::is_cut_short(outcome) &&
      outcome.verdict != Verdict::kSafe)
    outcome = cut_at(outcome, cut_);
  // Small steps can meet a hang sooner than pulled ones do.
  if (shrinker_ && (!outcome.violation || !traces_ || shrinker_->depth() < outcome.violation->depth)) {
    outcome.verdict = Verdict::kViolation;
    outcome.violation = found();
  }
  return true;
}

}  // namespace ringcheck
