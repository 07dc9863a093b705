#include "cells/owner/store.h"

#include <utility>

#include "base/failed_check.h"

namespace ringcheck::cells {

void Pile::add_lot() {
  lots_.push_back(std::make_unique<shard::LevelStates>(store_.arena, store_.file, store_.words));
}

void Pile::take(shard::LevelStates& states) {
  if (states.tally().count == 0) return;
  size_ += states.tally().count;
  add_lot();
  lots_.back()->take(states);
}

void Pile::take(Pile& other) {
  for (const auto& lot : std::exchange(other.lots_, {})) take(*lot);
  other.size_ = 0;
}

std::span<uint64_t> Pile::read(std::span<uint64_t> room) {
  if (unread_ == 0) {
    reader_.open(*lots_.front());
    unread_ = lots_.front()->tally().count;
  }
  const std::span<uint64_t> records = reader_.read(room);
  const size_t count = records.size() / store_.words;
  check_own_work(count > 0 && count <= unread_, shard::kChangedState);
  size_ -= count;
  unread_ -= count;
  if (unread_ == 0) lots_.pop_front();
  return records;
}

uint64_t Pile::spill(uint64_t bytes, uint64_t kept_bytes) {
  uint64_t moved = 0;
  for (const auto& lot : lots_) {
    if (moved < bytes) moved += lot->spill(bytes - moved, lot == lots_.back() ? kept_bytes : 0);
  }
  return moved;
}

}  // namespace ringcheck::cells
