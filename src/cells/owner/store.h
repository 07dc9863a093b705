// The memory and the scratch disk of one member, and states that are kept there. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <list>
#include <memory>
#include <new>
#include <span>
#include <vector>

#include "shard/candidates.h"
#include "shard/shard.h"

namespace ringcheck::cells {

// It must outlive all that is kept in it.
struct Store {
  Store(const ShardOptions& options, size_t state_words)
      : arena(options.memory_budget_bytes), file(options.scratch), words(state_words) {}

  shard::Arena arena;
  shard::PageFile file;
  const size_t words;
};

inline void add_state(shard::LevelStates& states, const shard::Probe& probe) {
  if (!states.add(probe.record, probe.fingerprint, probe.progress)) throw std::bad_alloc();
}

// States in no order. Once it is being read, only others that are taken may join it.
class Pile {
 public:
  explicit Pile(Store& store) : store_(store) {}

  void add(const shard::Probe& probe) {
    if (lots_.empty()) add_lot();
    add_state(*lots_.back(), probe);
    ++size_;
  }
  // These leave the other empty.
  void take(shard::LevelStates& states);
  void take(Pile& other);

  void clear() {
    lots_.clear();
    size_ = unread_ = 0;
  }

  uint64_t size() const { return size_; }
  const std::list<std::unique_ptr<shard::LevelStates>>& lots() const { return lots_; }
  // Removes as many as fit into `room`, and returns them.
  std::span<uint64_t> read(std::span<uint64_t> room);
  // As LevelStates::spill().
  uint64_t spill(uint64_t bytes, uint64_t kept_bytes);

 private:
  void add_lot();

  Store& store_;
  std::list<std::unique_ptr<shard::LevelStates>> lots_;
  uint64_t size_ = 0;
  shard::LevelReader reader_;
  uint64_t unread_ = 0;  // Of the first lot, or 0 if the reader is not on it.
};

}  // namespace ringcheck::cells
