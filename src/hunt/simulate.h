// Random runs with no search beside them, until one meets a violation, which is then shrunk.
#pragma once

#include <functional>

#include "hunt/random_runs.h"
#include "hunt/shrinker.h"
#include "search/outcome.h"

namespace ringcheck {

struct Simulation {
  SearchOutcome outcome;  // A violation or incomplete, with no states. Its transitions are the runs' steps.
  hunt::RunCounts runs;
};

// All that it gives depends on the model and the options alone. Not thread-safe.
class Simulator {
 public:
  // The model must outlive it.
  Simulator(const Model& model, const hunt::RunOptions& options);

  // Works for about a millisecond. Gives false once it has ended. Throws as Expander::expand() does.
  bool work();

  bool is_shrinking() const { return shrinker_.has_value(); }
  uint64_t work_done() const { return runner_.work(); }  // As Expansion::work.
  const hunt::RunCounts& counts() const { return runs_.counts(); }
  Simulation so_far() const;

 private:
  void take(hunt::Bug bug);
  void shorten();
  void run_on_to_hang();

  const hunt::RunOptions options_;
  hunt::Runner runner_;
  hunt::RandomRuns runs_;
  std::optional<hunt::RandomRuns> shorter_runs_;
  std::optional<hunt::Shrinker> shrinker_;
  uint64_t end_of_shrinking_ = 0;
  bool has_ended_ = false;
};

// That path, and the steps from its end to a quiet state that is stuck, if a run gets to one. To confirm a
// hang any sooner, a replay lists all that can follow, which takes minutes while deep queues still drain.
std::optional<std::vector<StepId>> path_to_hang(hunt::Runner& runner, std::vector<StepId> path,
                                                uint64_t seed);

// After so much work of runs, Model::optimise() pays. A wide state takes long to compile, and its steps are
// mostly copying.
inline uint64_t work_before_optimising(const Model& model) {
  return 1'000'000'000 + 2'000'000 * model.state_words();
}

// Asked at least every millisecond or so.
using StopSimulation = std::function<bool(const hunt::RunCounts& so_far, bool shrinking)>;

// Throws as Simulator::work() does. Thread-safe.
Simulation simulate(const Model& model, const hunt::RunOptions& options,
                    const StopSimulation& should_stop = {});

}  // namespace ringcheck
