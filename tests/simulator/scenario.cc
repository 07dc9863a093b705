#include "simulator/scenario.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace ringcheck::simulator {
namespace {

// A single level can take 6 KB of one worker, however well its plan is balanced.
constexpr uint64_t kLeastTightBytes = 24'000;

uint32_t draw_workers(uint64_t seed, Dice& dice) {
  if (seed % kFullFleetEvery == 0) return 1000;
  if (dice.between(1, 200) == 1) return spread(dice, 16, 150);
  return dice.chance(75) ? dice.between(1, 6) : dice.between(7, kSmallFleet);
}

SearchTuning draw_tuning(const Scenario& scenario, Dice& dice) {
  SearchTuning tuning;
  tuning.checkpoint_us = spread(dice, 1, 16) * scenario.step_us;
  tuning.balance_gap_us = spread(dice, 8, 256) * scenario.step_us;
  tuning.lend_after_us = dice.one_of({1, 100}) * spread(dice, 1, 8) * scenario.step_us / 16;
  tuning.large_states = dice.chance(90) ? spread(dice, 4, 256) : 100'000;
  tuning.least_losses_per_worker_s = dice.one_of({0.0, 0.001, 0.1, 0.1}) * kSecond / scenario.step_us;
  tuning.waypoint_buffer_bytes = spread(dice, 100, 10'000);
  tuning.partitions = dice.between(2, 16);
  tuning.batch_bytes = spread(dice, 100, 2000);
  tuning.slice_states = spread(dice, 8, 128);
  if (scenario.workers <= kSmallFleet) {
    tuning.direct_members = dice.one_of({2, 3, 128});
    tuning.direct_states = dice.one_of({1, 1'200, 1'200});
    tuning.window_bytes = dice.chance(60) ? spread(dice, 1024, 8192) : 1 << 20;
    tuning.suspect_after_us = dice.one_of({1, 2, 5}) * kSecond;
  }
  tuning.claim_states = dice.one_of({0, 0, 1, 64});
  tuning.claim_successors = tuning.claim_states == 0 ? 0 : tuning.claim_successors;
  tuning.claim_successors = std::min(tuning.claim_states, tuning.claim_successors);
  return tuning;
}

void draw_jobs(Scenario& scenario, Shelf usual, Dice& dice) {
  const bool large_fleet = scenario.workers > kSmallFleet;
  const int workers = static_cast<int>(scenario.workers);
  const int jobs = large_fleet ? dice.between(3, 8) : dice.one_of({1, 1, 1, 2, 2, 3, 4});
  for (int index = 0; index < jobs; ++index) {
    const bool on_all = large_fleet && index == 0;
    const Shelf shelf = usual >= Shelf::kProofs                     ? usual
                        : on_all || dice.chance(5)                  ? Shelf::kShallow
                        : !large_fleet && dice.between(1, 150) == 1 ? Shelf::kWide
                                                                    : usual;
    const Specimen& drawn = specimen(shelf, dice.between(0, 1 << 20));
    JobSpec spec = drawn.spec;
    spec.id = index + 1;
    spec.user = dice.one_of({"user-a", "user-b"});
    const bool free_size =
        scenario.memory == Memory::kTight || dice.chance(scenario.memory == Memory::kCramped ? 70 : 10);
    spec.workers = on_all      ? workers
                   : free_size ? 0
                               : dice.between(std::min(workers, 2), std::min(workers, 9));
    const int at_us = index == 0 ? 2 * kSecond : 2 * kSecond + spread(dice, kMs, 8 * kSecond);
    scenario.jobs.push_back({&drawn, std::move(spec), at_us,
                             std::max(drawn.searches.size(), dice.one_of<size_t>({1, 1, 1, 2, 3}))});
  }
}

// Even tight workers have, between them, 1.5 times the room that the largest job takes on one.
void draw_room(Scenario& scenario, Dice& dice) {
  uint64_t peak_bytes = 0;
  for (const Submission& job : scenario.jobs)
    peak_bytes = std::max(peak_bytes, job.specimen->peak_memory_bytes);
  const auto share_of = [&](int percent) { return peak_bytes * percent / 100 / scenario.workers; };
  scenario.worker.memory_bytes = scenario.memory == Memory::kRoomy ? 256 << 20
                                 : scenario.memory == Memory::kTight
                                     ? std::max(share_of(dice.between(150, 250)), kLeastTightBytes)
                                     : share_of(dice.between(70, 300));
  scenario.worker.disk_bytes = dice.chance(20) ? spread(dice, 4'000, 128'000) : 1 << 30;
  scenario.overflows = dice.chance(50);
  const bool unequal = dice.chance(30);
  while (scenario.memory_percent.size() < scenario.workers)
    scenario.memory_percent.push_back(unequal ? dice.one_of({100, 100, 110, 200, 1000}) : 100);
}

void draw_storm(Scenario& scenario, Dice& dice) {
  const auto rate = [&] { return dice.chance(30) ? spread(dice, 1, 32) : 0; };
  if (scenario.workers <= kSmallFleet) {
    scenario.weather = {rate(), rate(), rate(), rate()};
  } else {
    scenario.weather = {.repeated_permille = rate()};
  }
  scenario.unknown_write_percent = dice.one_of({0, 0, 10, 50});
  scenario.strikes = scenario.workers > kSmallFleet ? 2 : spread(dice, 1, 16) - 1;
  scenario.strike_gap_us = spread(dice, 10, 320) * scenario.step_us;
  scenario.ambushes = dice.between(0, scenario.workers > kSmallFleet ? 2 : 6);
  scenario.longest_fault_us = dice.one_of({1, 15, 15, 60}) * kSecond;
  if (scenario.workers <= kSmallFleet && dice.chance(10)) {  // Steady attrition.
    scenario.strikes = spread(dice, 16, 128);
    scenario.ambushes = dice.between(5, 20);
  }
  scenario.storm_us = 90 * kSecond;
}

}  // namespace

Scenario draw_scenario(uint64_t seed, Dice& dice, std::optional<Shelf> shelf) {
  Scenario scenario{.workers = draw_workers(seed, dice)};
  if (scenario.workers <= kSmallFleet && dice.chance(scenario.workers >= 7 ? 60 : 10)) {
    scenario.memory = scenario.workers >= 7 && dice.chance(60) ? Memory::kTight : Memory::kCramped;
  }
  scenario.step_us = spread(dice, 2 * kMs, 32 * kMs);
  scenario.latency_us = spread(dice, 50, 10 * kMs);
  scenario.jitter_us = spread(dice, 10, 30 * kMs);
  scenario.sync_us = spread(dice, kMs, kSecond);
  scenario.store_us = spread(dice, kMs, 500 * kMs);
  scenario.scheduler.regroup_ms = spread(dice, 1, 50);
  if (scenario.workers <= kSmallFleet) scenario.worker.trial_states = spread(dice, 4, 512);
  scenario.worker.tuning = draw_tuning(scenario, dice);
  draw_jobs(scenario, shelf.value_or(seed % 5 == 4 ? Shelf::kDefault : Shelf::kUsual), dice);
  draw_room(scenario, dice);
  draw_storm(scenario, dice);
  scenario.racks = dice.one_of({1U, 2U, 3U, scenario.workers});
  if (dice.chance(50)) scenario.worker.tuning.most_lost_us = spread(dice, 16, 512) * scenario.step_us;
  return scenario;
}

Scenario draw_proofs(uint64_t seed, Dice& dice, bool has_small_cells, Shelf shelf) {
  Scenario scenario = draw_scenario(seed, dice, shelf);
  SearchTuning& tuning = scenario.worker.tuning;
  tuning.long_progress = kLongProgress;
  uint64_t range_us = spread(dice, 1, 4096) * scenario.step_us;
  if (dice.chance(10)) range_us = spread(dice, 16, 256);  // Any value is then too much for one member.
  for (Submission& job : scenario.jobs) job.spec.workers = dice.chance(30) ? 0 : job.spec.workers;
  if (!has_small_cells) {
    tuning.range_us = range_us;
    tuning.message_us = scenario.step_us / 32 + 1;
    return scenario;
  }
  tuning.cell_states = spread(dice, 8, 1024);
  tuning.survey_states = spread(dice, 1, 32);
  tuning.message_us = scenario.step_us / spread(dice, 32, 512) + 1;
  return scenario;
}

// Messages and syncs take less than a step, so a worker is heard long before a proof can catch up with it.
Scenario draw_late_holder(Dice& dice) {
  Scenario scenario{.workers = 2, .memory_percent = {100, 100}};
  scenario.step_us = spread(dice, 16 * kMs, 32 * kMs);
  for (int* time_us : {&scenario.latency_us, &scenario.jitter_us, &scenario.sync_us, &scenario.store_us})
    *time_us = spread(dice, kMs, 4 * kMs);
  scenario.strike_gap_us = 4 * kSecond;
  scenario.longest_fault_us = 4 * kSecond;
  scenario.storm_us = 90 * kSecond;
  scenario.worker.memory_bytes = 256 << 20;
  scenario.worker.disk_bytes = 1 << 30;
  scenario.worker.tuning = {.large_states = 4,
                            .slice_states = 8,
                            .most_lost_us = kSecond,
                            .long_progress = kLongProgress,
                            .range_us = 60 * kSecond};
  const Specimen& safe_ring = specimen(Shelf::kProofs, 0);
  JobSpec spec = safe_ring.spec;
  spec.id = 1;
  spec.workers = scenario.workers;
  scenario.jobs.push_back({&safe_ring, std::move(spec), 2 * kSecond, safe_ring.searches.size()});
  return scenario;
}

Scenario draw_walk(Dice& dice) {
  Scenario scenario;
  do {
    scenario = draw_scenario(1, dice);
  } while (scenario.workers > kSmallFleet || !scenario.jobs[0].specimen->outcome().violation);
  scenario.jobs.resize(1);
  scenario.jobs[0].searches = 1;
  scenario.jobs[0].spec.workers = 0;
  scenario.memory = Memory::kCramped;
  scenario.worker.memory_bytes =
      scenario.jobs[0].specimen->peak_memory_bytes * dice.between(60, 130) / 100 / scenario.workers;
  scenario.overflows = false;
  scenario.memory_percent.assign(scenario.workers, 100);
  scenario.strikes = 0;
  scenario.ambushes = dice.between(1, 5);
  return scenario;
}

Scenario draw_limited(uint64_t seed, Dice& dice) {
  Scenario scenario = draw_scenario(seed, dice);
  for (Submission& job : scenario.jobs) {
    job.spec.time = {.max_ms = dice.chance(70) ? spread(dice, 100, 30'000) : 0,
                     .finish_by_ms = dice.chance(40) ? spread(dice, 1000, 60'000) : 0,
                     .first_trace = dice.chance(50)};
  }
  return scenario;
}

Scenario draw_story(Story story, Dice& dice) {
  const auto suits = [story](const Scenario& drawn) {
    if (story == Story::kBesideOthersLogs)
      return drawn.memory == Memory::kCramped && drawn.workers <= 3 && drawn.jobs.size() > 2;
    if (drawn.workers < 4 || drawn.workers > kSmallFleet) return false;
    return story == Story::kReturnInSecondTry ||
           (drawn.memory == Memory::kRoomy && drawn.jobs.size() == 1 && drawn.jobs[0].spec.workers == 2);
  };
  Scenario scenario;
  do {
    scenario = story == Story::kReturnInSecondTry ? draw_walk(dice) : draw_scenario(1, dice);
  } while (!suits(scenario));
  scenario.strikes = scenario.ambushes = 0;
  scenario.overflows = false;
  scenario.worker.disk_bytes = 1 << 30;
  scenario.memory_percent.assign(scenario.workers, 100);
  if (story == Story::kBesideOthersLogs) scenario.worker.memory_bytes /= 2;
  return scenario;
}

std::string describe(const Scenario& scenario) {
  const fleet::WorkerConfig& worker = scenario.worker;
  const Weather& weather = scenario.weather;
  std::string text = fmt::format(
      "{} workers with {} bytes of memory and {} of disk; a worker is taken to be lost {} times a second; "
      "two hops above {} members\n"
      "a step takes {} us; of 1,000 messages {} are lost, {} repeated, {} damaged and {} late",
      scenario.workers, worker.memory_bytes, worker.disk_bytes, worker.tuning.least_losses_per_worker_s,
      worker.tuning.direct_members, scenario.step_us, weather.lost_permille, weather.repeated_permille,
      weather.damaged_permille, weather.late_permille);
  text += fmt::format("\nthe workers have {} percent of that memory", scenario.memory_percent);
  for (const Submission& job : scenario.jobs) {
    text += fmt::format("\njob {}: {}, {} states in {} levels, --workers {}", job.spec.id, job.specimen->name,
                        job.specimen->outcome().states, job.specimen->outcome().level_widths.size(),
                        job.spec.workers);
  }
  return text;
}

}  // namespace ringcheck::simulator
