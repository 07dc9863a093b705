// A shard's memory, counted against its budget.
//
// Anything large is built of segments of one size, which come from huge pages that the process keeps for
// good. So a table grows without a second copy of itself, and a page's first touch, which is slow on a
// virtual machine, is paid once however many jobs follow. Smaller blocks are cut from segments too, except
// that a shard's first ones come from the heap, which keeps small jobs small.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <unordered_map>
#include <vector>

namespace ringcheck::shard {

inline constexpr size_t kCacheLineBytes = 64;
inline constexpr size_t kSegmentBytes = 32 << 10;

// One thread at a time; the store of segments behind all arenas is thread-safe.
class Arena {
 public:
  explicit Arena(size_t budget_bytes) : budget_bytes_(budget_bytes) {}
  ~Arena();
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;

  // A power of two from kCacheLineBytes to kSegmentBytes, aligned to a cache line and not cleared. The caller
  // asks has_room() first.
  void* allocate(size_t bytes);
  void release(void* block, size_t bytes);

  // Counts memory that the caller got elsewhere.
  void charge(size_t bytes) { used_bytes_ += bytes; }
  void refund(size_t bytes) { used_bytes_ -= bytes; }

  bool has_room(size_t bytes) const { return used_bytes_ + bytes <= budget_bytes_; }
  size_t used_bytes() const { return used_bytes_; }
  size_t budget_bytes() const { return budget_bytes_; }
  void set_budget(size_t bytes) { budget_bytes_ = bytes; }

 private:
  // A segment cut into blocks of one size.
  struct Slab {
    std::vector<void*> free;
    size_t place = 0;  // In its open_slabs_, while it has a free block.
  };

  void* take_segment();
  void put_segment(void* segment);
  void* take_block(size_t bytes);
  void put_block(void* block, size_t bytes);

  size_t budget_bytes_;
  size_t used_bytes_ = 0;
  std::vector<void*> spare_segments_;  // Saves most trips to the shared store.
  std::unordered_map<void*, Slab> slabs_;
  std::array<std::vector<Slab*>, std::countr_zero(kSegmentBytes)> open_slabs_;  // By log2 of the block size.
};

}  // namespace ringcheck::shard
