// Runs the work on private variables that follows a step, as far as some known values settle it.
#pragma once

#include <optional>
#include <vector>

#include "language/program.h"

namespace ringcheck {

using KnownScalars = std::vector<std::optional<int64_t>>;  // By variable.

// Whether the instruction only sets a scalar, tests its `value`, or goes on.
bool is_private_work(const Thread& thread, const Instruction& at);

// Nothing if it is not known, or if it fails or wraps. kNone gives 0.
std::optional<int64_t> exact_value(const Program& program, ExprId expr, const KnownScalars& values);

struct LocalRun {
  // Begins at `pc`. It stops at the next step at the latest.
  LocalRun(const Program& program, const Thread& thread, Pc pc, KnownScalars known);
  // Begins after the step at `pc`, which gave `result`.
  LocalRun(const Program& program, const Thread& thread, Pc pc, int64_t result, KnownScalars known);

  std::optional<int64_t> value(const Program& program, ExprId expr) const {
    return exact_value(program, expr, values);
  }

  std::vector<Pc> path;  // It stopped before the last.
  KnownScalars values;   // There.
};

}  // namespace ringcheck
