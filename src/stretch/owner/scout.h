// Finds the seeds of a stretch: states in it that the proof's own steps reach from the initial state. Any
// such states will do, or none, so all its choices change only the speed.
//
// One run without faults goes up to the stretch. From some values before it, a narrow beam search spends
// faults. Each mix of unspent faults has a beam of its own, since a state that has spent them all leads to
// few others. Not thread-safe.
#pragma once

#include <cstdint>
#include <deque>
#include <optional>
#include <random>
#include <span>
#include <unordered_set>
#include <utility>
#include <vector>

#include "stretch/common/messages.h"
#include "stretch/owner/steps.h"

namespace ringcheck::stretch {

class Scout {
 public:
  Scout(const Model& model, Steps& steps);

  void aim(const Grant& grant);
  bool is_aimed_at(Values values) const { return values_ == values; }
  void stand_down() { values_ = {}; }
  // Takes one batch of steps, and gives the seeds that it met. They last until the next call.
  std::span<const uint64_t> advance();
  bool is_done() const { return phase_ == Phase::kDone; }
  // Where the latest beam began, once.
  std::optional<Milestone> take_milestone() { return std::exchange(beam_start_, {}); }

 private:
  enum class Phase : uint8_t { kRun, kBeam, kDone };

  struct Candidate {
    uint64_t faults = 0;  // Those that are left: their sum in the top half, and their mix in the other.
    uint64_t rank = 0;
    size_t at = 0;  // In `successors_`.
    uint64_t progress = 0;
    Tally tally;
  };

  uint64_t faults_of(const uint64_t* state) const;
  void consider(const uint64_t* state);
  void choose(const Candidate& candidate);
  void extend_run();
  void pass(const Milestone& milestone);
  void back_up();
  void begin_beam();
  void extend_beam();

  const Model& model_;
  Steps& steps_;
  std::mt19937_64 dice_;
  Phase phase_ = Phase::kDone;
  Values values_;
  uint64_t allowance_ = 0;

  States front_;  // Of the run or the beam.
  size_t expanded_words_ = 0;
  std::vector<uint64_t> successors_;
  std::vector<Candidate> candidates_;
  std::vector<uint64_t> seeds_;

  std::deque<Milestone> milestones_;  // The latest.
  uint64_t furthest_ = 0;
  uint64_t steps_in_value_ = 0;
  uint64_t run_steps_ = 0;   // That it took itself,
  uint64_t run_values_ = 0;  // to pass so many values.
  uint32_t dead_ends_ = 0;   // Since the run last got further.

  std::optional<Milestone> beam_start_;
  size_t width_ = 0;
  uint64_t generations_left_ = 0;
  std::unordered_set<uint64_t> seen_;
};

}  // namespace ringcheck::stretch
