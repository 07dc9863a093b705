#include "scheduler/round.h"

#include <algorithm>

#include "scheduler/sizing.h"

namespace ringcheck::fleet {
namespace {

Forecast forecast_of(const State& state) {
  std::vector<Peak> peaks;
  for (const auto& [id, job] : state.jobs) {
    if (!job.note.large || job.result || job.spec->workers > 0) continue;
    peaks.push_back({job.note.peak_need, false});
  }
  for (const uint32_t need : state.peak_needs) peaks.push_back({need, true});
  return Forecast(std::move(peaks));
}

// A group without room makes no plan, and so releases nobody: those that were to leave must stay and help.
void recall_leavers(JobEntry& job) {
  for (Seat& seat : job.seats) {
    if (!seat.worker->draining && std::exchange(seat.leaving, false)) job.changed = true;
  }
}

// Whether a job that is gathering its holders counts on this one.
bool is_awaited(const State& state, const WorkerEntry& worker) {
  return std::ranges::any_of(worker.holds, [&](JobId id) {
    const JobEntry& job = state.jobs.at(id);
    return job.seats.empty() && !job.result && !job.suspended;
  });
}

}  // namespace

uint32_t Sized::most() const {
  if (job->spec->workers > 0) return need;
  return std::max(need,
                  job->progress.phase == MemberPhase::kTracing ? job->size() : job->progress.useful_members);
}

Round::Round(State& state, uint32_t usable) : state(state), usable(usable), forecast(forecast_of(state)) {
  for (auto& [name, worker] : state.workers) {
    if (worker.resident == nullptr && state.ready(worker) && !is_awaited(state, worker))
      free.push_back(&worker);
  }
  std::ranges::sort(free, {}, [&](const WorkerEntry* worker) {
    return std::tuple(state.now_ms >= worker->slow_until_ms, worker->trials.empty(),
                      worker->memory_limit_bytes, std::string_view(worker->name));
  });
  for (auto& [id, job] : state.jobs) {
    if (job.seats.empty() || job.trial) continue;
    if (stalled(job)) recall_leavers(job);
    groups.push_back({&job, workers_needed(job, usable)});
    job.note.peak_need = std::max(job.note.peak_need, groups.back().need);
    for (const Seat& seat : job.seats) coming += seat.leaving && !seat.worker->draining ? 1 : 0;
  }
  std::ranges::sort(groups, {}, [](const Sized& group) { return group.job->admitted; });
}

double Round::likely_peak(const JobEntry& job, uint32_t need) const {
  return job.spec->workers > 0 ? need : forecast.peak_from(std::max(need, job.note.peak_need));
}

bool Round::swift(const WorkerEntry& worker) const {
  return state.now_ms >= worker.slow_until_ms && worker.trials.empty();
}

uint32_t Round::take(JobEntry& job, uint32_t count, bool only_swift) {
  uint32_t taken = 0;
  for (const bool only_holders : {true, false}) {
    for (size_t i = only_holders && job.holders.empty() ? 0 : free.size(); i-- > 0 && taken < count;) {
      WorkerEntry& worker = *free[i];
      if (only_holders && !worker.holds.contains(job.id())) continue;
      if (state.shuns(job, worker) || (only_swift && !swift(worker))) continue;
      state.seat(job, worker);
      free.erase(free.begin() + static_cast<ptrdiff_t>(i));
      ++taken;
    }
  }
  return taken;
}

}  // namespace ringcheck::fleet
