// What a job asks of the prover, and what it is told. The prover is a program of its own, since z3 exists
// only as a shared library, so nothing that this declares needs z3.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "induction/logic/unproved.h"
#include "language/program.h"

namespace ringcheck::induction {

inline constexpr std::string_view kProverProgram = "ringcheck-prover";

struct Request {
  std::string build;  // The prover serves only its own.
  // A proof of any one of them is a proof of the job. They are tried in order.
  std::vector<Variant> variants;
  Variant small;  // The job at sizes at which runs of the reference checker are mapped onto the counters.
  uint64_t effort = 0;
};

struct Attempt {
  // If there is none, the program has no violation. If its length is `any`, that holds from least_length()
  // on.
  std::optional<Obstacle> obstacle;
  std::string why;      // One line on the obstacle.
  std::string details;  // As in Unproved.
  uint64_t effort = 0;
  uint64_t controls = 0;  // Of the invariant.
  uint64_t mapped_runs = 0;

  bool is_proof() const { return !obstacle; }
};

}  // namespace ringcheck::induction
