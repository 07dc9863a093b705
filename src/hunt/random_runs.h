// Seeded random runs of a model's steps. They can find a deep bug quickly, but never show that there is none.
//
// A run changes its schedule and spends its faults at a few moments, which are spread evenly over the length
// of one of the first few runs. So each run depends only on the model, the seed and its number.
//
// A late packet does harm only if it lands within a few steps of one moment. So a run has probes: short runs
// that branch off it, and let go what it holds back, spend a fault early or change its schedule. They try
// each moment without paying for the way to it.
//
// Other bugs need a fault on the last message, which an even spread seldom hits. So a run that ends with a
// fault to spare goes back to its last chance of one, and tries that a few times.
//
// Where runs are short, every other one explores: it goes where such runs have been least, and so sees each
// state of a small model soon. Not thread-safe.
#pragma once

#include <optional>
#include <vector>

#include "hunt/runner.h"

namespace ringcheck::hunt {

struct RunOptions {
  uint64_t seed = 1;
  uint64_t runs = UINT64_MAX;        // From the initial state. Probes do not count.
  uint64_t max_steps = 100'000;      // Of one run.
  uint64_t work = UINT64_MAX;        // Of all runs, as Expansion::work.
  uint64_t ample_work = UINT64_MAX;  // Past this, it begins no run once it has had a few.
  bool takes_faults = true;
  uint32_t aim = kNone;  // As for a Walker. Only a Simulator heeds these two.
  uint64_t shrinking_work = 2'000'000'000;
};

struct RunCounts {
  uint64_t started = 0;
  uint64_t done = 0;     // That reached a done state.
  uint64_t aborted = 0;  // That met an `abort` that is no violation.
  uint64_t steps = 0;
};

class RandomRuns {
 public:
  // The runner must outlive it.
  RandomRuns(Runner& runner, const RunOptions& options) : runner_(runner), options_(options) {}

  // Works for about a millisecond at most. After a violation it must not be called again. Throws as
  // Expander::expand() does.
  std::optional<Bug> work();

  bool ended() const;
  const RunCounts& counts() const { return counts_; }
  // The latest that a run has reached.
  std::span<const uint64_t> state() const {
    return trunk_ ? trunk_->walk.at.state : runner_.model.initial_state();
  }

 private:
  struct Run {
    walking::Walk walk;
    uint64_t most_steps = 0;
    uint64_t judging_odds = 0;
    uint64_t steps = 0;
    uint64_t fresh_steps = 0;  // Up to the last one that reached a new state.
    bool is_over = false;
    // The moments that are still to come, the latest first.
    std::vector<uint64_t> changes;
    std::vector<uint64_t> faults;
    uint64_t probe_odds = 0;  // Or 0 if it has none.
    uint64_t fault_odds = 0;  // For each step of a walk that explores.
    bool has_failed = false;
    bool was_done = false;
    uint64_t releases_until = 0;  // Of a probe.
    uint64_t last_tries = 0;      // The probes from `last_chance_` that are yet to begin.
  };
  struct Chance {
    std::vector<uint64_t> state;
    walking::Schedule schedule;
    uint64_t steps = 0;
  };

  void begin_trunk();
  void plan_moments(Run& run, walking::Dice& dice) const;
  void begin_probe();
  void try_last_chance();
  void note_chance(const Run& run, bool was_fault);
  void end_run();
  std::optional<ViolationKind> step(Run& run);

  Runner& runner_;
  const RunOptions options_;
  std::vector<uint64_t> lengths_;  // Of the first runs.
  std::optional<Run> trunk_;
  std::optional<Run> probe_;
  std::optional<Chance> last_chance_;  // Of the trunk.
  std::vector<StepId> path_;
  RunCounts counts_;
};

}  // namespace ringcheck::hunt
