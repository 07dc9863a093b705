#include "scheduler/view.h"

#include <fmt/core.h>

#include <algorithm>

#include "report/words.h"
#include "scheduler/deadlines.h"
#include "scheduler/work_ahead.h"

namespace ringcheck::fleet {
namespace {

constexpr double kLeastTimedS = 5;

double in_seconds(int64_t ms) { return static_cast<double>(ms) / 1000; }

uint64_t rate_of(const JobEntry& job) {
  const double rate = job.progress.states_per_second;
  return !job.members.empty() && rate > 0 && rate < 1e18 ? static_cast<uint64_t>(rate) : 0;
}

std::optional<uint32_t> depth_of(const MemberStatus& progress) {
  return progress.is_unordered() ? std::nullopt : std::optional(std::max(progress.closed_levels, 1U) - 1);
}

// What keeps the job from closing new levels, if anything.
std::string delay_of(const State& state, const JobEntry& job) {
  const MemberStatus& progress = job.progress;
  const uint32_t levels = std::max(job.note.best_levels, 1U);
  if (job.result) return "";
  if (!job.cancel_reason.empty() && !job.note.finding.empty()) {
    return fmt::format("its trace, though it was {}: {}{}", job.cancel_reason, job.note.finding,
                       job.members.empty() ? "; that waits for " + job.waiting : "");
  }
  const bool has_logs = !job.holders.empty() && job.note.best_levels + job.note.best_states > 0 && !job.found;
  if (job.phase == Phase::kSuspending || (job.members.empty() && has_logs)) {
    if (progress.by == SearchBy::kRuns) return job.waiting + "; its random runs are set aside";
    return fmt::format("{}; it is set aside at {} {}", job.waiting,
                       progress.is_unordered() ? "message" : "depth", levels - 1);
  }
  if (job.members.empty()) return job.waiting;
  if (job.unsent != nullptr && state.now_ms - job.assigned_ms > kBeatMs)
    return "the store to save its workers' names";
  for (const MemberEntry& member : job.members) {
    if (state.silent(*member.worker)) return fmt::format("{}, which has gone silent", member.worker->name);
  }
  if (progress.phase == MemberPhase::kNeedsRoom) return "more workers, as it is out of room";
  // Cells are searched in no order, so their mean progress can fall with nothing lost.
  if (progress.phase != MemberPhase::kSearching || progress.by == SearchBy::kCells ||
      progress.level + 2 >= levels)
    return "";
  if (progress.by == SearchBy::kRuns) return "some random runs to be searched again";
  return fmt::format("levels {} to {} to be searched again", progress.level, levels - 1);
}

std::string purpose_of(const JobEntry& job) {
  if (job.found && is_time_limit(job.found->cause))
    return "Its time is up, and a worker is finding out what made it large.";
  if (!job.note.purpose.empty()) return fmt::format("Search {}: {}.", job.note.searches, job.note.purpose);
  return "It is in its first search.";
}

std::string outlook_of(const State& state, const JobEntry& job) {
  std::string text =
      job.note.finding.empty() ? "This search has no estimate yet" : "It is tracing a violation";
  uint64_t cycle_states = 0;
  for (const MemberEntry& member : job.members) cycle_states += member.report.cycle_states;
  if (cycle_states > 0) {
    text = fmt::format("It has searched {} for a fair cycle", counted(cycle_states, "state"));
  } else if (job.found) {
    text = "It is making this search's result, which can take a search on the reference checker";
  } else if (job.progress.runs > 0) {
    text = fmt::format("It has made {}, and the rest would take its workers about {}",
                       counted(job.progress.runs, "random run"),
                       duration_text(job.progress.ahead_s / std::max(job.size(), 1U)));
  } else if (const auto& range = job.progress.expected_states;
             range && rate_of(job) > 0 && job.note.finding.empty()) {
    const auto time_to = [&](uint64_t states) {
      const uint64_t ahead = states - std::min(states, job.progress.states);
      return duration_text(static_cast<double>(ahead) / static_cast<double>(rate_of(job)));
    };
    text = fmt::format("At this rate all its states would take {} to {} more", time_to(range->least),
                       time_to(range->most));
  } else if (job.progress.by == SearchBy::kCells && job.size() > 0 && work_done_s(job) >= kLeastTimedS) {
    text = fmt::format("It is at about message {}, and the rest would take its workers roughly {}",
                       job.progress.level, duration_text(work_ahead_s(job) / job.size()));
  } else if (job.note.finding.empty() && job.progress.states < job.note.expected_states) {
    text = fmt::format("For this search, its own limit and the smaller sizes suggest about {}",
                       counted(job.note.expected_states, "state"));
    if (const double ahead_s = work_ahead_s(job); ahead_s > 0 && job.size() > 0)
      text +=
          fmt::format(", which would take its workers at least {} more", duration_text(ahead_s / job.size()));
  }
  const std::optional<int64_t> left_ms = job.spec->time.left_ms(counted_ms(job), state.unix_ms);
  if (!left_ms) return text + ", and the job has no limit on time.";
  return fmt::format("{}, and the job has {} left.", text, duration_text(in_seconds(*left_ms)));
}

std::string sources_of(const JobEntry& job) {
  for (const MemberEntry& member : job.members) {
    if (!member.report.sources.empty())
      return fmt::format(" Its first states come most from {}.", member.report.sources);
  }
  return "";
}

// A job that has only had its trial counts as what that showed, so the sum rises as jobs get to run.
uint32_t workers_wanted(const JobEntry& job) {
  if (job.result) return 0;
  const bool takes_spares = job.is_large() && job.spec->workers == 0;
  return std::max(job.wish(), takes_spares ? job.progress.useful_members : 0);
}

// Whether it is listed as that, and not by its entry in the roster.
bool is_other_build(const State& state, const std::string& name) {
  const auto known = state.workers.find(name);
  return state.other_builds.contains(name) &&
         (known == state.workers.end() || !(known->second.present || known->second.draining));
}

WorkerStatus view_worker(const State& state, const WorkerEntry& worker) {
  WorkerStatus status{.name = worker.name,
                      .id = worker.lasting_id,
                      .address = worker.address,
                      .memory_limit_bytes = worker.memory_limit_bytes,
                      .disk_limit_bytes = worker.disk_limit_bytes,
                      .silent_s = in_seconds(state.now_ms - worker.heard_ms)};
  for (const JobEntry* job : worker.jobs()) {
    status.jobs.push_back(job->id());
    status.states_per_s += rate_of(*job) / job->members.size();
  }
  if (!status.jobs.empty()) {
    status.memory_bytes = worker.memory_bytes;
    status.disk_bytes = worker.disk_bytes;
  }
  if (worker.draining) {
    const bool may_work = state.unheard(worker) && !state.other_builds.contains(worker.name);
    status.state = status.jobs.empty() && worker.holds.empty() && !may_work ? "drained" : "draining";
  } else if (worker.present && !worker.sickness.empty()) {
    status.state = "sick";
    status.reason = worker.sickness;
  } else if (!state.ready(worker)) {
    status.state = worker.present ? "suspect" : "away";
  } else {
    status.state = status.jobs.empty() ? "idle" : "busy";
  }
  return status;
}

std::vector<Recovery> with_ages(const State& state, const std::deque<PastRecovery>& latest) {
  std::vector<Recovery> aged;
  for (const PastRecovery& past : latest) {
    aged.push_back(past.recovery);
    aged.back().age_s = in_seconds(state.now_ms - past.at_ms);
  }
  return aged;
}

}  // namespace

JobStatus view_job(const State& state, const JobEntry& job) {
  JobStatus status{.job = job.id(),
                   .running = !job.members.empty() || job.result.has_value(),
                   .search = job.note.identity,
                   .news = job.note.news,
                   .states = job.progress.states,
                   .expected_states = job.progress.expected_states,
                   .depth = depth_of(job.progress),
                   .states_per_s = rate_of(job),
                   .seconds = in_seconds(state.elapsed_ms(job)),
                   .workers = static_cast<uint32_t>(job.members.size()),
                   .recoveries = std::max(job.note.recoveries, job.progress.recoveries),
                   .levels = job.levels};
  status.waiting = delay_of(state, job);
  if (!job.members.empty() || !job.note.purpose.empty()) status.purpose = purpose_of(job);
  if (!job.members.empty()) status.outlook = outlook_of(state, job) + sources_of(job);
  for (const MemberEntry& member : job.members) {
    status.memory_bytes += member.report.status.memory_bytes;
    status.disk_bytes += member.report.status.disk_bytes;
  }
  return status;
}

FleetStatus view_fleet(const State& state) {
  FleetStatus status{.recoveries_total = state.recoveries_total};
  for (const auto& [id, job] : state.jobs) {
    status.jobs.push_back(view_job(state, job));
    status.workers_wanted += workers_wanted(job);
  }
  for (const auto& [name, worker] : state.workers) {
    const auto knocking = state.turned_away.lower_bound({name});
    if (!worker.present && knocking != state.turned_away.end() && knocking->first.name == name) continue;
    const bool expired = state.now_ms - worker.heard_ms > state.options.roster_expiry_ms ||
                         (worker.replaced && !worker.draining && !state.unheard(worker));
    if (state.other_builds.contains(name) ? !is_other_build(state, name) : worker.present || !expired)
      status.workers.push_back(view_worker(state, worker));
  }
  for (const auto& [name, heard_ms] : state.other_builds) {
    if (!is_other_build(state, name)) continue;
    status.workers.push_back(
        {.name = name, .state = "other build", .silent_s = in_seconds(state.now_ms - heard_ms)});
  }
  for (const auto& [worker, heard_ms] : state.turned_away) {
    status.workers.push_back({.name = worker.name,
                              .id = worker.id,
                              .state = "revoked",
                              .silent_s = in_seconds(state.now_ms - heard_ms)});
  }
  status.recoveries = with_ages(state, state.recoveries);
  status.failed_checks = with_ages(state, state.failed_checks);
  return status;
}

}  // namespace ringcheck::fleet
