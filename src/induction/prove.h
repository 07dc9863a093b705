// Tries to prove a program safe by induction, at a cost that hardly depends on its sizes or its length.
// docs/design/induction.md tells how. Each function is pure, given z3's version, and thread-safe.
#pragma once

#include <stop_token>

#include "induction/attempt.h"

namespace ringcheck::induction {

struct ProofOptions {
  uint64_t effort = 1'000'000'000;  // Its budget. See logic/effort.h.
  bool heeds_forecasts = false;     // If not, it may spend just that.
  // A test turns it off, so that only the solver can reject a program.
  bool heeds_random_runs = true;
};

// Throws Interrupted.
Attempt prove(const Program& program, const ProofOptions& options = {}, const std::stop_token& stop = {});

}  // namespace ringcheck::induction
