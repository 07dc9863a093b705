#include "search/plan/keepers.h"

#include <algorithm>
#include <map>
#include <tuple>
#include <utility>

#include "search/assignment.h"

namespace ringcheck::search {
namespace {

constexpr size_t kKeepersPerOwner = 8;

// Those to which an owner may send new copies: the next members, and as many outside its domain. The members
// of one domain begin at different places, so that they do not all pick the same.
std::vector<uint32_t> circle_of(uint32_t owner, std::span<const uint32_t> domains) {
  std::vector<uint32_t> circle;
  std::vector<uint32_t> outside;
  for (uint32_t step = 1; step < domains.size(); ++step) {
    const uint32_t member = (owner + step) % domains.size();
    if (domains[member] != domains[owner]) {
      outside.push_back(member);
    } else if (step <= kKeepersPerOwner) {
      circle.push_back(member);
    }
  }
  const size_t first = std::ranges::count(domains.first(owner), domains[owner]) * outside.size() /
                       (domains.size() - outside.size());
  for (size_t step = 0; step < std::min(kKeepersPerOwner, outside.size()); ++step) {
    circle.push_back(outside[(first + step) % outside.size()]);
  }
  return circle;
}

class KeeperChoice {
 public:
  KeeperChoice(std::span<const uint32_t> owners, std::span<const uint32_t> domains,
               std::span<const PartitionCost> costs, std::span<const uint32_t> crowded)
      : keepers(owners.size()),
        owners_(owners),
        domains_(domains),
        crowded_(crowded),
        wanted_(std::min<size_t>(kKeepers, domains.size() - 1)),
        spans_(std::ranges::min(domains) != std::ranges::max(domains)),
        kept_(domains.size()),
        sent_(domains.size()) {
    double total_bytes = 0;
    for (const PartitionCost& cost : costs) {
      total_bytes += cost.bytes;
    }
    for (const PartitionCost& cost : costs) {
      // A partition that is small now may not stay so.
      bytes_.push_back(cost.bytes + total_bytes / static_cast<double>(costs.size()) / 4 + 1);
      fair_bytes_ += bytes_.back() * static_cast<double>(wanted_) / static_cast<double>(domains.size());
    }
    for (uint32_t member = 0; member < domains.size(); ++member) {
      circles_.push_back(circle_of(member, domains));
    }
  }

  void keep_in_place(uint32_t partition, std::span<const uint32_t> holders) {
    const double most_per_owner =
        2 * fair_bytes_ / static_cast<double>(std::clamp<size_t>(domains_.size() - 1, 1, kKeepersPerOwner));
    for (const uint32_t holder : holders) {
      if (suits(partition, holder) && !is_crowded(holder) && !is_full(holder) &&
          kept_for_[{holder, owners_[partition]}] < most_per_owner) {
        give(partition, holder);
      }
    }
  }

  // The copies to be made are spread evenly, even if one member keeps nothing yet, so that they end soonest.
  void fill_up(uint32_t partition) {
    std::vector<uint32_t>& chosen = keepers[partition];
    while (chosen.size() < wanted_) {
      give(partition, std::ranges::min(circles_[owners_[partition]], {}, [&](uint32_t member) {
             const bool is_near = is_beside_owner(partition, member) ||
                                  (!chosen.empty() && domains_[member] == domains_[chosen[0]]);
             return std::tuple(!suits(partition, member), is_crowded(member), is_full(member), is_near,
                               sent_[member]);
           }));
      sent_[chosen.back()] += bytes_[partition];
    }
    std::ranges::partition(chosen, [&](uint32_t keeper) { return !is_beside_owner(partition, keeper); });
  }

  std::vector<std::vector<uint32_t>> keepers;

 private:
  bool is_beside_owner(uint32_t partition, uint32_t member) const {
    return domains_[member] == domains_[owners_[partition]];
  }
  bool is_crowded(uint32_t member) const { return std::ranges::binary_search(crowded_, member); }
  bool is_full(uint32_t member) const { return kept_[member] >= fair_bytes_ * 5 / 4; }

  // The last place is kept for another domain, unless that has one.
  bool suits(uint32_t partition, uint32_t member) const {
    const std::vector<uint32_t>& chosen = keepers[partition];
    const auto is_beside = [&](uint32_t keeper) { return is_beside_owner(partition, keeper); };
    return chosen.size() < wanted_ && member != owners_[partition] &&
           std::ranges::count(chosen, member) == 0 &&
           !(spans_ && chosen.size() + 1 == wanted_ && is_beside(member) &&
             std::ranges::all_of(chosen, is_beside));
  }

  void give(uint32_t partition, uint32_t keeper) {
    keepers[partition].push_back(keeper);
    kept_[keeper] += bytes_[partition];
    kept_for_[{keeper, owners_[partition]}] += bytes_[partition];
  }

  std::span<const uint32_t> owners_;
  std::span<const uint32_t> domains_;
  std::span<const uint32_t> crowded_;
  size_t wanted_;  // Keepers of a partition.
  bool spans_;     // The group has several domains.
  std::vector<double> bytes_;
  double fair_bytes_ = 0;
  std::vector<std::vector<uint32_t>> circles_;
  std::vector<double> kept_;
  std::vector<double> sent_;
  std::map<std::pair<uint32_t, uint32_t>, double> kept_for_;  // By keeper and owner.
};

}  // namespace

std::vector<std::vector<uint32_t>> choose_keepers(std::span<const uint32_t> owners,
                                                  std::span<const uint32_t> domains,
                                                  std::span<const std::vector<uint32_t>> holders,
                                                  std::span<const PartitionCost> costs,
                                                  std::span<const uint32_t> crowded) {
  KeeperChoice choice(owners, domains, costs, crowded);
  for (uint32_t partition = 0; partition < owners.size(); ++partition) {
    choice.keep_in_place(partition, holders[partition]);
  }
  for (uint32_t partition = 0; partition < owners.size(); ++partition) {
    choice.fill_up(partition);
  }
  return std::move(choice.keepers);
}

}  // namespace ringcheck::search
