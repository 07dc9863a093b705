// Numbers fingerprints from 0, in the order in which they come. Not thread-safe.
#pragma once

#include <cstdint>
#include <new>
#include <utility>
#include <vector>

#include "shard/encoding/fingerprint.h"

namespace ringcheck::cycles {

class StateIndex {
 public:
  static constexpr uint32_t kAbsent = UINT32_MAX;

  void prefetch(shard::Fingerprint fingerprint) const { __builtin_prefetch(&slots_[home_of(fingerprint)]); }
  uint32_t find(shard::Fingerprint fingerprint) const { return slots_[place_of(fingerprint)].number; }

  // It must be absent. Throws std::bad_alloc if the numbers have run out.
  uint32_t add(shard::Fingerprint fingerprint) {
    if (size_ == kAbsent - 1) throw std::bad_alloc();
    if (size_ >= slots_.size() / 5 * 4) grow();
    slots_[place_of(fingerprint)] = {fingerprint.high, fingerprint.low, size_};
    return size_++;
  }

  // It looks at every slot.
  shard::Fingerprint fingerprint_of(uint32_t number) const {
    const Slot& slot = *std::ranges::find(slots_, number, &Slot::number);
    return {slot.high, slot.low};
  }

  uint32_t size() const { return size_; }
  // With those that it will soon take to grow.
  size_t bytes() const { return slots_.size() * sizeof(Slot) * (size_ > slots_.size() / 4 * 3 ? 5 : 2) / 2; }

 private:
  static constexpr size_t kFirstSlots = 1024;

  struct Slot {
    uint64_t high = 0;
    uint32_t low = 0;
    uint32_t number = kAbsent;
  };

  size_t home_of(shard::Fingerprint fingerprint) const {
    return shard::Wide{fingerprint.high} * slots_.size() >> 64;
  }

  size_t place_of(shard::Fingerprint fingerprint) const {
    for (size_t place = home_of(fingerprint);; place = place + 1 == slots_.size() ? 0 : place + 1) {
      const Slot& slot = slots_[place];
      if (slot.number == kAbsent || (slot.high == fingerprint.high && slot.low == fingerprint.low))
        return place;
    }
  }

  void grow() {
    for (const Slot& slot : std::exchange(slots_, std::vector<Slot>(slots_.size() / 2 * 3))) {
      if (slot.number != kAbsent) slots_[place_of({slot.high, slot.low})] = slot;
    }
  }

  std::vector<Slot> slots_ = std::vector<Slot>(kFirstSlots);
  uint32_t size_ = 0;
};

}  // namespace ringcheck::cycles
