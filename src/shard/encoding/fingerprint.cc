#include "shard/encoding/fingerprint.h"

#include "base/error.h"

namespace ringcheck::shard {

Fingerprinter::Fingerprinter(size_t state_words, std::span<const BitField> progress_fields,
                             const PartitionLayout& layout)
    : words_(state_words), partitions_(layout.partitions), keys_(make_sum_keys(state_words)) {
  ensure(is_valid(layout), "the layout is not valid");
  for (const BitField& field : progress_fields) {
    if (field.bits == 0) continue;
    ensure(field.word < state_words && field.shift + field.bits <= 64, "a progress field is not in one word");
    fields_.push_back({field.word, field.shift, ~uint64_t{0} >> (64 - field.bits)});
  }
}

Tally Fingerprinter::tally(std::span<const uint64_t> states) const {
  Tally total;
  std::array<WordSums, 64> room;
  while (!states.empty()) {
    const std::span<WordSums> some = std::span(room).first(std::min(room.size(), states.size() / words_));
    sum(states.data(), words_, some);
    for (const WordSums& sums : some) {
      total += fingerprint(sums).tally(progress(states.data()));
      states = states.subspan(words_);
    }
  }
  return total;
}

}  // namespace ringcheck::shard
