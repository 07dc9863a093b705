// Puts the prover on trial with one variant.
#pragma once

#include <array>
#include <string>

#include "induction/attempt.h"
#include "induction/mapping/run_mapping.h"

namespace ringcheck::induction {

struct Trials {
  uint64_t effort = 5'000'000;  // That each proof may take.

  uint64_t variants = 0;
  uint64_t translated = 0;
  uint64_t whole = 0;  // Each of their outcomes was mapped.
  uint64_t proved = 0;
  uint64_t rejected = 0;  // Of those with a violation: translated, and then not proved.
  uint64_t hangs = 0;     // Of those.
  uint64_t cycles = 0;    // Of those: only the ranking of cycles stood in the way of a proof.
  std::array<uint64_t, MappedRun::kKinds> runs = {};
  std::vector<std::string> failures;

  std::string summary() const;
};

// Maps so many random runs onto the translation, unless that is refused.
void map_runs(const Variant& variant, uint64_t runs, Trials& trials);

// Maps a run for each last state and each thing that the threads can have seen on the way there. So no rare
// order of steps is missed. The variant must have no loop.
void map_every_outcome(const Variant& variant, Trials& trials);

// Lets only the solver judge the variant. A proof is a failure if it is known to have a violation, or if the
// reference checker then finds one.
Attempt try_to_prove(const Variant& variant, std::optional<bool> has_violation, Trials& trials);

// Likewise, but the reference checker comes first, and has the states for a small ring. If that finds a hang
// and MESSAGES can be `any`, there must be no proof for every length either.
void try_to_prove_hang(const Variant& variant, Trials& trials);

}  // namespace ringcheck::induction
