#include "shard/arena.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <new>

namespace ringcheck::shard {
namespace {

constexpr size_t kHugePageBytes = 2 << 20;
constexpr size_t kRegionBytes = 64 << 20;
constexpr size_t kSegmentsPerTrip = kHugePageBytes / kSegmentBytes;

class SegmentStore {
 public:
  void take(size_t count, std::vector<void*>& out) {
    const std::lock_guard lock(mutex_);
    for (; count > 0; --count) {
      if (free_.empty()) map_region();
      out.push_back(free_.back());
      free_.pop_back();
    }
  }

  // Takes the first `count`, which have been unused for longest.
  void put(size_t count, std::vector<void*>& from) {
    const std::lock_guard lock(mutex_);
    free_.insert(free_.end(), from.begin(), from.begin() + count);
    from.erase(from.begin(), from.begin() + count);
  }

 private:
  void map_region() {
    void* mapped = mmap(nullptr, kRegionBytes + kHugePageBytes, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapped == MAP_FAILED) throw std::bad_alloc();
    char* start = static_cast<char*>(mapped) + (0 - reinterpret_cast<uintptr_t>(mapped)) % kHugePageBytes;
    madvise(start, kRegionBytes, MADV_HUGEPAGE);  // Only a hint.
    for (size_t end = kRegionBytes; end > 0; end -= kSegmentBytes)
      free_.push_back(start + end - kSegmentBytes);
  }

  std::mutex mutex_;
  std::vector<void*> free_;
};

SegmentStore& segment_store() {
  static auto* const store = new SegmentStore;  // Outlives every thread's shards.
  return *store;
}

}  // namespace

Arena::~Arena() { segment_store().put(spare_segments_.size(), spare_segments_); }

void* Arena::allocate(size_t bytes) {
  used_bytes_ += bytes;
  if (bytes < kSegmentBytes) return ::operator new(bytes, std::align_val_t{kCacheLineBytes});
  if (spare_segments_.empty()) {
    segment_store().take(std::clamp<size_t>(used_bytes_ / kSegmentBytes / 2, 1, kSegmentsPerTrip),
                         spare_segments_);
  }
  void* segment = spare_segments_.back();
  spare_segments_.pop_back();
  ASAN_UNPOISON_MEMORY_REGION(segment, kSegmentBytes);
  return segment;
}

void Arena::release(void* block, size_t bytes) {
  used_bytes_ -= bytes;
  if (bytes < kSegmentBytes) {
    ::operator delete(block, std::align_val_t{kCacheLineBytes});
    return;
  }
  ASAN_POISON_MEMORY_REGION(block, kSegmentBytes);
  spare_segments_.push_back(block);
  if (spare_segments_.size() >= 4 * kSegmentsPerTrip) segment_store().put(kSegmentsPerTrip, spare_segments_);
}

}  // namespace ringcheck::shard
