// A shard's memory, counted against its own budget and the process's limit.
//
// Anything large is built of segments of one size, which come from huge pages that the process keeps until
// something else needs the room. So a table grows without a second copy of itself, and a page's first touch,
// which is slow on a virtual machine, is paid once however many jobs follow. Smaller blocks are cut from
// segments too, except that a shard's first ones come from the heap, which keeps small jobs small.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <unordered_map>
#include <vector>

namespace ringcheck::shard {

inline constexpr size_t kCacheLineBytes = 64;
inline constexpr size_t kSegmentBytes = 32 << 10;

// One thread at a time; the store of segments behind all arenas is thread-safe.
class Arena {
 public:
  explicit Arena(size_t budget_bytes, size_t table_bytes = SIZE_MAX);
  ~Arena();
  Arena(const Arena&) = delete;
  Arena& operator=(const Arena&) = delete;

  // A power of two from kCacheLineBytes to kSegmentBytes, aligned to a cache line and not cleared. The caller
  // calls reserve() first.
  void* allocate(size_t bytes);
  void release(void* block, size_t bytes);

  // Counts memory that the caller got elsewhere.
  void charge(size_t bytes) { used_bytes_ += bytes; }
  void refund(size_t bytes) { used_bytes_ -= bytes; }

  // False if there is no room for so many more bytes. Otherwise they are set aside until the next call.
  bool reserve(size_t bytes);

  // How much is in use of what may be, before states should go to disk. It passes 1 some time before
  // reserve() fails.
  double fill() const;
  // Whether this arena should give up memory now. The larger ones of a process do so first.
  bool crowded() const;

  size_t used_bytes() const { return used_bytes_; }
  size_t budget_bytes() const { return budget_bytes_; }
  void set_budget(size_t bytes) { budget_bytes_ = bytes; }

  // A table should be split rather than grow past this. One that is about to sets `split_due`.
  const size_t table_bytes;
  bool split_due = false;
  bool is_frugal = false;  // See Shard::be_frugal().
  bool can_spill = false;  // There is a disk, and it was not full when last tried.

 private:
  // A segment cut into blocks of one size.
  struct Slab {
    std::vector<void*> free;
    size_t place = 0;  // In its open_slabs_, while it has a free block.
  };

  size_t trip_segments() const;
  void* take_segment();
  void put_segment(void* segment);
  void* take_block(size_t bytes);
  void put_block(void* block, size_t bytes);

  size_t budget_bytes_;
  size_t used_bytes_ = 0;
  size_t reserved_segments_ = 0;
  std::vector<void*> spare_segments_;  // Saves most trips to the shared store.
  std::unordered_map<void*, Slab> slabs_;
  std::array<std::vector<Slab*>, std::countr_zero(kSegmentBytes)> open_slabs_;  // By log2 of the block size.
};

}  // namespace ringcheck::shard
