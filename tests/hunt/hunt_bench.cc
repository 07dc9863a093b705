// hunt_bench SEEDS SECONDS FILE [NAME=VALUE...]: how soon random runs find a variant's bug, for each seed,
// and how far the first find then shrinks. A seed is given up after that much counted work.
#include <fmt/format.h>

#include <ctime>

#include "compiler/compile.h"
#include "hunt/random_runs.h"
#include "hunt/shrinker.h"
#include "language/frontend.h"

int main(int count, char** words) {
  using namespace ringcheck;
  constexpr uint64_t kShrinkingWork = 1'000'000'000;
  const std::vector<std::string> arguments(words + 1, words + count);
  std::map<std::string, std::string> defines;
  for (const std::string& define : std::span(arguments).subspan(3))
    defines[define.substr(0, define.find('='))] = define.substr(define.find('=') + 1);
  const auto model = compile(build_program(load_variant(arguments[2], defines)));
  const uint64_t seeds = std::stoull(arguments[0]);
  const auto most_work = static_cast<uint64_t>(std::stod(arguments[1]) * 1e9);
  const std::clock_t start = std::clock();
  std::optional<hunt::Bug> first;
  uint64_t found = 0;
  uint64_t work = 0;
  uint64_t steps = 0;
  for (uint64_t seed = 1; seed <= seeds; ++seed) {
    hunt::Runner runner(*model);
    hunt::RandomRuns runs(runner, {.seed = seed});
    std::optional<hunt::Bug> bug;
    while (!bug && runner.work() < most_work) bug = runs.work();
    found += bug ? 1 : 0;
    work += runner.work();
    steps += runs.counts().steps;
    if (!first) first = bug;
  }
  const double seconds = static_cast<double>(std::clock() - start) / CLOCKS_PER_SEC;
  fmt::print("{} of {} found, {:.3f} s each; {:.0f} ns and {} units a step", found, seeds,
             seconds / static_cast<double>(std::max<uint64_t>(found, 1)),
             1e9 * seconds / static_cast<double>(steps + 1), work / (steps + 1));
  if (first) {
    hunt::Runner runner(*model);
    hunt::Shrinker shrinker(runner, *first);
    while (!shrinker.ended() && runner.work() < kShrinkingWork) shrinker.work();
    fmt::print("; {} steps shrink to {}", first->path.size(), shrinker.depth());
  }
  fmt::print("\n");
}
