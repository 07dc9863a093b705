#include "scheduler/costs.h"

#include <numeric>

namespace ringcheck::fleet {
namespace {

constexpr int64_t kCostSavedEveryMs = 60'000;  // A new scheduler misses what came after.

}  // namespace

void share_time(State& state, int64_t passed_ms) {
  const double passed_s = static_cast<double>(passed_ms) / 1000;
  double idle_s = 0;
  for (const auto& [name, worker] : state.workers) {
    const auto owners = {worker.resident, worker.recruit.job};
    const size_t jobs = worker.guests.size() + std::ranges::count_if(owners, std::identity());
    if (jobs == 0) {
      idle_s += worker.in_service() ? passed_s : 0;
      continue;
    }
    const auto charge = [&](JobEntry* job) {
      if (job != nullptr) job->note.held_s += passed_s / static_cast<double>(jobs);
    };
    std::ranges::for_each(owners, charge);
    std::ranges::for_each(worker.guests, charge);
  }
  const auto has_group = [](const auto& entry) { return !entry.second.members.empty(); };
  const auto running = static_cast<double>(std::ranges::count_if(state.jobs, has_group));
  for (auto& [id, job] : state.jobs) {
    if (job.members.empty()) continue;
    job.note.cost.idle_s += idle_s / running;
    const int64_t elapsed_ms = state.elapsed_ms(job);
    if (elapsed_ms > passed_ms && elapsed_ms % kCostSavedEveryMs < passed_ms)
      state.unsaved.insert({Record::kNote, id});
  }
}

void note_activities(JobNote& note, const ActivityTimes& before, const ActivityTimes& now) {
  for (size_t activity = 0; activity < now.us.size(); ++activity)
    note.activities.us[activity] += now.us[activity] - std::min(before.us[activity], now.us[activity]);
}

WorkerTime cost_of(const JobNote& note) {
  WorkerTime cost = note.cost;
  if (note.held_s == 0) return cost;
  ActivityTimes weights = note.activities;
  weights[Activity::kCompiling] += 1;  // That is how a member begins, before it has reported.
  const double all_us = std::accumulate(weights.us.begin(), weights.us.end(), 0.0);
  for (size_t activity = 0; activity < weights.us.size(); ++activity) {
    if (weights.us[activity] == 0) continue;
    cost.seconds[note.name][kActivityNames[activity]] +=
        note.held_s * static_cast<double>(weights.us[activity]) / all_us;
  }
  return cost;
}

}  // namespace ringcheck::fleet
