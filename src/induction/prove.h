// Tries to prove a program safe by induction, at a cost that hardly depends on its sizes or its length.
// docs/design/induction.md tells how. No verdict of a job rests on it yet.
#pragma once

#include <cstdint>
#include <optional>
#include <stop_token>
#include <string>

#include "induction/logic/unproved.h"
#include "language/program.h"

namespace ringcheck::induction {

struct ProofOptions {
  uint64_t effort = 1'000'000'000;  // The most that it may spend. See logic/effort.h.
  // A test turns it off, so that only the solver can reject a program.
  bool heeds_random_runs = true;
};

struct Attempt {
  // If there is none, the program has no violation. If its length is `any`, that holds from least_length()
  // on.
  std::optional<Obstacle> obstacle;
  std::string why;  // One line on the obstacle.
  uint64_t effort = 0;
  uint64_t controls = 0;  // Of the invariant.

  bool is_proof() const { return !obstacle; }
};

// A pure function of its first two arguments and of z3's version. Thread-safe. Throws Interrupted.
Attempt prove(const Program& program, const ProofOptions& options = {}, const std::stop_token& stop = {});

}  // namespace ringcheck::induction
