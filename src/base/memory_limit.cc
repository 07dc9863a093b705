#include "base/memory_limit.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <malloc.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>
#include <cstdlib>
#include <cstring>
#include <exception>
#include <mutex>
#include <new>
#include <utility>

#include "base/error.h"

namespace ringcheck {
namespace {

constexpr uint64_t kMargins = 32;
constexpr uint64_t kLeastMarginBytes = 16 << 20;
constexpr size_t kLeastPageBytes = 4096;
constexpr auto kDemandTime = std::chrono::seconds(10);
constexpr auto kTrimGap = std::chrono::seconds(1);

// None of these has a destructor, since `new` is called until the very end.
std::atomic<uint64_t> limit_bytes = 0;
std::atomic<int64_t> room_bytes = std::numeric_limits<int64_t>::max() / 2;
std::atomic<uint64_t> demand_bytes = 0;
std::atomic<void (*)(uint64_t)> release_cached_memory = nullptr;
thread_local size_t least_refusable_bytes = Refusable::kNever;
thread_local size_t unmeasured_bytes = 0;

std::mutex account_mutex;
int statm_file = -1;
uint64_t claimed_bytes = 0;
std::chrono::steady_clock::time_point last_trim;
std::chrono::steady_clock::time_point last_refusal;

// This and the next need the mutex.
int64_t measure_room() {
  std::array<char, 128> text{};  // The size in pages, and then the resident pages.
  ensure(pread(statm_file, text.data(), text.size() - 1, 0) > 0, "/proc/self/statm can be read");
  const uint64_t resident_bytes = std::strtoull(std::strchr(text.data(), ' '), nullptr, 10) * getpagesize();
  return room_bytes = static_cast<int64_t>(limit_bytes - claimed_bytes - resident_bytes);
}

void trim_heap() {
  malloc_trim(0);
  last_trim = std::chrono::steady_clock::now();
}

[[noreturn]] void refuse(size_t bytes) {
  const std::lock_guard lock(account_mutex);
  demand_bytes =
      std::min(2 * demand_bytes + std::max<uint64_t>(bytes, memory_margin_bytes()), limit_bytes / 2);
  last_refusal = std::chrono::steady_clock::now();
  throw std::bad_alloc();
}

}  // namespace

void limit_memory(uint64_t bytes) {
  if (bytes < kLeastMemoryLimitBytes) {
    throw InputError(
        fmt::format("{} MiB of memory is too little to run at all: --memory must be at least {}M",
                    bytes >> 20, kLeastMemoryLimitBytes >> 20));
  }
  const std::lock_guard lock(account_mutex);
  if (statm_file < 0) statm_file = open("/proc/self/statm", O_RDONLY | O_CLOEXEC);
  limit_bytes = std::min<uint64_t>(bytes, std::numeric_limits<int64_t>::max() / 2);
  measure_room();
}

uint64_t memory_limit_bytes() { return limit_bytes; }
uint64_t memory_margin_bytes() { return std::max(limit_bytes / kMargins, kLeastMarginBytes); }
uint64_t memory_demand_bytes() { return demand_bytes; }
int64_t memory_room_bytes() { return room_bytes; }
void on_memory_shortage(void (*release_cached)(uint64_t)) { release_cached_memory = release_cached; }

void measure_memory() {
  if (limit_bytes == 0) return;
  const std::lock_guard lock(account_mutex);
  const auto now = std::chrono::steady_clock::now();
  if (now > last_trim + kTrimGap) trim_heap();
  if (now > last_refusal + kDemandTime) demand_bytes = 0;
  measure_room();
}

void release_spare_memory() {
  const std::lock_guard lock(account_mutex);
  if (const auto release = release_cached_memory.load()) release(limit_bytes);
  trim_heap();
}

MemoryClaim::MemoryClaim(uint64_t bytes, int margins) {
  if (limit_bytes == 0) return;
  const std::lock_guard lock(account_mutex);
  const auto wanted =
      static_cast<int64_t>(std::min(bytes, limit_bytes.load()) + margins * memory_margin_bytes());
  if (const auto release = release_cached_memory.load(); measure_room() < wanted && release != nullptr) {
    release(wanted - room_bytes + memory_margin_bytes());
    measure_room();
  }
  if (room_bytes < wanted) {
    trim_heap();
    granted_ = measure_room() >= wanted;
  }
  bytes_ = granted_ ? bytes : 0;
  claimed_bytes += bytes_;
  room_bytes -= static_cast<int64_t>(bytes_);
}

MemoryClaim::~MemoryClaim() {
  if (bytes_ == 0) return;
  const std::lock_guard lock(account_mutex);
  claimed_bytes -= bytes_;
  measure_room();
}

Refusable::Refusable(size_t least_bytes) : outer_(std::exchange(least_refusable_bytes, least_bytes)) {}
Refusable::~Refusable() { least_refusable_bytes = outer_; }

void touch_pages(void* start, size_t bytes) {
  for (size_t at = 0; at < bytes; at += kLeastPageBytes) static_cast<volatile char*>(start)[at] = 0;
}

void* allocate_within_limit(size_t bytes) {
  const auto allocate = [bytes] {
    void* block = std::malloc(bytes);
    return block != nullptr ? block : throw std::bad_alloc();
  };
  unmeasured_bytes += bytes;
  if (unmeasured_bytes < Refusable::kLargeBytes) [[likely]] {
    return allocate();
  }
  unmeasured_bytes = 0;
  const bool large = bytes >= Refusable::kLargeBytes && limit_bytes > 0;
  const MemoryClaim claim(large ? bytes : 0);
  if (!claim && bytes >= least_refusable_bytes && std::uncaught_exceptions() == 0) refuse(bytes);
  void* block = allocate();
  if (large) touch_pages(block, bytes);
  return block;
}

}  // namespace ringcheck
