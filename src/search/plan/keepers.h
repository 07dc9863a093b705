// Chooses which members keep the copies of each partition.
//
// It has two keepers, so that any two members may be lost together, and the first is outside its owner's
// domain, so that any domain may. A lost member's partitions go to their keepers, which load them from their
// own disks and then copy them again. That is quick if an owner has several, and each costs it a link.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/plan/balance.h"

namespace ringcheck::search {

// `domains` has a number for each member. A partition stays with the first of its `holders` that suit and
// have no more than their share. A group that is too small, or all in one domain, does what it can.
// The `crowded` members, which are ascending, keep only what no other can.
std::vector<std::vector<uint32_t>> choose_keepers(std::span<const uint32_t> owners,
                                                  std::span<const uint32_t> domains,
                                                  std::span<const std::vector<uint32_t>> holders,
                                                  std::span<const PartitionCost> costs,
                                                  std::span<const uint32_t> crowded = {});

}  // namespace ringcheck::search
