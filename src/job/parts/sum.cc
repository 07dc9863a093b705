#include "job/parts/sum.h"

#include <algorithm>
#include <random>
#include <set>

#include "reference/checker/literal_runs.h"

namespace ringcheck {
namespace {

constexpr uint64_t kCalmSteps = 1'000'000;

// Whether random runs find one that finishes without a fault. They are the same runs every time.
bool finishes_calmly(const Program& part) {
  const Fabric fabric(part);
  std::mt19937_64 random;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  State state;
  fabric.start(state);
  for (uint64_t taken = 0; taken < kCalmSteps && !fabric.done(state); ++taken) {
    std::vector<Step> steps = sample_steps(fabric, state, random);
    std::erase_if(steps, [](Step step) { return is_fault(step.kind); });
    if (steps.empty() || !fabric.apply(state, steps[random() % steps.size()]).ok()) fabric.start(state);
  }
  return fabric.done(state);
}

}  // namespace

// Each part had the whole budget of faults, so only one may need it. A safe part that never aborts needs
// none.
bool finish_together(const Parts& parts, std::span<const uint32_t> aborting) {
  if (aborting.size() < 2) return true;
  const Program& any = parts.programs[0];
  return any.loss + any.link_failures + any.nic_failures == 0 ||
         std::ranges::count_if(aborting,
                               [&](uint32_t part) { return !finishes_calmly(parts.programs[part]); }) < 2;
}

void add_part(std::optional<SearchOutcome>& sum, const SearchOutcome& part) {
  if (!sum) {
    sum = part;
    return;
  }
  SearchOutcome& whole = *sum;
  const bool done = whole.coverage[Points::kDone] != 0 && part.coverage[Points::kDone] != 0;
  std::ranges::transform(whole.coverage, part.coverage, whole.coverage.begin(), std::bit_or{});
  whole.coverage[Points::kDone] = done ? 1 : 0;
  add_counts(whole, part);
  ++whole.parts;
}

void add_counts(SearchOutcome& whole, const SearchOutcome& part) {
  whole.level_widths.resize(std::max(whole.level_widths.size(), part.level_widths.size()));
  std::ranges::transform(part.level_widths, whole.level_widths, whole.level_widths.begin(), std::plus{});
  whole.states += part.states;
  whole.depth = std::max(whole.depth, part.depth);
  whole.unordered |= part.unordered;
  whole.digest += part.digest;
  whole.transitions += part.transitions;
  whole.workers = std::max(whole.workers, part.workers);
  whole.recoveries = std::max(whole.recoveries, part.recoveries);
}

void settle_unknown_points(const Parts& parts, SearchOutcome& whole) {
  // A queue that no part fills alone may fill when they post together.
  std::set<uint32_t> unknown(whole.unknown_points.begin(), whole.unknown_points.end());
  for (const uint32_t pair : parts.shared_pairs) {
    for (const Points::Queue queue : {Points::kSendQueue, Points::kPlacementQueue}) {
      unknown.insert(parts.programs[0].points.full(pair, queue));
    }
  }
  std::erase_if(unknown, [&](uint32_t point) { return whole.coverage[point] != 0; });
  whole.unknown_points.assign(unknown.begin(), unknown.end());
}

}  // namespace ringcheck
