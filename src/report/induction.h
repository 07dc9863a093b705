// What a job's attempt at a proof by induction has come to. Thread-safe.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "language/smaller_sizes.h"

namespace ringcheck {

inline constexpr std::string_view kInductionMethod = "induction";

struct Induction {
  std::string why_not;  // One line. It is empty only for a proof, which has the rest.
  uint64_t effort = 0;
  uint64_t controls = 0;
  uint64_t mapped_runs = 0;
  Sizes smaller;                          // At which the ordinary searches gave `safe`.
  uint64_t smaller_states = 0;            // Of those, and of the lengths that the invariant leaves out.
  uint64_t runs = 0;                      // At the job's own sizes.
  std::vector<uint32_t> possible_covers;  // Of Points::goals: no run at its own sizes was seen to reach them.

  bool is_proof() const { return why_not.empty(); }
};

// The member `induction` of a result.
nlohmann::json induction_json(const Induction& induction);

// What that member says, as a paragraph.
std::string induction_text(const nlohmann::json& induction);

// The `method` of a job. Empty if it has none.
std::string method_of(const nlohmann::json& job);

// What a table or a note says of a job's states: that text, unless its method has none.
std::string states_or_induction(std::string_view method, std::string states);

}  // namespace ringcheck
