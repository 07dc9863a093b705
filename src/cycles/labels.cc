#include "cycles/labels.h"

#include <xxhash.h>

namespace ringcheck::cycles {

uint32_t Labels::number_of(StepId step, const Conduct& conduct) {
  key_.assign({step, conduct.owes, conduct.pays});
  key_.insert(key_.end(), conduct.neglects.begin(), conduct.neglects.end());
  const XXH128_hash_t hash = XXH3_128bits(key_.data(), key_.size() * sizeof(uint64_t));
  const shard::Fingerprint fingerprint{hash.high64, static_cast<uint32_t>(hash.low64)};
  if (const uint32_t known = index_.find(fingerprint); known != StateIndex::kAbsent) return known;
  labels_.push_back({step, conduct});
  return index_.add(fingerprint);
}

size_t Labels::bytes() const {
  return index_.bytes() + labels_.capacity() * sizeof(Label) +
         labels_.size() * key_.size() * sizeof(uint64_t);
}

}  // namespace ringcheck::cycles
