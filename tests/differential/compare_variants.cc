// compare_variants FIRST COUNT: compares the engines on the random variants of those seeds.
// compare_variants SEED: prints that variant.
// compare_variants FILE.ring [NAME=VALUE]...: compares them on a file.
#include <fmt/format.h>

#include <string>
#include <vector>

#include "differential/comparison.h"
#include "language/frontend.h"
#include "random/generator.h"

namespace ringcheck {
namespace {

constexpr uint64_t kMaxRandomStates = 100'000;
constexpr uint64_t kMaxFileStates = 2'000'000;

int compare_file(const std::vector<std::string>& arguments) {
  std::map<std::string, std::string> defines;
  for (size_t index = 1; index < arguments.size(); ++index) {
    const size_t equals = arguments[index].find('=');
    defines[arguments[index].substr(0, equals)] = arguments[index].substr(equals + 1);
  }
  const Comparison result =
      compare_engines(build_program(load_variant(arguments[0], defines)), kMaxFileStates, true);
  fmt::print("{}: {} literal states, {} merged; {}\n", arguments[0], result.literal_states,
             result.merged_states, result.disagreement.empty() ? "the engines agree" : result.disagreement);
  return result.disagreement.empty() ? 0 : 1;
}

int compare_seeds(uint64_t first, uint64_t count) {
  uint64_t judged = 0;
  uint64_t safe = 0;
  uint64_t failed = 0;
  for (uint64_t seed = first; seed < first + count; ++seed) {
    const Program program = build_program(Variant{{{"random.ring", random_variant(seed)}}, {}});
    const Comparison result = compare_engines(program, kMaxRandomStates, seed % 4 == 0);
    judged += result.judged ? 1 : 0;
    safe += result.safe ? 1 : 0;
    if (!result.disagreement.empty()) {
      ++failed;
      fmt::print("seed {} ({} states): {}\n", seed, result.merged_states, result.disagreement);
      std::fflush(stdout);
    }
  }
  fmt::print("{} variants, {} judged by literal steps, {} safe, {} disagreements\n", count, judged, safe,
             failed);
  return failed == 0 ? 0 : 1;
}

}  // namespace
}  // namespace ringcheck

int main(int argc, char** argv) try {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (arguments.at(0).ends_with(".ring")) {
    return ringcheck::compare_file(arguments);
  }
  if (arguments.size() == 1) {
    std::fputs(ringcheck::random_variant(std::stoull(arguments[0])).c_str(), stdout);
    return 0;
  }
  return ringcheck::compare_seeds(std::stoull(arguments[0]), std::stoull(arguments[1]));
} catch (const std::exception& error) {
  std::fputs(error.what(), stderr);
  return 2;
}
