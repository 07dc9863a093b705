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
constexpr size_t kMostHeapBytes = 256 << 10;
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
  if (bytes < kSegmentBytes && used_bytes_ <= kMostHeapBytes) {
    return ::operator new(bytes, std::align_val_t{kCacheLineBytes});
  }
  void* block = bytes == kSegmentBytes ? take_segment() : take_block(bytes);
  ASAN_UNPOISON_MEMORY_REGION(block, bytes);
  return block;
}

void Arena::release(void* block, size_t bytes) {
  used_bytes_ -= bytes;
  if (bytes == kSegmentBytes) {
    put_segment(block);
  } else {
    put_block(block, bytes);
  }
}

void* Arena::take_segment() {
  if (spare_segments_.empty()) {
    segment_store().take(std::clamp<size_t>(used_bytes_ / kSegmentBytes / 2, 1, kSegmentsPerTrip),
                         spare_segments_);
  }
  void* segment = spare_segments_.back();
  spare_segments_.pop_back();
  return segment;
}

void Arena::put_segment(void* segment) {
  ASAN_POISON_MEMORY_REGION(segment, kSegmentBytes);
  spare_segments_.push_back(segment);
  if (spare_segments_.size() >= 4 * kSegmentsPerTrip) segment_store().put(kSegmentsPerTrip, spare_segments_);
}

void* Arena::take_block(size_t bytes) {
  std::vector<Slab*>& open = open_slabs_[std::countr_zero(bytes)];
  if (open.empty()) {
    char* segment = static_cast<char*>(take_segment());
    Slab& slab = slabs_[segment];
    for (size_t end = kSegmentBytes; end > 0; end -= bytes) slab.free.push_back(segment + end - bytes);
    open.push_back(&slab);
  }
  std::vector<void*>& free = open.back()->free;
  void* block = free.back();
  free.pop_back();
  if (free.empty()) open.pop_back();
  return block;
}

void Arena::put_block(void* block, size_t bytes) {
  void* segment = static_cast<char*>(block) - reinterpret_cast<uintptr_t>(block) % kSegmentBytes;
  const auto found = slabs_.find(segment);
  if (found == slabs_.end()) {
    ::operator delete(block, std::align_val_t{kCacheLineBytes});
    return;
  }
  ASAN_POISON_MEMORY_REGION(block, bytes);
  std::vector<Slab*>& open = open_slabs_[std::countr_zero(bytes)];
  Slab& slab = found->second;
  if (slab.free.empty()) {
    slab.place = open.size();
    open.push_back(&slab);
  }
  slab.free.push_back(block);
  if (slab.free.size() * bytes < kSegmentBytes) return;
  open.back()->place = slab.place;
  open[slab.place] = open.back();
  open.pop_back();
  slabs_.erase(found);
  put_segment(segment);
}

}  // namespace ringcheck::shard
