#include "shard/store/arena.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <cstdlib>
#include <mutex>
#include <new>

#include "base/memory_limit.h"

namespace ringcheck::shard {
namespace {

constexpr size_t kHugePageBytes = 2 << 20;
constexpr size_t kRegionBytes = 64 << 20;
constexpr size_t kMostHeapBytes = 256 << 10;
constexpr size_t kSegmentsPerHugePage = kHugePageBytes / kSegmentBytes;
constexpr size_t kSegmentsPerTrip = 16;
// See base/memory_limit.h.
constexpr int kWantedMargins = 4;
constexpr int kLeastMargins = 2;
// Of an arena's own budget.
constexpr double kWantedShare = 0.75;

// Allocates with malloc, since `new` can call SegmentStore::cool().
template <typename T>
struct Malloc {
  using value_type = T;  // NOLINT(readability-identifier-naming)
  T* allocate(size_t count) {
    void* block = std::malloc(count * sizeof(T));
    return block != nullptr ? static_cast<T*>(block) : throw std::bad_alloc();
  }
  void deallocate(T* block, size_t /*count*/) { std::free(static_cast<void*>(block)); }
  bool operator==(const Malloc&) const = default;
};

// Segments that no arena has are warm, and so resident, or cold.
class SegmentStore {
 public:
  static SegmentStore& instance() {
    static auto* const store = new SegmentStore;  // Outlives every thread's shards.
    return *store;
  }

  // Whether taking so much would leave that many margins.
  bool has_room(size_t bytes, int margins) const {
    const auto enough = [&] {
      return room_bytes() >= static_cast<int64_t>(bytes + margins * memory_margin_bytes());
    };
    if (enough()) return true;
    measure_memory();
    return enough();
  }

  void take(size_t count, std::vector<void*>& out) {
    out.reserve(out.size() + count);
    while ((count -= take_warm(count, out)) > 0) warm_up();
  }

  // Takes the first `count`, which have been unused for longest.
  void put(size_t count, std::vector<void*>& from) {
    const std::lock_guard lock(mutex_);
    warm_.insert(warm_.end(), from.begin(), from.begin() + count);
    from.erase(from.begin(), from.begin() + count);
    taken_bytes -= count * kSegmentBytes;
    warm_bytes_ = warm_.size() * kSegmentBytes;
  }

  int64_t room_bytes() const { return memory_room_bytes() + static_cast<int64_t>(warm_bytes_); }

  std::atomic<size_t> taken_bytes = 0;
  std::atomic<size_t> arenas = 0;

 private:
  SegmentStore() {
    on_memory_shortage([](uint64_t bytes) { instance().cool(bytes); });
  }

  size_t take_warm(size_t most, std::vector<void*>& out) {
    const std::lock_guard lock(mutex_);
    const size_t count = std::min(most, warm_.size());
    out.insert(out.end(), warm_.end() - count, warm_.end());
    warm_.resize(warm_.size() - count);
    taken_bytes += count * kSegmentBytes;
    warm_bytes_ = warm_.size() * kSegmentBytes;
    return count;
  }

  void warm_up() {
    std::array<void*, kSegmentsPerHugePage> segments{};
    std::unique_lock lock(mutex_);
    if (cold_.size() < segments.size()) map_region();
    std::copy(cold_.end() - segments.size(), cold_.end(), segments.begin());
    cold_.resize(cold_.size() - segments.size());
    lock.unlock();
    for (void* segment : segments) {
      ASAN_UNPOISON_MEMORY_REGION(segment, kSegmentBytes);
      touch_pages(segment, kSegmentBytes);
    }
    measure_memory();
    lock.lock();
    warm_.insert(warm_.end(), segments.begin(), segments.end());
  }

  void map_region() {
    void* mapped = mmap(nullptr, kRegionBytes + kHugePageBytes, PROT_READ | PROT_WRITE,
                        MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (mapped == MAP_FAILED) throw std::bad_alloc();
    char* start = static_cast<char*>(mapped) + (0 - reinterpret_cast<uintptr_t>(mapped)) % kHugePageBytes;
    madvise(start, kRegionBytes, MADV_HUGEPAGE);  // Only a hint.
    for (size_t end = kRegionBytes; end > 0; end -= kSegmentBytes)
      cold_.push_back(start + end - kSegmentBytes);
  }

  // Hands segments back to the system, neighbours together so that huge pages stay whole where they can.
  void cool(uint64_t bytes) {
    const std::lock_guard lock(mutex_);
    std::ranges::sort(warm_);
    const size_t keep = warm_.size() - std::min<size_t>(warm_.size(), bytes / kSegmentBytes + 1);
    while (warm_.size() > keep) {
      char* const end = static_cast<char*>(warm_.back()) + kSegmentBytes;
      char* start = end;
      for (; warm_.size() > keep && warm_.back() == start - kSegmentBytes; warm_.pop_back()) {
        cold_.push_back(start -= kSegmentBytes);
      }
      madvise(start, end - start, MADV_DONTNEED);
    }
    warm_bytes_ = warm_.size() * kSegmentBytes;
  }

  std::mutex mutex_;
  std::vector<void*, Malloc<void*>> warm_;
  std::vector<void*, Malloc<void*>> cold_;
  std::atomic<size_t> warm_bytes_ = 0;
};

}  // namespace

Arena::Arena(size_t budget_bytes, size_t table_bytes)
    : table_bytes(table_bytes), budget_bytes_(budget_bytes) {
  ++SegmentStore::instance().arenas;
}

Arena::~Arena() {
  SegmentStore::instance().put(spare_segments_.size(), spare_segments_);
  --SegmentStore::instance().arenas;
}

bool Arena::reserve(size_t bytes) {
  if (used_bytes_ + bytes > budget_bytes_) return false;
  if (used_bytes_ + bytes <= kMostHeapBytes) return true;
  reserved_segments_ = (bytes + kSegmentBytes - 1) / kSegmentBytes;
  if (reserved_segments_ <= spare_segments_.size()) return true;
  const size_t count = std::max(reserved_segments_ - spare_segments_.size(), trip_segments());
  if (!SegmentStore::instance().has_room(count * kSegmentBytes, kLeastMargins)) return false;
  SegmentStore::instance().take(count, spare_segments_);
  return true;
}

double Arena::fill() const {
  const SegmentStore& store = SegmentStore::instance();
  const auto taken = static_cast<double>(store.taken_bytes);
  const auto room =
      static_cast<double>(store.room_bytes() - static_cast<int64_t>(kWantedMargins * memory_margin_bytes()));
  return std::max(static_cast<double>(used_bytes_) / (kWantedShare * static_cast<double>(budget_bytes_)),
                  taken / std::max(taken + room, 1.0));
}

bool Arena::crowded() const {
  if (static_cast<double>(used_bytes_) > kWantedShare * static_cast<double>(budget_bytes_)) return true;
  const SegmentStore& store = SegmentStore::instance();
  const bool large = 2 * used_bytes_ * store.arenas >= store.taken_bytes;
  return used_bytes_ > kMostHeapBytes &&
         !store.has_room(memory_demand_bytes(), large ? kWantedMargins : kWantedMargins - 1);
}

size_t Arena::trip_segments() const {
  return std::clamp<size_t>(used_bytes_ / kSegmentBytes / 2, 1, kSegmentsPerTrip);
}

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
  if (spare_segments_.empty()) SegmentStore::instance().take(trip_segments(), spare_segments_);
  reserved_segments_ -= reserved_segments_ > 0 ? 1 : 0;
  void* segment = spare_segments_.back();
  spare_segments_.pop_back();
  return segment;
}

void Arena::put_segment(void* segment) {
  ASAN_POISON_MEMORY_REGION(segment, kSegmentBytes);
  spare_segments_.push_back(segment);
  if (spare_segments_.size() >= reserved_segments_ + 2 * kSegmentsPerTrip) {
    SegmentStore::instance().put(kSegmentsPerTrip, spare_segments_);
  }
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
