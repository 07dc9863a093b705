#include "scheduler/trials.h"

#include <algorithm>

namespace ringcheck::fleet {
namespace {

constexpr size_t kTrialsPerWorker = 2;

// A trial holds up the whole group of the large job beside it, so smaller groups come first.
auto cost_of_hosting(const State& state, const WorkerEntry& worker) {
  const size_t group = worker.resident == nullptr ? 0 : worker.resident->seats.size();
  return std::tuple(state.now_ms < worker.slow_until_ms, worker.trials.size() + (group > 0 ? 1 : 0), group);
}

}  // namespace

void Trials::start(State& state, const std::vector<JobEntry*>& fresh) {
  if (fresh.empty()) return newest_next_.clear();
  Turns turns(served_);
  for (JobEntry* job : fresh) {
    job->waiting = state.present == 0 ? "a worker to join" : "its turn to start";
    turns.queue(*job);
  }
  std::vector<WorkerEntry*> ready;
  for (auto& [name, worker] : state.workers) {
    for (const JobEntry* job : worker.trials) turns.charge(*job, 1);
    if (state.ready(worker)) ready.push_back(&worker);
  }

  while (std::deque<JobEntry*>* queue = turns.next()) {
    // A user's turns go to their oldest and newest job alternately, so a late job need not sit out a sweep.
    const bool newest = newest_next_.contains(queue->front()->spec->user);
    JobEntry& job = newest ? *queue->back() : *queue->front();
    std::vector<WorkerEntry*> hosts = ready;
    std::erase_if(hosts, [&](const WorkerEntry* worker) { return state.shuns(job, *worker); });
    const size_t wanted = std::min<size_t>(std::max(job.spec->workers, 1U), hosts.size());
    std::erase_if(hosts, [](const WorkerEntry* worker) { return worker->trials.size() >= kTrialsPerWorker; });
    if (ready.empty() || hosts.size() < wanted) return;

    newest ? queue->pop_back() : queue->pop_front();
    if (!newest_next_.insert(job.spec->user).second) newest_next_.erase(job.spec->user);
    turns.serve(state, job, wanted);
    std::ranges::partial_sort(hosts, hosts.begin() + static_cast<ptrdiff_t>(wanted), {},
                              [&](const WorkerEntry* worker) { return cost_of_hosting(state, *worker); });
    job.trial = true;
    for (size_t i = 0; i < wanted; ++i) state.seat(job, *hosts[i]);
  }
}

}  // namespace ringcheck::fleet
