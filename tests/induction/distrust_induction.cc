// distrust_induction map|prove FAMILY FIRST COUNT: puts the prover on trial with those seeds of a family of
// variants, which is litmus, random, pending, mutants, statements or rings. It prints each failure, and the
// counts.
#include <fmt/format.h>

#include "base/error.h"
#include "induction/fragment_variants.h"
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
      {"rings", mutant_of_ring}};
  if (count != 5 || !families.contains(arguments[2]))
    throw InputError("usage: distrust_induction map|prove FAMILY FIRST COUNT");
  const uint64_t first = std::stoull(arguments[3]);
  Trials trials;
  for (uint64_t seed = first; seed < first + std::stoull(arguments[4]); ++seed) {
    const size_t failures = trials.failures.size();
    const Variant variant = families.at(arguments[2])(seed);
    arguments[1] == std::string("map") ? map_runs(variant, 40, trials)
                                       : try_to_prove(variant, std::nullopt, trials);
    if (trials.failures.size() > failures) fmt::print("seed {}: {}\n", seed, trials.failures.back());
    std::fflush(stdout);
  }
  fmt::print("{}\n", trials.summary());
  return trials.failures.empty() ? 0 : 1;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 2;
}
