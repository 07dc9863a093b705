// Prints how long modelled nights take under the real scheduler, for comparing its policies. The figures are
// projections: model_fleet.cc has the costs that they assume.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "scheduler/model_fleet.h"

namespace ringcheck::fleet {
namespace {

// bench/wide-night, as measured on 0.1.0. `memory` scales what each job holds at its peak.
std::vector<ModelJob> wide_night(double memory) {
  struct Measured {
    double million_states, levels, peak_gib, cpu_s;
    bool violation = false;
  };
  const std::vector<Measured> measured = {
      {600, 2592, 8, 928},         {847, 304, 9, 207},        {796, 260, 9, 190},
      {819, 967, 5, 222},          {1263, 640, 13, 571},      {990, 3630, 5, 451},
      {810, 332, 6, 601},          {2141, 489, 11, 1497},     {2731, 373, 58, 1221},
      {1211, 162, 21, 377},        {121, 555, 1, 48},         {807, 320, 11, 445},
      {1515, 576, 14, 494},        {248, 974, 17, 950, true}, {480, 112, 21, 474, true},
      {1751, 145, 76, 6307, true}, {848, 98, 37, 1765, true}, {1024, 135, 63, 1500, true}};
  std::vector<ModelJob> jobs;
  for (const Measured& job : measured) {
    const double states = job.million_states * 1e6;
    jobs.push_back({.states = states,
                    .live_share = memory * job.peak_gib / 3 * ModelFleet::kStatesPerWorker / states,
                    .levels = job.levels,
                    .states_per_second = states / job.cpu_s,
                    .widens = job.violation});
  }
  return jobs;
}

// 300 jobs, most of them from three users. A job holds about `memory` of its states at once.
std::vector<ModelJob> full_night(bool worst, double memory, std::mt19937& random) {
  const auto between = [&](double low, double high) {
    return low * std::pow(high / low, std::uniform_real_distribution<>()(random));
  };
  std::vector<ModelJob> jobs;
  const auto add = [&](int count, double low, double high) {
    for (int i = 0; i < count; ++i) {
      const size_t user = random() % 5 < 4 ? random() % 3 : 3 + random() % 37;
      jobs.push_back({.states = between(low, high),
                      .user = "u" + std::to_string(user),
                      .live_share = memory * between(0.5, 2),
                      .levels = between(200, 2000),
                      .states_per_second = between(1e6, 4.5e6)});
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
  return jobs;
}

struct Night {
  std::string name;
  size_t workers = 0;
  double memory = 1;
  double overflow = 1;
  uint64_t disk_gib = 28;
};

// The night's first user also submits a small job every 10 s, and every 200 s one of 30 s.
void run_night(const Night& night, uint32_t seed, double drag) {
  constexpr double kShortJobS = 30;
  std::mt19937 random(seed);
  std::vector<ModelJob> jobs = night.name == "wide" ? wide_night(night.memory)
                                                    : full_night(night.name == "worst", night.memory, random);
  if (seed > 1 || night.name != "wide") std::ranges::shuffle(jobs, random);
  ModelFleet fleet(night.workers, night.disk_gib << 30);
  fleet.drag = drag;
  fleet.overflow = night.overflow;
  for (const ModelJob& job : jobs) fleet.submit(job);
  const auto night_is_over = [&] {
    return std::ranges::all_of(fleet.searches,
                               [&](const auto& e) { return e.first > jobs.size() || e.second.result; });
  };
  for (int visits = 1; !fleet.run_until(night_is_over, 10); ++visits) {
    fleet.submit(
        {.states = visits % 20 == 2 ? kShortJobS * 4.5e6 : 5e5, .user = jobs[0].user, .live_share = 0.1});
  }
  const double seconds = static_cast<double>(fleet.now_ms()) / 1000;
  fleet.finish(1000);

  double floor_s = 0;
  double searched_s = 0;
  uint32_t moves = 0;
  uint32_t reloads = 0;
  std::array<double, 2> slowest_s{};  // Of the small and of the short jobs.
  for (const auto& [id, search] : fleet.searches) {
    floor_s += search.job.states / search.job.states_per_second;
    searched_s += search.searched / search.job.states_per_second;
    moves += search.moves;
    reloads += search.rewinds;
    if (search.result != "safe") fmt::print("job {} has no verdict\n", id);
    double& slowest = slowest_s[search.job.states > 5e5 ? 1 : 0];
    if (id > jobs.size())
      slowest = std::max(slowest, static_cast<double>(search.saved_ms - search.submitted_ms) / 1000);
  }
  fmt::print("{:9} {:7} {:6.2f} {:8} {:4} {:4} {:7.0f} {:6.0f} {:7.1f}% {:6} {:7} {:7.2f} {:7.0f} {:4.1f}%\n",
             night.name, night.workers, night.memory, night.overflow, night.disk_gib, seed, seconds,
             floor_s / static_cast<double>(night.workers), 100 * (searched_s / floor_s - 1), moves, reloads,
             slowest_s[0], slowest_s[1], 100 * fleet.scheduler_cpu_s / seconds);
}

}  // namespace
}  // namespace ringcheck::fleet

// The arguments are ModelFleet::drag, whose default suits one-core machines, and the name of a night.
int main(int count, char** arguments) {
  const double drag = count > 1 ? std::stod(arguments[1]) : 0.2;
  const std::vector<ringcheck::fleet::Night> nights = {
      {"wide", 32, 1, 1},         {"wide", 32, 0.4, 1},    {"wide", 32, 0.4, 3},
      {"wide", 32, 0.7, 1.5, 7},  {"wide", 8, 0.4, 3},     {"ordinary", 32, 0.1, 3},
      {"ordinary", 1000, 0.1, 3}, {"worst", 1000, 0.1, 3}, {"worst", 1000, 0.5, 3}};
  fmt::print(
      "night     workers memory overflow disk seed seconds  floor repeated  moves reloads small_s short_s   "
      "cpu\n");
  for (const auto& night : nights) {
    if (count > 2 && night.name != arguments[2]) continue;
    for (const uint32_t seed : {1, 2}) ringcheck::fleet::run_night(night, seed, drag);
  }
}
