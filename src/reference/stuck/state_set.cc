#include "reference/stuck/state_set.h"

#include <xxhash.h>

#include <algorithm>

#include "base/error.h"

namespace ringcheck {

uint64_t StateSet::hash(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

StateSet::Insertion StateSet::insert(std::string_view bytes) {
  const Probe probe{hash(bytes) >> 32, bytes, states_};
  if (const auto found = entries_.find(probe); found != entries_.end()) {
    return {static_cast<uint32_t>(*found), false};
  }
  ensure(size() < UINT32_MAX / 2, "a set of states has room");
  states_.push_back(keep(bytes));
  entries_.insert(probe.high << 32 | (size() - 1));
  return {size() - 1, true};
}

std::string_view StateSet::keep(std::string_view bytes) {
  if (blocks_.empty() || blocks_.back().capacity() - blocks_.back().size() < bytes.size()) {
    const size_t block_bytes = size_t{1024} << std::min<size_t>(blocks_.size(), 10);
    blocks_.emplace_back().reserve(std::max(block_bytes, bytes.size()));
  }
  std::string& block = blocks_.back().append(bytes);
  return std::string_view(block).substr(block.size() - bytes.size());
}

}  // namespace ringcheck
