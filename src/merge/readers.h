// Which threads a proof lets run ahead on the strength of marks, and what the rest of a plan must then leave
// as it is. compiler/marks/marker.cc has the argument. Immutable once built.
#pragma once

#include <vector>

#include "merge/reductions.h"

namespace ringcheck {

struct Plan;

// It may read only what a reduction's `why_not` may.
std::vector<uint32_t> choose_readers(const Plan& plan);

struct Readers {
  static constexpr uint32_t kMost = 8;

  Readers() = default;
  Readers(const Plan& plan, Reductions asked);  // Of which all up to the reductions must be made.

  bool has(uint32_t thread) const { return std::ranges::count(threads, thread) != 0; }
  // Whether the step must be explicit and follow no other, so that a run can leave it out.
  bool hold_back(const Plan& plan, uint32_t thread, const Instruction& at) const;

  std::vector<uint32_t> threads;
  // For each array: each write to it waits in a state's queues first, or is a store under `sc`.
  std::vector<bool> shows_writes;
  std::vector<bool> keeps_values;  // For each array: a load of it can leave a mark, so no value is dead.
  // For each end, as the requester.
  std::vector<bool> places_early;      // What has been accepted is sure to be placed, and in order.
  std::vector<bool> tells_by_words;    // Only a reader posts there, and only an error can drop its words.
  std::vector<bool> tells_by_notices;  // Likewise, and no notice is received without an explicit step for it.
};

// Whether the end's accepted words are all placed, in order, and nothing but their readers can tell when.
bool is_sure_to_place(const Plan& plan, EndId end);

}  // namespace ringcheck
