// distrust_induction map|outcomes|prove|hangs|show FAMILY FIRST COUNT [EFFORT]: puts the prover on trial with
// those seeds of a family of variants, which is litmus, random, pending, mutants, statements, races, rings,
// credits or loops. It prints each failure, and the counts. `show` only prints the variants.
#include <fmt/format.h>

#include "base/error.h"
#include "induction/fragment_variants.h"
#include "induction/hanging_variants.h"
#include "induction/trial.h"
#include "random/generator.h"
#include "support/expectations.h"

int main(int count, char** arguments) try {
  using namespace ringcheck;
  using namespace induction;
  const std::map<std::string, Variant (*)(uint64_t)> families = {
      {"litmus", litmus_test},
      {"random", [](uint64_t seed) { return Variant{{{"random.ring", random_variant(seed)}}}; }},
      {"pending", [](uint64_t seed) { return Variant{{{"pending.ring", random_pending(seed)}}}; }},
      {"mutants", mutant_of_litmus_test},
      {"statements", random_statements},
      {"races", random_race},
      {"rings", mutant_of_ring},
      {"credits", ring_that_may_hang},
      {"loops", loops_that_may_hang}};
  const std::map<std::string, void (*)(const Variant&, Trials&)> kinds = {
      {"map", [](const Variant& variant, Trials& trials) { map_runs(variant, 40, trials); }},
      {"outcomes", map_every_outcome},
      {"prove", [](const Variant& variant, Trials& trials) { try_to_prove(variant, std::nullopt, trials); }},
      {"hangs", try_to_prove_hang},
      {"show", [](const Variant& variant, Trials&) { fmt::print("{}", variant.files[0].text); }}};
  if (count < 5 || count > 6 || !kinds.contains(arguments[1]) || !families.contains(arguments[2]))
    throw InputError("usage: distrust_induction map|outcomes|prove|hangs|show FAMILY FIRST COUNT [EFFORT]");
  const uint64_t first = std::stoull(arguments[3]);
  Trials trials;
  if (count == 6) trials.effort = std::stoull(arguments[5]);
  for (uint64_t seed = first; seed < first + std::stoull(arguments[4]); ++seed) {
    const size_t failures = trials.failures.size();
    kinds.at(arguments[1])(families.at(arguments[2])(seed), trials);
    if (trials.failures.size() > failures) fmt::print("seed {}: {}\n", seed, trials.failures.back());
    std::fflush(stdout);
  }
  if (trials.variants != 0) fmt::print("{}\n", trials.summary());
  return trials.failures.empty() ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
