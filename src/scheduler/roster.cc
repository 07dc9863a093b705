#include "scheduler/roster.h"

#include <fmt/core.h>

namespace ringcheck::fleet {
namespace {

constexpr size_t kMostWorkersWithRetired = 4000;  // The roster is one value in the store.
constexpr int64_t kOneWaveMs = 60'000;  // Workers that come within this time are meant to serve together.
constexpr int64_t kLongestOverlapMs = 600'000;
constexpr int64_t kRebootMs = 900'000;

bool can_replace(const WorkerEntry& newcomer, const WorkerEntry& worker) {
  return worker.room_bytes / 8 * 7 <= newcomer.room_bytes &&
         worker.memory_limit_bytes / 8 * 7 <= newcomer.memory_limit_bytes;
}

bool is_past_grace(const State& state, const WorkerEntry& worker) {
  return worker.replaced &&
         (worker.draining || (!state.unheard(worker) && state.now_ms - worker.heard_ms >= worker.grace_ms));
}

// A violation may need just the room in which it was found.
bool may_owe_a_trace(const JobEntry& job, const WorkerEntry& worker) {
  return !job.note.finding.empty() && job.note.searched_by.contains(worker.identity());
}

}  // namespace

uint64_t last_worker(const State& state) {
  uint64_t last = 0;
  for (const auto& [name, worker] : state.workers) last = std::max(last, worker.number);
  return last;
}

int64_t grace_ms_of(const Hello& hello) { return hello.is_spot ? kRebootMs : INT64_MAX; }

bool is_written_off(const State& state, const JobEntry& job, const WorkerEntry& worker) {
  return is_past_grace(state, worker) && !may_owe_a_trace(job, worker);
}

bool take_own_place(State& state, WorkerEntry& newcomer) {
  bool found = false;
  for (auto& [name, worker] : state.workers) {
    if (&worker == &newcomer || worker.lasting_id != newcomer.lasting_id) continue;
    found = worker.replaced = true;
    worker.grace_ms = 0;
    newcomer.number = worker.number;
  }
  return found;
}

void take_a_place(State& state, WorkerEntry& newcomer) {
  // One that a new scheduler has yet to hear is the most likely to return.
  const auto rank = [&](const WorkerEntry& worker) {
    return std::tuple(!state.unheard(worker), !worker.draining, worker.room_bytes, -worker.heard_ms);
  };
  WorkerEntry* best = nullptr;
  for (auto& [name, worker] : state.workers) {
    if (&worker != &newcomer && (worker.drains() || worker.link == 0 || state.silent(worker)) &&
        !worker.replaced && can_replace(newcomer, worker) && (best == nullptr || rank(worker) > rank(*best)))
      best = &worker;
  }
  if (best != nullptr) best->replaced = true;
  if (best == nullptr) newcomer.extra_ms = state.now_ms;
  if (best == nullptr || best->draining) state.registered_ms = state.now_ms;
}

void give_up_place(State& state, WorkerEntry& lost) {
  if (lost.stopping && lost.grace_ms == kRebootMs) lost.grace_ms = 0;
  const int64_t since_ms = std::max(std::min(lost.heard_ms, lost.arrived_ms.value() + kOneWaveMs),
                                    state.now_ms - kLongestOverlapMs);
  for (auto& [name, worker] : state.workers) {
    if (lost.replaced || !worker.present || worker.extra_ms <= since_ms || !can_replace(worker, lost))
      continue;
    worker.extra_ms.reset();
    lost.replaced = true;
  }
}

void prune_roster(State& state) {
  const bool is_full = state.workers.size() > kMostWorkersWithRetired;
  const size_t pruned = std::erase_if(state.workers, [&](const auto& entry) {
    const WorkerEntry& worker = entry.second;
    const bool expired = state.now_ms - worker.heard_ms > state.options.roster_expiry_ms;
    const auto waits = [&](const auto& job) { return may_owe_a_trace(job.second, worker); };
    const bool is_spare = is_full ? worker.replaced && !state.unheard(worker)
                                  : is_past_grace(state, worker) && std::ranges::none_of(state.jobs, waits);
    // A drain lasts, however long the worker is off.
    const bool goes = !worker.present && (worker.draining ? expired && is_full : expired || is_spare);
    if (goes) state.host.log(fmt::format("worker {} is no longer registered", worker.name));
    return goes;
  });
  if (pruned > 0) state.unsaved.insert({Record::kRoster});
}

}  // namespace ringcheck::fleet
