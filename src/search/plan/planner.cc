#include "search/plan/planner.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "search/plan/balance.h"
#include "search/plan/keepers.h"
#include "search/plan/sizing.h"

namespace ringcheck::search {
namespace {

// A level of which every partition has a holder.
struct Start {
  PartitionLayout layout;
  uint32_t level = 0;
  uint64_t origin = 0;
  std::vector<std::vector<uint32_t>> holders;  // By partition; one that has it in memory comes first.
};

std::vector<PartitionLayout> layouts_in(const SurveyResult& survey) {
  std::vector<PartitionLayout> layouts;
  for (const Inventory& inventory : survey.inventories) {
    for (const std::optional<PartitionLayout>* layout : {&inventory.layout, &inventory.log_layout}) {
      if (*layout && is_valid(**layout) && std::ranges::find(layouts, **layout) == layouts.end()) {
        layouts.push_back(**layout);
      }
    }
  }
  return layouts;
}

// The latest one before `end_level`, or level 0.
Start latest_start(const SurveyResult& survey, const PartitionLayout& layout, uint32_t end_level) {
  std::map<Edition, std::vector<std::pair<uint32_t, uint32_t>>, std::greater<>> offers;  // Partition, holder.
  for (uint32_t holder = 0; holder < survey.inventories.size() && !survey.distrust_memory; ++holder) {
    if (const Inventory& inventory = survey.inventories[holder];
        inventory.memory_level && inventory.layout == layout) {
      for (const uint32_t partition : inventory.in_memory) {
        offers[{*inventory.memory_level, inventory.memory_origin}].emplace_back(partition, holder);
      }
    }
  }
  for (uint32_t holder = 0; holder < survey.inventories.size(); ++holder) {
    if (const Inventory& inventory = survey.inventories[holder]; inventory.log_layout == layout) {
      for (const Holding& holding : inventory.checkpoints) {
        for (const uint32_t partition : holding.partitions) {
          offers[{holding.level, holding.origin}].emplace_back(partition, holder);
        }
      }
    }
  }
  for (const auto& [edition, offered] : offers) {
    Start start{layout, edition.level, edition.origin, std::vector<std::vector<uint32_t>>(layout.partitions)};
    for (const auto& [partition, holder] : offered) {
      if (partition < layout.partitions) {
        start.holders[partition].push_back(holder);
      }
    }
    const bool whole =
        std::ranges::none_of(start.holders, [](const auto& holders) { return holders.empty(); });
    if (whole && start.level > 0 && start.level < end_level) {
      return start;
    }
  }
  return {layout};
}

Start choose_start(const MemberSetup& setup, const SurveyResult& survey, uint32_t end_level) {
  Start best{{survey.partitions > 0 ? survey.partitions : partitions_for(setup, survey.members)}};
  for (const PartitionLayout& layout : layouts_in(survey)) {
    if (Start start = latest_start(survey, layout, end_level); start.level > best.level) {
      best = std::move(start);
    }
  }
  return best;
}

// The hash gives all partitions the same work. One would rather stay with its last owner, and failing that is
// given to whoever has most room.
std::vector<PartitionCost> costs_of(const SurveyResult& survey, const PartitionLayout& layout) {
  std::map<uint32_t, PartitionCost> known;
  double total_bytes = 0;
  for (uint32_t holder = 0; holder < survey.inventories.size(); ++holder) {
    const Inventory& inventory = survey.inventories[holder];
    for (const PartitionLoad& load : inventory.loads) {
      const PartitionCost cost{1, static_cast<double>(load.bytes),
                               holder < survey.members ? std::optional(holder) : std::nullopt};
      total_bytes +=
          inventory.layout == layout && known.emplace(load.partition, cost).second ? cost.bytes : 0;
    }
  }
  const double mean_bytes = total_bytes / std::max(static_cast<double>(known.size()), 1.0);
  std::vector<PartitionCost> costs;
  for (uint32_t partition = 0; partition < layout.partitions; ++partition) {
    PartitionCost& cost =
        costs.emplace_back(known.contains(partition) ? known[partition] : PartitionCost{1, mean_bytes});
    cost.work += survey.by_memory ? cost.bytes + mean_bytes / 4 : 0;  // One that is small may not stay so.
  }
  return costs;
}

// For each partition, the members that have a checkpoint of it, the latest first.
std::vector<std::vector<uint32_t>> latest_holders(const SurveyResult& survey, const PartitionLayout& layout) {
  std::multimap<uint32_t, std::pair<uint32_t, const Holding*>, std::greater<>> by_level;
  for (uint32_t member = 0; member < survey.members; ++member) {
    if (const Inventory& inventory = survey.inventories[member]; inventory.log_layout == layout) {
      for (const Holding& holding : inventory.checkpoints) {
        by_level.emplace(holding.level, std::pair{member, &holding});
      }
    }
  }
  std::vector<std::vector<uint32_t>> holders(layout.partitions);
  for (const auto& [level, held] : by_level) {
    for (const uint32_t partition : held.second->partitions) {
      if (partition < holders.size()) {
        holders[partition].push_back(held.first);
      }
    }
  }
  return holders;
}

// For each member, a number for its domain.
std::vector<uint32_t> domains_of(const SurveyResult& survey) {
  std::map<std::string_view, uint32_t> numbers;
  std::vector<uint32_t> domains;
  domains.reserve(survey.members);
  for (const Inventory& inventory : std::span(survey.inventories).first(survey.members)) {
    domains.push_back(numbers.emplace(inventory.domain, numbers.size()).first->second);
  }
  return domains;
}

// The latest checkpoint up to the start that is as safe as this group could make it.
uint32_t saved_level(const SurveyResult& survey, const Start& start) {
  std::map<Edition, std::map<uint32_t, std::vector<uint32_t>>, std::greater<>> copies;  // With their domains.
  const std::vector<uint32_t> domains = domains_of(survey);
  for (uint32_t member = 0; member < survey.members; ++member) {
    if (const Inventory& inventory = survey.inventories[member]; inventory.log_layout == start.layout) {
      for (const Holding& holding : inventory.checkpoints) {
        for (const uint32_t partition : holding.partitions) {
          copies[{holding.level, holding.origin}][partition].push_back(domains[member]);
        }
      }
    }
  }
  const auto differ = [](const std::vector<uint32_t>& some) {
    return std::ranges::min(some) != std::ranges::max(some);
  };
  const auto safe = [&, spans = differ(domains)](const auto& entry) {
    return entry.second.size() >= std::min(survey.members, kKeepers + 1) && differ(entry.second) == spans;
  };
  for (const auto& [edition, partitions] : copies) {
    if (edition.level <= start.level && std::ranges::count_if(partitions, safe) == start.layout.partitions) {
      return edition.level;
    }
  }
  return 0;
}

void place_partitions(const SurveyResult& survey, const Start& start, bool searched, EpochPlan& plan) {
  std::vector<PartitionCost> costs = costs_of(survey, start.layout);
  const std::vector<std::vector<uint32_t>> logged_by = latest_holders(survey, start.layout);
  for (uint32_t partition = 0; partition < start.holders.size(); ++partition) {
    // A partition whose owner has gone, is leaving or lacks its checkpoint is best left with a member that
    // holds it.
    std::vector<uint32_t> heirs = start.holders[partition];
    std::erase_if(heirs, [&](uint32_t holder) { return holder >= survey.members; });
    if (!heirs.empty() && std::ranges::count(heirs, costs[partition].member) == 0) {
      costs[partition].member = heirs[partition % heirs.size()];
    }
  }
  const std::vector<double> speeds = relative_speeds(survey);
  std::vector<Capacity> capacities;
  capacities.reserve(survey.members);
  for (uint32_t member = 0; member < survey.members; ++member) {
    const Inventory& inventory = survey.inventories[member];
    const double budget_bytes = static_cast<double>(inventory.budget_bytes - inventory.program_bytes) + 1;
    // What a harried group has measured in its short epochs is mostly its faults.
    const double speed = survey.harried ? std::min(speeds[member] / kSlowSpeed, 1.0) : speeds[member];
    capacities.push_back({survey.by_memory ? budget_bytes : speed, budget_bytes});
  }
  // A partition that moves has no copy for a while, so a group that has just had a loss moves few.
  const bool recovering =
      std::ranges::any_of(survey.inventories, [](const auto& it) { return it.halted.has_value(); });
  // Nor does a move pay once only a checkpoint or the walk for a trace is left, unless room has run out.
  const bool is_ending = (searched || survey.suspend) && !recovering;
  const double tolerance = is_ending ? HUGE_VAL : recovering ? 1.2 : 1.03;
  plan.owners = balance(capacities, costs, tolerance);
  // The last checkpoint stays until the next is whole, so those whose disks it fills should get no new
  // copies.
  std::vector<uint32_t> crowded;
  for (uint32_t member = 0; member < survey.members; ++member) {
    if (survey.inventories[member].is_log_crowded) crowded.push_back(member);
  }
  plan.keepers = survey.copies ? choose_keepers(plan.owners, domains_of(survey), logged_by, costs, crowded)
                               : std::vector<std::vector<uint32_t>>(plan.owners.size());
  for (uint32_t partition = 0; partition < start.holders.size(); ++partition) {
    const std::vector<uint32_t>& holders = start.holders[partition];
    const bool at_hand = std::ranges::find(holders, plan.owners[partition]) != holders.end();
    plan.sources.push_back(at_hand ? plan.owners[partition] : holders.front());
  }
}

}  // namespace

std::vector<double> relative_speeds(const SurveyResult& survey) {
  std::vector<double> worked;
  std::vector<double> tested;  // By those that have worked.
  for (const Inventory& inventory : survey.inventories) {
    if (inventory.work_per_second > 0) {
      worked.push_back(static_cast<double>(inventory.work_per_second));
      if (inventory.tests_per_second > 0) {
        tested.push_back(inventory.tests_per_second);
      }
    }
  }
  std::ranges::sort(worked);
  std::ranges::sort(tested);
  std::vector<double> speeds;
  for (const Inventory& own : std::span(survey.inventories).first(survey.members)) {
    const double speed =
        own.work_per_second > 0 ? static_cast<double>(own.work_per_second) / worked[worked.size() / 2]
        : own.tests_per_second > 0 && !tested.empty() ? own.tests_per_second / tested[tested.size() / 2]
                                                      : 1;
    speeds.push_back(std::abs(speed - 1) < 0.04 ? 1 : std::clamp(speed, 0.01, 4.0));
  }
  return speeds;
}

EpochPlan make_plan(const MemberSetup& setup, const Knowledge& known, const SurveyResult& survey,
                    bool afresh) {
  const Start start = choose_start(setup, survey, afresh ? 0 : known.ledger.size());
  EpochPlan plan{.participants = survey.participants,
                 .members = survey.members,
                 .leader = setup.config.self,
                 .layout = start.layout,
                 .suspending = survey.suspend,
                 .distrust_memory = survey.distrust_memory,
                 .wipe_logs = afresh,
                 .harried = survey.harried};
  plan.level = start.level;
  plan.origin = start.origin;
  plan.saved_level = saved_level(survey, start);
  place_partitions(survey, start, known.ending && start.level + 1 >= known.ending->levels, plan);
  return plan;
}

}  // namespace ringcheck::search
