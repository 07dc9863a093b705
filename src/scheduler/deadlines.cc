#include "scheduler/deadlines.h"

#include <algorithm>
#include <cmath>

#include "report/result.h"
#include "scheduler/searches.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kNotesPerMaxTime = 32;
constexpr int64_t kLeastUnnotedMs = 5000;
constexpr int64_t kStandstillMs = 500;
constexpr int64_t kConcludingMs = 5000;

bool stands_still(const JobEntry& job) {
  const auto waits = [](const MemberEntry& member) { return member.report.idle_ms >= kStandstillMs; };
  return job.unsent != nullptr || std::ranges::all_of(job.members, waits);
}

// The part of its time in which it could search. A level waits for its slowest member, and stretches do not.
double granted_share(const JobEntry& job) {
  double most = 0;
  double sum = 0;
  for (const MemberEntry& member : job.members) {
    most = std::max(most, member.report.denied_share);
    sum += member.report.denied_share;
  }
  return 1 - (job.progress.by_stretches ? sum / static_cast<double>(job.members.size()) : most);
}

// A moment counts only once every member has been heard after it, since any of them may have been paused.
void keep_time(const State& state, JobEntry& job) {
  int64_t until_ms = state.now_ms;
  for (const MemberEntry& member : job.members) {
    job.timed_ms = std::max({job.timed_ms, job.formed_ms, member.worker->resumed_ms});
    until_ms = std::min(until_ms, member.worker->heard_ms);
  }
  if (until_ms <= job.timed_ms) return;
  const auto clock_ms = static_cast<double>(until_ms - std::exchange(job.timed_ms, until_ms));
  if (stands_still(job)) return;
  const int64_t passed_ms = std::llround(clock_ms * granted_share(job));
  if (job.redo_ms > 0 && job.progress.level + 1 < job.note.best_levels) {
    job.redo_ms -= passed_ms;
  } else {
    job.note.spent_ms += passed_ms;
    job.open_level_ms += passed_ms;
  }
}

void note_spent_time(State& state, JobEntry& job) {
  const int64_t max_ms = job.spec->time.max_ms;
  const int64_t unnoted_ms = job.note.spent_ms - job.noted_spent_ms;
  if (max_ms == 0 || unnoted_ms < std::max(kLeastUnnotedMs, max_ms / kNotesPerMaxTime)) return;
  job.noted_spent_ms += unnoted_ms;
  state.unsaved.insert({Record::kNote, job.id()});
}

}  // namespace

// Fewer workers may be left to do it again.
void refund_lost_work(JobEntry& job) {
  if (job.time_up_ms) return;
  job.note.spent_ms -= std::exchange(job.open_level_ms, 0);
  job.redo_ms = std::max(job.note.spent_ms, job.note.served_ms);
}

void check_deadlines(State& state, JobEntry& job) {
  if (job.result) return;
  if (job.spec->not_reached) return state.give_up(job, reason_at(Cause::kNotReached, {}), Cause::kNotReached);
  // Nobody watches the logs of a job that has no group.
  if (job.members.empty()) refund_lost_work(job);
  keep_time(state, job);
  note_spent_time(state, job);
  const Cause limit = job.spec->time.reached(job.note.spent_ms, state.unix_ms, job.has_trace());
  if (limit == Cause::kNone || !state.has_heard_of(job)) return;
  const std::string reason = reason_at(limit, job.spec->time);
  if (job.has_trace()) return state.give_up(job, reason, limit);
  if (!job.note.finding.empty()) return job.time_up_ms.reset();
  if (state.elapsed_ms(job) == 0 && job.holders.empty())
    return state.give_up(job, reason + " before it had a worker", limit);
  job.time_up_ms = job.time_up_ms.value_or(state.now_ms);
  if (state.now_ms - *job.time_up_ms >= kExplainingMs) return state.give_up(job, reason, limit);
  // What follows an incomplete search may be a long one on the reference checker.
  const bool lingers = job.found && job.found->verdict == Verdict::kIncomplete &&
                       !is_time_limit(job.found->cause) && state.now_ms - *job.time_up_ms >= kConcludingMs;
  if ((!job.found || lingers) && job.phase != Phase::kGathering) stop_search(state, job, limit, reason);
}

}  // namespace ringcheck::fleet
