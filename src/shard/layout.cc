#include "shard/layout.h"

#include "base/error.h"
#include "shard/keys.h"

namespace ringcheck {

bool is_valid(const Layout& layout, size_t state_words) {
  return layout.partitions >= 1 && layout.partitions <= kMaxPartitions &&
         (layout.projection.empty() || layout.projection.size() == state_words);
}

Partitioner::Partitioner(const Layout& layout, size_t state_words) : partitions_(layout.partitions) {
  ensure(is_valid(layout, state_words), "the layout does not fit the model");
  if (layout.partitions == 1) return;
  shard::KeyStream keys(2);
  for (size_t word = 0; word < state_words; ++word) {
    const uint64_t mask = layout.projection.empty() ? ~uint64_t{0} : layout.projection[word];
    const uint64_t key = keys.next() | 1;
    if (mask != 0) terms_.push_back({word, mask, key});
  }
}

}  // namespace ringcheck
