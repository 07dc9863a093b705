#pragma once

#include <bit>
#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "compiler/pull/bit_set.h"
#include "language/program.h"

namespace ringcheck::compiler {

// A run of words, hashed as it is made.
class Key {
 public:
  explicit Key(uint64_t* room) : first_(room), end_(room) {}

  void add(uint64_t word) {
    *end_++ = word;
    hash_ = (std::rotl(hash_, 29) ^ word) * 0x9e3779b97f4a7c15;
  }
  void add(const BitSet& bits, const uint64_t* from) {
    for (const auto& [index, mask] : bits.words()) {
      add(from[index] & mask);
    }
  }
  std::span<const uint64_t> words() const { return {first_, end_}; }
  uint32_t hash() const { return hash_ >> 32U; }

 private:
  uint64_t* first_;
  uint64_t* end_;
  uint64_t hash_ = 1;
};

// Numbers keys from 0, and compares them whole.
class KeyIndex {
 public:
  // Gives kNone if it has not been added.
  uint32_t find(const Key& key) const {
    const std::span<const uint64_t> words = key.words();
    for (size_t slot = key.hash() >> shift_; slots_[slot].at != 0; slot = (slot + 1) & (slots_.size() - 1)) {
      const uint64_t* kept = &words_[slots_[slot].at];
      if (slots_[slot].hash == key.hash() && kept[0] >> 32U == words.size() &&
          std::equal(words.begin(), words.end(), kept + 1, std::equal_to())) {
        return static_cast<uint32_t>(kept[0]);
      }
    }
    return kNone;
  }
  uint32_t add(const Key& key);  // It must be new.

  size_t bytes() const { return words_.capacity() * sizeof(uint64_t) + slots_.size() * sizeof(Slot); }

 private:
  struct Slot {
    uint32_t hash = 0;
    uint32_t at = 0;  // In `words_`, or 0.
  };

  void insert(Slot entry);

  std::vector<uint64_t> words_ = {0};  // For each key: its length and its number, and then itself.
  std::vector<Slot> slots_{2};
  int shift_ = 31;
  uint32_t size_ = 0;
};

}  // namespace ringcheck::compiler
