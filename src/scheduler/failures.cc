#include "scheduler/failures.h"

#include <fmt/core.h>

#include <algorithm>

#include "scheduler/candidates.h"
#include "scheduler/repair.h"
#include "scheduler/work_ahead.h"

namespace ringcheck::fleet {
namespace {

constexpr uint32_t kJobsToRest = 3;
constexpr int64_t kLongestStallMs = 10'000;
constexpr int64_t kRestMs = 60'000;
constexpr uint32_t kMostQuickTries = 8;  // A job with a bug may crash each, or search for hours on each.
constexpr int64_t kLeastPauseMs = 10'000;

// A worker from an old roster may be of any size.
bool may_suit(const State& state, const JobEntry& job, const WorkerEntry& worker) {
  const uint64_t bytes = state.shrunk(worker) ? worker.usual_memory_bytes : worker.memory_limit_bytes;
  return bytes == 0 || bytes >= job.note.strikes.least_memory_bytes();
}

// Bad machines end their jobs early, and so are the ones that are free.
uint32_t quick_tries(const State& state) {
  return std::max(state.options.crash_limit, std::min(state.in_service / 2 + 1, kMostQuickTries));
}

void charge(State& state, JobEntry& job, const WorkerEntry& worker, std::string why) {
  note_trouble(state, job, Strike::kCharge, worker, std::move(why));
  job.unsound = {};
  if (++job.note.crashes < quick_tries(state)) return;
  job.note.next_try_ms =
      std::min(2 * job.note.troubled_ms + kLeastPauseMs, state.options.roster_expiry_ms + 1);
}

// Nothing that the group made is kept. The members that met a failed check share the blame with the leader.
void start_afresh(State& state, JobEntry& job, WorkerEntry& leader, const std::string& why) {
  for (const MemberEntry& member : job.members) {
    if (member.report.status.met_failed_check)
      job.note.strikes.add(Strike::kCharge, member.worker->name, why, state.now_ms);
  }
  lose_member(state, job, leader, why);
  state.remove_members(job);
  state.forget_holders(job);
  state.note_outcome(job, std::nullopt);
  job.note.finding.clear();
  job.note.fit = {};
  job.note.walk.clear();
  note_lost_work(job, std::exchange(job.progress, {}).states);
}

}  // namespace

void take_failure(State& state, JobEntry& job, WorkerEntry& worker, const TaskReport& task) {
  const Failed& failed = task.failure.value();
  // Beside the search, a child does not show what the worker can hold. A Hello tells of its failure before
  // the outcome follows.
  const bool hemmed_in = (job.found || task.searched) && !task.describes;
  if (failed.cause == Failed::kSickWorker) {
    worker.complaint = failed.why;
  } else if (failed.cause == Failed::kMachine) {
    blame_machine(state, job, worker, failed.why);
  } else if (failed.cause == Failed::kUnknown) {
    charge(state, job, worker, failed.why);
  } else if (failed.cause == Failed::kUnsound) {
    charge(state, job, worker, failed.why);
    job.unsound = failed.result;
    return start_afresh(state, job, worker, failed.why);
  } else if (!hemmed_in) {
    job.note.strikes.add(Strike::kTooSmall, worker.name, failed.why, state.now_ms).needed_bytes =
        next_size_bytes(worker.memory_limit_bytes);
  }
  // A job that has this one worker, and outgrows it, has met no fault to recover from.
  if (failed.cause != Failed::kSmallWorker || job.members.size() > 1)
    return lose_member(state, job, worker, failed.why);
  state.host.log(fmt::format("job {} leaves {}: {}", job.id(), worker.name, failed.why));
  state.remove_member(job, worker);
}

Strike& note_trouble(State& state, JobEntry& job, Strike::Cause cause, const WorkerEntry& worker,
                     std::string what) {
  if (job.note.troubled_ms > state.options.roster_expiry_ms) job.last_straw = what;
  job.note.troubled_ms = std::max<int64_t>(job.note.troubled_ms, 1);
  state.unsaved.insert({Record::kNote, job.id()});
  return job.note.strikes.add(cause, worker.name, std::move(what), state.now_ms);
}

void blame_machine(State& state, JobEntry& job, const WorkerEntry& worker, const std::string& why) {
  note_trouble(state, job, Strike::kMachine, worker, fmt::format("on {}, {}", worker.name, why));
}

void charge_crash(State& state, JobEntry& job, const WorkerEntry& worker) {
  charge(state, job, worker, "it crashed or hung a worker");
}

void acquit(State& state, JobEntry& job) {
  for (const Strike& charge : job.note.strikes.of(Strike::kCharge)) {
    const auto found = state.workers.find(charge.worker);
    if (found == state.workers.end() || job.member_on(found->second) != nullptr) continue;
    WorkerEntry& worker = found->second;
    if (!worker.rest_reason.empty() || ++worker.failed_jobs < kJobsToRest) continue;
    worker.rest_until_ms = state.now_ms + (kRestMs << std::min(worker.failed_jobs - kJobsToRest, 6U));
    worker.rest_reason = fmt::format("{} jobs in a row failed here and not elsewhere; for job {}, {}",
                                     worker.failed_jobs, job.id(), charge.why);
  }
  job.note.strikes.pass(Milestone::kNewLevel);
  job.unsound = {};
  job.last_straw.clear();
  job.note.next_try_ms = 0;
  if (std::exchange(job.note.crashes, 0) > 0) state.unsaved.insert({Record::kNote, job.id()});
}

void check_pause(State& state, JobEntry& job) {
  const JobNote& note = job.note;
  if (note.troubled_ms >= note.next_try_ms) return;
  state.remove_members(job);
  job.stalled = fmt::format("its next try, having failed {} times; the last time, {}", note.crashes,
                            note.strikes.last_reason({Strike::kCharge}));
}

void check_stall(State& state, JobEntry& job) {
  job.waiting = job.stalled;
  job.note.troubled_ms = std::max<int64_t>(job.note.troubled_ms, 1);
  if (job.note.troubled_ms > 2 * state.options.roster_expiry_ms)
    state.give_up(job,
                  fmt::format("It waited {} hours for {}.", job.note.troubled_ms / 3'600'000, job.stalled));
}

void take_pulse(const State& state, WorkerEntry& worker, const Pulse& pulse) {
  // A disk that others keep busy answers in the end, so a job waits for it as for a silent member.
  int64_t longest_ms = kLongestStallMs;
  for (const JobEntry* job : worker.jobs()) longest_ms = std::max(longest_ms, patience_ms(state, *job));
  if (int64_t{pulse.stalled_s} * 1000 >= longest_ms && state.in_service > (worker.in_service() ? 1 : 0))
    worker.complaint = "its disk does not answer";
}

void check_health(State& state, WorkerEntry& worker) {
  if (state.now_ms >= worker.rest_until_ms) worker.rest_reason.clear();
  const std::string& sickness = worker.complaint.empty() ? worker.rest_reason : worker.complaint;
  if (sickness.empty() != worker.sickness.empty()) {
    state.host.log(sickness.empty() ? fmt::format("worker {} is back in service", worker.name)
                                    : fmt::format("worker {} is sick: {}", worker.name, sickness));
  }
  worker.sickness = sickness;
  if (worker.in_service()) worker.served_ms = state.now_ms;
  if (sickness.empty()) return;
  state.dismiss_recruit(worker);
  for (JobEntry* job : worker.jobs()) lose_member(state, *job, worker, sickness);
}

void check_failures(State& state, JobEntry& job) {
  const Strikes& strikes = job.note.strikes;
  const size_t tried = strikes.of(Strike::kCharge).size();
  job.has_untried = false;
  if (tried == 0 && strikes.least_memory_bytes() == 0 && job.last_straw.empty()) return;
  bool room = false;
  std::vector<const WorkerEntry*> untried;
  for (const auto& [name, worker] : state.workers) {
    if (!is_awaited(state, job, worker) || !may_suit(state, job, worker)) continue;
    room = true;
    if (strikes.find(Strike::kCharge, name) == nullptr) untried.push_back(&worker);
  }
  const bool failed_often = job.note.crashes >= state.options.crash_limit;
  if (failed_often && (untried.empty() || !job.last_straw.empty())) {
    if (!job.unsound.json.empty()) return state.end(job, job.unsound);
    return state.give_up(
        job, fmt::format("It failed {} times, on {} worker(s), without closing a new level; the last "
                         "time, {}. This is a fault in ringcheck or in all of those machines.",
                         job.note.crashes, tried, strikes.last_reason({Strike::kCharge})));
  }
  if (!job.last_straw.empty()) {
    return state.give_up(
        job, fmt::format(
                 "Machines kept failing it for {} hours, in which it closed no new level; the last time, {}.",
                 job.note.troubled_ms / 3'600'000, job.last_straw));
  }
  if (strikes.least_memory_bytes() > 0 && !room && state.in_service > 0 && job.members.empty())
    return state.give_up(job,
                         fmt::format("{}, and no worker has more", strikes.last_reason({Strike::kTooSmall})),
                         Cause::kNoRoom);
  // It tries the same ones again rather than wait for a worker that is away, or do without room that it
  // needs.
  std::erase_if(untried, [](const WorkerEntry* worker) { return !worker->in_service(); });
  job.has_untried = has_untried_room(job, untried);
}

}  // namespace ringcheck::fleet
