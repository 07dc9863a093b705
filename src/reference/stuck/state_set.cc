#include "reference/stuck/state_set.h"

#include <xxhash.h>

#include <algorithm>

#include "base/error.h"

namespace ringcheck {

uint64_t StateSet::hash(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

StateSet::Insertion StateSet::insert(std::string_view bytes) {
  const auto hashed = static_cast<uint32_t>(hash(bytes));
  Slot& slot = slots_[find(bytes, hashed)];
  if (slot.number != 0) {
    return {slot.number - 1, false};
  }
  ensure(size() < UINT32_MAX / 2, "a set of states has room");
  states_.push_back(keep(bytes));
  slot = {hashed, size()};
  if (states_.size() * 2 > slots_.size()) {
    grow();
  }
  return {size() - 1, true};
}

bool StateSet::contains(std::string_view bytes) const {
  return slots_[find(bytes, static_cast<uint32_t>(hash(bytes)))].number != 0;
}

size_t StateSet::find(std::string_view bytes, uint32_t hash) const {
  const size_t mask = slots_.size() - 1;
  size_t at = hash & mask;
  while (slots_[at].number != 0 && (slots_[at].hash != hash || states_[slots_[at].number - 1] != bytes)) {
    at = (at + 1) & mask;
  }
  return at;
}

std::string_view StateSet::keep(std::string_view bytes) {
  if (blocks_.empty() || blocks_.back().capacity() - blocks_.back().size() < bytes.size()) {
    const size_t block_bytes = size_t{1024} << std::min<size_t>(blocks_.size(), 10);
    blocks_.emplace_back().reserve(std::max(block_bytes, bytes.size()));
  }
  std::string& block = blocks_.back().append(bytes);
  return std::string_view(block).substr(block.size() - bytes.size());
}

void StateSet::grow() {
  std::vector<Slot> old(slots_.size() * 2);
  old.swap(slots_);
  for (const Slot& slot : old) {
    if (slot.number != 0) {
      slots_[find(states_[slot.number - 1], slot.hash)] = slot;
    }
  }
}

}  // namespace ringcheck
