// Puts the prover on trial with one variant.
#pragma once

#include <array>
#include <string>

#include "induction/mapping/run_mapping.h"

namespace ringcheck::induction {

struct Trials {
  uint64_t variants = 0;
  uint64_t translated = 0;
  uint64_t proved = 0;
  uint64_t rejected = 0;  // Of those with a violation: translated, and then not proved.
  std::array<uint64_t, MappedRun::kKinds> runs = {};
  std::vector<std::string> failures;

  std::string summary() const;
};

// Maps so many random runs onto the translation, unless that is refused.
void map_runs(const Variant& variant, uint64_t runs, Trials& trials);

// Lets only the solver judge the variant. A proof is a failure if it is known to have a violation, or if the
// reference checker then finds one.
void try_to_prove(const Variant& variant, std::optional<bool> has_violation, Trials& trials);

}  // namespace ringcheck::induction
