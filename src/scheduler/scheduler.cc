#include "scheduler/scheduler.h"

#include <algorithm>

#include "base/wire.h"
#include "scheduler/adoption.h"
#include "scheduler/candidates.h"
#include "scheduler/costs.h"
#include "scheduler/deadlines.h"
#include "scheduler/drains.h"
#include "scheduler/failures.h"
#include "scheduler/fit.h"
#include "scheduler/repair.h"
#include "scheduler/reports.h"
#include "scheduler/resizing.h"
#include "scheduler/revoking.h"
#include "scheduler/searches.h"
#include "scheduler/trials.h"
#include "scheduler/view.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kPlanGapMs = 100;
// A plan reads every worker, so a larger fleet has fewer, and they take no more of the core.
constexpr int64_t kWorkersPerGapMs = 50;
constexpr int64_t kOwnPauseMs = 1000;
constexpr int64_t kKnockShownMs = 15'000;
constexpr size_t kOtherBuildsKept = 10'000;

}  // namespace

Scheduler::Scheduler(StoredFleet stored, SchedulerStore& store, SchedulerHost& host, SchedulerOptions options)
    : state_(host, options, stored.token), saver_(state_, store) {
  saver_.load_roster(stored.roster);
  for (StoredJob& saved : stored.jobs) {
    JobNote note = saver_.read_note(saved.note);
    if (note.attempt < saved.spec.attempt) note = {.attempt = saved.spec.attempt};
    saved.spec.stage = note.stage;
    saved.spec.attempt = note.attempt;
    const std::string identity = identity_of(saved.spec);
    state_.add_job(saved.spec);
    JobEntry& job = state_.jobs.at(saved.spec.id);
    // Another build searches other states, so the job starts again, with all of its time.
    if (note.identity != identity) {
      if (!note.identity.empty()) note.spent_ms = 0;  // Or else its stage was too large to save.
      note = lasting_part(std::move(note));
    }
    job.note = std::move(note);
    job.note.identity = identity;
    job.saved_names = job.note.searched_by.size();
    job.saved_recoveries = job.note.recoveries;
    if (!job.note.found.empty())
      job.found = wire::decode<SearchOutcome>(std::string(job.note.found.begin(), job.note.found.end()));
    refund_lost_work(job);
    state_.enter(job, Phase::kGathering);
  }
  revoke(std::move(stored.revoked));
}

// Time during which this process did not run says nothing about the workers.
void Scheduler::read_clock() {
  const int64_t gap_ms = state_.host.now_ms() - state_.now_ms;
  state_.now_ms += gap_ms;
  if (gap_ms < kOwnPauseMs) return;
  for (auto& [name, worker] : state_.workers) {
    worker.heard_ms += gap_ms;
    worker.closed_ms += gap_ms;
  }
}

WorkerEntry* Scheduler::worker_on(LinkId link) {
  const auto name = names_.find(link);
  if (name == names_.end()) return nullptr;
  const auto worker = state_.workers.find(name->second);
  return worker != state_.workers.end() && worker->second.link == link ? &worker->second : nullptr;
}

void Scheduler::check_cancel(JobEntry& job) {
  if (job.cancel_reason.empty() || job.result || !job.note.finding.empty() || !state_.has_heard_of(job))
    return;
  if (!job.has_unreplayed()) return state_.give_up(job, job.cancel_reason);
  if (job.phase != Phase::kGathering) stop_search(state_, job, Cause::kStopped, job.cancel_reason);
}

void Scheduler::plan() {
  const int64_t passed_ms = state_.now_ms - std::exchange(planned_ms_, state_.now_ms);
  state_.unix_ms = state_.host.unix_ms();
  share_time(state_, passed_ms);
  check_workers(state_);
  check_speeds(state_);
  const auto has_left = [&](const auto& knock) { return state_.now_ms - knock.second > kKnockShownMs; };
  std::erase_if(state_.other_builds, has_left);
  std::erase_if(state_.turned_away, has_left);
  if (names_.size() > 2 * state_.workers.size()) {
    std::erase_if(names_, [&](const auto& entry) { return worker_on(entry.first) == nullptr; });
  }
  state_.in_service = state_.memory_bytes = 0;
  uint64_t least_bytes = UINT64_MAX;
  uint64_t most_bytes = 0;
  for (auto& [name, worker] : state_.workers) {
    check_health(state_, worker);
    if (!worker.present) continue;
    least_bytes = std::min(least_bytes, worker.memory_limit_bytes);
    most_bytes = std::max(most_bytes, worker.memory_limit_bytes);
    if (!worker.in_service()) continue;
    ++state_.in_service;
    state_.memory_bytes += worker.memory_limit_bytes;
  }
  state_.unequal = most_bytes / 2 > least_bytes;
  state_.memory_bytes /= std::max(state_.in_service, 1U);

  std::vector<JobEntry*> fresh;
  std::vector<JobEntry*> large;
  for (auto& [id, job] : state_.jobs) {
    if (job.note.troubled_ms > 0) job.note.troubled_ms += passed_ms;
    check_cancel(job);
    check_deadlines(state_, job);
    check_failures(state_, job);
    if (job.result) continue;
    check_suspects(state_, job);
    check_deadlock(state_, job);
    if (job.members.empty() && !adopt(state_, job)) {
      job.waiting = "the workers that ran it to come back";
      continue;
    }
    check_conclusion(state_, job);
    leave_drained_before_start(state_, job);
    const auto outgrown = [](const MemberEntry& member) { return member.report.outgrown; };
    if (job.phase == Phase::kTrial && std::ranges::any_of(job.members, outgrown)) {
      job.note.large = true;
      state_.enter(job, Phase::kOutgrown);
      job.mark_changed();
    }
    find_candidates(state_, job);
    check_fit(state_, job);
    if (job.result) continue;
    check_pause(state_, job);
    if (!job.stalled.empty()) {
      check_stall(state_, job);
      continue;
    }
    for (MemberEntry& member : job.members) {
      job.note.served_ms += passed_ms / (member.guest ? std::ssize(member.worker->guests) : 1);
      if (!member.leaving) member.stayed_ms = state_.now_ms;
    }
    if (job.phase == Phase::kConcluding ? job.runs() : job.is_large()) large.push_back(&job);
    if (!job.is_large() && job.members.empty()) fresh.push_back(&job);
  }
  resize(state_, share_out(state_, large));
  start_trials(state_, fresh);
  for (auto& [id, job] : state_.jobs) {
    call_in_holders(state_, job);
    state_.publish(job);
  }
  for (auto& [name, worker] : state_.workers) check_disk(state_, worker);
}

void Scheduler::receive(LinkId link, FromWorker message) {
  read_clock();
  if (const auto* hello = std::get_if<Hello>(&message)) {
    if (take_hello(state_, link, *hello) != nullptr) names_[link] = hello->name;
    return;
  }
  WorkerEntry* worker = worker_on(link);
  if (worker == nullptr) return;
  worker->heard_ms = state_.now_ms;
  if (const auto* report = std::get_if<Report>(&message)) take_report(state_, *worker, *report);
  if (const auto* grown = std::get_if<Grown>(&message)) take_size(state_, *worker, *grown);
  if (std::holds_alternative<Goodbye>(message)) worker->stopping = state_.urgent = true;
  if (const auto* pulse = std::get_if<Pulse>(&message)) take_pulse(state_, *worker, *pulse);
  if (auto* searched = std::get_if<Searched>(&message)) take_outcome(state_, *worker, std::move(*searched));
  if (auto* sighted = std::get_if<Sighted>(&message)) take_early_trace(state_, std::move(*sighted));
  if (auto* finished = std::get_if<Finished>(&message)) {
    take_result(state_, *worker, std::move(*finished));
    saver_.flush();
  }
}

void Scheduler::closed(LinkId link) {
  read_clock();
  if (WorkerEntry* worker = worker_on(link)) {
    worker->link = 0;
    worker->closed_ms = state_.now_ms;
  }
  names_.erase(link);
}

void Scheduler::other_build(const std::string& name) {
  if (state_.other_builds.size() < kOtherBuildsKept) state_.other_builds[name] = state_.now_ms;
}

void Scheduler::tick() {
  read_clock();
  if (deposed()) return;
  const int64_t least_gap_ms = std::ssize(state_.workers) / kWorkersPerGapMs;
  if (state_.now_ms - planned_ms_ >=
      (state_.urgent ? least_gap_ms : std::max(kPlanGapMs, 5 * least_gap_ms))) {
    state_.urgent = false;
    plan();
  }
  saver_.flush();
}

void Scheduler::add(JobSpec spec) {
  JobEntry* job = state_.find(spec.id);
  if (job == nullptr) {
    if (!saver_.lately_saved(spec)) state_.add_job(std::move(spec));
  } else if (job->result && spec.attempt > job->note.attempt) {
    job->again = std::move(spec);
    job->cancel_reason.clear();
  }
}

void Scheduler::revoke(RevokedWorkers revoked) {
  if (revoked == state_.revoked) return;
  state_.revoked = std::move(revoked);
  std::erase_if(state_.turned_away, [&](const auto& knock) { return !state_.revoked.covers(knock.first); });
  expel_revoked(state_);
}

std::set<WorkerIdentity> Scheduler::identify(const std::set<std::string>& names_or_ids) const {
  return find_workers(state_, names_or_ids);
}

void Scheduler::cancel(JobId id, const std::string& reason) {
  JobEntry* job = state_.find(id);
  if (job == nullptr) return;
  job->cancel_reason = reason;
  check_cancel(*job);
}

bool Scheduler::drain(const std::string& name, bool draining) {
  const auto worker = state_.workers.find(name);
  if (worker == state_.workers.end()) return false;
  // To drain one that is away is to say that it will not come back.
  const bool retires = draining && !worker->second.present && std::exchange(worker->second.last_job, 0) != 0;
  if (std::exchange(worker->second.draining, draining) == draining && !retires) return true;
  worker->second.replaced = false;
  worker->second.drain_change = ++state_.drain_changes;
  state_.unsaved.insert({Record::kRoster});
  state_.urgent = true;
  return true;
}

bool Scheduler::drain_is_saved(const std::string& name) const {
  return state_.workers.at(name).drain_change <= state_.saved_drain_changes;
}

std::optional<JobStatus> Scheduler::status(JobId id) const {
  const auto job = state_.jobs.find(id);
  return job == state_.jobs.end() ? std::nullopt : std::optional(view_job(state_, job->second));
}

FleetStatus Scheduler::status() const { return view_fleet(state_); }

}  // namespace ringcheck::fleet
