#include "scheduler/candidates.h"

#include <fmt/format.h>

#include <algorithm>
#include <functional>

#include "report/words.h"

namespace ringcheck::fleet {
namespace {

using Workers = std::vector<const WorkerEntry*>;

constexpr uint32_t kDeathsToShunAlone =
    2;  // As a job's only member, a worker takes the whole search with it.
constexpr uint32_t kDeathsToShun = 4;
constexpr size_t kNamesShown = 3;

Workers workers_where(const State& state, const auto& holds) {
  Workers found;
  for (const auto& [name, worker] : state.workers) {
    if (holds(worker)) found.push_back(&worker);
  }
  return found;
}

bool has_failed_on(const JobEntry& job, uint64_t room_bytes, uint64_t least_memory_bytes) {
  return std::ranges::any_of(job.note.shortages, [&](const Shortage& shortage) {
    return room_bytes <= shortage.room_bytes &&
           (least_memory_bytes < next_size_bytes(shortage.least_memory_bytes) ||
            room_bytes < shortage.held_bytes);
  });
}

// The best group of these that is worth a try, with any workers that would do as well. Empty if there is
// none.
Workers untried_group(const JobEntry& job, Workers workers) {
  std::ranges::stable_sort(workers, std::greater(), &WorkerEntry::room_bytes);
  while (!workers.empty()) {
    size_t size =
        job.spec->workers > 0 ? std::min<size_t>(job.spec->workers, workers.size()) : workers.size();
    uint64_t room_bytes = 0;
    uint64_t least_bytes = UINT64_MAX;
    for (const WorkerEntry* worker : std::span(workers).first(size)) {
      room_bytes += worker->room_bytes;
      least_bytes = std::min(least_bytes, worker->memory_limit_bytes);
    }
    if (!has_failed_on(job, room_bytes, least_bytes)) {
      while (size < workers.size() && workers[size]->room_bytes == workers[0]->room_bytes &&
             workers[size]->memory_limit_bytes >= least_bytes)
        ++size;
      workers.resize(size);
      break;
    }
    std::erase_if(workers, [&](const auto* worker) {
      return worker->memory_limit_bytes <= least_bytes ||
             worker->memory_limit_bytes < next_size_bytes(least_bytes);
    });
  }
  return workers;
}

// Those that died most often go first, while the rest are enough.
void shun_dying(const State& state, const JobEntry& job, Workers& workers) {
  const auto deaths = [&](const WorkerEntry* worker) { return deaths_under(state, job, *worker); };
  std::ranges::stable_sort(workers, {}, deaths);
  const uint32_t limit = job.members.empty() ? kDeathsToShunAlone : kDeathsToShun;
  while (workers.size() > job.wish() && deaths(workers.back()) >= limit) workers.pop_back();
}

std::string stall_of(const State& state, const JobEntry& job) {
  const bool faulty = std::ranges::any_of(
      job.failures.faulty, [&](const auto& entry) { return state.now_ms < entry.second.until_ms; });
  if (faulty && !job.failures.fault.empty())
    return fmt::format("a machine to be mended: {}", job.failures.fault);
  std::vector<std::string_view> names;
  for (const auto& [name, worker] : state.workers) {
    if (names.size() <= kNamesShown && !worker.in_service() && is_awaited(state, job, worker))
      names.push_back(names.size() < kNamesShown ? std::string_view(name) : "others");
  }
  const std::string absent =
      names.empty() ? "" : fmt::format(" (away, sick or drained: {})", fmt::join(names, ", "));
  if (job.note.shortages.empty() || job.describing)
    return fmt::format("another worker to be in service{}, as {}", absent, job.failures.why);
  return fmt::format("more than {} to be in service{}", counted(state.in_service, "worker"), absent);
}

}  // namespace

bool is_awaited(const State& state, const JobEntry& job, const WorkerEntry& worker) {
  return state.now_ms - worker.served_ms < state.options.roster_expiry_ms &&
         (worker.present || !worker.draining || job.id() <= worker.last_job);
}

uint32_t deaths_under(const State& state, const JobEntry& job, const WorkerEntry& worker) {
  const auto found = job.died.find(worker.name);
  return found != job.died.end() && state.now_ms < found->second.until_ms ? found->second.times : 0;
}

void find_candidates(const State& state, JobEntry& job) {
  job.passed_over.clear();
  job.usable = state.in_service;
  job.stalled.clear();
  if (job.failures.why.empty() && job.failures.faulty.empty() && job.note.shortages.empty() &&
      job.died.empty())
    return;
  const Workers all = workers_where(state, [&](const WorkerEntry& worker) {
    return worker.in_service() && !job.failures.bar(worker, state.now_ms);
  });
  Workers chosen = job.describing || job.note.shortages.empty() ? all : untried_group(job, all);
  // A group that is still searching makes do with what there is.
  if (chosen.empty() && !job.members.empty()) chosen = all;
  shun_dying(state, job, chosen);
  job.usable = chosen.size();
  job.passed_over.insert(all.begin(), all.end());
  for (const WorkerEntry* worker : chosen) job.passed_over.erase(worker);
  if (chosen.empty() && job.members.empty() && state.in_service > 0) job.stalled = stall_of(state, job);
}

bool is_too_large(const State& state, const JobEntry& job) {
  if (job.note.shortages.empty() || job.describing) return false;
  Workers awaited =
      workers_where(state, [&](const WorkerEntry& worker) { return is_awaited(state, job, worker); });
  if (std::ranges::count(awaited, 0, &WorkerEntry::room_bytes) > 0) return false;
  std::erase_if(awaited, [&](const auto* worker) {
    return worker->memory_limit_bytes < job.failures.least_memory_bytes;
  });
  return untried_group(job, awaited).empty();
}

}  // namespace ringcheck::fleet
