#include "shard/fingerprint.h"

#include "base/error.h"
#include "shard/keys.h"

namespace ringcheck::shard {

Fingerprinter::Fingerprinter(size_t state_words, std::span<const BitField> progress_fields)
    : words_(state_words), keys_((state_words + 1) / 2 * 4) {
  KeyStream stream(1);
  for (uint64_t& key : keys_) key = stream.next();
  for (const BitField& field : progress_fields) {
    if (field.bits == 0) continue;
    ensure(field.word < state_words && field.shift + field.bits <= 64, "a progress field is not in one word");
    fields_.push_back({field.word, field.shift, ~uint64_t{0} >> (64 - field.bits)});
  }
}

}  // namespace ringcheck::shard
