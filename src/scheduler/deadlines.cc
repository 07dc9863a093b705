#include "scheduler/deadlines.h"

#include "report/result.h"
#include "shard/shard.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kNotesPerMaxTime = 32;
constexpr int64_t kLeastUnnotedMs = 5000;

// Members tell a new scheduler how long their job has run, but they may be lost together with this one.
void note_elapsed_time(State& state, JobEntry& job) {
  const int64_t max_ms = job.spec->time.max_ms;
  const int64_t unnoted_ms = state.elapsed_ms(job) - job.noted_elapsed_ms;
  if (max_ms == 0 || unnoted_ms < std::max(kLeastUnnotedMs, max_ms / kNotesPerMaxTime)) return;
  job.noted_elapsed_ms += unnoted_ms;
  state.unsaved.insert({Record::kNote, job.id()});
}

void stop_to_explain(State& state, JobEntry& job, Cause limit) {
  const Reach reach = job.reach();
  state.remove_members(job);
  state.note_outcome(job, SearchOutcome{.cause = limit,
                                        .reason = reason_at(limit, job.spec->time),
                                        .states = reach.states,
                                        .depth = reach.depth,
                                        .collision_probability = collision_probability(reach.states),
                                        .fingerprint_bits = kFingerprintBits,
                                        .recoveries = job.note.recoveries,
                                        .workers = job.peak_workers});
}

}  // namespace

void check_deadlines(State& state, JobEntry& job) {
  if (job.result) return;
  if (job.spec->not_reached) return state.give_up(job, reason_at(Cause::kNotReached, {}), Cause::kNotReached);
  note_elapsed_time(state, job);
  const Cause limit = job.spec->time.reached(state.elapsed_ms(job), state.unix_ms, job.has_trace());
  if (limit == Cause::kNone || !state.has_heard_of(job)) return;
  const std::string reason = reason_at(limit, job.spec->time);
  if (job.has_trace()) return state.give_up(job, reason, limit);
  if (!job.note.finding.empty()) return job.time_up_ms.reset();
  if (state.elapsed_ms(job) == 0 && job.holders.empty())
    return state.give_up(job, reason + " before it had a worker", limit);
  job.time_up_ms = job.time_up_ms.value_or(state.now_ms);
  if (state.now_ms - *job.time_up_ms >= kExplainingMs) return state.give_up(job, reason, limit);
  if (!job.found && job.phase != Phase::kGathering) stop_to_explain(state, job, limit);
}

}  // namespace ringcheck::fleet
