#include "scheduler/failures.h"

#include <fmt/core.h>

#include <algorithm>

#include "scheduler/candidates.h"
#include "scheduler/repair.h"

namespace ringcheck::fleet {
namespace {

constexpr uint32_t kStrikesToRest = 3;
constexpr int64_t kRestMs = 60'000;
constexpr int64_t kFaultyMs = 5000;
constexpr uint32_t kMostWorkersToTry = 8;  // A job with a bug may crash each, or search for hours on each.

// A worker from an old roster may be of any size.
bool may_suit(const State& state, const JobEntry& job, const WorkerEntry& worker) {
  const uint64_t bytes = state.shrunk(worker) ? worker.usual_memory_bytes : worker.memory_limit_bytes;
  return bytes == 0 || bytes >= job.failures.least_memory_bytes;
}

// On how many a job must fail. Bad machines end their jobs early, and so are the ones that are free. But a
// job that has run out of room cannot spare many.
uint32_t workers_to_try(const State& state, const JobEntry& job) {
  const uint32_t most =
      job.note.shortages.empty() ? std::min(state.in_service / 2 + 1, kMostWorkersToTry) : 0;
  return std::max(state.options.crash_limit, most);
}

void charge(State& state, JobEntry& job, const WorkerEntry& worker, std::string why) {
  ++job.note.crashes;
  job.failures.workers.insert(worker.name);
  job.failures.why = std::move(why);
  job.failures.result = {};
  state.unsaved.insert({Record::kNote, job.id()});
}

// Nothing that the group made is kept. The members whose own checks failed share the blame with the leader.
void start_afresh(State& state, JobEntry& job, WorkerEntry& leader) {
  for (const MemberEntry& member : job.members) {
    const std::string& trouble = member.report.status.last_trouble;
    if (!trouble.empty() && job.failures.why.ends_with(trouble))
      job.failures.workers.insert(member.worker->name);
  }
  lose_member(state, job, leader, job.failures.why);
  state.remove_members(job);
  state.forget_holders(job);
  state.note_outcome(job, std::nullopt);
  job.note.finding.clear();
  job.progress = {};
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
    job.failures.result = failed.result;
    return start_afresh(state, job, worker);
  } else if (!hemmed_in) {
    job.failures.least_memory_bytes =
        std::max(job.failures.least_memory_bytes, next_size_bytes(worker.memory_limit_bytes));
    job.failures.why = failed.why;
  }
  lose_member(state, job, worker, failed.why);
}

void note_trouble(State& state, JobEntry& job, const std::string& what) {
  job.failures.hopeless = job.note.troubled_ms > state.options.roster_expiry_ms;
  job.note.troubled_ms = std::max<int64_t>(job.note.troubled_ms, 1);
  state.unsaved.insert({Record::kNote, job.id()});
  job.failures.fault = what;
}

void blame_machine(State& state, JobEntry& job, const WorkerEntry& worker, const std::string& why) {
  job.failures.faulty[worker.name].renew(state.now_ms, kFaultyMs);
  note_trouble(state, job, fmt::format("on {}, {}", worker.name, why));
}

void charge_crash(State& state, JobEntry& job, const WorkerEntry& worker) {
  charge(state, job, worker, "it crashed or hung a worker");
}

void acquit(State& state, JobEntry& job) {
  for (const std::string& name : std::exchange(job.failures.workers, {})) {
    const auto found = state.workers.find(name);
    if (found == state.workers.end() || job.member_on(found->second) != nullptr) continue;
    WorkerEntry& worker = found->second;
    if (!worker.rest_reason.empty() || ++worker.strikes < kStrikesToRest) continue;
    worker.rest_until_ms = state.now_ms + (kRestMs << std::min(worker.strikes - kStrikesToRest, 6U));
    worker.rest_reason = fmt::format("{} jobs in a row failed here and not elsewhere; for job {}, {}",
                                     worker.strikes, job.id(), job.failures.why);
  }
  job.failures = {.least_memory_bytes = job.failures.least_memory_bytes,
                  .why = job.failures.least_memory_bytes > 0 ? job.failures.why : "",
                  .faulty = std::move(job.failures.faulty)};
  if (std::exchange(job.note.crashes, 0) > 0) state.unsaved.insert({Record::kNote, job.id()});
}

void check_stall(State& state, JobEntry& job) {
  job.waiting = job.stalled;
  job.note.troubled_ms = std::max<int64_t>(job.note.troubled_ms, 1);
  if (job.note.troubled_ms > 2 * state.options.roster_expiry_ms)
    state.give_up(job,
                  fmt::format("It waited {} hours for {}.", job.note.troubled_ms / 3'600'000, job.stalled));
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
  Failures& failures = job.failures;
  if (failures.hopeless) {
    return state.give_up(
        job, fmt::format(
                 "Machines kept failing it for {} hours, in which it closed no new level; the last time, {}.",
                 job.note.troubled_ms / 3'600'000, failures.fault));
  }
  if (failures.why.empty()) return;
  const uint32_t limit = state.options.crash_limit;
  bool room = false;
  failures.untried = false;
  for (const auto& [name, worker] : state.workers) {
    if (!is_awaited(state, job, worker) || !may_suit(state, job, worker)) continue;
    room = true;
    // While it has tries left, it takes them here rather than wait for a worker that is away, or do without
    // room that it needs.
    failures.untried |= !failures.workers.contains(name) &&
                        ((worker.in_service() && job.note.shortages.empty()) || job.note.crashes >= limit);
  }
  if (failures.least_memory_bytes > 0 && !room && state.in_service > 0 && job.members.empty()) {
    state.give_up(job, fmt::format("{}, and no worker has more", failures.why));
  } else if (job.note.crashes >= limit &&
             (failures.workers.size() >= workers_to_try(state, job) || !failures.untried)) {
    if (!failures.result.json.empty()) return state.end(job, failures.result);
    state.give_up(job,
                  fmt::format("It failed {} times, on {} worker(s), without closing a new level; the last "
                              "time, {}. This is a fault in ringcheck or in all of those machines.",
                              job.note.crashes, failures.workers.size(), failures.why));
  }
}

}  // namespace ringcheck::fleet
