#include "scheduler/deadlines.h"

#include <algorithm>
#include <iterator>

#include "report/result.h"
#include "scheduler/searches.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kNotesPerMaxTime = 32;
constexpr int64_t kLeastUnnotedMs = 5000;
constexpr int64_t kConcludingMs = 5000;

// The group that it would have if no worker were away: the one that it states, or its share of a whole fleet.
int64_t size_in_whole_fleet(const State& state, const JobEntry& job) {
  const int64_t members = std::ssize(job.members);
  const int64_t wanted =
      job.spec->workers > 0 ? job.spec->workers : std::max(job.wish(), job.progress.useful_members);
  if (job.spec->time.max_ms == 0 || job.only_describes() || members >= wanted) return members;
  int64_t whole = 0;
  int64_t ready = 0;
  for (const auto& [name, worker] : state.workers) {
    whole += worker.replaced || (worker.draining && !worker.present) ? 0 : 1;
    ready += state.ready(worker) ? 1 : 0;
  }
  const int64_t share = job.spec->workers > 0 || ready == 0 ? whole : (members * whole + ready / 2) / ready;
  return std::clamp(std::min(share, whole), members, wanted);
}

// The weakenings of a job have consecutive ids.
void charge_siblings(State& state, const JobEntry& job, int64_t spent_ms) {
  if (job.spec->weakens == 0) return;
  const auto charge = [&](auto next, const auto& end) {
    for (; next != end && next->second.spec->weakens == job.spec->weakens; ++next)
      next->second.note.spent_ms += spent_ms;
  };
  const auto own = state.jobs.find(job.id());
  charge(std::next(own), state.jobs.end());
  charge(std::reverse_iterator(own), state.jobs.rend());
}

void note_spent_time(State& state, JobEntry& job) {
  const int64_t max_ms = job.spec->time.max_ms;
  const int64_t unnoted_ms = job.note.spent_ms - job.noted_spent_ms;
  if (max_ms == 0 || unnoted_ms < std::max(kLeastUnnotedMs, max_ms / kNotesPerMaxTime)) return;
  job.noted_spent_ms += unnoted_ms;
  state.unsaved.insert({Record::kNote, job.id()});
}

}  // namespace

// Only one member works on the result of a search. Dividing the totals loses nothing to rounding.
void charge_time(State& state, JobEntry& job, const TaskReport& before, const TaskReport& now) {
  const int64_t among = before.status.phase == MemberPhase::kFinished ? 1 : size_in_whole_fleet(state, job);
  const int64_t spent_ms = now.spent_ms / among - before.spent_ms / among;
  if (job.redo_ms > 0 && job.progress.level + 1 < job.note.best_levels) {
    job.redo_ms -= spent_ms;
  } else {
    job.note.spent_ms += spent_ms;
    job.open_level_ms += spent_ms;
    charge_siblings(state, job, spent_ms);
  }
}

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
