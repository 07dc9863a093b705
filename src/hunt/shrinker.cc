#include "hunt/shrinker.h"

#include <bit>
#include <tuple>
#include <utility>

#include "base/error.h"
#include "merge/lanes.h"

namespace ringcheck::hunt {
namespace {

constexpr uint64_t kMostFruitlessTries = 1024;
constexpr size_t kWaypoints = 16;  // At most 4 MiB, which fit in the margin of any limit on memory.

// That is easier to read, and sequence numbers allow it more often.
void keep_fabric_in_order(std::span<StepId> steps) {
  for (StepId& step : steps) step = step == 0 || is_of_thread(kind_of(step)) ? step : lane_of(step) << 32U;
}

}  // namespace

bool Shrinker::ended() const { return best_.path.empty() || fruitless_ >= kMostFruitlessTries; }

void Shrinker::edit(std::vector<StepId>& script) {
  const size_t length =
      std::min<size_t>(dice_.any_scale(0, std::bit_width(script.size()) + 1), script.size());
  const auto stretch = std::span(script).subspan(dice_.below(script.size() - length + 1), length);
  const StepId some = stretch[dice_.below(length)];
  switch (dice_.below(5)) {
    case 0:
    case 1:
      std::ranges::fill(stretch, 0);
      break;
    case 2:
      std::ranges::replace_if(stretch, [&](StepId step) { return lane_of(step) == lane_of(some); }, 0);
      break;
    case 3:
      keep_fabric_in_order(stretch);
      break;
    default: {  // One lane goes first, or last.
      std::vector<StepId> later;
      const auto goes_first = [&, first = dice_.one_in(2)](StepId step) {
        return (lane_of(step) == lane_of(some)) == first;
      };
      const auto end_of_first =
          std::ranges::partition_copy(std::vector(stretch.begin(), stretch.end()), stretch.begin(),
                                      std::back_inserter(later), goes_first)
              .out1;
      std::ranges::copy(later, end_of_first);
    }
  }
}

void Shrinker::begin() {
  Try& attempt = try_.emplace(Try{.script = best_.path,
                                  .patience = dice_.one_in(2) ? 0 : dice_.any_scale(1, 7),
                                  .loose = dice_.one_in(4)});
  if (waypoints_.empty()) {
    keep_fabric_in_order(attempt.script);  // The first try, since a find that no numbers allow is of no use.
  } else {
    do {
      edit(attempt.script);
    } while (dice_.one_in(3));
  }
  attempt.unedited = std::ranges::mismatch(attempt.script, best_.path).in1 - attempt.script.begin();
  if (waypoints_.empty()) waypoints_[0] = runner_.start();
  std::tie(attempt.first, attempt.at) = *std::prev(waypoints_.upper_bound(attempt.unedited));
  attempt.path.assign(best_.path.begin(), best_.path.begin() + static_cast<ptrdiff_t>(attempt.first));
  runner_.walker.stepper().count_work(2 * best_.path.size() + attempt.at.state.size());
  ++fruitless_;
}

// Takes the first step of its script that it can.
std::optional<ViolationKind> Shrinker::follow(Try& attempt) {
  const size_t taken = attempt.path.size();
  if (taken <= attempt.unedited && taken > waypoints_.rbegin()->first + best_.path.size() / kWaypoints)
    waypoints_[taken] = attempt.at;
  for (size_t index = attempt.first; index < attempt.script.size(); ++index) {
    runner_.walker.stepper().count_work(2);
    if (attempt.script[index] == 0) continue;
    const walking::Move move = runner_.walker.follow(attempt.at, attempt.script[index], attempt.loose);
    if (move.step == 0) continue;
    attempt.script[index] = 0;
    attempt.first = std::max(attempt.first, index - std::min(index, attempt.patience));
    while (attempt.first < attempt.script.size() && attempt.script[attempt.first] == 0) ++attempt.first;
    attempt.path.push_back(move.step);
    if (!move.violation && best_.kind == ViolationKind::kStuck && taken >= attempt.unedited)
      runner_.ask(attempt.at);
    return move.violation;
  }
  attempt.is_over = true;
  runner_.ask(attempt.at);
  return {};
}

// One of the same length is kept too, since it may shrink where the last would not.
void Shrinker::keep(Bug bug) {
  if (bug.path.size() < best_.path.size()) fruitless_ = 0;
  const size_t shared = std::ranges::mismatch(bug.path, best_.path).in1 - bug.path.begin();
  waypoints_.erase(waypoints_.upper_bound(shared), waypoints_.end());
  best_ = std::move(bug);
}

void Shrinker::work() {
  try {
    std::optional<ViolationKind> found;
    for (const uint64_t end = runner_.end_of_slice(); runner_.judge(end, found);) {
      if (found) {
        keep({*std::exchange(found, {}), std::move(try_.value().path)});
        try_.reset();
      }
      if (runner_.work() >= end || ended()) return;
      if (!try_ || try_->is_over) begin();
      found = follow(try_.value());
    }
  } catch (const InputError&) {
    fruitless_ = kMostFruitlessTries;
  }
}

}  // namespace ringcheck::hunt
