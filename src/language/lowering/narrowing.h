// With `-D fabric.modulus=N`, wide counters get a small modulus, and so do the constants that spell theirs: a
// mask, a half, a sign bit. The copy is an ordinary variant, whose counters wrap within a few messages.
// Immutable, and so thread-safe.
#pragma once

#include <map>

#include "language/counters.h"
#include "language/syntax/syntax.h"

namespace ringcheck::language {

class Narrowing {
 public:
  // Each modulus becomes at least `least`. Moduli keep their order, and what divides them.
  Narrowing(const WideCounters& counters, int64_t least);

  // Of the small moduli, or 0 if there is none.
  int64_t largest() const { return small_.empty() ? 0 : small_.rbegin()->second; }

  int64_t modulus_at(Location type, int64_t modulus) const;
  int64_t constant(int64_t value) const;
  void finish(Program& program) const;  // Once it is lowered with those two.

 private:
  void narrow_shifts(Program& program) const;

  std::set<Location> checks_;
  std::set<Location> types_;
  std::map<int64_t, int64_t> small_;
};

// Makes a parameter of each constant that is a plain number, and gives the size of an array, a pool or a
// stream. A copy near the wrap needs sizes of its own.
void open_sizes(std::vector<Declaration>& declarations);

}  // namespace ringcheck::language
