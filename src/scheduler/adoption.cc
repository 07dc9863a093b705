#include "scheduler/adoption.h"

#include <algorithm>

namespace ringcheck::fleet {
namespace {

std::optional<RunReport> newest_run(const JobEntry& job) {
  const RunReport* newest = nullptr;
  for (const auto& [name, holder] : job.holders) {
    if (holder.run && (newest == nullptr || std::pair(holder.run->term, holder.run->leader) >
                                                std::pair(newest->term, newest->leader))) {
      newest = &*holder.run;
    }
  }
  return newest == nullptr ? std::nullopt : std::optional(*newest);
}

bool gathered(const State& state, const JobEntry& job, const std::optional<RunReport>& newest) {
  const auto here = std::ranges::count_if(job.holders, [&](const auto& entry) {
    return !newest || (entry.second.run && entry.second.run->term == newest->term);
  });
  return here >= (newest ? newest->group_size : job.note.group_size) ||
         (state.present == state.workers.size() && state.now_ms - state.registered_ms > kBeatMs) ||
         (state.now_ms - job.gathering_ms > state.options.gather_ms && !state.regrouping());
}

}  // namespace

bool adopt(State& state, JobEntry& job) {
  if (job.holders.empty()) return !job.inherited || !state.regrouping();
  const std::optional<RunReport> newest = newest_run(job);
  if (!gathered(state, job, newest)) return false;

  if (newest) {
    job.note.large |= !newest->trial;
    job.note.recoveries = std::max(job.note.recoveries, newest->recoveries);
    job.note.elapsed_ms = std::max(job.note.elapsed_ms, newest->elapsed_ms);
    job.leader = newest->member;
    job.progress = newest->status;
  }
  job.trial = !job.note.large;
  for (const auto& [name, holder] : std::map(job.holders)) {
    WorkerEntry& worker = *holder.worker;
    if (worker.link != 0 && (job.trial || worker.resident == nullptr) && !state.shuns(job, worker)) {
      state.seat(job, worker, holder.run && holder.run->term == newest->term ? holder.run : std::nullopt);
    } else {
      state.order(worker, Forget{job.id()});
      state.remove_holder(job, worker);
    }
  }
  if (!job.trial && !job.seats.empty() && job.admitted == 0) job.admitted = state.next_number();
  return true;
}

void readmit_holders(State& state, JobEntry& job) {
  if (job.seats.empty() || job.trial || job.holders.empty()) return;
  if (uint64_t{10} * job.progress.level >= uint64_t{9} * job.note.best_levels) return;
  for (const auto& [name, holder] : std::map(job.holders)) {
    WorkerEntry& worker = *holder.worker;
    if (worker.resident != nullptr || !state.ready(worker) || state.shuns(job, worker)) continue;
    const bool surplus = job.spec->workers > 0 && job.size() >= job.spec->workers;
    state.seat(job, worker);
    job.seats.back().leaving = surplus;
  }
}

}  // namespace ringcheck::fleet
