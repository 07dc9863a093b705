// An order on states in which most steps lead upwards.
//
// A set may stand for all of a state's steps only if its key leads to a higher state, so no step is put off
// for ever. Any order would be right; a good one makes the exceptions rare. Immutable once built.
#pragma once

#include <array>

#include "compiler/layout/layout.h"

namespace ringcheck::compiler {

class Ranking {
 public:
  // Messages delivered, ends in error, the threads' counters, the fabric's work left (negated), positions.
  using Rank = std::array<uint64_t, 5>;

  Ranking(const Plan& plan, const Layout& layout);

  Rank rank_of(const uint64_t* state) const;

 private:
  struct Counter {
    const Column* column = nullptr;
    uint64_t weight = 1;
  };

  const Plan& plan_;
  const Layout& layout_;
  std::vector<std::vector<std::vector<Counter>>> counters_;  // By thread and position.
};

}  // namespace ringcheck::compiler
