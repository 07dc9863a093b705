// Which steps make *headway*. No run can take such steps for ever, whatever events, eager steps and following
// steps come between them. docs/design/pulling.md says what rests on that.
//
// A step makes headway if it does what nothing undoes, or raises its thread's *rank*. A rank depends on the
// thread's own state alone. Any such order would be sound; this one follows the thread's loops. Immutable.
#pragma once

#include <compare>
#include <vector>

#include "compiler/pull/pull_table.h"

namespace ringcheck::compiler {

class Headway {
 public:
  explicit Headway(const PullTable& table);

  // Both states must have had their dead values blanked.
  bool is_made(uint32_t thread, const uint64_t* state, const uint64_t* next) const {
    return for_good_.differ_in(state, next) || raises_rank(thread, state, next);
  }
  // Whether some thread's rank has risen, and each that was at an anchor is at one of no lower rank.
  bool raises_ranks(const uint64_t* state, const uint64_t* later) const;
  bool delivers(const uint64_t* state, const uint64_t* next) const {
    return delivered_.differ_in(state, next);
  }

 private:
  struct OfPosition {
    // Only a step that begins with the thread's own action moves it from here.
    bool is_anchor = false;
    std::vector<Place> rank;  // The most significant first.
  };
  struct OfThread {
    Place position;
    std::vector<OfPosition> positions;
  };

  static OfThread describe(const PullTable& table, uint32_t thread, const std::vector<bool>& can_be_outrun);
  static std::strong_ordering compare(const OfPosition& from, const uint64_t* state, const OfPosition& to,
                                      const uint64_t* next);
  bool raises_rank(uint32_t thread, const uint64_t* state, const uint64_t* next) const;

  BitSet delivered_;
  BitSet for_good_;  // Each of these fields moves only one way.
  std::vector<OfThread> threads_;
};

}  // namespace ringcheck::compiler
