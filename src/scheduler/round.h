// One round of decisions about large jobs: the workers that are free, the groups, and who has claimed what.
//
// In order of priority, workers go to what admitted jobs need to fit, to the admission of more jobs, and to
// speed. Small groups waste the least, so speed gets only the rest.
#pragma once

#include <vector>

#include "scheduler/shares.h"
#include "scheduler/state.h"

namespace ringcheck::fleet {

struct Sized {
  JobEntry* job = nullptr;
  uint32_t need = 1;
  uint32_t fair = 0;  // What its user is entitled to for it.
  uint32_t target = 0;

  // The most workers that it can use.
  uint32_t most() const;
};

struct Round {
  // `usable` counts the workers that are present and not draining.
  Round(State& state, uint32_t usable);

  State& state;
  const uint32_t usable;
  const Forecast forecast;
  std::vector<WorkerEntry*> free;  // The best are last.
  std::vector<Sized> groups;       // The admitted jobs, oldest first.
  uint32_t coming = 0;             // Workers that are leaving their groups.
  uint32_t lacking = 0;            // Workers that admitted jobs need and have not got.
  uint32_t reserved = 0;           // Workers that jobs about to be admitted need.

  double likely_peak(const JobEntry& job, uint32_t need) const;
  // Whether adding this free worker to a group would speed it up.
  bool swift(const WorkerEntry& worker) const;
  // Adds up to `count` free workers to the group, those with its logs first, and gives how many.
  uint32_t take(JobEntry& job, uint32_t count, bool only_swift = false);
};

}  // namespace ringcheck::fleet
