#include "search/sizing.h"

#include <algorithm>
#include <cmath>

#include "search/grid.h"

namespace ringcheck::search {
namespace {

constexpr double kWantedFill = 0.65;
constexpr double kStateUs = 0.3;
constexpr double kMessageUs = 31;
constexpr uint32_t kRecentLevels = 8;
constexpr uint32_t kMostMembers = 4096;
double recent_width(const Ledger& ledger) {
  const uint32_t first = ledger.size() - std::min(ledger.size(), kRecentLevels);
  const Tally recent = ledger.states_before(ledger.size()) - ledger.states_before(first);
  return static_cast<double>(recent.count) / std::max(ledger.size() - first, 1U);
}

// While the levels are still widening, all the search so far is worth only some tens of the present ones.
bool is_cheap_to_redo(const Ledger& ledger) {
  return static_cast<double>(ledger.states_before(ledger.size()).count) <= 50 * recent_width(ledger);
}

}  // namespace

uint32_t needed_members(const Context& context) {
  const double room_bytes = kWantedFill * static_cast<double>(context.config.memory_bytes) + 1;
  return std::max(1.0, std::ceil(static_cast<double>(context.vitals.group_memory_bytes) / room_bytes));
}

// Partitions cannot be split, since a fingerprint does not tell its state's projection. Many of them slow a
// small group down, and few of them cannot be shared evenly by a large one.
bool outgrows(const Context& context, uint32_t partitions, uint32_t members) {
  const bool coarse = 3 * members > partitions;
  const bool unwieldy = 3 * needed_members(context) > partitions;  // Each fills much of a member's memory.
  return partitions < kMaxPartitions &&
         (members > 2 * partitions || (coarse && (unwieldy || is_cheap_to_redo(context.knowledge.ledger))));
}

uint32_t useful_members(const Context& context, uint32_t partitions) {
  if (!context.is_large()) {
    return 1;
  }
  const Ledger& ledger = context.knowledge.ledger;
  const double level_us = kStateUs * recent_width(ledger);
  const uint32_t most = is_cheap_to_redo(ledger) ? kMostMembers : partitions / 2;
  const auto pays = [&](uint32_t members) {
    return Grid(members, context.config.tuning.direct_members).neighbours() * kMessageUs <=
           level_us / members / 2;
  };
  uint32_t members = 1;
  while (members < most && pays(members + 1)) {
    ++members;
  }
  return members;
}

}  // namespace ringcheck::search
