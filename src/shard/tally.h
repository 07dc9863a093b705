#pragma once

#include <cstdint>

namespace ringcheck {

// A set of states as the ledger knows it. The digest is a sum over their fingerprints, so the tallies of
// disjoint sets add up, and it depends on neither the layout nor the machine.
struct Tally {
  uint64_t count = 0;
  uint64_t digest = 0;

  Tally& operator+=(const Tally& other) {
    count += other.count;
    digest += other.digest;
    return *this;
  }
  Tally& operator-=(const Tally& other) {
    count -= other.count;
    digest -= other.digest;
    return *this;
  }
  friend Tally operator+(Tally left, const Tally& right) { return left += right; }
  friend Tally operator-(Tally left, const Tally& right) { return left -= right; }
  bool operator==(const Tally&) const = default;
};

}  // namespace ringcheck
