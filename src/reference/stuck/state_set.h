// An exact set of encoded states, numbered in the order of their insertion. Not thread-safe.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

namespace ringcheck {

class StateSet {
 public:
  struct Insertion {
    uint32_t index = 0;
    bool is_new = false;
  };

  Insertion insert(std::string_view bytes);
  bool contains(std::string_view bytes) const;
  // Valid for as long as the set is.
  std::string_view operator[](uint32_t index) const { return states_[index]; }
  uint32_t size() const { return static_cast<uint32_t>(states_.size()); }

  // The same on every machine.
  static uint64_t hash(std::string_view bytes);

 private:
  struct Slot {
    uint32_t hash = 0;
    uint32_t number = 0;  // The index plus 1, or 0 for an empty slot.
  };

  size_t find(std::string_view bytes, uint32_t hash) const;
  std::string_view keep(std::string_view bytes);
  void grow();

  std::deque<std::string> blocks_;  // Each is filled only up to its capacity, so its bytes never move.
  std::vector<std::string_view> states_;
  std::vector<Slot> slots_ = std::vector<Slot>(16);
};

}  // namespace ringcheck
