// A delivery is *due* in a state if one thread alone can make it, or a violation, from each of the state's
// rests. No rest is then stuck, so none has to be made, and each hang is still met in the first state that
// has it. docs/design/pulling.md has the argument. This is what the variant alone says of that. Immutable.
#pragma once

#include <algorithm>
#include <vector>

#include "compiler/pull/pull_table.h"

namespace ringcheck::compiler {

class DueDeliveries {
 public:
  explicit DueDeliveries(const PullTable& table);

  // A thread is *bound* to deliver if it comes to a `deliver` without a wait, whatever its loads give.
  bool has_bound_thread(const uint64_t* state) const {
    return std::ranges::any_of(deliverers_, [&](const Deliverer& thread) {
      return thread.is_bound[thread.position.read(state)] != 0;
    });
  }
  bool delivers_or_binds(const uint64_t* state, const uint64_t* next) const {
    return delivered_.differ_in(state, next) || has_bound_thread(next);
  }

 private:
  struct Deliverer {
    Place position;
    std::vector<uint8_t> is_bound;  // By position.
  };

  std::vector<Deliverer> deliverers_;
  BitSet delivered_;
};

}  // namespace ringcheck::compiler
