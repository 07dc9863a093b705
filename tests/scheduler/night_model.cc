// Prints how long modelled nights take under the real scheduler, for comparing its policies. The figures are
// projections: model_fleet.cc has the costs that they assume.
#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <random>

#include "scheduler/model_fleet.h"

namespace ringcheck::fleet {
namespace {

// bench/wide-night, as measured on 0.1.0, whose levels took more memory.
std::vector<ModelJob> wide_night() {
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
                    .live_share = 0.7 * job.peak_gib / 3 * ModelFleet::kStatesPerWorker / states,
                    .levels = job.levels,
                    .states_per_second = states / job.cpu_s,
                    .widens = job.violation});
  }
  return jobs;
}

// Most jobs are from three users, and their sizes are spread evenly on a log scale.
std::vector<ModelJob> uneven_night(int count, double fewest, double most, std::mt19937& random) {
  const auto between = [&](double low, double high) {
    return low * std::pow(high / low, std::uniform_real_distribution<>()(random));
  };
  std::vector<ModelJob> jobs;
  for (int i = 0; i < count; ++i) {
    const size_t user = random() % 5 < 4 ? random() % 3 : 3 + random() % 37;
    const double states = fewest * std::pow(most / fewest, (i + 0.5) / count);
    jobs.push_back({.states = states,
                    .user = "u" + std::to_string(user),
                    .live_share = between(0.15, 1.2),
                    .levels = between(150, 1500),
                    .states_per_second = between(1e6, 2.5e6),
                    .widens = random() % 5 == 0});
  }
  return jobs;
}

// Long streams through small rings, so a job has up to 12,000 levels and little memory.
std::vector<ModelJob> night_of_rings(int count, double fewest, double most, std::mt19937& random) {
  std::vector<ModelJob> jobs = uneven_night(count, fewest, most, random);
  std::uniform_real_distribution<> uniform;
  for (int i = 0; i < count; ++i) {
    const double states = fewest * std::pow(most / fewest, std::pow((i + 0.5) / count, 0.78));
    const double least_width = states / 12'000;
    const double width = least_width * std::pow(5e5 / least_width, uniform(random));
    jobs[i] = {.states = states,
               .user = jobs[i].user,
               .live_share = 100 * width / states,
               .levels = states / width,
               .states_per_second = 1e6 / (1.7 + 2.6 * uniform(random) * uniform(random)),
               .ring = true};
  }
  return jobs;
}

// The same, as proofs in no order whose members leave for nothing.
std::vector<ModelJob> night_of_proofs(int count, double fewest, double most, std::mt19937& random) {
  std::vector<ModelJob> jobs = night_of_rings(count, fewest, most, random);
  for (ModelJob& job : jobs) job.messages = std::max(64.0, job.levels / 6);
  return jobs;
}

// The same, but one in eight can keep busy only as many workers as end it in a quarter of an hour.
std::vector<ModelJob> night_of_chains(int count, double fewest, double most, std::mt19937& random) {
  std::vector<ModelJob> jobs = night_of_proofs(count, fewest, most, random);
  for (int i = 3; i < count; i += 8)
    jobs[i].most_cores = std::max(1.0, jobs[i].states / jobs[i].states_per_second / 900);
  return jobs;
}

// Proofs, but a tenth end at a violation that nothing foretells, and a tenth are wide and go by levels.
std::vector<ModelJob> mixed_night(int count, double fewest, double most, std::mt19937& random) {
  std::vector<ModelJob> jobs = night_of_proofs(count, fewest, most, random);
  for (int i = 2; i < count; i += 5) {
    ModelJob& job = jobs[i];
    job.widens = i % 2 == 0;
    job.ring = !job.widens;
    job.states /= job.widens ? 10 : 3;
    job.levels = job.widens ? 100 : 400;
    job.live_share = 0.5;
    job.messages = 0;
  }
  return jobs;
}

// As bench/real-night: wide jobs of 3 to 25 us a state, of which a fifth go in no order.
std::vector<ModelJob> real_night(int count, double fewest, double most, std::mt19937& random) {
  std::vector<ModelJob> jobs = uneven_night(count, fewest, most, random);
  std::uniform_real_distribution<> uniform;
  for (ModelJob& job : jobs) {
    job = {.states = job.states,
           .user = job.user,
           .live_share = 0.5 + 1.5 * uniform(random),
           .levels = 100 + 200 * uniform(random),
           .states_per_second = 1e6 / 3 / std::pow(8, uniform(random)),
           .messages = random() % 5 == 0 ? 100.0 : 0,
           .is_wide = true};
  }
  return jobs;
}

// The same, with estimates of which three in five are within three times.
std::vector<ModelJob> estimated_night(int count, double fewest, double most, std::mt19937& random) {
  std::vector<ModelJob> jobs = real_night(count, fewest, most, random);
  for (ModelJob& job : jobs)
    job.expected_states = job.states * std::pow(3, std::normal_distribution<>(0, 1.2)(random));
  return jobs;
}

// As bench/real-night by cells: the largest jobs have the cheapest states, and estimates are often far off.
std::vector<ModelJob> night_of_cells(int count, double fewest, double most, std::mt19937& random) {
  std::vector<ModelJob> jobs = uneven_night(count, fewest, most, random);
  std::uniform_real_distribution<> uniform;
  for (ModelJob& job : jobs) {
    job = {.states = job.states,
           .user = job.user,
           .live_share = 0.3 + 0.7 * uniform(random),
           .states_per_second = 1e6 / 2 / std::pow(job.states > 1e9 ? 3 : 16, uniform(random)),
           .messages = 20 + 80 * uniform(random),
           .by_cells = true,
           .expected_states = job.states * std::exp(std::normal_distribution<>(0, 2)(random)),
           .bytes_per_state = 60 + 40 * uniform(random),
           .lead_in_s = 2 + 7 * uniform(random),
           .progress_power = 1.2 + 1.3 * uniform(random)};
  }
  return jobs;
}

enum class Trouble : uint8_t { kNone, kLosses, kSlowWorkers };

struct Night {
  std::string name;
  size_t workers = 0;
  int jobs = 0;  // 0 for the wide night.
  double fewest_states = 1e7;
  double most_states = 5e9;
  Trouble trouble = Trouble::kNone;
};

// Means over the seeds, but for the slowest visitors.
struct Figures {
  double seconds = 0, efficiency = 0, repeated = 0, moves = 0, reloads = 0, cpu = 0;
  double orders_per_s = 0, verdict_s = 0;
  double small_s = 0, short_s = 0, turn_s = 0;
};

constexpr uint32_t kSeeds = 6;

// The night's first user also submits a small job every 10 s, and every 200 s one of 30 s. A worker that is
// destroyed is replaced half a minute later.
void run_night(const Night& night, uint32_t seed, double drag, Figures& figures) {
  std::mt19937 random(seed);
  const auto make = night.name.starts_with("rings")       ? night_of_rings
                    : night.name.starts_with("proofs")    ? night_of_proofs
                    : night.name.starts_with("chains")    ? night_of_chains
                    : night.name.starts_with("real")      ? real_night
                    : night.name.starts_with("estimated") ? estimated_night
                    : night.name.starts_with("cells")     ? night_of_cells
                    : night.name.starts_with("mixed")     ? mixed_night
                                                          : uneven_night;
  std::vector<ModelJob> jobs =
      night.jobs == 0 ? wide_night() : make(night.jobs, night.fewest_states, night.most_states, random);
  std::ranges::shuffle(jobs, random);
  // A reduced search has a tenth of the states, each ten times as costly.
  for (ModelJob& job : jobs) {
    if (!night.name.starts_with("reduced")) break;
    job.states /= 10;
    job.states_per_second /= 10;
  }
  ModelFleet fleet(night.workers, uint64_t{7} << 30);
  fleet.drag = drag;
  fleet.overflow = 3.3;
  fleet.logs_every_level = false;
  fleet.moved_states_per_second = 3.1e6;
  fleet.compile_ms = night.name.starts_with("cells") ? 300 : 100;
  for (size_t node = 5; night.trouble == Trouble::kSlowWorkers && node < night.workers; node += 24)
    fleet.nodes[node].speed = 0.1;
  for (const ModelJob& job : jobs) fleet.submit(job);
  fleet.start_scheduler();
  const auto night_is_over = [&] {
    return std::ranges::all_of(fleet.searches,
                               [&](const auto& e) { return e.first > jobs.size() || e.second.result; });
  };
  size_t victim = 0;
  for (int visits = 1; !fleet.run_until(night_is_over, 10); ++visits) {
    fleet.submit({.states = visits % 20 == 9 ? 45e6 : 5e5, .user = jobs[0].user, .states_per_second = 1.5e6});
    if (night.trouble != Trouble::kLosses || visits % 3 != 0) continue;
    if (visits % 6 == 0) {
      victim = random() % night.workers;
      fleet.nodes[victim].audible = false;
      fleet.kill(victim);
      fleet.nodes[victim].logs.clear();
    } else if (!fleet.nodes[victim].alive) {
      fleet.restart(victim);
      fleet.nodes[victim].audible = true;
    }
  }
  const double seconds = static_cast<double>(fleet.now_ms()) / 1000;
  fleet.finish(1000);

  double floor_s = 0;
  double searched_s = 0;
  for (const auto& [id, search] : fleet.searches) {
    floor_s += search.job.states / search.job.states_per_second;
    searched_s += search.searched / search.job.states_per_second;
    figures.moves += 1.0 * search.moves / kSeeds;
    figures.reloads += 1.0 * search.rewinds / kSeeds;
    if (search.result != "safe") fmt::print("job {} has no verdict\n", id);
    if (id <= jobs.size())
      figures.verdict_s +=
          static_cast<double>(search.saved_ms) / 1000 / static_cast<double>(jobs.size() * kSeeds);
    double& slowest = search.job.states > 5e5 ? figures.short_s : figures.small_s;
    if (id > jobs.size())
      slowest = std::max(slowest, static_cast<double>(search.saved_ms - search.submitted_ms) / 1000);
  }
  figures.seconds += seconds / kSeeds;
  figures.efficiency += 100 * floor_s / static_cast<double>(night.workers) / seconds / kSeeds;
  figures.repeated += 100 * (searched_s / floor_s - 1) / kSeeds;
  figures.cpu += 100 * fleet.scheduler_cpu_s / seconds / kSeeds;
  figures.orders_per_s += static_cast<double>(fleet.orders) / seconds / kSeeds;
  figures.turn_s = std::max(figures.turn_s, fleet.longest_turn_s);
}

}  // namespace
}  // namespace ringcheck::fleet

// The arguments are ModelFleet::drag, whose default suits one-core machines, and the name of a night.
int main(int count, char** arguments) {
  using ringcheck::fleet::Trouble;
  const double drag = count > 1 ? std::stod(arguments[1]) : 0.15;
  const std::vector<ringcheck::fleet::Night> nights = {
      {"share", 24, 30},
      {"share-slow", 24, 30, 1e7, 5e9, Trouble::kSlowWorkers},
      {"backlog", 24, 120},
      {"wide", 32},
      {"wide-losses", 32, 0, 0, 0, Trouble::kLosses},
      {"reduced", 24, 24, 1.5e6, 4.5e8},
      {"reduced-slow", 24, 24, 1.5e6, 4.5e8, Trouble::kSlowWorkers},
      {"reduced-wide", 32},
      {"reduced-300", 24, 300, 1.5e6, 4.5e8},
      {"rehearsal", 128, 40},
      {"full", 1000, 300},
      {"rings", 24, 39, 1e7, 2e8},
      {"rings-uneven", 24, 39, 1e6, 2e9},
      {"rings-backlog", 24, 100, 1e7, 5e8},
      {"rings-128", 128, 38},
      {"rings-1000", 1000, 300},
      {"proofs-128", 128, 38},
      {"proofs-1000", 1000, 300},
      {"chains-128", 128, 38},
      {"chains-1000", 1000, 300},
      {"mixed-128", 128, 38, 5e7, 2.5e9},
      {"mixed-1000", 1000, 300, 5e7, 2.5e9},
      {"real-128", 128, 19, 1e6, 3e9},
      {"real-1000", 1000, 150, 1e6, 4e9},
      {"estimated-128", 128, 19, 1e6, 3e9},
      {"estimated-1000", 1000, 150, 1e6, 4e9},
      {"cells-128", 128, 19, 1e6, 4e9},
      {"cells-1000", 1000, 150, 1e6, 5e9},
      {"proofs-5000", 5000, 300},
      {"proofs-many", 5000, 3000, 1e6, 5e8}};
  fmt::print(
      "night        workers seconds efficiency repeated  moves reloads small_s short_s   cpu orders/s "
      "turn_s verdict_s\n");
  for (const auto& night : nights) {
    if (count > 2 && night.name != arguments[2]) continue;
    ringcheck::fleet::Figures all;
    for (uint32_t seed = 1; seed <= ringcheck::fleet::kSeeds; ++seed) run_night(night, seed, drag, all);
    fmt::print(
        "{:12} {:7} {:7.0f} {:9.1f}% {:7.1f}% {:6.0f} {:7.0f} {:7.2f} {:7.0f} {:4.1f}% {:8.0f} {:6.2f} "
        "{:9.0f}\n",
        night.name, night.workers, all.seconds, all.efficiency, all.repeated, all.moves, all.reloads,
        all.small_s, all.short_s, all.cpu, all.orders_per_s, all.turn_s, all.verdict_s);
  }
}
