// An exact set of encoded states, numbered in the order of their insertion. Not thread-safe.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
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
  bool contains(std::string_view bytes) const {
    return entries_.contains(Probe{hash(bytes) >> 32, bytes, states_});
  }
  // Valid for as long as the set is.
  std::string_view operator[](uint32_t index) const { return states_[index]; }
  uint32_t size() const { return static_cast<uint32_t>(states_.size()); }

  // The same on every machine.
  static uint64_t hash(std::string_view bytes);

 private:
  // An entry holds half of a state's hash above its index, so the table can grow without reading any state.
  struct Probe {
    uint64_t high = 0;
    std::string_view bytes;
    const std::vector<std::string_view>& states;
    bool operator==(uint64_t entry) const {
      return entry >> 32 == high && states[entry & UINT32_MAX] == bytes;
    }
  };
  struct Hash {
    using is_transparent = void;
    size_t operator()(uint64_t entry) const { return entry >> 32; }
    size_t operator()(const Probe& probe) const { return probe.high; }
  };

  std::string_view keep(std::string_view bytes);

  std::deque<std::string> blocks_;  // Each is filled only up to its capacity, so its bytes never move.
  std::vector<std::string_view> states_;
  boost::unordered_flat_set<uint64_t, Hash, std::equal_to<>> entries_;
};

}  // namespace ringcheck
