// One limit on the resident memory of the whole process. Thread-safe.
//
// The account is the kernel's own count of resident pages, so it leaves nothing out: not LLVM, nor the
// allocator's waste. Whatever is large makes a claim before it takes memory, and touches the memory before it
// lets the claim go. Small allocations are measured after each megabyte. The limit has four margins of a
// 32nd:
//
//   fewer than 4 left   searches move states to disk, to get back to 4
//   fewer than 2 left   searches get no more memory for states
//   fewer than 1 left   claims fail, and so does `new` wherever a Refusable allows it
//
// The last is for what cannot be refused, such as messages, which are bounded by their credits.
#pragma once

#include <cstddef>
#include <cstdint>
#include <limits>

namespace ringcheck {

// The program's own code takes about 100 MiB of this.
inline constexpr uint64_t kLeastMemoryLimitBytes = uint64_t{256} << 20;

// Throws InputError if it is under the least. Until it is called there is no limit, and nothing is measured.
void limit_memory(uint64_t bytes);
uint64_t memory_limit_bytes();  // 0 if there is none.
uint64_t memory_margin_bytes();

// What is neither resident nor claimed, as of the last measurement.
int64_t memory_room_bytes();
// What `new` has lately been refused. Searches free that much more, so that a second try succeeds.
uint64_t memory_demand_bytes();
// Measures the room anew. About once a second, this first hands the allocator's free pages back to the
// system.
void measure_memory();

// Hands back all that is only cached, as when there is nothing to do.
void release_spare_memory();

// Called when a claim is short of so many bytes. It must not allocate.
void on_memory_shortage(void (*release_cached)(uint64_t bytes));

// Memory that counts as used for as long as this lasts.
class MemoryClaim {
 public:
  // It is false, and claims nothing, if it would leave fewer than so many margins.
  explicit MemoryClaim(uint64_t bytes, int margins = 1);
  ~MemoryClaim();
  MemoryClaim(const MemoryClaim&) = delete;
  MemoryClaim& operator=(const MemoryClaim&) = delete;

  explicit operator bool() const { return granted_; }

 private:
  uint64_t bytes_ = 0;
  bool granted_ = true;
};

// While it lasts, `new` on this thread throws std::bad_alloc rather than pass the limit, for blocks of at
// least `least_bytes`. The innermost one counts.
class Refusable {
 public:
  static constexpr size_t kLargeBytes = 1 << 20;
  static constexpr size_t kNever = std::numeric_limits<size_t>::max();

  explicit Refusable(size_t least_bytes = 0);
  ~Refusable();
  Refusable(const Refusable&) = delete;
  Refusable& operator=(const Refusable&) = delete;

 private:
  size_t outer_;
};

// For the program's operator new. The block is freed with free().
void* allocate_within_limit(size_t bytes);

// Makes the pages resident. It may change their contents.
void touch_pages(void* start, size_t bytes);

}  // namespace ringcheck
