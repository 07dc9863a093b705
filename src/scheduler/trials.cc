#include "scheduler/trials.h"

#include <fmt/core.h>

#include <algorithm>

namespace ringcheck::fleet {
namespace {

// Guests that have outgrown their trials do not count up to the second limit, as they yield to newer ones.
constexpr int kTrialsPerWorker = 2;
constexpr size_t kGuestsPerWorker = 4;
// A guest that takes longer over its result has a search of its own for that, and is counted apart.
constexpr int64_t kLingeringMs = 5000;
constexpr size_t kLingeringPerWorker = 16;
constexpr size_t kMostLooksAtWorkers = 250'000;  // In one plan. Each trial takes one at each.
constexpr int64_t kLongestBlockMs = 10'000;      // By then, the trials that were in the way have ended.

bool is_trial(const JobEntry* job) { return !job->is_large(); }

bool is_full(const State& state, const WorkerEntry& worker) {
  std::vector<JobEntry*> guests = worker.guests;
  const size_t lingering = std::erase_if(guests, [&](const JobEntry* job) {
    return job->found && state.now_ms - job->entered_ms > kLingeringMs;
  });
  return std::ranges::count_if(guests, is_trial) >= kTrialsPerWorker || guests.size() >= kGuestsPerWorker ||
         lingering >= kLingeringPerWorker;
}

// How many members wait while this worker serves a guest. In a proof, they wait only for the dealer.
size_t held_up_on(const JobEntry& large, const WorkerEntry& worker) {
  if (!large.progress.is_unordered()) return large.members.size();
  const auto leader = std::ranges::find(large.members, large.leader, &MemberEntry::id);
  return leader != large.members.end() && leader->worker != &worker ? 1 : large.members.size();
}

// The foremost job comes last, so that it ends however many others keep coming.
auto cost_of_hosting(const State& state, const JobEntry& job, const WorkerEntry& worker) {
  const JobEntry* large = worker.resident != nullptr ? worker.resident : worker.recruit.job;
  const size_t group = large == nullptr ? 0 : held_up_on(*large, worker);
  return std::tuple(!worker.holds.contains(job.id()), state.slow(worker),
                    large != nullptr && large->id() == state.foremost, worker.disk_fill() > 0.5,
                    worker.guests.size() + (group > 0 ? 1 : 0), group, state.lot_of(worker));
}

struct UserQueue {
  std::deque<JobEntry*> jobs;
  uint32_t running = 0;
  TrialTurn* turn = nullptr;
};

}  // namespace

bool add_guests(State& state, JobEntry& job, size_t wanted) {
  std::vector<WorkerEntry*> hosts;
  const JobEntry* keeper = nullptr;
  for (auto& [name, worker] : state.workers) {
    if (!state.ready(worker) || !state.suits(job, worker)) continue;
    if (worker.resident == nullptr || !worker.resident->exclusive_ms) {
      hosts.push_back(&worker);
    } else {
      keeper = worker.resident;
    }
  }
  if (hosts.empty() && keeper != nullptr)
    job.waiting = fmt::format("job {}, which needs all the memory of its workers", keeper->id());
  wanted = std::min(wanted, hosts.size());
  std::erase_if(hosts, [&](const WorkerEntry* worker) { return is_full(state, *worker); });
  if (hosts.size() < wanted) return false;
  std::ranges::partial_sort(hosts, hosts.begin() + static_cast<ptrdiff_t>(wanted), {},
                            [&](const WorkerEntry* worker) { return cost_of_hosting(state, job, *worker); });
  for (size_t i = 0; i < wanted; ++i) state.add_member(job, *hosts[i]);
  return true;
}

void start_trials(State& state, const std::vector<JobEntry*>& fresh) {
  if (fresh.empty()) return state.trial_turns.clear();
  std::map<std::string, UserQueue> users;
  for (JobEntry* job : fresh) {
    job->waiting =
        state.in_service == 0 ? "a worker to be in service" : "other new jobs to have their first seconds";
    users[job->spec->user].jobs.push_back(job);
  }
  for (auto& [user, queue] : users) queue.turn = &state.trial_turns[user];
  for (auto& [name, worker] : state.workers) {
    for (const JobEntry* job : worker.guests) users[job->spec->user].running += is_trial(job) ? 1 : 0;
  }
  // Next is the user with the fewest trials, and of those the one whose last turn is longest ago.
  const auto rank = [](const auto& user) {
    const auto& [jobs, running, turn] = user.second;
    return jobs.empty() ? std::tuple(UINT32_MAX, uint64_t{}, JobId{})
                        : std::tuple(running, turn->last, jobs.front()->id());
  };
  for (size_t left = fresh.size(); left > 0 && state.in_service > 0; --left) {
    if ((fresh.size() - left) * state.workers.size() > kMostLooksAtWorkers) {
      state.urgent = true;
      return;
    }
    UserQueue& queue = std::ranges::min_element(users, {}, rank)->second;
    // A user's turns go to their oldest and newest job alternately, so a late job need not sit out a sweep.
    const bool newest = queue.turn->newest_next;
    JobEntry& job = newest ? *queue.jobs.back() : *queue.jobs.front();
    const uint32_t wanted = job.spec->workers > 0 ? job.wish() : 1;
    if (add_guests(state, job, wanted)) {
      job.blocked_ms.reset();
    } else {
      // Room is kept for one that needs several workers at once, but not for long.
      job.blocked_ms = job.blocked_ms.value_or(state.now_ms);
      if (wanted == 1 || state.now_ms - *job.blocked_ms < kLongestBlockMs) return;
    }
    newest ? queue.jobs.pop_back() : queue.jobs.pop_front();
    *queue.turn = {++state.trials, !newest};
    queue.running += job.members.size();
  }
}

}  // namespace ringcheck::fleet
