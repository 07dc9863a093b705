// What a seed fixes before its night begins: the fleet, the jobs, the speeds and the weather.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "scheduler/scheduler.h"
#include "simulator/catalog.h"
#include "simulator/world.h"
#include "worker/worker.h"

namespace ringcheck::simulator {

// Every seed that is a multiple of this has 1,000 workers.
inline constexpr uint64_t kFullFleetEvery = 5000;

// A larger fleet runs its first job on all of its workers.
inline constexpr uint32_t kSmallFleet = 12;

struct Submission {
  const Specimen* specimen = nullptr;
  JobSpec spec;
  int at_us = 0;
  size_t searches = 1;  // It is a chain of so many; see Specimen::search_at.
};

// Of the messages between workers, until the storm is over.
struct Weather {
  int lost_permille = 0;
  int repeated_permille = 0;
  int damaged_permille = 0;
  int late_permille = 0;  // These take seconds, and so turn up in later epochs.
};

enum class Memory : uint8_t {
  kRoomy,
  kTight,    // A job may need several workers, but the fleet holds it.
  kCramped,  // A job may be too big.
};

struct Scenario {
  uint32_t workers = 0;
  uint32_t racks = 1;               // The machines are dealt out to them in turn.
  fleet::WorkerConfig worker;       // All but its names.
  std::vector<int> memory_percent;  // Of `worker`, for each machine. None has less.
  fleet::SchedulerOptions scheduler;
  Memory memory = Memory::kRoomy;
  bool overflows = false;        // Workers may move states to disk.
  std::vector<Submission> jobs;  // Their ids count from 1.

  int step_us = 0;  // A busy call of Worker::work().
  int latency_us = 0;
  int jitter_us = 0;
  int sync_us = 0;
  int store_us = 0;

  Weather weather;
  int unknown_write_percent = 0;
  int strikes = 0;  // Faults at random times,
  int strike_gap_us = 0;
  int ambushes = 0;  // and faults that wait for a bad moment.
  int longest_fault_us = 0;
  int storm_us = 0;  // No fault begins after this.
};

Scenario draw_scenario(uint64_t seed, Dice& dice, std::optional<Shelf> shelf = {});
Scenario draw_proofs(uint64_t seed, Dice& dice, bool has_small_cells, Shelf shelf);  // See Options::proofs.
Scenario draw_late_holder(Dice& dice);             // See Options::late_holder.
Scenario draw_walk(Dice& dice);                    // See Options::walks.
Scenario draw_limited(uint64_t seed, Dice& dice);  // See Options::time_limits.
Scenario draw_story(Story story, Dice& dice);

std::string describe(const Scenario& scenario);

}  // namespace ringcheck::simulator
