// Random numbers that are the same on every machine, which those of the standard distributions are not.
#pragma once

#include <cstdint>
#include <initializer_list>

namespace ringcheck::walking {

// Each bit of the result depends on every bit of both arguments.
constexpr uint64_t mix(uint64_t seed, uint64_t value) {
  uint64_t bits = seed + value * 0x9e3779b97f4a7c15;
  bits = (bits ^ bits >> 32U) * 0xd6e8feb86659fd93;
  bits = (bits ^ bits >> 32U) * 0xd6e8feb86659fd93;
  return bits ^ bits >> 32U;
}

class Dice {
 public:
  explicit Dice(uint64_t seed) : seed_(mix(0, seed)) {}

  uint64_t roll() { return mix(seed_, ++rolls_); }
  uint64_t below(uint64_t bound) { return roll() % bound; }
  bool one_in(uint64_t odds) { return below(odds) == 0; }
  template <typename Value>
  Value one_of(std::initializer_list<Value> values) {
    return values.begin()[below(values.size())];
  }
  // From 2^least up to 2^most, each doubling being as likely as the next.
  uint64_t any_scale(uint64_t least, uint64_t most) {
    const uint64_t scale = uint64_t{1} << (least + below(most - least));
    return scale + below(scale);
  }

 private:
  uint64_t seed_;
  uint64_t rolls_ = 0;
};

}  // namespace ringcheck::walking
