// Chooses which member keeps the copy of each partition.
//
// A lost member's partitions go to their keepers, which load them from their own disks and then copy them
// again. That is quick if they have several keepers. But a checkpoint is lost if an owner and one of its
// keepers go together, so in a large group they should not have many.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/plan/balance.h"

namespace ringcheck::search {

// A partition stays with the first of its `holders` that is not its owner and has no more than its share.
std::vector<uint32_t> choose_keepers(std::span<const uint32_t> owners, uint32_t members,
                                     std::span<const std::vector<uint32_t>> holders,
                                     std::span<const PartitionCost> costs);

}  // namespace ringcheck::search
