#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "compiler/model.h"

namespace ringcheck::compiler {

// Some bits of a state or of a set of actions, kept by the few words that have any.
class BitSet {
 public:
  struct Word {
    size_t index = 0;
    uint64_t mask = 0;
  };

  void add(size_t index, uint64_t mask) {
    const auto found = std::ranges::find(words_, index, &Word::index);
    if (found != words_.end()) {
      found->mask |= mask;
    } else if (mask != 0) {
      words_.push_back({index, mask});
    }
  }
  void add(BitField field) { add(field.word, mask_of(field)); }

  std::span<const Word> words() const { return words_; }

  bool any_in(const uint64_t* state) const {
    uint64_t bits = 0;
    for (const auto& [index, mask] : words_) {
      bits |= state[index] & mask;
    }
    return bits != 0;
  }

  bool differ_in(const uint64_t* one, const uint64_t* other) const {
    uint64_t bits = 0;
    for (const auto& [index, mask] : words_) {
      bits |= (one[index] ^ other[index]) & mask;
    }
    return bits != 0;
  }

 private:
  std::vector<Word> words_;
};

}  // namespace ringcheck::compiler
