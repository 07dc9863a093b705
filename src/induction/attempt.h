// What a job asks of the prover, and what it is told.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "induction/logic/unproved.h"
#include "language/program.h"

namespace ringcheck::induction {

struct Request {
  // A proof of any one of them is a proof of the job. They are tried in order.
  std::vector<Variant> variants;
  Variant small;  // The job at sizes at which runs of the reference checker are mapped onto the counters.
  uint64_t effort = 0;  // The budget of them all, with Effort::foresee().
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

// A proof stands only if the runs of the small variant are mapped too. It is pure, given z3's version. The
// static program has its own definition, which only a child process may call.
Attempt answer(const Request& request);

}  // namespace ringcheck::induction
