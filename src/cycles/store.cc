#include "cycles/store.h"

#include <array>
#include <new>
#include <utility>

namespace ringcheck::cycles {
namespace {

constexpr size_t kBatchStates = 256;
constexpr size_t kBatchWords = 16 << 10;
constexpr size_t kTableShare = 64;  // Of the memory. A table goes to disk whole.
constexpr size_t kMostTableBytes = 16 << 20;

// Under which a root is kept while it waits.
Store::Name as_root(Store::Name name) {
  name.fingerprint.high ^= 0x9e3779b97f4a7c15;
  return name;
}

bool is_on_disk(shard::Slice& slice, shard::Fingerprint fingerprint) {
  ++slice.heat;
  return slice.run && slice.run->may_hold(fingerprint) && slice.run->holds(fingerprint);
}

}  // namespace

void StateQueue::push(const uint64_t* state, shard::Fingerprint fingerprint, shard::Progress progress) {
  if (!partition.found.add(state, fingerprint, progress)) throw std::bad_alloc();
}

std::span<const uint64_t> StateQueue::pop() {
  if (partition.expanded == partition.frontier.tally().count) {
    partition.frontier.take(partition.found);
    partition.expanded = 0;
    reader_.open(partition.frontier);
  }
  batch_.resize(std::clamp<size_t>(kBatchWords / words_, 1, kBatchStates) * words_);
  const std::span<const uint64_t> states = reader_.read(batch_);
  partition.expanded += states.size() / words_;
  return states;
}

Store::Store(size_t state_words, uint64_t memory_bytes, Scratch* scratch)
    : arena_(memory_bytes, std::min<size_t>(memory_bytes / kTableShare, kMostTableBytes)),
      file_(scratch),
      entered(arena_, file_, state_words),
      roots(arena_, file_, state_words) {}

shard::Slice& Store::slice_for(Name name) {
  shard::Slice* slice = entered.partition.visited.slice_for(name.progress, name.fingerprint);
  if (slice == nullptr) throw std::bad_alloc();
  return *slice;
}

bool Store::holds(Name name) {
  shard::Slice& slice = slice_for(name);
  return slice.table.holds(name.fingerprint) || is_on_disk(slice, name.fingerprint);
}

bool Store::mark(Name name) {
  shard::Slice& slice = slice_for(name);
  if (slice.run && holds(name)) return false;
  const shard::Insertion insertion = slice.table.insert(name.fingerprint);
  if (insertion == shard::Insertion::kNoRoom) throw std::bad_alloc();
  return insertion == shard::Insertion::kNew;
}

bool Store::enter(const uint64_t* state, Name name) {
  if (!mark(name)) return false;
  entered.push(state, name.fingerprint, name.progress);
  return true;
}

void Store::put_off(const uint64_t* state, Name name) {
  if (!holds(name) && mark(as_root(name))) roots.push(state, name.fingerprint, name.progress);
}

bool Store::mark_root(Name name) {
  slice_for(as_root(name)).table.erase(as_root(name).fingerprint);  // One on disk takes little memory.
  return mark(name);
}

bool Store::enter_root(const uint64_t* state, Name name) {
  if (!mark_root(name)) return false;
  entered.push(state, name.fingerprint, name.progress);
  return true;
}

void Store::tidy(size_t other_bytes) {
  if (const shard::Progress least = std::min(entered.least_progress(), roots.least_progress());
      least > retired_below_) {
    overflow_.forget_slices();
    entered.partition.visited.retire(retired_below_ = least);
  }
  arena_.refund(std::exchange(other_bytes_, other_bytes));
  arena_.charge(other_bytes);
  const std::array partitions = {&entered.partition, &roots.partition};
  while (overflow_.make_room(partitions)) {
  }
  if (arena_.used_bytes() > arena_.budget_bytes()) throw std::bad_alloc();
}

}  // namespace ringcheck::cycles
