#include "scheduler/deadlines.h"

#include <algorithm>
#include <memory>

#include "report/result.h"
#include "scheduler/headway.h"
#include "scheduler/searches.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kNotesPerMaxTime = 32;
constexpr int64_t kLeastUnnotedMs = 5000;
constexpr int64_t kConcludingMs = 5000;
constexpr int64_t kHeadcountMs = 100;

const Headcount& headcount_of(State& state) {
  Headcount& count = state.headcount;
  if (state.now_ms < count.until_ms) return count;
  count = {.until_ms = state.now_ms + kHeadcountMs};
  for (const auto& [name, worker] : state.workers) {
    count.whole += worker.replaced || worker.draining ? 0 : 1;
    count.ready += state.ready(worker) ? 1 : 0;
  }
  return count;
}

// The group that it would have if no worker were away: the one that it states, or its share of a whole fleet.
int64_t size_in_whole_fleet(State& state, const JobEntry& job) {
  const int64_t members = std::ssize(job.members);
  const int64_t stated = job.spec->workers;
  const int64_t wanted = stated > 0 ? stated : std::max(job.wish(), job.progress.useful_members);
  if (job.spec->time.max_ms == 0 || job.only_describes() || members >= wanted) return members;
  const Headcount& count = headcount_of(state);
  const int64_t whole = count.whole;
  const int64_t ready = count.ready;
  const int64_t share = stated > 0 || ready == 0 ? whole : (members * whole + ready / 2) / ready;
  return std::clamp(std::min(share, whole), members, wanted);
}

void enter(TimeAccount& account, JobId job, int64_t spent_ms) {
  account.total_ms += spent_ms - std::exchange(account.spent_ms[job], spent_ms);
}

void tell_sharers(State& state, JobEntry& job) {
  const SharedLimit& shared = job.spec->shared;
  if (shared.owner == 0) return;
  if (!job.account) {
    job.account = state.accounts[shared.owner].lock();
    if (!job.account) {
      std::erase_if(state.accounts, [](const auto& entry) { return entry.second.expired(); });
      state.accounts[shared.owner] = job.account = std::make_shared<TimeAccount>();
    }
    for (const auto& [other, spent_ms] : shared.spent_ms) enter(*job.account, other, spent_ms);
  }
  enter(*job.account, job.id(), job.note.spent_ms);
}

// With the part of a shared `max_time` that the job has had.
TimeLimits own_limits(const JobEntry& job) {
  TimeLimits limits = job.spec->time;
  if (job.account) {
    limits.max_ms = std::max(job.note.spent_ms + limits.max_ms - counted_ms(job),
                             assured_ms(limits.max_ms, job.spec->shared.sharers));
  }
  return limits;
}

void note_spent_time(State& state, JobEntry& job) {
  const int64_t max_ms = job.spec->time.max_ms;
  const int64_t unnoted_ms = job.note.spent_ms - job.noted_spent_ms;
  if (max_ms == 0 || unnoted_ms < std::max(kLeastUnnotedMs, max_ms / kNotesPerMaxTime)) return;
  job.noted_spent_ms += unnoted_ms;
  state.unsaved.insert({Record::kNote, job.id()});
}

}  // namespace

int64_t counted_ms(const JobEntry& job) {
  const int64_t own_ms = job.note.spent_ms;
  if (!job.account) return own_ms;
  const SharedLimit& shared = job.spec->shared;
  const int64_t max_ms = job.spec->time.max_ms;
  return std::min(job.account->total_ms + (shared.is_of_ladder ? own_ms : 0),
                  max_ms - assured_ms(max_ms, shared.sharers) + own_ms);
}

// Only one member works on the result of a search. Dividing the totals loses nothing to rounding.
void charge_time(State& state, JobEntry& job, const TaskReport& before, const TaskReport& now) {
  const int64_t among = before.status.phase == MemberPhase::kFinished ? 1 : size_in_whole_fleet(state, job);
  const int64_t spent_ms = now.spent_ms / among - before.spent_ms / among;
  if (job.redo_ms > 0 && is_behind(job)) {
    job.redo_ms -= spent_ms;
  } else {
    job.note.spent_ms += spent_ms;
    job.open_level_ms += job.goes_by_cells() ? 0 : spent_ms;  // Their states show what a loss takes.
    tell_sharers(state, job);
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
  tell_sharers(state, job);
  const Cause limit = job.spec->time.reached(counted_ms(job), state.unix_ms, job.has_trace());
  if (limit == Cause::kNone || !state.has_heard_of(job)) return;
  const std::string reason = reason_at(limit, own_limits(job));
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
