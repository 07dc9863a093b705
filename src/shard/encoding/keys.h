#pragma once

#include <cstdint>

namespace ringcheck::shard {

// A fixed stream of pseudo-random words (SplitMix64), from which the hashes take their keys.
class KeyStream {
 public:
  constexpr explicit KeyStream(uint64_t seed) : state_(seed) {}

  constexpr uint64_t next() {
    state_ += 0x9e3779b97f4a7c15;
    uint64_t word = (state_ ^ (state_ >> 30)) * 0xbf58476d1ce4e5b9;
    word = (word ^ (word >> 27)) * 0x94d049bb133111eb;
    return word ^ (word >> 31);
  }

 private:
  uint64_t state_;
};

}  // namespace ringcheck::shard
