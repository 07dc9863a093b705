#include "scheduler/adoption.h"

#include <algorithm>

#include "scheduler/candidates.h"
#include "scheduler/drains.h"
#include "scheduler/headway.h"
#include "scheduler/repair.h"

namespace ringcheck::fleet {
namespace {

constexpr uint32_t kDeathsToLeaveLogs = 3;

bool may_die_of_logs(const State& state, const JobEntry& job, const WorkerEntry& worker) {
  return deaths_under(state, job, worker) > 0 &&
         job.note.strikes.find(Strike::kDeath, worker.name)->in_a_row > kDeathsToLeaveLogs;
}

std::optional<TaskReport> newest_task(const JobEntry& job) {
  const TaskReport* newest = nullptr;
  for (const auto& [name, holder] : job.holders) {
    if (holder.running && (newest == nullptr || std::pair(holder.running->term, holder.running->leader) >
                                                    std::pair(newest->term, newest->leader))) {
      newest = &*holder.running;
    }
  }
  return newest == nullptr ? std::nullopt : std::optional(*newest);
}

// A member may have been paused as the scheduler changed.
bool sits_out(const State& state, const JobEntry& job) {
  return state.now_ms - state.started_ms < patience_ms(state, job) &&
         std::ranges::any_of(state.workers, [&](const auto& entry) { return state.unheard(entry.second); });
}

bool gathered(const State& state, const JobEntry& job, const std::optional<TaskReport>& newest) {
  const auto here = std::ranges::count_if(job.holders, [&](const auto& entry) {
    return !newest || (entry.second.running && entry.second.running->term == newest->term);
  });
  return here >= (newest ? newest->group_size : job.note.group_size) ||
         (state.missing() == 0 && state.now_ms - state.registered_ms > kBeatMs) ||
         (state.now_ms - *job.gathering_ms > state.options.gather_ms && !state.regrouping() &&
          !sits_out(state, job));
}

// Nobody saw the loss of members that went with the last scheduler.
void count_unseen_loss(State& state, JobEntry& job) {
  if (!std::exchange(job.note.has_group, false)) return;
  ++job.note.recoveries;
  state.unsaved.insert({Record::kNote, job.id()});
}

}  // namespace

bool adopt(State& state, JobEntry& job) {
  const std::optional<TaskReport> newest = newest_task(job);
  const bool gathering = job.phase == Phase::kGathering;
  if (job.holders.empty()) {
    if (gathering && (state.regrouping() || sits_out(state, job))) return false;
    if (gathering) count_unseen_loss(state, job);
    return true;
  }
  if (!job.gathering_ms) job.gathering_ms = state.now_ms;
  if (newest) job.progress.redo_s = newest->status.redo_s;
  if ((newest || gathering) && !gathered(state, job, newest)) return false;
  state.enter(job, Phase::kQueued);
  if (!newest) {
    if (gathering) count_unseen_loss(state, job);
    return true;
  }

  job.note.recoveries = std::max(job.note.recoveries, newest->recoveries);
  job.note.elapsed_ms = std::max(job.note.elapsed_ms, newest->elapsed_ms);
  job.note.served_ms = std::max(job.note.served_ms, newest->elapsed_ms);
  job.leader = newest->member;
  job.progress = newest->status;
  job.note.large |= !newest->trial;
  for (const auto& [name, holder] : std::map(job.holders)) {
    WorkerEntry& worker = *holder.worker;
    if (!holder.running) continue;
    if (holder.running->term == newest->term && worker.link != 0 && !state.excludes(job, worker)) {
      state.add_member(job, worker, holder.running);
      if (!holder.running->guest && worker.resident == nullptr) state.settle(job, worker);
    } else {
      state.order(worker, Stop{job.id()});
      state.add_holder(job, worker);
    }
  }
  if (gathering && job.members.size() < newest->group_size) count_unseen_loss(state, job);
  return true;
}

void call_in_holders(State& state, JobEntry& job) {
  if (job.members.empty() || job.holders.empty() || job.phase == Phase::kSuspending || job.found ||
      !(job.changed() || is_far_behind(job)))
    return;
  for (const auto& [name, holder] : std::map(job.holders)) {
    WorkerEntry& worker = *holder.worker;
    if (worker.link != 0 && !state.quiet(worker) && !state.excludes(job, worker) &&
        !may_die_of_logs(state, job, worker)) {
      // Once released, a draining worker could not be had again.
      const bool leaves = !worker.drains() || can_leave_drained(state, job);
      state.add_member(job, worker).leaving = leaves;
    }
  }
}

}  // namespace ringcheck::fleet
