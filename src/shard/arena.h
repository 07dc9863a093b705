// A shard's memory, counted against its budget.
//
// Anything large is built of segments of one size, which come from huge pages that the process keeps for
// good. So nothing fragments, a table grows without a second copy of itself, and a page's first touch, which
// is slow on a virtual machine, is paid once however many jobs follow. Smaller blocks come from the heap.
#pragma once

#include <cstddef>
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

  // At most kSegmentBytes, aligned to a cache line and not cleared. The caller asks has_room() first.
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
  size_t budget_bytes_;
  size_t used_bytes_ = 0;
  std::vector<void*> spare_segments_;  // Saves most trips to the shared store.
};

}  // namespace ringcheck::shard
