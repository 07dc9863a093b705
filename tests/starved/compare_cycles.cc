// compare_cycles FIRST COUNT [--native]: holds the reference checker's search for fair cycles against its
// oracles, or the native search against that one, on those seeds' variants. compare_cycles SEED [--native]:
// prints that variant.
#include <fmt/format.h>

#include <map>
#include <vector>

#include "starved/cycle_comparison.h"
#include "starved/native_comparison.h"

int main(int argc, char** argv) try {
  using namespace ringcheck;
  constexpr uint64_t kMostStates = 20'000;
  std::vector<std::string> arguments(argv + 1, argv + argc);
  const bool is_native = std::erase(arguments, "--native") != 0;
  const uint64_t first = std::stoull(arguments.at(0));
  if (arguments.size() == 1) {
    const Variant variant = is_native ? contended_variant(first) : fair_variant(first);
    for (const auto& [name, value] : variant.defines) fmt::print("// -D {}={}\n", name, value);
    std::fputs(variant.files[0].text.c_str(), stdout);
    return 0;
  }
  std::map<std::optional<bool>, uint64_t> counts;
  uint64_t failed = 0;
  uint64_t by_moves = 0;
  std::vector<uint64_t> by_reference;
  for (uint64_t seed = first; seed < first + std::stoull(arguments[1]); ++seed) {
    CycleComparison result;
    if (is_native) {
      const NativeComparison native = compare_native_cycles(contended_variant(seed), kMostStates);
      result = {native.starves, native.disagreement};
      by_moves += native.is_proved_by_moves ? 1 : 0;
      if (native.needs_reference) by_reference.push_back(seed);
    } else {
      result = compare_cycles(seed);
    }
    ++counts[result.starves];
    if (result.disagreement.empty()) continue;
    ++failed;
    fmt::print("seed {}: {}\n", seed, result.disagreement);
    std::fflush(stdout);
  }
  fmt::print("{} starve, {} do not, {} too large or refused, {} disagreements\n", counts[true], counts[false],
             counts[std::nullopt], failed);
  if (is_native)
    fmt::print("{} proved by moves; {} left to the reference checker: {}\n", by_moves, by_reference.size(),
               fmt::join(by_reference, " "));
  return failed == 0 ? 0 : 1;
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
