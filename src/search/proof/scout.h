// Finds the seeds of a range: states in it that the proof's own steps reach from the initial state. Any
// such states will do, or none, so all its choices change only the speed.
//
// Runs without faults go up to the range. From some values before it, a narrow beam search spends
// faults. Each mix of unspent faults has a beam of its own, since a state that has spent them all leads to
// few others. Not thread-safe.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <unordered_set>
#include <utility>
#include <vector>

#include "search/proof/milestone.h"
#include "search/proof/runs.h"

namespace ringcheck::search {

class Scout {
 public:
  Scout(const Model& model, Steps& steps) : model_(model), steps_(steps), runs_(model, steps) {}

  void aim(const Aim& aim);
  // For a range that has other states by now. The next scout goes on from where its runs have come to.
  void give_up_if_late();
  void abandon() { phase_ = Phase::kDone; }  // No batch may be midway.
  // Takes one batch of steps, and gives the seeds that it met. They last until the next call.
  std::span<const uint64_t> advance();
  bool is_done() const { return phase_ == Phase::kDone; }
  // Where the latest beam began, or the runs were stopped, once.
  std::optional<Milestone> take_milestone() { return std::exchange(beam_start_, {}); }

 private:
  enum class Phase : uint8_t { kRun, kBeam, kDone };

  struct Candidate {
    uint64_t faults = 0;  // As Steps::faults_of().
    uint64_t rank = 0;
    size_t at = 0;  // In `successors_`.
    Tally tally;
  };

  void consider(const uint64_t* state);
  void begin_beam();
  bool join_beam(std::span<const uint64_t> state, const Tally& tally);
  void extend_beam();

  const Model& model_;
  Steps& steps_;
  Runs runs_;
  Phase phase_ = Phase::kDone;
  Values values_;
  uint64_t allowance_ = 0;
  uint64_t spent_ = 0;  // Of it, on the runs.

  States front_;  // Of the beam.
  size_t expanded_words_ = 0;
  std::vector<uint64_t> successors_;
  std::vector<Candidate> candidates_;
  std::vector<uint64_t> seeds_;

  std::optional<Milestone> beam_start_;
  size_t width_ = 0;
  uint64_t generations_left_ = 0;
  std::unordered_set<uint64_t> seen_;
};

}  // namespace ringcheck::search
