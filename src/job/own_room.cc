#include "job/own_room.h"

#include <algorithm>

#include "job/default_bounds.h"
#include "language/tables/settings.h"

namespace ringcheck {

Bounds own_room(const Program& written, Bounds raised) {
  const std::vector<DefaultBound> defaults = default_bounds(written, written);
  std::erase_if(raised, [&](const auto& bound) {
    const std::string_view kind = kind_of(bound.first);
    if (kind == kLateReceivesOfPair.name || kind == kCopiesOfPair.name) return bound.second == 0;
    return std::ranges::none_of(defaults, [&](const DefaultBound& own) {
      return own.name == bound.first && !own.is_visible && own.value <= bound.second;
    });
  });
  return raised;
}

}  // namespace ringcheck
