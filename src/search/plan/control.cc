#include "search/plan/control.h"

#include <algorithm>

namespace ringcheck::search {

bool EpochPlan::is_sound() const {
  const auto all_below = [](const std::vector<uint32_t>& places, size_t end) {
    return std::ranges::all_of(places, [&](uint32_t place) { return place < end; });
  };
  return is_valid(layout) && members > 0 && members <= participants.size() && members < kMaxMembers &&
         owners.size() == layout.partitions && keepers.size() == layout.partitions &&
         sources.size() == (level == 0 ? 0 : layout.partitions) && all_below(owners, members) &&
         std::ranges::all_of(
             keepers, [&](const auto& some) { return all_below(some, members); }) &&
         all_below(sources, participants.size());
}

}  // namespace ringcheck::search
