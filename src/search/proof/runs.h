// The runs by which a scout comes to its range. They go side by side, from one value of progress to the
// next.
//
// No step takes a delivery back. So a state leads only to those in which every stream is at least as far, and
// one run would lead to few states of a value. Each run therefore serves the streams in an order of its own:
// some put one stream off to the end, and the others lie between those. Not thread-safe.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "search/proof/leg.h"

namespace ringcheck::search {

class Runs {
 public:
  static constexpr size_t kMilestones = 64;

  Runs(const Model& model, Steps& steps);

  // They go on from their last milestone, or from `other` if that is further or they are past
  // `most_progress`.
  void resume(const std::optional<Milestone>& other, uint64_t most_progress);
  // Takes one batch of steps.
  void advance();
  bool have_given_up() const;

  const std::deque<Milestone>& milestones() const { return milestones_; }  // The latest.
  // About how many steps pass so many values.
  uint64_t steps_for(uint64_t values) const;

 private:
  using Errand = std::vector<uint64_t>;  // What each stream has delivered, and then the stream to serve.

  uint64_t progress_of(const Run& run) const {
    return steps_.fingerprinter.progress(run.state.records.data());
  }
  void begin_value();
  std::optional<Errand> next_errand() const;
  void end_value();
  void pass(const Milestone& milestone);

  Steps& steps_;
  std::span<const BitField> streams_;
  std::vector<uint64_t> lengths_;
  // For each run and stream: when its first message is due, where any stream takes a time of 1.
  std::vector<std::vector<double>> delays_;
  std::deque<Milestone> milestones_;
  uint64_t furthest_ = 0;
  uint32_t dead_ends_ = 0;   // Since they last got further.
  uint64_t leg_steps_ = 0;   // That they took themselves,
  uint64_t leg_values_ = 0;  // to pass so many values.

  std::vector<Run> runs_;                         // On their way from the last milestone to the next.
  size_t turn_ = 0;                               // The one that moves now,
  uint64_t tried_ = 0;                            // and a bit for each stream that it has failed to serve.
  std::map<Errand, std::optional<States>> ends_;  // Runs with the same errand share a leg.
  Leg leg_;
};

}  // namespace ringcheck::search
