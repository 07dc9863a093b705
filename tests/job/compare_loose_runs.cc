// compare_loose_runs FIRST COUNT: holds loose runs against real ones, on the variants of those seeds.
// compare_loose_runs SEED: prints that variant.
#include <fmt/format.h>

#include <string>
#include <vector>

#include "job/loose_comparison.h"
#include "language/frontend.h"

int main(int argc, char** argv) try {
  using namespace ringcheck;
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const uint64_t first = std::stoull(arguments.at(0));
  if (arguments.size() == 1) {
    const Variant variant = variant_for_loose_runs(first);
    for (const auto& [name, value] : variant.defines) fmt::print("// -D {}={}\n", name, value);
    std::fputs(variant.files[0].text.c_str(), stdout);
    return 0;
  }
  uint64_t starts = 0;
  uint64_t failed = 0;
  for (uint64_t seed = first; seed < first + std::stoull(arguments[1]); ++seed) {
    const LooseComparison result = compare_loose_runs(build_program(variant_for_loose_runs(seed)), seed);
    starts += result.starts;
    if (result.disagreement.empty()) continue;
    ++failed;
    fmt::print("seed {}: {}\n", seed, result.disagreement);
    std::fflush(stdout);
  }
  fmt::print("{} quiet states, {} disagreements\n", starts, failed);
  return failed == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
