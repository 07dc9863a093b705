#include "shard/layout.h"

namespace ringcheck {

bool is_valid(const Layout& layout, size_t state_words) {
  return layout.partitions >= 1 && layout.partitions <= kMaxPartitions &&
         (layout.projection.empty() || layout.projection.size() == state_words);
}

}  // namespace ringcheck
