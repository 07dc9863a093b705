#include "scheduler/roster.h"

#include <fmt/core.h>

namespace ringcheck::fleet {
namespace {

constexpr size_t kMostWorkersWithRetired = 4000;  // The roster is one value in the store.
constexpr int64_t kOneWaveMs = 60'000;  // Workers that come within this time are meant to serve together.
constexpr int64_t kLongestOverlapMs = 600'000;

bool can_replace(const WorkerEntry& newcomer, const WorkerEntry& worker) {
  return worker.room_bytes / 8 * 7 <= newcomer.room_bytes &&
         worker.memory_limit_bytes / 8 * 7 <= newcomer.memory_limit_bytes;
}

}  // namespace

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
    // A drain lasts, however long the worker is off.
    const bool goes =
        !worker.present &&
        (worker.draining ? expired && is_full : expired || (worker.replaced && !state.unheard(worker)));
    if (goes) state.host.log(fmt::format("worker {} is no longer registered", worker.name));
    return goes;
  });
  if (pruned > 0) state.unsaved.insert({Record::kRoster});
}

}  // namespace ringcheck::fleet
