// A beam search on one member, for a hop: a run of a given length from one of some states to a target.
//
// At each step it keeps the states that its guide puts nearest to the target, and takes all their
// steps. If it starts from states of one level and the length is what the target's level leaves, the hop is
// part of a shortest trace. All ties are broken by the states' own words and the steps' ids, so the hop
// depends on nothing but the arguments.
#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "compiler/model.h"
#include "search/rounds/round_report.h"
#include "search/trace/guide.h"

namespace ringcheck::search {

// A try's beam is so many times wider than the last, up to the widest. Changing either changes traces.
inline constexpr uint32_t kWidening = 4;

inline uint32_t widest_beam(size_t state_words) {
  constexpr size_t kWidestBytes = size_t{32} << 20;       // Counting what a state costs to hold.
  constexpr size_t kWidestStatesBytes = size_t{8} << 20;  // The states alone, of which there are more copies.
  constexpr size_t kCandidateBytes = 128;
  const size_t state_bytes = 8 * state_words;
  return static_cast<uint32_t>(
      std::min(kWidestBytes / (state_bytes + kCandidateBytes), kWidestStatesBytes / state_bytes));
}

// The least of the states that it has been offered, in whatever order, each with the least way to it.
class Nearest {
 public:
  using Way = std::pair<uint32_t, StepId>;  // A parent's place among its own Nearest, and its step.

  // For the first states of a hop.
  Nearest(const Guide& guide, uint32_t most) : Nearest(guide, most, guide.length()) {}

  void offer(std::span<const uint64_t> state, Way way = {});
  // Refuses states that are farther from now on.
  void limit(uint32_t distance) { reach_ = distance; }
  void drop_after(const Candidate& last) { states_.erase(states_.upper_bound(last), states_.end()); }

  const std::map<Candidate, Way>& states() const { return states_; }
  size_t state_words() const { return guide_->state_words(); }
  uint32_t steps_left() const { return steps_left_; }
  // An empty one, for the states a step later.
  Nearest successor() const { return {*guide_, most_, steps_left_ - 1}; }

 private:
  Nearest(const Guide& guide, uint32_t most, uint32_t steps_left)
      : guide_(&guide), most_(most), steps_left_(steps_left) {}

  const Guide* guide_;
  uint32_t most_;
  uint32_t steps_left_;
  uint32_t reach_ = UINT32_MAX;
  std::map<Candidate, Way> states_;
};

class Beam {
 public:
  // The beam is as wide as `starts` may be, and holds three times as many states.
  Beam(Expander& expander, Nearest starts)
      : expander_(expander), starts_(std::move(starts)), next_(starts_), length_(starts_.steps_left()) {}

  // Works for about a millisecond. Returns false once it has ended.
  bool work();
  // Once it has ended.
  std::optional<Hop> hop() const;

 private:
  void begin_step();

  Expander& expander_;
  Nearest starts_;
  Nearest next_;
  uint32_t length_;
  std::vector<std::vector<Nearest::Way>> ways_;  // To the beam's states before each step so far.
  std::vector<uint64_t> records_;                // The last of those beams.
  bool unfinished_ = false;                      // The expander has more of their steps.
};

}  // namespace ringcheck::search
