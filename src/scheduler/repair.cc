#include "scheduler/repair.h"

#include <fmt/core.h>

#include <algorithm>

namespace ringcheck::fleet {
namespace {

constexpr size_t kRecoveriesKept = 100;
constexpr size_t kLossesKept = 10'000;
constexpr int64_t kSuspicionMs = 1200;  // For the other members' reports to arrive.
constexpr int64_t kWarmUpMs = 2000;     // For suspicion of a member that was still compiling to clear.

constexpr int64_t kDeadlockMs = 20'000;

void charge_loss(State& state, JobEntry& job, const WorkerEntry& worker) {
  if (2 * state.present < state.workers.size()) return;
  job.note.losses.push_back(worker.id);
  if (job.note.losses.size() > state.options.loss_budget) {
    state.give_up(job, fmt::format("It lost a worker {} times in a row without closing a new level.",
                                   job.note.losses.size()));
  }
}

using Accusation = std::pair<MemberId, MemberId>;  // Who suspects whom.

std::vector<Accusation> accusations(const State& state, JobEntry& job) {
  std::vector<Accusation> found;
  for (const Seat& seat : job.seats) {
    if (seat.run.term != job.term || state.quiet(*seat.worker)) continue;
    for (const MemberId member : seat.run.status.suspects) {
      const Seat* suspect = job.seat_of(member);
      if (suspect == nullptr) continue;
      if (state.quiet(*suspect->worker) ||
          (suspect->run.compiled && state.now_ms - suspect->compiled_ms > kWarmUpMs)) {
        found.emplace_back(seat.member, member);
      }
    }
  }
  return found;
}

// The member at the end of the most broken links. A tie goes against one that the scheduler cannot hear
// either, and then against one that does not lead.
Seat& culprit(const State& state, JobEntry& job, const std::vector<Accusation>& open) {
  std::map<MemberId, uint32_t> weights;
  for (const auto& [accuser, suspect] : open) {
    weights[accuser] += 2;
    weights[suspect] += 3;
  }
  const auto blame = [&](const Seat& seat) {
    const uint32_t weight = weights[seat.member];
    return std::tuple(weight, weight > 0 && state.quiet(*seat.worker), seat.member != job.leader);
  };
  return *std::ranges::max_element(job.seats, {}, blame);
}

}  // namespace

void lose_member(State& state, JobEntry& job, WorkerEntry& worker, const std::string& cause) {
  state.host.log(fmt::format("job {} lost {}: {}", job.id(), worker.name, cause));
  state.recoveries.push_front({{job.id(), worker.name, cause}, state.now_ms});
  if (state.recoveries.size() > kRecoveriesKept) state.recoveries.pop_back();
  ++state.recoveries_total;
  if (!job.changed) ++job.note.recoveries;
  state.notes_changed.insert(job.id());
  state.unseat(job, worker);
}

void lose_worker(State& state, WorkerEntry& worker, Loss loss, const std::string& cause) {
  state.host.log(fmt::format("worker {} is lost: {}", worker.name, cause));
  worker.present = false;
  --state.present;
  if (worker.link != 0) state.host.close(std::exchange(worker.link, 0));
  if (state.losses_ms.size() < kLossesKept) state.losses_ms.push_back(state.now_ms);
  while (!worker.holds.empty()) state.remove_holder(*state.find(*worker.holds.begin()), worker);

  for (JobEntry* job : worker.jobs()) {
    const bool new_retry = !job->changed;
    lose_member(state, *job, worker, cause);
    if (job->seats.empty()) job->inherited = true;
    if (loss == Loss::kDied && new_retry) charge_loss(state, *job, worker);
  }
}

void refund_loss(State& state, WorkerId worker) {
  for (auto& [id, job] : state.jobs) {
    if (std::erase(job.note.losses, worker) > 0) state.notes_changed.insert(id);
  }
}

void charge_crash(State& state, JobEntry& job) {
  state.notes_changed.insert(job.id());
  if (++job.note.crashes >= state.options.crash_budget) {
    state.give_up(job,
                  fmt::format("It crashed or hung a worker {} times in a row without closing a new level. "
                              "This is a fault in ringcheck or in the machines; the workers' logs say more.",
                              job.note.crashes));
  }
}

void check_workers(State& state) {
  for (auto entry = state.workers.begin(); entry != state.workers.end();) {
    WorkerEntry& worker = entry->second;
    const int64_t silent_ms = state.now_ms - worker.heard_ms;
    if (!worker.present && silent_ms > state.options.roster_expiry_ms) {
      entry = state.workers.erase(entry);
      state.roster_changed = true;
      continue;
    }
    if (worker.present && worker.link == 0 && state.now_ms - worker.closed_ms > state.options.reconnect_ms) {
      lose_worker(state, worker, Loss::kDied, "its link closed");
    } else if (worker.present && silent_ms > state.options.silence_ms) {
      lose_worker(state, worker, Loss::kSilent, "it went silent");
    }
    ++entry;
  }
}

void check_suspects(State& state, JobEntry& job) {
  std::vector<Accusation> open = accusations(state, job);
  if (open.empty()) return job.suspicion_ms.reset();
  if (!job.suspicion_ms) job.suspicion_ms = state.now_ms;
  // Patience doubles while evictions do not help, so a step that is merely long gets its time in the end.
  if (state.now_ms - *job.suspicion_ms < kSuspicionMs << std::min(job.evictions, 6U)) return;
  ++job.evictions;
  while (!open.empty()) {
    const Seat& seat = culprit(state, job, open);
    std::erase_if(open,
                  [&](const Accusation& a) { return a.first == seat.member || a.second == seat.member; });
    state.shun(job, *seat.worker);
    lose_member(state, job, *seat.worker, "it and other members could not reach each other");
  }
}

void check_deadlock(State& state, JobEntry& job) {
  if (job.changed) return;  // The rest may have been waiting for a member that has just been taken out.
  const auto waits = [&](const Seat& seat) {
    return seat.run.term == job.term && seat.run.status.suspects.empty() && !state.quiet(*seat.worker) &&
           seat.run.idle_ms > kDeadlockMs << std::min(job.evictions, 6U);
  };
  if (job.progress.phase == MemberPhase::kNeedsRoom || !std::ranges::all_of(job.seats, waits)) return;
  job.evictions += job.seats.empty() ? 0 : 1;
  while (!job.seats.empty()) lose_member(state, job, *job.seats.back().worker, "the whole group stood still");
}

}  // namespace ringcheck::fleet
