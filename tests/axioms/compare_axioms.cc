// compare_axioms FIRST COUNT [FABRIC]: holds the fabric, or that older version of it, against Arm's axioms on
// the small programs of those seeds. It prints each on which the two differ.
#include <fmt/format.h>

#include "axioms/judgement.h"

int main(int argc, char** argv) try {
  using namespace ringcheck;
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const uint64_t first = std::stoull(arguments.at(0));
  const uint64_t count = std::stoull(arguments.at(1));
  const uint32_t fabric = arguments.size() > 2 ? std::stoul(arguments[2]) : kFabricVersion;
  int partial = 0;
  int lacking = 0;
  int exceeding = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const small::Threads threads = small::random_threads(seed);
    const small::Judgement judgement = small::judge(threads, fabric);
    partial += judgement.is_partial ? 1 : 0;
    lacking += judgement.missing.empty() ? 0 : 1;
    exceeding += judgement.forbidden.empty() ? 0 : 1;
    if (!judgement.agrees()) fmt::print("// Seed {}.\n{}\n", seed, small::account_of(threads, judgement));
  }
  fmt::print("{} programs: {} lack an outcome, {} have a forbidden one, {} were searched only in part\n",
             count, lacking, exceeding, partial);
  return lacking + exceeding == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
