// Finds the seeds of a stretch: states in it that the proof's own steps reach from the initial state. Any
// such states will do, or none, so all its choices change only the speed.
//
// One run without faults goes up to the stretch. From some values before it, a narrow beam search spends
// faults. Each mix of unspent faults has a beam of its own, since a state that has spent them all leads to
// few others. Not thread-safe.
#pragma once

#include <cstdint>
#include <deque>
#include <random>
#include <span>
#include <unordered_set>
#include <vector>

#include "stretch/common/messages.h"
#include "stretch/owner/steps.h"

namespace ringcheck::stretch {

class Scout {
 public:
  Scout(const Model& model, Steps& steps);

  // The stretches must come in ascending order. It will expand about `states`, besides its run.
  void aim(Values values, uint64_t states);
  bool is_aimed_at(Values values) const { return values_.low == values.low; }
  // Takes one batch of steps, and gives the seeds that it met. They last until the next call.
  std::span<const uint64_t> advance();
  bool is_done() const { return phase_ == Phase::kDone; }

 private:
  enum class Phase : uint8_t { kRun, kBeam, kDone };

  // States, and their tally as they were made, so that none can change unseen while it waits.
  struct States {
    std::vector<uint64_t> records;
    Tally tally;
  };
  // The run's first state with so much progress.
  struct Milestone {
    uint64_t progress = 0;
    States state;
  };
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
  double steps_per_value_ = 1;
  uint32_t dead_ends_ = 0;  // Since the run last got further.

  size_t width_ = 0;
  uint64_t generations_left_ = 0;
  std::unordered_set<uint64_t> seen_;
};

}  // namespace ringcheck::stretch
