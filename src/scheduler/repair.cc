#include "scheduler/repair.h"

#include <fmt/core.h>

#include <algorithm>

#include "scheduler/deadlines.h"
#include "scheduler/drains.h"
#include "scheduler/failures.h"
#include "scheduler/roster.h"

namespace ringcheck::fleet {
namespace {

constexpr size_t kRecoveriesKept = 100;
constexpr int64_t kSuspicionMs = 1200;  // For the other members' reports to arrive.
constexpr int64_t kWarmUpMs = 2000;     // For suspicion of a member that was compiling or away to clear.
constexpr int64_t kCalmExtraMs = 4600;  // Sits out 12 s, and still replaces a member within 15 s.
constexpr int64_t kDeadlockMs = 20'000;
constexpr int64_t kLossesKeptMs = 600'000;

// The deaths of this process, or of all, are no longer evidence against the job.
void discount_deaths(State& state, JobEntry& job, std::optional<WorkerId> process) {
  for (Strike& death : job.note.strikes.of(Strike::kDeath)) {
    if (death.process == 0 || death.process != process.value_or(death.process)) continue;
    death.process = 0;
    state.unsaved.insert({Record::kNote, job.id()});
  }
}

// By chance, a death strikes a group of a quarter of the fleet one time in four, and 13 in a row do so less
// than one time in ten million. Workers that die together count once.
void charge_death(State& state, const WorkerEntry& worker) {
  for (auto& [id, job] : state.jobs) {
    if (job.member_on(worker) == nullptr) {
      discount_deaths(state, job, std::nullopt);
      continue;
    }
    Strike& death = note_trouble(state, job, Strike::kDeath, worker, fmt::format("{} died", worker.name));
    death.until_ms += state.elapsed_ms(job);
    // It went with another member, as in a power cut, and the job had got on since the last time.
    const auto is_next = [&](const MemberEntry& other) {
      return other.worker != &worker && other.worker->link == 0;
    };
    if (death.in_a_row == 1 &&
        (job.change == GroupChange::kLoss || std::ranges::any_of(job.members, is_next)))
      --death.times;
    if (!job.changed() && 4 * job.members.size() <= state.present) death.process = worker.id;
    const auto deaths = std::ranges::count_if(job.note.strikes.of(Strike::kDeath),
                                              [](const Strike& each) { return each.process != 0; });
    if (deaths < state.options.death_limit) continue;
    state.give_up(job,
                  fmt::format("{} workers in a row died while they ran it, before it closed a new level, and "
                              "no other worker did.",
                              deaths));
  }
}

// The worker is lost once none of its jobs waits for it any longer. Its absence may have begun only when its
// next report was due.
void check_silence(State& state, WorkerEntry& worker, int64_t silent_ms) {
  const auto waits = [&](JobEntry* job) {
    const bool leads = job->member_on(worker)->id == job->leader;
    return silent_ms - (leads ? kLeaderBeatMs : kBeatMs) <= patience_ms(state, *job);
  };
  if (std::ranges::none_of(worker.jobs(), waits))
    return lose_worker(state, worker, Loss::kSilent, "it went silent");
  for (JobEntry* job : worker.jobs()) {
    if (!waits(job)) lose_member(state, *job, worker, "it went silent");
  }
}

// A link may close for other reasons, so its worker gets time to dial again. Not so if its peers miss it
// too, in a fleet that has lately lost others for good.
bool has_died(const State& state, const WorkerEntry& worker) {
  const int64_t since_ms = state.now_ms - state.options.reconnect_ms;
  return worker.link == 0 &&
         (worker.closed_ms < since_ms || (worker.unreached_ms >= since_ms && !state.losses.empty()));
}

using Accusation = std::pair<MemberId, MemberId>;  // Who suspects whom.

std::vector<Accusation> accusations(const State& state, JobEntry& job) {
  std::vector<Accusation> found;
  for (const MemberEntry& member : job.members) {
    if (member.report.term != job.term || state.quiet(*member.worker)) continue;
    for (const MemberId id : member.report.status.suspects) {
      const MemberEntry* suspect = job.member(id);
      if (suspect == nullptr) continue;
      if (state.quiet(*suspect->worker) ||
          (suspect->report.compiled && state.now_ms - suspect->compiled_ms > kWarmUpMs)) {
        found.emplace_back(member.id, id);
      }
    }
  }
  return found;
}

// While a group forms, and in a proof, the leader speaks to all, and so is at one end of every broken link.
// But it also shows where the cut runs. This gives the members on the smaller side.
std::set<MemberId> lesser_side(JobEntry& job, const std::vector<Accusation>& open) {
  const auto is_leaders = [&](const Accusation& a) { return a.first == job.leader; };
  const bool speaks_to_all = job.progress.is_unordered() || job.progress.phase == MemberPhase::kForming;
  if (std::ranges::none_of(open, is_leaders) || !(speaks_to_all || std::ranges::all_of(open, is_leaders)))
    return {};
  const std::vector<MemberId>& suspects = job.member(job.leader)->report.status.suspects;
  std::set<MemberId> beyond(suspects.begin(), suspects.end());
  if (2 * beyond.size() <= job.members.size()) return beyond;
  std::set<MemberId> near;
  for (const MemberEntry& member : job.members) {
    if (!beyond.contains(member.id)) near.insert(member.id);
  }
  return near;
}

// A suspect that the scheduler cannot hear either, or one on the lesser side, or else the member at the end
// of the most broken links. A tie goes against one that does not lead.
MemberEntry& culprit(const State& state, JobEntry& job, const std::vector<Accusation>& open,
                     const std::set<MemberId>& lesser) {
  std::map<MemberId, uint32_t> weights;
  for (const auto& [accuser, suspect] : open) {
    weights[accuser] += 2;
    weights[suspect] += 3;
  }
  const auto rank = [&](const MemberEntry& member) {
    const uint32_t weight = weights[member.id];
    return std::tuple(weight > 0, state.quiet(*member.worker), lesser.contains(member.id), weight,
                      member.id != job.leader);
  };
  return *std::ranges::max_element(job.members, {}, rank);
}

void keep_latest(std::deque<PastRecovery>& latest, PastRecovery past) {
  latest.push_front(std::move(past));
  if (latest.size() > kRecoveriesKept) latest.pop_back();
}

}  // namespace

// A group that waits loses only the wait, while one that goes on without the member loses the work since its
// checkpoint. So a large job waits longer with much at stake, and in a fleet whose workers have lately all
// come back.
int64_t patience_ms(const State& state, const JobEntry& job) {
  const int64_t usual_ms = state.options.silence_ms;
  const auto for_work_ms = static_cast<int64_t>(std::min(job.progress.redo_s * 1000 / 4, 4.0 * usual_ms));
  const int64_t longer_ms = std::max(for_work_ms, state.losses.empty() ? usual_ms + kCalmExtraMs : 0);
  return job.is_large() && longer_ms > usual_ms ? longer_ms : 0;
}

void note_failed_check(State& state, const JobEntry& job, const WorkerEntry& leader) {
  state.host.log(
      fmt::format("job {} failed a check of its own, as the log of {} tells", job.id(), leader.name));
  keep_latest(state.failed_checks, {{job.id(), leader.name, "a failed check"}, state.now_ms});
}

void lose_member(State& state, JobEntry& job, WorkerEntry& worker, const std::string& cause) {
  state.host.log(fmt::format("job {} lost {}: {}", job.id(), worker.name, cause));
  keep_latest(state.recoveries, {{job.id(), worker.name, cause}, state.now_ms});
  ++state.recoveries_total;
  refund_lost_work(job);
  if (job.change != GroupChange::kLoss) {
    ++job.note.recoveries;
    ++job.setbacks;
    job.setback_ms = state.now_ms;
  }
  state.unsaved.insert({Record::kNote, job.id()});
  state.remove_member(job, worker);
  job.mark_changed(GroupChange::kLoss);
}

void lose_worker(State& state, WorkerEntry& worker, Loss loss, const std::string& cause) {
  state.host.log(fmt::format("worker {} is lost: {}", worker.name, cause));
  if (loss == Loss::kDied && !worker.stopping) charge_death(state, worker);
  const bool expected = worker.draining || (worker.stopping && worker.jobs().empty());
  worker.present = false;
  worker.unreached_ms.reset();
  give_up_place(state, worker);
  worker.stopping = false;
  worker.last_job = state.last_job;
  state.unsaved.insert({Record::kRoster});
  state.dismiss_recruit(worker);
  --state.present;
  if (worker.link != 0) state.host.close(std::exchange(worker.link, 0));
  while (!worker.holds.empty()) state.remove_holder(*state.find(*worker.holds.begin()), worker);

  for (JobEntry* job : worker.jobs()) {
    lose_member(state, *job, worker, cause);
    if (job->members.empty()) state.enter(*job, Phase::kGathering);
  }
  if (!expected) state.losses.push_back({worker.id, state.now_ms});
}

void refund_loss(State& state, WorkerId worker) {
  std::erase_if(state.losses, [&](const PastLoss& loss) { return loss.worker == worker; });
  for (auto& [id, job] : state.jobs) discount_deaths(state, job, worker);
}

void check_workers(State& state) {
  std::erase_if(state.losses,
                [&](const PastLoss& loss) { return state.now_ms - loss.at_ms > kLossesKeptMs; });
  for (auto& [name, worker] : state.workers) {
    if (!worker.present) continue;
    const int64_t silent_ms = state.now_ms - worker.heard_ms;
    if (worker.stopping && (worker.link == 0 || has_handed_over(state, worker))) {
      lose_worker(state, worker, Loss::kDied, "it was stopped");
    } else if (has_died(state, worker)) {
      lose_worker(state, worker, Loss::kDied, "its link closed");
    } else if (silent_ms > state.options.silence_ms) {
      check_silence(state, worker, silent_ms);
    }
  }
  prune_roster(state);
}

void check_speeds(State& state) {
  std::vector<WorkerEntry*> busy;
  for (auto& [name, worker] : state.workers) {
    if (worker.present && worker.core_share > 0) busy.push_back(&worker);
  }
  std::ranges::sort(busy, {}, &WorkerEntry::core_share);
  for (WorkerEntry* worker : busy) {
    if (3 * worker->core_share < busy[busy.size() / 2]->core_share) state.mark_slow(*worker);
  }
}

void check_suspects(State& state, JobEntry& job) {
  std::vector<Accusation> open = accusations(state, job);
  if (open.empty()) return job.suspicion_ms.reset();
  if (!job.suspicion_ms) job.suspicion_ms = state.now_ms;
  // Patience doubles while evictions do not help, so a step that is merely long gets its time in the end.
  const auto reported_after_ms = static_cast<int64_t>(SearchTuning{}.suspect_after_us / 1000);
  const int64_t wait_ms =
      std::max(kSuspicionMs << std::min(job.evictions, 6U), patience_ms(state, job) - reported_after_ms);
  const auto is_just_back = [&](const Accusation& a) {
    return state.now_ms < job.member(a.second)->worker->back_ms + kWarmUpMs;
  };
  if (state.now_ms - *job.suspicion_ms < wait_ms || std::ranges::any_of(open, is_just_back)) return;
  ++job.evictions;
  const std::set<MemberId> lesser = lesser_side(job, open);
  while (!open.empty()) {
    const MemberEntry& member = culprit(state, job, open, lesser);
    std::erase_if(open, [&](const Accusation& a) { return a.first == member.id || a.second == member.id; });
    // One that nobody hears has no link at fault, and is welcome back with its logs.
    const std::string why = "it and other members could not reach each other";
    if (!state.silent(*member.worker))
      job.note.strikes.add(Strike::kCutOff, member.worker->name, why, state.now_ms);
    lose_member(state, job, *member.worker, why);
  }
  // A leader from the greater side then shows up the rest of the lesser.
  const auto may_lead = [&](const MemberEntry& member) {
    return !member.leaving && !lesser.contains(member.id);
  };
  if (const auto next = std::ranges::find_if(job.members, may_lead);
      job.member(job.leader) == nullptr && next != job.members.end())
    job.leader = next->id;
}

void check_deadlock(State& state, JobEntry& job) {
  if (job.changed()) return;  // The rest may have been waiting for a member that has just been taken out.
  const auto waits = [&](const MemberEntry& member) {
    return member.report.term == job.term && member.report.status.suspects.empty() &&
           !state.quiet(*member.worker) && member.report.idle_ms > kDeadlockMs << std::min(job.evictions, 6U);
  };
  if (job.progress.phase == MemberPhase::kNeedsRoom || !std::ranges::all_of(job.members, waits)) return;
  job.evictions += job.members.empty() ? 0 : 1;
  while (!job.members.empty())
    lose_member(state, job, *job.members.back().worker, "the whole group stood still");
}

}  // namespace ringcheck::fleet
