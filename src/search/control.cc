#include "search/control.h"

#include <algorithm>

namespace ringcheck::search {

bool Plan::is_sound(size_t state_words) const {
  return is_valid(layout, state_words) && members > 0 && members <= participants.size() &&
         members < kMaxMembers && owners.size() == layout.partitions &&
         sources.size() == (level == 0 ? 0 : layout.partitions) &&
         std::ranges::all_of(
             owners, [&](uint32_t owner) { return owner < members; }) &&
         std::ranges::all_of(sources, [&](uint32_t source) { return source < participants.size(); });
}

}  // namespace ringcheck::search
