// Seeded random runs of the literal steps. They can find a deep bug quickly, but never show that there is
// none. The same program and options always give the same result. Thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <vector>

#include "reference/trace/trace.h"

namespace ringcheck {

struct SimulationOptions {
  uint64_t seed = 1;
  uint64_t runs = 10'000;
  uint64_t max_steps = 100'000;       // Of one run.
  std::function<bool()> should_stop;  // Asked between runs, for a time limit.
};

struct Simulation {
  uint64_t runs = 0;
  uint64_t steps = 0;
  uint64_t runs_done = 0;  // That reached a done state.
  uint64_t runs_aborted = 0;
  std::vector<bool> coverage;  // For each of Program::points.
  std::optional<Trace> trace;  // Of the first violation. It replays, but need not be the shortest.
};

Simulation simulate(const Program& program, const SimulationOptions& options = {});

// For each of Program::arrays, whether one of a few short random runs wrote some word of it remotely twice.
// True is a proof and false is not. It catches reuse that Points::overwritten misses, where the word is back
// at its initial value before the second write.
std::vector<bool> arrays_written_twice(const Program& program);

}  // namespace ringcheck
