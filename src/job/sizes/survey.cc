#include "job/sizes/survey.h"

#include <algorithm>

#include "base/error.h"
#include "compiler/compile.h"
#include "compiler/profile/counted_levels.h"
#include "hunt/simulate.h"
#include "job/final_progress.h"
#include "job/replay.h"
#include "job/sizes/estimate.h"
#include "job/sizes/lifting.h"
#include "job/threads.h"
#include "language/frontend.h"
#include "language/length/length.h"
#include "language/tables/settings.h"
#include "merge/parts.h"

namespace ringcheck {
namespace {

constexpr uint64_t kSecond = 1'000'000'000;  // Of counted work.

constexpr double kLeastShrinking = 0.3;  // As SmallerSizes::scale.
constexpr double kShrinkingForRuns = 1;  // With less, the runs beside the job's own search do as well.
constexpr uint64_t kWorkOfFirstCopy = kSecond;
constexpr uint64_t kWorkOfAllCopies = 3 * kSecond;
constexpr uint64_t kWorkOfACompile = kSecond / 5;
constexpr uint64_t kShareOfSurvey = 10;  // Early estimates tend to be low.
constexpr uint64_t kMostGrowthOfCopies = 30;
constexpr uint64_t kLeastGrowthOfCopies = 3;
constexpr double kSlack = 4;  // Beyond the work that a copy was expected to take.
constexpr uint64_t kStatesOfATinyCopy = 2'000;
constexpr size_t kMostCopiesTried = 8;
// Until there are two copies. It is high, so that the second is seldom too large, or left out.
constexpr double kLikelyExponent = 9;
constexpr double kExponentOfAGuess = 7;  // If even the first was cut short.
constexpr double kExponentOfASize = 4.5;
constexpr double kLikelyExponentOfCost = 1;
// No estimate beyond these changes anything.
constexpr uint64_t kFewStates = 5'000'000;
constexpr uint64_t kHopelessStates = 1'000'000'000'000;

constexpr uint64_t kStatesWorthAHint = 10'000'000;
constexpr double kLapsWorthAHint = 10;  // As SmallerSizes::repeats.

// A copy's bounds are raised at once, since each raise would cost a compile.
Bounds ample_room(const Program& copy, const Sizes& sizes) {
  int64_t largest = 0;
  for (const auto& [name, value] : sizes)
    largest = std::max(largest, name.starts_with(kSettingPrefix) ? 0 : value);
  Bounds room;
  for (const DefaultBound& bound : default_bounds(copy, copy)) {
    const bool is_dear =
        bound.pair == kNone ? copy.cpu == Cpu::kArm : copy.queue_pairs[bound.pair].has_pieces();
    const auto ample = std::min<int64_t>(is_dear || bound.queue != Points::kPlacementQueue ? 0 : 2 * largest,
                                         most_of(bound.name, bound.value));
    if (const int64_t value = std::max<int64_t>(ample, kLeastRaisedBound);
        !bound.is_visible && value > bound.value)
      room[bound.name] = value;
  }
  return can_be_searched(copy, room) ? room : Bounds();
}

// A search by levels gives the shortest trace, if it has the states for that.
std::optional<SmallerViolation> violation_in(const Program& copy, const Sizes& sizes,
                                             const CountedLevels& proof, const Program* lifts_to = nullptr) {
  Bounds room = ample_room(copy, sizes);
  room.merge(all_late_receives(copy));
  const Program searched = with_bounds(copy, room);
  const std::shared_ptr<const Model> model = compile(searched, {kHasty});
  std::optional<FoundViolation> found;
  if (model->initial_violation() ||
      (proof.has_finding && count_levels(*model, {.work = kWorkOfFirstCopy / 2, .judges = true}).has_finding))
    found = search_on_threads(model, {.limits = {.max_states = 1'000'000}}).violation;
  if (!found)
    found = simulate(*model, {.work = kSecond / 2, .shrinking_work = kSecond / 4}).outcome.violation;
  if (!found) return {};
  std::optional<Violated> violated = replay_found(copy, searched, kHasty, *found).violation;
  if (!violated) return {};
  return SmallerViolation{
      sizes,
      violated->kind,
      violated->depth,
      std::move(violated->message),
      std::move(violated->summary),
      lifts_to == nullptr ? std::nullopt : lift(*lifts_to, searched, kHasty, *found, room)};
}

// The largest size, if the variant allows that.
std::string length_that_may_be_any(const Program& written, const Sizes& sizes) {
  const auto size_of = [](const auto& size) {
    return size.first.starts_with(kSettingPrefix) ? 0 : size.second;
  };
  const std::string& name = std::ranges::max_element(sizes, {}, size_of)->first;
  return program_at_any_length(written, name) ? name : "";
}

struct CountedCopy {
  CountedLevels levels;  // Of its first part.
  size_t parts = 1;
  bool is_clean = false;  // It was searched whole, and no default bound held back a run.
};

// Independent parts are proved one by one, and are mostly alike.
CountedCopy count_copy(const Program& copy, const Sizes& sizes, uint64_t work) {
  const Program searched = with_bounds(copy, ample_room(copy, sizes));
  const std::vector<Program> parts = independent_parts(searched).programs;
  const auto model = compile(parts.empty() ? searched : parts.front(), {for_proof(kHasty)});
  if (model->initial_violation()) return {{.has_finding = true}};
  CountedLevels levels = count_levels(*model, {.work = work, .judges = true});
  const bool is_clean = levels.is_whole && parts.empty() &&
                        needs_of(copy, searched, {levels.coverage.begin(), levels.coverage.end()}).empty();
  return {std::move(levels), std::max<size_t>(parts.size(), 1), is_clean};
}

class Surveyor {
 public:
  explicit Surveyor(const Program& written) : written_(written), copies_(smaller_sizes(written)) {}

  Survey survey() && {
    auto untried = std::span<const SmallerSizes>(copies_);
    for (size_t tries = 0; tries < kMostCopiesTried && !untried.empty();) {
      const std::optional<size_t> next = states_.empty() ? 0 : next_of(untried);
      if (!next) break;
      const std::optional<Program> copy = program_at_sizes(written_, untried[*next].sizes);
      if (copy && !search(untried[*next], *copy)) break;
      tries += copy ? 1 : 0;
      untried = untried.subspan(*next + 1);
    }
    if (!states_.empty()) {
      survey_.states = std::max(estimate(), least_states_);
      survey_.work_per_state = costs_.at(0, kLikelyExponentOfCost);
    }
    const bool is_small = !states_.empty() && !survey_.violation && survey_.states <= kStatesWorthAHint;
    if (!is_small && !copies_.empty() && copies_.front().repeats > kLapsWorthAHint)
      survey_.length = length_that_may_be_any(written_, copies_.back().sizes);
    return std::move(survey_);
  }

 private:
  double repeats() const { return copies_.front().repeats * static_cast<double>(parts_); }

  // Until there are two copies.
  double exponent() const {
    const auto is_size = [](const auto& size) { return !size.first.starts_with(kSettingPrefix); };
    const auto sizes = static_cast<double>(std::ranges::count_if(copies_.front().sizes, is_size));
    return std::min(kExponentOfASize * sizes, has_whole_copy_ ? kLikelyExponent : kExponentOfAGuess);
  }

  uint64_t estimate() const { return states_.at(0, exponent(), repeats()); }

  double work_at(double scale) const {
    return static_cast<double>(states_.at(scale, exponent())) *
           static_cast<double>(costs_.at(scale, kLikelyExponentOfCost));
  }

  // The largest that it can afford, if that would tell anything new.
  std::optional<size_t> next_of(std::span<const SmallerSizes> untried) const {
    if (survey_.clean.size() > 1 && states_.at(0, exponent()) > kHopelessStates) return {};
    // A tiny copy that is far from the job says little, and a larger one costs no more than its compile.
    const bool is_tiny = last_states_ < kStatesOfATinyCopy && untried.front().scale <= -kShrinkingForRuns;
    if (!is_tiny && estimate() < kFewStates) return {};
    const double left = std::max(std::min<double>(kWorkOfAllCopies, work_at(0) * repeats() / kShareOfSurvey) -
                                     static_cast<double>(work_ + kWorkOfACompile),
                                 is_tiny ? kWorkOfACompile / 4.0 : 0);
    std::optional<size_t> next;
    for (size_t index = 0; index < untried.size() && work_at(untried[index].scale) <= left; ++index) {
      const uint64_t growth = states_.at(untried[index].scale, exponent()) / last_states_;
      if (next && growth > kMostGrowthOfCopies) break;
      if (growth >= kLeastGrowthOfCopies) next = index;
    }
    // One copy alone gives only a guess.
    if (!next && states_.size() == 1 && left > static_cast<double>(work_)) next = 0;
    return next;
  }

  // Gives false if no larger copy is worth a try.
  bool search(const SmallerSizes& smaller, const Program& copy) {
    const bool is_first = states_.empty();
    const CountedCopy counted = count_copy(
        copy, smaller.sizes,
        is_first
            ? kWorkOfFirstCopy
            : static_cast<uint64_t>(std::min<double>(kWorkOfAllCopies, kSlack * work_at(smaller.scale))));
    const CountedLevels& levels = counted.levels;
    if (levels.has_finding || (is_first && !levels.is_whole && smaller.scale <= -kShrinkingForRuns))
      survey_.violation = violation_in(copy, smaller.sizes, levels, &written_);
    work_ += levels.work + kWorkOfACompile;
    if (survey_.violation && is_accident(smaller)) {
      survey_.violation.reset();
      return true;
    }
    parts_ = counted.parts;
    has_whole_copy_ |= levels.is_whole;
    last_states_ = std::max<uint64_t>(levels.states, 1);
    least_states_ = std::max(least_states_, levels.states);
    // A count that was cut short is still better than a guess that it has passed.
    if (levels.is_whole || is_first || levels.states > states_.at(smaller.scale, exponent())) {
      states_.add(smaller.scale, last_states_);
      costs_.add(smaller.scale, levels.work / last_states_ + 1);
    }
    if (counted.is_clean) survey_.clean.push_back(smaller.sizes);
    return levels.is_whole;
  }

  // Small sizes can clash with a number in the text, as `mod 2` does with a ring of two slots. So their
  // violation is dropped if a copy of twice those sizes has none.
  bool is_accident(const SmallerSizes& least) const {
    const auto twice = std::ranges::find_if(copies_, [&](const SmallerSizes& other) {
      return std::ranges::all_of(least.sizes, [&](const auto& size) {
        return size.first.starts_with(kSettingPrefix) || other.sizes.at(size.first) >= 2 * size.second;
      });
    });
    const std::optional<Program> copy =
        twice == copies_.end() ? std::nullopt : program_at_sizes(written_, twice->sizes);
    return copy && count_copy(*copy, twice->sizes, kWorkOfACompile).is_clean;
  }

  const Program& written_;
  const std::vector<SmallerSizes> copies_;
  Growth states_;
  Growth costs_;
  bool has_whole_copy_ = false;
  size_t parts_ = 1;
  uint64_t last_states_ = 0;
  uint64_t least_states_ = 0;
  uint64_t work_ = 0;
  Survey survey_;
};

}  // namespace

bool has_real_sizes(const Program& written) {
  constexpr uint64_t kRealSize = 100;
  uint64_t room = written.words;
  for (const QueuePair& pair : written.queue_pairs) room = std::max<uint64_t>(room, pair.depth);
  return room >= kRealSize && (has_any_length(written) || final_progress(written) >= kRealSize);
}

bool is_worth_a_survey(const Program& written) {
  const std::vector<SmallerSizes> copies = smaller_sizes(written);
  return !copies.empty() && (copies.front().scale <= -kLeastShrinking || copies.front().repeats > 1);
}

Survey survey_sizes(const Program& written) {
  try {
    return Surveyor(written).survey();
  } catch (const InputError&) {
    return {};  // A step passes a limit of the language. The search will say so.
  }
}

// Its length would ask for room that takes minutes to compile.
std::optional<SmallerViolation> violation_of_runs(const Program& copy, const Sizes& sizes) {
  constexpr int64_t kSizeForRoom = 16;
  std::optional<SmallerViolation> found = violation_in(copy, {{"", kSizeForRoom}}, {});
  if (found) found->sizes = sizes;
  return found;
}

}  // namespace ringcheck
