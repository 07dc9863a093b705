#include "scheduler/reports.h"

#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "scheduler/costs.h"
#include "scheduler/deadlines.h"
#include "scheduler/failures.h"
#include "scheduler/headway.h"
#include "scheduler/repair.h"
#include "scheduler/revoking.h"
#include "scheduler/roster.h"
#include "scheduler/searches.h"
#include "scheduler/work_ahead.h"

namespace ringcheck::fleet {
namespace {

constexpr size_t kLevelSamples = 128;
constexpr int64_t kLongestRegroupingMs = 60'000;
constexpr int64_t kCrashLoopMs = 15'000;  // A worker that arrives twice in this time says nothing of others.

void sample_level(JobEntry& job, const MemberStatus& status) {
  std::vector<LevelSample>& levels = job.levels;
  if (status.closed_levels == 0 || (!levels.empty() && status.closed_levels <= levels.back().depth + 1))
    return;
  if (levels.size() == kLevelSamples) {  // Drop the sample whose neighbours are closest.
    const auto gap = [&](size_t i) { return levels[i + 1].depth - levels[i - 1].depth; };
    size_t densest = 1;
    for (size_t i = 2; i + 1 < levels.size(); ++i) densest = gap(i) < gap(densest) ? i : densest;
    levels.erase(levels.begin() + static_cast<ptrdiff_t>(densest));
  }
  levels.push_back({status.closed_levels - 1, status.width});
}

void take_progress(State& state, JobEntry& job, const MemberStatus& status) {
  JobNote& note = job.note;
  if (note_headway(state, job, status)) {
    if (note.troubled_ms > 0) state.unsaved.insert({Record::kNote, job.id()});
    acquit(state, job);
    job.retried_room_bytes = 0;
    note.troubled_ms = 0;
    job.evictions = job.setbacks = 0;
    job.open_level_ms = job.redo_ms = 0;
    if (status.term == job.term && !job.changed()) state.forget_holders(job);
  }
  state.urgent |= status.needed_members > job.progress.needed_members || status.phase != job.progress.phase;
  // A leader that has not yet closed a level knows nothing of the job's size.
  const MemberStatus before = std::exchange(job.progress, status);
  if (status.group_memory_bytes == 0) job.progress.group_memory_bytes = before.group_memory_bytes;
  if (status.state_s == 0) job.progress.state_s = before.state_s;
  if (status.phase == MemberPhase::kForming && status.closed_levels == 0) {
    job.progress.closed_levels = before.closed_levels;
    job.progress.states = before.states;
  }
  note_lost_work(job, before.states);
  note.had_cells |= status.is_unordered();
  const uint64_t needed_bytes = status.group_memory_bytes;
  if (std::bit_width(needed_bytes) > std::bit_width(note.peak_bytes) && note.large)
    state.unsaved.insert({Record::kNote, job.id()});
  note.peak_bytes = std::max(note.peak_bytes, needed_bytes);
  // As during a hand-over, and under a new leader.
  const bool has_no_forecast =
      status.by == SearchBy::kCells && (status.ahead_s == 0 || status.phase == MemberPhase::kForming);
  if (has_no_forecast) job.progress.level = std::max(status.level, before.level);
  // Until it has caught up with the search before, that one is the better guide.
  const bool is_blind = status.is_unordered()
                            ? status.width == 0 || has_no_forecast
                            : status.level_work_s == 0 || status.states < job.earlier_states;
  if (is_blind) {
    job.progress.level_work_s = std::max(status.level_work_s, before.level_work_s);
    job.progress.ahead_s = before.ahead_s;
    job.progress.useful_members = std::max(status.useful_members, before.useful_members);
  }
  if (!status.is_unordered()) sample_level(job, status);
  if (job.progress_term != job.term || job.changed()) return;
  // Members of a search in no order are released one by one, and most of them soon.
  if (status.is_unordered() && state.now_ms - job.assigned_ms < state.move_ms(job, job.size()) &&
      2 * std::ssize(status.released) <= std::ranges::count_if(job.members, &MemberEntry::leaving))
    return;
  for (const MemberId id : status.released) {
    if (const MemberEntry* member = job.member(id); member != nullptr && member->leaving) {
      WorkerEntry& worker = *member->worker;
      state.remove_member(job, worker);
      state.forget(job, worker);
    }
  }
}

void take_member_report(State& state, JobEntry& job, MemberEntry& member, const TaskReport& task) {
  if (!member.report.compiled) member.compiled_ms = state.now_ms;
  state.urgent |= task.outgrown && !member.report.outgrown;
  charge_time(state, job, member.report, task);
  note_activities(job.note, member.report.activities, task.activities);
  if (task.leader && task.status.failed_checks > member.report.status.failed_checks)
    note_failed_check(state, job, *member.worker);
  member.report = task;
  if (task.failure) return take_failure(state, job, *member.worker, task);
  if (!task.leader || member.id != job.leader || !task.compiled) return;
  job.progress_term = task.term;
  take_progress(state, job, task.status);
}

void take_task(State& state, WorkerEntry& worker, const TaskReport& task) {
  JobEntry* job = state.find(task.job);
  if (job == nullptr) return state.order(worker, Forget{task.job});
  if (job->note.identity == task.identity) {
    if (task.leader) state.note_finding(*job, task.status.finding, task.status.fit);
    state.note_walk(*job, task.status);
    begin_again_if_unnamed(state, *job, task.names_digest);
  }
  if (job->note.identity != task.identity) {
    if (job->member_on(worker) != nullptr) return;
    // It may be a later search, whose note was not saved. The job may need this worker even if it drains.
    state.order(worker, Stop{task.job});
    return state.add_holder(*job, worker);
  }
  if (task.failure && worker.recruit.member == task.member) state.add_member(*job, worker);
  if (Recruit& recruit = worker.recruit; recruit.job == job) {
    if (recruit.member != task.member || !task.compiled || recruit.ready_ms > 0) return;
    recruit.ready_ms = state.now_ms;
    state.urgent = true;
  } else if (MemberEntry* member = job->member_on(worker)) {
    if (member->id == task.member) take_member_report(state, *job, *member, task);
  } else if (job->members.empty() && !job->result && task.term != 0 && task.term >> 32 <= state.token) {
    // A member with a later token, from before the cluster was wiped, would ignore every assignment.
    state.add_holder(*job, worker, task);
  } else {
    state.order(worker, Stop{task.job});
    state.add_holder(*job, worker);
  }
}

// Orders may have been lost with the worker's last link.
void resume_members(State& state, WorkerEntry& worker, const Report& report) {
  state.dismiss_recruit(worker);
  for (JobEntry* job : worker.jobs()) {
    const auto task = std::ranges::find(report.tasks, job->member_on(worker)->id, &TaskReport::member);
    if (task == report.tasks.end() || task->term != job->term) job->mark_changed();
  }
}

void lose_missing_members(State& state, WorkerEntry& worker, const Report& report) {
  for (JobEntry* job : worker.jobs()) {
    const MemberEntry& member = *job->member_on(worker);
    if (member.started && std::ranges::count(report.tasks, member.id, &TaskReport::member) == 0)
      lose_member(state, *job, worker, "it does not have the job");
  }
}

void note_unreached(State& state, const WorkerEntry& witness, WorkerId id) {
  for (const JobEntry* job : witness.jobs()) {
    for (const MemberEntry& member : job->members) {
      if (member.worker->id != id) continue;
      member.worker->unreached_ms = state.now_ms;
      state.urgent |= member.worker->link == 0;
    }
  }
}

// With many still away, this is a start or the end of an outage, and more are likely to follow. Jobs wait
// for those, so a regrouping has an end, and a pause follows it.
void expect_more(State& state) {
  if (state.present >= 3 * state.missing() && !state.regrouping()) return;
  const int64_t gather_ms = state.options.gather_ms;
  if (state.now_ms > state.regrouping_until_ms + gather_ms) state.regrouping_since_ms = state.now_ms;
  state.regrouping_until_ms =
      std::min(state.now_ms + gather_ms, state.regrouping_since_ms + kLongestRegroupingMs);
}

void arrive(State& state, WorkerEntry& worker) {
  const std::optional<int64_t> before_ms = std::exchange(worker.arrived_ms, state.now_ms);
  if (!before_ms || state.now_ms - *before_ms > kCrashLoopMs) expect_more(state);
  state.unsaved.insert({Record::kRoster});
  worker.present = true;
  ++state.present;
  state.host.log(fmt::format("worker {} is here, at {}", worker.name, worker.address));
}

}  // namespace

void take_size(State& state, WorkerEntry& worker, const Grown& size) {
  worker.memory_limit_bytes = size.memory_bytes;
  worker.disk_limit_bytes = size.disk_bytes;
  worker.room_bytes = size.memory_bytes + (size.overflows ? size.disk_bytes : 0);
  state.unsaved.insert({Record::kRoster});
}

WorkerEntry* take_hello(State& state, LinkId link, const Hello& hello) {
  if (turn_away(state, link, hello)) return nullptr;
  const auto [entry, added] = state.workers.try_emplace(hello.name);
  WorkerEntry& worker = entry->second;
  if (worker.present && worker.id != hello.id) {
    // Machines that all listen on loopback have one address too.
    if (worker.link != 0 && (worker.address != hello.address || !state.silent(worker))) {
      state.host.send(link, Refusal{fmt::format("the worker at {} has the same name", worker.address)});
      return nullptr;
    }
    lose_worker(state, worker, Loss::kDied, "it restarted");
  }
  if (worker.link != 0 && worker.link != link) state.host.close(worker.link);
  if (added) {
    worker.served_ms = state.now_ms;
    worker.number = last_worker(state) + 1;
  }
  worker.name = hello.name;
  worker.lasting_id = identity_of(hello).id;
  worker.former_ids = identity_of(hello).former;
  worker.address = hello.address;
  worker.domain = hello.domain;
  worker.key = hello.key;
  worker.grace_ms = grace_ms_of(hello);
  if (!state.shrunk(worker)) {
    worker.usual_memory_bytes = worker.memory_limit_bytes;
    worker.shrunk_ms = state.now_ms;
  }
  worker.usual_memory_bytes = std::min(worker.usual_memory_bytes, hello.most_memory_bytes);
  take_size(state, worker, {hello.memory_bytes, hello.disk_bytes, hello.overflows});
  if (added && (hello.secret.empty() || !take_own_place(state, worker))) take_a_place(state, worker);
  worker.id = hello.id;
  worker.link = link;
  worker.orders_sent = 0;
  worker.last_stop = 0;
  if (!worker.present) {
    arrive(state, worker);
    refund_loss(state, worker.id);
  }
  for (const JobId id : hello.crashed_in) {
    if (JobEntry* job = state.find(id)) charge_crash(state, *job, worker);
  }
  resume_members(state, worker, hello.report);
  take_report(state, worker, hello.report);
  clear_unnamed_logs(state, worker, hello);
  state.urgent = true;
  return &worker;
}

void take_report(State& state, WorkerEntry& worker, const Report& report) {
  worker.heard_ms = state.now_ms;
  if (state.quiet(worker)) worker.back_ms = state.now_ms;
  worker.reported_ms = state.now_ms;
  if (!worker.drains() && std::exchange(worker.replaced, false)) take_a_place(state, worker);
  for (const WorkerId id : report.unreached) note_unreached(state, worker, id);
  // It was written before the worker saw an order that changes which members it has.
  if (report.orders_seen < worker.last_stop) return;
  state.urgent |= std::exchange(worker.complaint, report.sickness) != report.sickness;
  worker.memory_bytes = 0;
  worker.disk_bytes = report.disk_bytes;
  worker.core_share = report.core_share;
  worker.disk_failing = report.disk_failing;
  lose_missing_members(state, worker, report);
  for (const TaskReport& task : report.tasks) {
    worker.memory_bytes += task.status.memory_bytes;
    take_task(state, worker, task);
  }
  for (const JobId id : report.logs) {
    if (JobEntry* job = state.find(id); job == nullptr) {
      state.order(worker, Forget{id});
    } else if (job->member_on(worker) == nullptr) {
      take_logs(state, *job, worker);
    }
  }
}

void take_outcome(State& state, const WorkerEntry& worker, Searched searched) {
  JobEntry* job = state.find(searched.job);
  if (job == nullptr || job->note.identity != searched.identity || job->result || job->found) return;
  if (MemberEntry* member = job->member_on(worker)) member->report.searched = true;
  state.note_finding(*job, searched.finding);
  job->progress.closed_levels = std::max(job->progress.closed_levels, searched.outcome.depth + 1);
  job->progress.states = std::max(job->progress.states, searched.outcome.states);
  add_name(job->note, worker.identity());
  state.note_outcome(*job, std::move(searched.outcome));
  if (job->members.empty() || job->phase == Phase::kDescribing) return;
  state.dismiss_recruits(*job);
  state.enter(*job, Phase::kConcluding);
}

void take_early_trace(State& state, Sighted sighted) {
  JobEntry* job = state.find(sighted.job);
  if (job == nullptr || job->note.identity != sighted.identity || job->result) return;
  job->unreplayed = std::move(sighted.unreplayed);
  if (sighted.result.trace.empty()) return;
  job->early_trace = std::move(sighted.result);
  state.unsaved.insert({Record::kEarlyTrace, sighted.job});
}

// Any worker's result is good, even one that was taken for lost: it has passed the search's audit.
void take_result(State& state, WorkerEntry& worker, Finished finished) {
  JobEntry* job = state.find(finished.job);
  if (job == nullptr) return state.order(worker, Forget{finished.job});
  if (job->note.identity != finished.identity) return;
  if (finished.result.trace.empty() && begin_again_if_unnamed(state, *job, finished.names_digest)) return;
  worker.failed_jobs = 0;
  add_name(job->note, worker.identity());
  acquit(state, *job);
  if (finished.result.next_stage.empty()) {
    state.end(*job, std::move(finished.result));
    state.add_holder(*job, worker);
  } else if (!job->result) {
    if (job->member_on(worker) == nullptr) state.add_holder(*job, worker);
    if (!finished.result.trace.empty())
      take_early_trace(state, {finished.job,
                               finished.identity,
                               {finished.result.json, finished.result.trace, finished.result.gist}});
    begin_search(state, *job, std::move(finished.result));
  }
}

}  // namespace ringcheck::fleet
