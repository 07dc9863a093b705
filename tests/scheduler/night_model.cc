// Prints how long modelled nights take under the real scheduler, for comparing its policies. The figures are
// projections: model_fleet.cc has the costs that they assume.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "scheduler/model_fleet.h"

namespace ringcheck::fleet {
namespace {

constexpr size_t kWorkers = 1000;

std::vector<ModelJob> make_night(bool worst, double live_share, uint32_t seed) {
  std::mt19937 random(seed);
  const auto between = [&](double low, double high) {
    return low * std::pow(high / low, std::uniform_real_distribution<>()(random));
  };
  std::vector<ModelJob> jobs;
  const auto add = [&](int count, double low, double high) {
    for (int i = 0; i < count; ++i) {
      const size_t user = random() % 5 < 4 ? random() % 3 : 3 + random() % 37;
      jobs.push_back(
          {between(low, high), "u" + std::to_string(user), std::min(1.0, live_share * between(0.5, 2))});
    }
  };
  if (worst) {
    add(300, 4.5e9, 5.5e9);
  } else {
    add(150, 1e3, 1e6);
    add(90, 1e6, 1e8);
    add(42, 1e8, 1e9);
    add(15, 1e9, 5e9);
    add(3, 1.2e10, 1.2e10);
  }
  std::ranges::shuffle(jobs, random);
  return jobs;
}

void run_night(bool worst, double live_share, uint32_t seed, double drag) {
  ModelFleet fleet(kWorkers);
  fleet.drag = drag;
  for (const ModelJob& job : make_night(worst, live_share, seed)) fleet.submit(job);
  const size_t night_jobs = fleet.searches.size();
  while (!fleet.finish(5)) fleet.submit({.states = 5e5, .user = "visitor"});

  double states = 0;
  double searched = 0;
  uint32_t moves = 0;
  int64_t slowest_small_ms = 0;
  for (const auto& [id, search] : fleet.searches) {
    states += search.job.states;
    searched += search.searched;
    moves += search.moves;
    if (id > night_jobs) slowest_small_ms = std::max(slowest_small_ms, search.saved_ms - search.submitted_ms);
  }
  const double seconds = static_cast<double>(fleet.now_ms()) / 1000;
  fmt::print("{:9} {:5.2f} {:5} {:8.1f} {:8.1f} {:8.1f}% {:6} {:9} {:7.1f}%\n", worst ? "worst" : "ordinary",
             live_share, seed, seconds, states / ModelFleet::kStatesPerSecond / kWorkers,
             100 * (searched / states - 1), moves, slowest_small_ms, 100 * fleet.scheduler_cpu_s / seconds);
}

}  // namespace
}  // namespace ringcheck::fleet

// The argument is ModelFleet::drag. 0.27 fits one-core machines with a round trip of 2 ms.
int main(int count, char** arguments) {
  const double drag = count > 1 ? std::stod(arguments[1]) : 0;
  fmt::print("night      live  seed  seconds    floor  repeated  moves  small_ms      cpu\n");
  for (const bool worst : {false, true}) {
    for (const double live_share : {0.01, 0.05, 0.12, 1.0}) {
      for (const uint32_t seed : {1, 2}) ringcheck::fleet::run_night(worst, live_share, seed, drag);
    }
  }
}
