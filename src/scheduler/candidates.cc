#include "scheduler/candidates.h"

#include <fmt/format.h>

#include <algorithm>

#include "report/words.h"
#include "scheduler/drains.h"
#include "scheduler/roster.h"

namespace ringcheck::fleet {
namespace {

using Workers = std::vector<const WorkerEntry*>;

// As a job's only member, a worker takes the whole search with it.
constexpr uint32_t kDeathsToShunAlone = 2;
constexpr uint32_t kDeathsToShun = 4;
constexpr size_t kNamesShown = 3;
constexpr uint64_t kMuchSmaller = 4;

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
  sort_by_room(workers);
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

uint32_t deaths_to_shun(const JobEntry& job) {
  return job.members.empty() ? kDeathsToShunAlone : kDeathsToShun;
}

// Those that died most often go first, unless the job has run out of room on as many as would be left.
// Where all have died as often, as by power cuts, none is the worse.
void shun_dying(const State& state, const JobEntry& job, Workers& workers) {
  if (job.note.strikes.of(Strike::kDeath).empty()) return;
  const auto deaths = [&](const WorkerEntry* worker) { return deaths_under(state, job, *worker); };
  std::ranges::sort(workers, {}, [&](const WorkerEntry* worker) {
    return std::pair(deaths(worker), std::string_view(worker->name));
  });
  const uint32_t enough = std::min(job.wish(), job.note.too_few + 1);
  while (workers.size() > enough && deaths(workers.back()) >= deaths_to_shun(job) &&
         deaths(workers.back()) > deaths(workers.front()))
    workers.pop_back();
}

// A group stops when its smallest member is full. So workers that are much smaller than a member, and add
// little even together, join only if the job has run out of room or can be drained to them.
void shun_small(const State& state, const JobEntry& job, Workers& workers) {
  uint64_t largest_bytes = 0;
  bool drains = false;
  for (const MemberEntry& member : job.members) {
    largest_bytes = std::max(largest_bytes, member.worker->memory_limit_bytes);
    drains |= member.drains();
  }
  const auto is_small = [&](const auto* worker) {
    return kMuchSmaller * worker->memory_limit_bytes < largest_bytes;
  };
  uint64_t small_bytes = 0;
  for (const WorkerEntry* worker : workers) small_bytes += is_small(worker) ? worker->memory_limit_bytes : 0;
  if (small_bytes >= largest_bytes || job.note.cramped_bytes > 0 ||
      (drains ? can_take_over(state, job, workers) : job.spec->workers > 0))
    return;
  std::erase_if(workers,
                [&](const WorkerEntry* worker) { return is_small(worker) && worker->resident != &job; });
}

// Nothing shows that a machine has been mended, and to fail there again can cost the whole search. So one
// that has failed the job more than `forgiven` times is chosen only if the others will not do, draining ones
// included.
Workers choose(const State& state, const JobEntry& job, const Workers& all, uint32_t forgiven) {
  const auto worth_a_try = [&](const Workers& some) {
    return job.only_describes() || job.note.shortages.empty() ? some : untried_group(job, some);
  };
  const auto is_faulty = [&](const WorkerEntry* worker) {
    const Strike* strike = job.note.strikes.find(Strike::kMachine, worker->name);
    return strike != nullptr && strike->times > forgiven && worker->resident != &job;
  };
  Workers sound = all;
  std::erase_if(sound, is_faulty);
  Workers drained = drained_workers_of(state, job);
  std::erase_if(drained, [&](const WorkerEntry* worker) {
    return is_faulty(worker) || deaths_under(state, job, *worker) >= kDeathsToShunAlone;
  });
  const Workers& last_resort = has_untried_room(job, drained) ? sound : all;
  Workers chosen = worth_a_try(sound);
  if (chosen.empty()) chosen = worth_a_try(last_resort);
  // A group that is still searching makes do with what there is.
  if (chosen.empty() && !job.members.empty()) chosen = last_resort;
  shun_small(state, job, chosen);
  shun_dying(state, job, chosen);
  return chosen;
}

std::string stall_of(const State& state, const JobEntry& job) {
  const Strikes& strikes = job.note.strikes;
  const auto stands = [&](const Strike& strike) { return state.now_ms < strike.until_ms; };
  if (std::ranges::any_of(strikes.of(Strike::kMachine), stands))
    return fmt::format("a machine to be mended: {}", strikes.last_reason({Strike::kMachine}));
  std::vector<std::string_view> names;
  for (const auto& [name, worker] : state.workers) {
    if (worker.in_service() && state.shrunk(worker) &&
        (!job.note.shortages.empty() || job.note.strikes.least_memory_bytes() > 0))
      return fmt::format("other programs to give back the memory of {}", name);
    if (names.size() <= kNamesShown && !worker.in_service() && is_awaited(state, job, worker))
      names.push_back(names.size() < kNamesShown ? std::string_view(name) : "others");
  }
  const std::string absent =
      names.empty() ? "" : fmt::format(" (away, sick or drained: {})", fmt::join(names, ", "));
  if (job.note.shortages.empty() || job.only_describes())
    return fmt::format("another worker to be in service{}, as {}", absent,
                       strikes.last_reason({Strike::kCharge, Strike::kTooSmall}));
  return fmt::format("more than {} to be in service{}", counted(state.in_service, "worker"), absent);
}

}  // namespace

bool is_awaited(const State& state, const JobEntry& job, const WorkerEntry& worker) {
  const JobId submitted = job.spec->weakens != 0 ? job.spec->weakens : job.id();
  return state.now_ms - worker.served_ms < state.options.roster_expiry_ms &&
         !is_written_off(state, job, worker) &&
         (worker.present || !worker.draining || submitted <= worker.last_job);
}

uint32_t deaths_under(const State& state, const JobEntry& job, const WorkerEntry& worker) {
  return job.note.strikes.standing(Strike::kDeath, worker.name, state.now_ms);
}

void sort_by_room(Workers& workers) {
  std::ranges::sort(workers, {}, [](const WorkerEntry* worker) {
    return std::pair(~worker->room_bytes, std::string_view(worker->name));
  });
}

bool has_untried_room(const JobEntry& job, const Workers& workers) {
  uint64_t room_bytes = 0;
  for (const WorkerEntry* worker : workers) room_bytes += worker->room_bytes;
  const auto had_less = [&](const Shortage& shortage) { return shortage.room_bytes < room_bytes; };
  return room_bytes > 0 && (job.only_describes() || std::ranges::all_of(job.note.shortages, had_less));
}

void find_candidates(const State& state, JobEntry& job) {
  job.passed_over.clear();
  job.usable = state.in_service;
  job.stalled.clear();
  if (job.note.strikes.list.empty() && job.note.shortages.empty() && (job.members.empty() || !state.unequal))
    return;
  const Workers all = workers_where(
      state, [&](const WorkerEntry& worker) { return worker.in_service() && !state.bars(job, worker); });
  Workers chosen = choose(state, job, all, 0);
  // If that leaves it with a worker that keeps dying, machines that failed it less often are the lesser evil.
  uint32_t deaths = 0;
  for (const WorkerEntry* worker : chosen) deaths = std::max(deaths, deaths_under(state, job, *worker));
  if (deaths >= deaths_to_shun(job)) chosen = choose(state, job, all, deaths - 1);
  job.usable = chosen.size();
  job.passed_over.insert(all.begin(), all.end());
  for (const WorkerEntry* worker : chosen) job.passed_over.erase(worker);
  if (chosen.empty() && job.members.empty() && state.in_service > 0) job.stalled = stall_of(state, job);
}

bool is_too_large(const State& state, const JobEntry& job) {
  if (job.note.shortages.empty() || job.only_describes()) return false;
  Workers awaited =
      workers_where(state, [&](const WorkerEntry& worker) { return is_awaited(state, job, worker); });
  if (std::ranges::count(awaited, 0, &WorkerEntry::room_bytes) > 0) return false;
  std::deque<WorkerEntry> regrown;
  for (const WorkerEntry*& worker : awaited) {
    if (!state.shrunk(*worker)) continue;
    WorkerEntry& usual = regrown.emplace_back(*worker);
    usual.room_bytes += usual.usual_memory_bytes - usual.memory_limit_bytes;
    usual.memory_limit_bytes = usual.usual_memory_bytes;
    worker = &usual;
  }
  std::erase_if(awaited, [&](const auto* worker) {
    return worker->memory_limit_bytes < job.note.strikes.least_memory_bytes();
  });
  if (!job.note.finding.empty()) return untried_group(job, awaited).empty();
  // Where machines keep being replaced, one of them may always still return. So only a found violation waits
  // for the fleet in which it ran out of room together with all that have come since.
  Workers earlier = awaited;
  std::erase_if(earlier,
                [&](const auto* worker) { return worker->number > job.note.shortages.back().last_worker; });
  std::erase_if(awaited, [](const auto* worker) { return worker->replaced && !worker->present; });
  return untried_group(job, earlier).empty() && untried_group(job, awaited).empty();
}

}  // namespace ringcheck::fleet
