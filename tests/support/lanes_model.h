// A hand-written Model whose answers are known exactly at any size: independent counters, called lanes.
//
// Each lane counts from 0 to length - 1, so there are length^lanes states, and a state's depth is the sum of
// its counters. Step 2 * i raises lane i, and step 2 * i + 1 is its back edge.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "compiler/model.h"

namespace ringcheck {

struct LanesOptions {
  uint32_t lanes = 3;   // At most 32.
  uint32_t length = 5;  // At most 65,536.
  // The first so many lanes are progress counters.
  uint32_t progress_lanes = 0;
  // Every other lane may also step back by one, which adds edges into old levels, but no states.
  bool back_edges = false;
  // Words added to the state, each a copy of one lane's counter.
  uint32_t padding_words = 0;
  // A lane rises only while all later ones are at 0, so no state is met twice. Not with back edges.
  bool is_tree = false;
  // If not 0, the length of the first lane. The functions that count states below do not heed it.
  uint32_t first_length = 0;
  uint32_t length_of(size_t lane) const { return lane == 0 && first_length > 0 ? first_length : length; }

  // The state with these counters has a finding. A kind that is not of a state comes with step
  // kLanesFailingStep.
  std::optional<std::vector<uint32_t>> violation_at;
  ViolationKind violation_kind = ViolationKind::kInvariant;
  // The state with these counters is an undecided suspect.
  std::optional<std::vector<uint32_t>> undecided_at;
};

inline constexpr StepId kLanesFailingStep = 1000;

// Lane i is a component, and a coverage point that its first step reaches. One more point is reached
// when the last lane comes to its end.
std::shared_ptr<const Model> lanes_model(const LanesOptions& options);

std::vector<uint64_t> lanes_state(const LanesOptions& options, const std::vector<uint32_t>& counters);
uint64_t lanes_state_count(const LanesOptions& options);
std::vector<uint64_t> lanes_level_widths(const LanesOptions& options);

}  // namespace ringcheck
