// The states of one search for cycles: which it has met, and which it has yet to expand. They go to disk when
// memory is short. Each call throws std::bad_alloc if there is room in neither. For one thread at a time.
#pragma once

#include "shard/overflow.h"

namespace ringcheck::cycles {

// First in, first out.
class StateQueue {
 public:
  StateQueue(shard::Arena& arena, shard::PageFile& file, size_t state_words)
      : partition(0, arena, file, state_words), words_(state_words) {}

  void push(const uint64_t* state, shard::Fingerprint fingerprint, shard::Progress progress);
  // A few states, which last until the next call. None if it is empty.
  std::span<const uint64_t> pop();
  // No state in it has less.
  shard::Progress least_progress() const {
    return std::min(partition.frontier.min_progress(), partition.found.min_progress());
  }

  shard::Partition partition;

 private:
  size_t words_;
  shard::LevelReader reader_;
  std::vector<uint64_t> batch_;
};

class Store {
 public:
  // The scratch may be null.
  Store(size_t state_words, uint64_t memory_bytes, Scratch* scratch);

  struct Name {
    shard::Fingerprint fingerprint;
    shard::Progress progress = 0;
  };

  // False if it has been entered before.
  bool enter(const uint64_t* state, Name name);
  // Makes it a root, unless it has been entered or is one.
  void put_off(const uint64_t* state, Name name);
  // For a state that `roots` has given.
  bool enter_root(const uint64_t* state, Name name);

  // As enter() and enter_root(), but the state joins no queue. Until `roots` gives more, its last are not
  // forgotten.
  bool mark(Name name);
  bool mark_root(Name name);

  // Forgets the states that nothing in the queues can lead to, and makes room beside so many bytes of
  // others'.
  void tidy(size_t other_bytes);

 private:
  shard::Slice& slice_for(Name name);
  bool holds(Name name);

  shard::Arena arena_;
  shard::PageFile file_;
  shard::Overflow overflow_{arena_, file_};
  size_t other_bytes_ = 0;
  shard::Progress retired_below_ = 0;

 public:
  StateQueue entered;
  StateQueue roots;
};

}  // namespace ringcheck::cycles
