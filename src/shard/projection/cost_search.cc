// A projection decides how many steps pruning leaves, how many of those change owner, and how even the load
// is. The first two are measured (see traffic_estimator.h).
//
// As for the load: if two states of a level share their projection with probability q, the load of one of M
// members has a relative variance of M q, and the busiest lies about sqrt(2 ln M) deviations above the mean.
// The sample has only narrow levels, so this extends the fall of q with width to the levels that such a group
// will meet.
#include "shard/projection/cost_search.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <limits>
#include <map>
#include <set>
#include <utility>

#include "shard/projection/state_sample.h"
#include "shard/projection/traffic_estimator.h"

namespace ringcheck::shard {
namespace {

// Where a state's own cost, to check and store it, is 1.
constexpr double kTransitionCost = 1;
constexpr double kSendingCost = 6;

constexpr double kStatesPerMemberInALevel = 50'000;
constexpr size_t kLeastTellingWidth = 1'000;  // Narrower levels say too little about wide ones.
constexpr size_t kMaxTrials = 400;
constexpr size_t kStepMoves = 16;
constexpr double kLeastGain = 0.98;  // A smaller one is likely to be the sample's noise.
constexpr double kWorstEarlyImbalance = 2;
constexpr double kTogether = 0.6;

class CostEstimator {
 public:
  // If `wary`, the early levels must be even too.
  CostEstimator(const StateSample& sample, TrafficEstimator& trial, uint32_t members, bool wary)
      : sample_(sample), trial_(trial), members_(members), wary_(wary) {}

  double cost(PartSet projection) {
    const auto [entry, is_new] = known_.try_emplace(projection);
    if (is_new) {
      const Traffic traffic = trial_.traffic(projection);
      if (trial_.spent()) return entry->second = std::numeric_limits<double>::infinity();
      const double sent = traffic.moving * (1 - 1 / members_);
      entry->second =
          (1 + kTransitionCost * traffic.transitions + kSendingCost * sent) * imbalance(projection);
      least_transitions_ = std::min(least_transitions_, traffic.transitions);
    }
    return entry->second;
  }

  // False if its imbalance alone all but rules it out, or the trials are used up.
  bool may_beat(PartSet projection, double cost) {
    return known_.contains(projection) ||
           (known_.size() < kMaxTrials && !trial_.spent() &&
            (1 + kTransitionCost * least_transitions_) * imbalance(projection) < cost);
  }

  double imbalance(const Widening& levels, PartSet projection) {
    const auto wide = static_cast<double>(levels.wide.width);
    const auto narrow = static_cast<double>(levels.narrow.width);
    const double sharing = sharing_probability(levels.wide, projection);
    const double fall = std::log(sharing_probability(levels.narrow, projection) / sharing);
    const double exponent = std::clamp(fall / std::log(wide / narrow), 0.0, 1.0);
    const double widening = std::max(1.0, members_ * kStatesPerMemberInALevel / wide);
    const double variance = members_ * sharing * std::pow(widening, -exponent);
    // The second term is the tail that a few heavy values of the projection give.
    return std::min(members_, 1 + std::sqrt(2 * std::log(members_) * variance) + variance / 2);
  }

 private:
  double imbalance(PartSet projection) {
    return std::max(imbalance(sample_.deep, projection), wary_ ? imbalance(sample_.early, projection) : 1);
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

  const StateSample& sample_;
  TrafficEstimator& trial_;
  double members_;
  bool wary_;
  double least_transitions_ = std::numeric_limits<double>::infinity();
  std::map<PartSet, double> known_;
  std::vector<uint64_t> sums_;
  std::vector<Count> counts_;
};

// Single parts, and what the commonest steps change: a step stays local only if all of that is left out.
std::set<PartSet> moves_of(const std::map<PartSet, size_t>& changes) {
  std::multimap<size_t, PartSet, std::greater<>> by_count;
  for (const auto& [parts, count] : changes) by_count.emplace(count, parts);
  std::set<PartSet> moves;
  size_t rank = 0;
  for (const auto& [count, parts] : by_count) {
    if (rank++ < kStepMoves) moves.insert(parts);
    for (PartSet left = parts; left != 0; left &= left - 1) moves.insert(left & -left);
  }
  return moves;
}

// The parts that mostly change together, such as a producer, its queue pair and the slots that it writes.
// Adding such a cluster one part at a time makes the cost rise before it falls.
std::set<PartSet> clusters_of(const std::map<PartSet, size_t>& changes, size_t parts) {
  const auto steps_changing = [&](PartSet all) {
    double steps = 0;
    for (const auto& [changed, count] : changes)
      steps += (changed & all) == all ? static_cast<double>(count) : 0;
    return steps;
  };
  std::vector<PartSet> cluster_of(parts);
  for (size_t part = 0; part < parts; ++part) cluster_of[part] = PartSet{1} << part;
  for (size_t a = 0; a < parts; ++a) {
    for (size_t b = 0; b < a; ++b) {
      const double rarer = std::min(steps_changing(PartSet{1} << a), steps_changing(PartSet{1} << b));
      if (steps_changing(PartSet{1} << a | PartSet{1} << b) <= kTogether * rarer) continue;
      const PartSet joined = cluster_of[a] | cluster_of[b];
      for (PartSet left = joined; left != 0; left &= left - 1) cluster_of[std::countr_zero(left)] = joined;
    }
  }
  return {cluster_of.begin(), cluster_of.end()};
}

// Takes the best move, adding or removing, until none helps.
PartSet descend(PartSet start, const std::set<PartSet>& moves, CostEstimator& estimator) {
  for (PartSet best = start;; start = best) {
    for (const PartSet move : moves) {
      for (const PartSet next : {start & ~move, start | move}) {
        const double cost = estimator.cost(best);
        if (estimator.may_beat(next, cost) && estimator.cost(next) < kLeastGain * cost) best = next;
      }
    }
    if (best == start) return best;
  }
}

PartSet cheapest_parts(const StateSample& sample, TrafficEstimator& trial, CostEstimator& estimator) {
  const std::map<PartSet, size_t> changes = trial.step_changes();
  const std::set<PartSet> clusters = clusters_of(changes, sample.masks.size());
  const PartSet whole = ~PartSet{0} >> (64 - sample.masks.size());
  PartSet best = whole;
  for (const PartSet start : {PartSet{0}, whole}) {
    const PartSet found = descend(start, clusters, estimator);
    if (estimator.cost(found) < estimator.cost(best)) best = found;
  }
  return descend(best, moves_of(changes), estimator);
}

}  // namespace

// The deep sample follows a few runs, so it can miss a value that much of a real level shares. Early levels
// show that, but they make good projections look uneven too, so they count only once they refute a choice.
std::vector<uint64_t> cheapest_projection(const Model& model, uint32_t members, const OnWork& on_work) {
  const StateSample sample = take_state_sample(model, on_work);
  if (sample.deep.wide.width < kLeastTellingWidth || sample.trial_states.empty()) return {};

  PartSet best = 0;
  for (const bool wary : {false, true}) {
    TrafficEstimator trial(model, sample, on_work);
    CostEstimator estimator(sample, trial, members, wary);
    best = cheapest_parts(sample, trial, estimator);
    if (sample.early.wide.width < kLeastTellingWidth ||
        estimator.imbalance(sample.early, best) < kWorstEarlyImbalance)
      break;
  }
  return std::cmp_equal(std::popcount(best), sample.masks.size()) ? std::vector<uint64_t>()
                                                                  : sample.mask_of(best);
}

}  // namespace ringcheck::shard
