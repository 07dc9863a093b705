// A set of fingerprints: buckets of five in one cache line, probed linearly.
//
// A fingerprint's home bucket rises with its key, so growing reads the old buckets and writes the new ones
// in order. The table doubles while memory is plentiful, and grows by less and runs fuller as the budget
// nears. Each entry has two marks, for checkpoints.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "shard/encoding/fingerprint.h"
#include "shard/store/arena.h"

namespace ringcheck::shard {

enum class Insertion : uint8_t { kNew, kPresent, kNoRoom };

using Marks = uint16_t;
inline constexpr Marks kSaved = 1;      // A checkpoint has the entry.
inline constexpr Marks kLate = 1 << 8;  // It came after the checkpoint that is being written began.

// One thread at a time. The arena must outlive it.
class Table {
 public:
  explicit Table(Arena& arena, uint64_t multiplier = 1, Marks new_marks = 0);
  ~Table();
  Table(const Table&) = delete;
  Table& operator=(const Table&) = delete;

  // Unless it is inlined at once, g++ takes it for a function without effects, and drops the call.
  [[gnu::always_inline]] void prefetch(Fingerprint fingerprint) const {
    size_t index = home(fingerprint);
    __builtin_prefetch(&bucket(index), 1);
    for (size_t more = 0; more < reach_; ++more) {
      index = after(index);
      __builtin_prefetch(&bucket(index), 1);
    }
  }

  [[gnu::always_inline]] Insertion insert(Fingerprint fingerprint) {
    if (room_ == 0 && !make_room()) [[unlikely]] {
      return Insertion::kNoRoom;
    }
    for (size_t index = home(fingerprint);; index = after(index)) {
      Bucket& here = bucket(index);
      if (here.may_hold(fingerprint) && here.find(fingerprint) != kSlots) return Insertion::kPresent;
      if (here.is_open()) {
        here.append(fingerprint, new_marks_);
        --room_;
        ++size_;
        upper_ += key(fingerprint) >> 63;
        digest_ += fingerprint.digest();
        return Insertion::kNew;
      }
    }
  }

  bool holds(Fingerprint fingerprint) const {
    for (size_t index = home(fingerprint);; index = after(index)) {
      if (bucket(index).find(fingerprint) != kSlots) return true;
      if (bucket(index).is_open()) return false;
    }
  }

  // False if it was not there.
  bool erase(Fingerprint fingerprint);

  uint64_t multiplier() const { return multiplier_; }
  uint64_t key(Fingerprint fingerprint) const { return fingerprint.high * multiplier_; }

  // Appends those with keys from `first` to `last`, in nearly ascending order, unless they have a `skipped`
  // mark.
  void collect(uint64_t first, uint64_t last, std::vector<Fingerprint>& out, Marks skipped = 0) const;
  // Entries are late from the first call to the second, which marks the others as saved if they were.
  void begin_saving() { new_marks_ = kLate; }
  void end_saving(bool saved);
  Marks new_marks() const { return new_marks_; }
  size_t unsaved() const { return size_ - saved_; }

  // It is large, and will soon have to grow.
  bool split_due() const { return split_due_; }
  // Moves all to two empty tables with twice this one's multiplier, by the first bit of their keys. False,
  // and nothing moves, if there is no memory.
  bool split_into(Table& lower, Table& upper);
  void clear();

  size_t size() const { return size_; }
  Tally tally(Progress progress) const { return {size_, digest_at(progress, digest_)}; }
  // Whether its entries still add up to that.
  bool is_intact() const;
  size_t bytes() const { return buckets_ * sizeof(Bucket); }

 private:
  static constexpr uint32_t kSlots = 5;
  static constexpr uint32_t kWasFull = 8;

  struct alignas(kCacheLineBytes) Bucket {
    std::array<uint32_t, kSlots> lows;
    // The number of entries, plus kWasFull once erase() has opened a hole that probes must still pass.
    uint16_t fill;
    uint16_t marks;  // Those of each entry, shifted by its slot.
    std::array<uint64_t, kSlots> highs;

    uint32_t count() const { return fill % kWasFull; }
    bool is_open() const { return fill < kSlots; }
    Fingerprint entry(uint32_t slot) const { return {highs[slot], lows[slot]}; }
    Marks marks_of(uint32_t slot) const { return marks >> slot & (kSaved | kLate); }

    // Free of branches, since nearly every probe is of a new state.
    bool may_hold(Fingerprint fingerprint) const {
      const uint32_t low = fingerprint.low;
      return (int{lows[0] == low} | int{lows[1] == low} | int{lows[2] == low} | int{lows[3] == low} |
              int{lows[4] == low}) != 0;
    }
    uint32_t find(Fingerprint fingerprint) const {
      for (uint32_t slot = 0; slot < count(); ++slot) {
        if (entry(slot) == fingerprint) return slot;
      }
      return kSlots;
    }
    void append(Fingerprint fingerprint, Marks its_marks) {
      const uint32_t slot = fill;
      marks |= its_marks << slot;
      lows[slot] = fingerprint.low;
      highs[slot] = fingerprint.high;
      fill = slot + 1;
    }
  };
  static_assert(sizeof(Bucket) == kCacheLineBytes);
  static constexpr size_t kBucketsPerSegment = kSegmentBytes / sizeof(Bucket);

  size_t bucket_of(uint64_t key) const { return (Wide{key} * buckets_) >> 64; }
  size_t home(Fingerprint fingerprint) const { return bucket_of(key(fingerprint)); }
  size_t after(size_t index) const { return index + 1 == buckets_ ? 0 : index + 1; }
  Bucket& bucket(size_t index) const {
    return buckets_ <= kBucketsPerSegment ? first_segment_[index]
                                          : segments_[index / kBucketsPerSegment][index % kBucketsPerSegment];
  }
  size_t segment_bytes() const { return std::min(bytes(), kSegmentBytes); }

  static size_t buckets_for(size_t size, size_t percent);
  bool make_room();
  void rebuild(size_t buckets);
  void place(const Bucket& from, uint32_t slot);
  Bucket* new_segment();

  Bucket* first_segment_;  // Saves a small table a trip to memory.
  uint64_t multiplier_;
  size_t buckets_ = 1;  // A power of two, or a whole number of segments.
  size_t room_ = 0;     // Insertions left before make_room() must look again.
  size_t reach_ = 1;    // Buckets to prefetch past the home.
  size_t size_ = 0;
  size_t saved_ = 0;
  size_t upper_ = 0;  // Those whose keys start with a 1.
  uint64_t digest_ = 0;
  Marks new_marks_;
  bool split_due_ = false;
  size_t holes_ = 0;  // At least the slots that erase() has left unusable.
  std::vector<Bucket*> segments_;
  Arena& arena_;
};

}  // namespace ringcheck::shard
