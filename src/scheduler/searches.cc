#include "scheduler/searches.h"

#include <fmt/core.h>

#include <algorithm>

#include "scheduler/costs.h"

namespace ringcheck::fleet {
namespace {

// Whether another search follows is known in a moment. What takes longer is a replay or a second search, and
// mostly ends in the verdict.
constexpr int64_t kLongestConclusionMs = 3000;

// A job with no group keeps its holders, so as to go back to them. drains.h sees to those that drain.
void trim_group(State& state, JobEntry& job, bool keeps_spares) {
  state.dismiss_recruits(job);
  if (job.phase == Phase::kDescribing && job.spec->workers > 1) state.remove_members(job);
  for (const MemberEntry& member : std::vector(job.members.rbegin(), job.members.rend())) {
    const bool is_spare = !keeps_spares && member.id != job.leader && job.size() > job.need();
    if ((member.leaving || is_spare) && !member.drains()) state.remove_member(job, *member.worker);
  }
  for (const auto& [name, holder] : std::map(job.holders)) {
    WorkerEntry& worker = *holder.worker;
    if (!worker.draining && !job.members.empty()) {
      state.forget(job, worker);
    } else if (holder.running) {
      state.order(worker, Stop{job.id()});
      state.add_holder(job, worker);
    }
  }
}

}  // namespace

JobNote lasting_part(JobNote note) {
  note.strikes.pass(Milestone::kNextSearch);
  WorkerTime cost = cost_of(note);
  return {.large = note.large,
          .admitted = note.admitted,
          .turn_ms = note.turn_ms,
          .group_size = note.group_size,
          .peak_need = note.peak_need,
          .recoveries = note.recoveries,
          .served_ms = note.served_ms,
          .elapsed_ms = note.elapsed_ms,
          .spent_ms = note.spent_ms,
          .has_group = note.has_group,
          .earlier_bytes = std::max(note.earlier_bytes, note.peak_bytes),
          .attempt = note.attempt,
          .searched_by = std::move(note.searched_by),
          .names_digests = std::move(note.names_digests),
          .strikes = std::move(note.strikes),
          .stage = std::move(note.stage),
          .searches = note.searches,
          .cost = std::move(cost)};
}

void begin_search(State& state, JobEntry& job, JobResult next) {
  // So many workers would only slow a search by levels. But a proof that lets them go does not get them back.
  const bool is_like = job.goes_by_cells() ? next.next_in_any_order : !job.progress.is_unordered();
  trim_group(state, job, is_like);
  if (!is_like) job.progress = {};
  job.note = lasting_part(std::move(job.note));
  ++job.note.searches;
  job.note.purpose = std::move(next.next_purpose);
  job.note.whole = next.whole;
  job.note.news = std::move(next.news);
  job.note.of_part = next.of_part;
  job.note.name = std::move(next.next_name);
  job.note.expected_states = next.expected_states;
  JobSpec spec = *job.spec;
  spec.stage = job.note.stage = std::move(next.next_stage);
  spec.attempt = job.note.attempt;
  job.note.identity = identity_of(spec);
  job.spec = std::make_shared<const JobSpec>(std::move(spec));
  static_cast<SearchEntry&>(job) = {.earlier_states = job.progress.states,
                                    .progress = {.by = job.progress.by,
                                                 .level_work_s = job.progress.level_work_s,
                                                 .ahead_s = job.progress.ahead_s,
                                                 .state_s = job.progress.state_s,
                                                 .useful_members = job.progress.useful_members}};
  state.restart_members(job);
  state.unsaved.insert({Record::kNote, job.id()});
  state.urgent = true;
}

void stop_search(State& state, JobEntry& job, Cause cause, std::string reason) {
  const Reach reach = job.search_reach();
  const std::optional<FoundViolation> find = job.has_unreplayed() ? job.unreplayed : std::nullopt;
  if (find) {
    state.note_finding(
        job, fmt::format("random runs found a violation ({}) at depth {}", name_of(find->kind), find->depth));
  }
  state.remove_members(job);
  state.note_outcome(job, SearchOutcome{.verdict = find ? Verdict::kViolation : Verdict::kIncomplete,
                                        .cause = cause,
                                        .reason = std::move(reason),
                                        .states = reach.states,
                                        .depth = reach.depth,
                                        .violation = find,
                                        .runs = job.progress.runs,
                                        .recoveries = job.note.recoveries,
                                        .workers = job.peak_workers});
}

void begin_again(State& state, JobEntry& job) {
  ++job.note.attempt;
  job.note.searched_by.clear();
  job.saved_names = 0;
  job.note.spent_ms = job.noted_spent_ms = 0;
  job.time_up_ms.reset();
  begin_search(state, job,
               {.next_purpose = "the first one again, since a worker that had a part in it may be revoked",
                .next_name = JobNote().name});
}

// The group is of no use if the outcome came from outside it, as it can under a new scheduler. The leader
// goes on as a guest, which nothing sets aside.
void check_conclusion(State& state, JobEntry& job) {
  if (job.phase != Phase::kConcluding) return;
  const MemberEntry* leader = job.member(job.leader);
  if (leader == nullptr || !leader->report.searched) return state.remove_members(job);
  const bool others_wait = state.jobs.size() > 1 && state.now_ms - job.entered_ms > kLongestConclusionMs;
  if (job.change == GroupChange::kLoss || (others_wait && job.note.large)) state.keep_only_leader(job);
}

}  // namespace ringcheck::fleet
