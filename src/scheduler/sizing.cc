#include "scheduler/sizing.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

namespace ringcheck::fleet {
namespace {

constexpr double kDiskFill = 0.7;

constexpr int64_t kAbsencePatienceMs = 60'000;

uint32_t needed_for_disk(const JobEntry& job) {
  double disks = 0;
  for (const Seat& seat : job.seats) {
    disks += static_cast<double>(seat.run.status.disk_bytes) /
             static_cast<double>(std::max<uint64_t>(seat.worker->disk_limit_bytes, 1));
  }
  return static_cast<uint32_t>(std::min(std::ceil(disks / kDiskFill), 1e6));
}

// Draining a worker that is away says that it will not come back.
uint32_t registered(const State& state) {
  return std::ranges::count_if(
      state.workers, [](const auto& entry) { return entry.second.present || !entry.second.draining; });
}

}  // namespace

bool settled(const JobEntry& job) { return !job.changed && job.progress.term == job.term; }

bool stalled(const JobEntry& job) {
  return !job.seats.empty() && !job.changed && job.progress_term == job.term &&
         job.progress.phase == MemberPhase::kNeedsRoom;
}

uint32_t workers_needed(const JobEntry& job, uint32_t usable) {
  uint32_t need = std::max(job.progress.needed_members, needed_for_disk(job));
  if (stalled(job)) need = std::max(need, job.size() + 1);
  if (job.spec->workers > 0) need = job.spec->workers;
  return std::clamp(need, 1U, std::max(usable, 1U));
}

void check_fit(State& state, JobEntry& job, uint32_t usable) {
  uint32_t too_few = job.seats.empty() ? job.note.too_few : 0;
  if (stalled(job)) {
    too_few = std::ranges::count(job.seats, false, &Seat::leaving);
    if (!job.stalled_ms) job.stalled_ms = state.now_ms;
  } else {
    job.stalled_ms.reset();
  }
  if (too_few == 0) return;

  if (job.spec->workers > 0 && too_few >= job.spec->workers) {
    state.give_up(job, fmt::format("It does not fit in the memory of the {} worker(s) that --workers allows.",
                                   job.spec->workers));
  } else if (too_few >= registered(state) && state.present > 0) {
    if (state.now_ms - state.registered_ms < state.options.silence_ms) return;  // More may be starting.
    state.give_up(job, fmt::format("It does not fit in the memory of the {} registered worker(s).", too_few));
  } else if (job.stalled_ms && too_few >= usable && state.now_ms - *job.stalled_ms > kAbsencePatienceMs) {
    job.note.too_few = too_few;
    state.requeue(job);
  }
}

}  // namespace ringcheck::fleet
