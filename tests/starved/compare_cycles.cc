// compare_cycles FIRST COUNT: holds the search for fair cycles against its oracles, on those seeds' variants.
// compare_cycles SEED: prints that variant.
#include <fmt/format.h>

#include <map>
#include <vector>

#include "starved/cycle_comparison.h"

int main(int argc, char** argv) try {
  using namespace ringcheck;
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  const uint64_t first = std::stoull(arguments.at(0));
  if (arguments.size() == 1) {
    const Variant variant = fair_variant(first);
    for (const auto& [name, value] : variant.defines) fmt::print("// -D {}={}\n", name, value);
    std::fputs(variant.files[0].text.c_str(), stdout);
    return 0;
  }
  std::map<std::optional<bool>, uint64_t> counts;
  uint64_t failed = 0;
  for (uint64_t seed = first; seed < first + std::stoull(arguments[1]); ++seed) {
    const CycleComparison result = compare_cycles(seed);
    ++counts[result.starves];
    if (result.disagreement.empty()) continue;
    ++failed;
    fmt::print("seed {}: {}\n", seed, result.disagreement);
    std::fflush(stdout);
  }
  fmt::print("{} starve, {} do not, {} too large, {} disagreements\n", counts[true], counts[false],
             counts[std::nullopt], failed);
  return failed == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
