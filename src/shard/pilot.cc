// A projection costs time in two ways, and both are estimated from the sample without searching again.
//
// Remote steps. Pruning leaves a state little but its highest entering action, and order_for() puts the
// actions that change the projection lowest. So a state arrives from afar when all of its entering steps
// change the projection, and also by each step that changes it and is never pruned, such as a fault.
//
// Imbalance. If two states of a level share their projection with probability q, the load of one of M members
// has a relative variance of M q, and the busiest lies about sqrt(2 ln M) deviations above the mean. The
// pilot sees only narrow levels, so it extends the fall of q with width to the levels that such a group will
// meet.
#include "shard/pilot.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <map>
#include <set>

#include "shard/pilot_sample.h"

namespace ringcheck {
namespace {

using shard::LevelSample;
using shard::PartSet;
using shard::PilotSample;

constexpr double kRemoteCost = 1.5;  // Of sending a state, over that of making and probing it.
constexpr double kStatesPerMemberInALevel = 10'000;
constexpr size_t kLeastTellingWidth = 1'000;  // Narrower levels say too little about wide ones.
constexpr size_t kMaxEstimates = 4'000;

class CostEstimator {
 public:
  CostEstimator(const PilotSample& sample, uint32_t members) : sample_(sample), members_(members) {}

  // For a state, where 1 is the cost on one member.
  double cost(PartSet projection) {
    const auto [entry, is_new] = known_.try_emplace(projection);
    if (is_new) entry->second = (1 + kRemoteCost * remote_share(projection)) * imbalance(projection);
    return entry->second;
  }

  // What cost() would be with perfect balance. It is far quicker.
  double least_cost(PartSet projection) const { return 1 + kRemoteCost * remote_share(projection); }
  bool exhausted() const { return known_.size() >= kMaxEstimates; }

 private:
  double remote_share(PartSet projection) const {
    double remote = 0;
    for (const shard::Rivals& rivals : sample_.rivals) {
      if (std::ranges::all_of(rivals.steps, [&](PartSet step) { return (step & projection) != 0; })) {
        remote += rivals.per_state;
      }
    }
    return remote * (1 - 1 / members_);
  }

  double imbalance(PartSet projection) {
    const auto wide = static_cast<double>(sample_.wide.width);
    const auto narrow = static_cast<double>(sample_.narrow.width);
    const double sharing = sharing_probability(sample_.wide, projection);
    const double fall = std::log(sharing_probability(sample_.narrow, projection) / sharing);
    const double exponent = std::clamp(fall / std::log(wide / narrow), 0.0, 1.0);
    const double widening = std::max(1.0, members_ * kStatesPerMemberInALevel / wide);
    const double variance = members_ * sharing * std::pow(widening, -exponent);
    // The second term is the tail that a few heavy values of the projection give.
    return std::min(members_, 1 + std::sqrt(2 * std::log(members_) * variance) + variance / 2);
  }

  // That two states drawn from the level, perhaps the same one, have equal projections.
  double sharing_probability(const LevelSample& level, PartSet projection) {
    sums_.assign(level.hashes.front().size(), 1);
    for (PartSet left = projection; left != 0; left &= left - 1) {
      const std::vector<uint64_t>& hashes = level.hashes[std::countr_zero(left)];
      for (size_t state = 0; state < sums_.size(); ++state) sums_[state] += hashes[state];
    }
    counts_.assign(std::bit_ceil(2 * sums_.size()), {});
    size_t pairs = 0;
    for (const uint64_t sum : sums_) {
      size_t slot = sum & (counts_.size() - 1);
      while (counts_[slot].states != 0 && counts_[slot].sum != sum) slot = (slot + 1) & (counts_.size() - 1);
      counts_[slot].sum = sum;
      pairs += counts_[slot].states++;
    }
    const auto sampled = static_cast<double>(sums_.size());
    const double distinct_share = static_cast<double>(pairs) / std::max(1.0, sampled * (sampled - 1) / 2);
    const double same_state = 1 / static_cast<double>(level.width);
    return same_state + (1 - same_state) * distinct_share;
  }

  struct Count {
    uint64_t sum = 0;
    size_t states = 0;
  };

  const PilotSample& sample_;
  double members_;
  std::map<PartSet, double> known_;
  std::vector<uint64_t> sums_;
  std::vector<Count> counts_;
};

// A step stays local only if all the parts that it changes are left out, so those sets are moves, as are
// single parts.
std::set<PartSet> moves_of(const PilotSample& sample) {
  std::set<PartSet> moves;
  for (const shard::Rivals& rivals : sample.rivals) {
    moves.insert(rivals.steps.begin(), rivals.steps.end());
  }
  for (size_t part = 0; part < sample.masks.size(); ++part) moves.insert(PartSet{1} << part);
  return moves;
}

// Takes the best move, adding or removing, until none helps.
PartSet descend(PartSet start, const std::set<PartSet>& moves, CostEstimator& estimator) {
  for (PartSet best = start;; start = best) {
    double best_cost = estimator.cost(start);
    for (const PartSet move : moves) {
      for (const PartSet next : {start & ~move, start | move}) {
        if (estimator.exhausted()) return best;
        if (estimator.least_cost(next) >= best_cost || estimator.cost(next) >= best_cost) continue;
        best = next;
        best_cost = estimator.cost(next);
      }
    }
    if (best == start) return best;
  }
}

}  // namespace

Layout choose_layout(const Model& model, uint32_t members, uint32_t partitions) {
  Layout layout = {{}, partitions};
  if (members < 2 || partitions < 2 || model.components().size() < 2 || model.initial_violation())
    return layout;
  const PilotSample sample = shard::take_pilot_sample(model);
  if (sample.wide.width < kLeastTellingWidth) return layout;

  CostEstimator estimator(sample, members);
  const std::set<PartSet> moves = moves_of(sample);
  const PartSet whole = ~PartSet{0} >> (64 - sample.masks.size());
  PartSet best = whole;
  for (const PartSet start : {whole, PartSet{0}}) {
    const PartSet found = descend(start, moves, estimator);
    if (estimator.cost(found) < estimator.cost(best)) best = found;
  }
  if (best == whole) return layout;

  layout.projection.resize(model.state_words());
  for (PartSet left = best; left != 0; left &= left - 1) {
    const std::vector<uint64_t>& mask = sample.masks[std::countr_zero(left)];
    for (size_t word = 0; word < mask.size(); ++word) layout.projection[word] |= mask[word];
  }
  return layout;
}

}  // namespace ringcheck
