// How full the queues of a state are. The model must be of a fixed length, and over-approximate nothing. Work
// that is on its way to a queue counts as in it, since a pulled step can bring it all there. Thread-safe.
#pragma once

#include "compiler/model.h"
#include "language/program.h"

namespace ringcheck {

struct Fullness {
  uint32_t most = 0;  // In any one queue.
  uint32_t sum = 0;

  void add(uint32_t held) {
    most = std::max(most, held);
    sum += held;
  }
};

Fullness stores_in(const Model& model, const uint64_t* state);
Fullness unplaced_in(const Model& model, const uint64_t* state, std::span<const uint32_t> pairs);
Fullness notices_in(const Model& model, const uint64_t* state, std::span<const uint32_t> pairs);
// What the queues of those ends hold, in entries. It is no less than any one of them can come to by events.
Fullness entries_in(const Model& model, const uint64_t* state, std::span<const EndId> ends);

// Whether a step between those states has used some budget of faults.
bool spends_fault(const Model& model, const uint64_t* before, const uint64_t* after);

}  // namespace ringcheck
