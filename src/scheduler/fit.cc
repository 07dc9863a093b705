#include "scheduler/fit.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>

#include "scheduler/candidates.h"
#include "scheduler/drains.h"
#include "scheduler/failures.h"
#include "scheduler/roster.h"
#include "scheduler/searches.h"

namespace ringcheck::fleet {
namespace {

constexpr double kMemoryFill = 0.8;      // A search begins to overflow at 0.85.
constexpr double kFullFill = 0.9;        // Of a disk.
constexpr double kEmptyFill = 1.0 / 32;  // Clearing such a disk would hardly make it larger.
// A job that has found its violation has fitted. At the edge of its room it does so only by chance, as the
// members' shares depend on timing.
constexpr uint32_t kRetriesForATrace = 16;
constexpr int64_t kCrowdedMs = 10'000;
// Guests leave sooner, unless they have nowhere to go or a result to make.
constexpr int64_t kLongestVisitMs = 300'000;
constexpr int64_t kDeletionMs = 3000;  // For deleted logs to show in a worker's reports.

// Of the jobs that are set aside there, the one that has had the least service loses its logs, unless that
// is more than `most_served_ms`. False if none does.
bool drop_logs(State& state, WorkerEntry& worker, int64_t most_served_ms = INT64_MAX) {
  JobEntry* least = nullptr;
  for (const JobId id : worker.holds) {
    JobEntry* job = state.find(id);
    if (job->result || job->holders.at(worker.name).cleared) continue;
    if (least == nullptr || job->note.served_ms < least->note.served_ms) least = job;
  }
  if (least == nullptr || least->note.served_ms > most_served_ms) return false;
  state.host.log(fmt::format("job {} loses its logs on {}, whose disk is needed", least->id(), worker.name));
  state.clear_logs(*least, worker);
  worker.cleared_ms = state.now_ms;
  return true;
}

// A group without room makes no plan, and so releases nobody: those that were to leave must stay and help.
bool call_back(JobEntry& job) {
  const bool may_grow = job.size() < std::min(job.wish(), job.usable);
  bool called = false;
  for (MemberEntry& member : job.members) {
    if (member.worker->stopping && job.goes_by_cells()) continue;
    if ((may_grow && !member.guest) || member.drains()) called |= std::exchange(member.leaving, false);
  }
  if (called) job.mark_changed();
  return called;
}

// A disk that something else has filled says nothing of the job's size.
bool leave_failing_disks(State& state, JobEntry& job) {
  bool found = false;
  for (const MemberEntry& member : job.members) {
    if (!member.worker->disk_failing) continue;
    state.host.log(fmt::format("job {} is out of room, as the disk of {} refuses writes", job.id(),
                               member.worker->name));
    blame_machine(state, job, *member.worker, "the disk refuses writes");
    found = true;
  }
  return found;
}

// On the same workers, since the job could not get a draining one again. A proof by cells keeps its members
// too, which alone have its finished laps.
void try_once_more(State& state, JobEntry& job) {
  std::vector<MemberEntry> members = job.members;
  std::erase_if(members, [](const MemberEntry& member) { return member.leaving; });
  state.host.log(
      fmt::format("job {} is out of room on {} worker(s), and tries once more", job.id(), members.size()));
  for (const MemberEntry& member : members) {
    while (member.worker->disk_fill() > kEmptyFill && drop_logs(state, *member.worker)) {
    }
  }
  if (job.goes_by_cells()) return job.mark_changed();
  state.remove_members(job);
  // A proof needs far more room by levels, and may have changed over for a member that has since gone.
  for (const auto& [name, holder] : std::map(job.holders)) {
    if (job.note.had_cells) state.clear_logs(job, *holder.worker);
  }
  for (const MemberEntry& member : members) {
    state.add_member(job, *member.worker);
    if (!member.guest) state.settle(job, *member.worker);
  }
}

Shortage shortage_of(const State& state, const JobEntry& job) {
  // By cells a proof may hold less, and a violation has been found in some room already.
  const bool may_need_less = job.note.had_cells || !job.note.finding.empty();
  Shortage shortage{.least_memory_bytes = UINT64_MAX,
                    .held_bytes = may_need_less ? 0 : job.note.peak_bytes,
                    .last_worker = last_worker(state)};
  for (const MemberEntry& member : job.members) {
    if (member.leaving) continue;
    shortage.room_bytes += member.worker->room_bytes;
    shortage.least_memory_bytes = std::min(shortage.least_memory_bytes, member.worker->memory_limit_bytes);
  }
  return shortage;
}

// Those that further tries would not outlast. Nothing parts the jobs on a draining worker.
std::vector<Neighbour> lasting_neighbours(const State& state, const JobEntry& job) {
  const bool overdue = job.exclusive_ms && state.now_ms - *job.exclusive_ms >= kLongestVisitMs;
  std::vector<Neighbour> found;
  for (const MemberEntry& member : job.members) {
    if (member.leaving || !(overdue || member.drains())) continue;
    for (const JobEntry* other : member.worker->jobs()) {
      if (other != &job) found.push_back({other->id(), member.worker->name});
    }
  }
  return found;
}

// A job that waits has no members, so no two wait for each other.
void wait_for_neighbours(State& state, JobEntry& job) {
  std::erase_if(job.in_the_way, [&](const Neighbour& neighbour) {
    JobEntry* other = state.find(neighbour.job);
    const auto worker = state.workers.find(neighbour.worker);
    return other == nullptr || worker == state.workers.end() || other->member_on(worker->second) == nullptr;
  });
  if (job.in_the_way.empty() || !job.members.empty()) return;
  const auto& [other, worker] = job.in_the_way.front();
  job.stalled = fmt::format("job {} to leave {}, as it ran out of room beside it", other, worker);
}

void take_shortage(State& state, JobEntry& job) {
  // A guest is about to get workers of its own, or to be set aside.
  const auto visits = [](const auto& member) { return member.guest && !member.leaving && !member.drains(); };
  if (std::ranges::any_of(job.members, visits)) return;
  const auto size = static_cast<uint32_t>(std::ranges::count(job.members, false, &MemberEntry::leaving));
  job.note.too_few = std::max(job.note.too_few, size);
  const Shortage shortage = shortage_of(state, job);
  job.note.cramped_bytes = std::max(job.note.cramped_bytes, shortage.room_bytes);
  find_candidates(state, job);
  if (call_back(job) || job.size() < std::min(job.wish(), job.usable)) return;
  if (leave_failing_disks(state, job)) return state.remove_members(job);
  job.in_the_way = lasting_neighbours(state, job);
  if (!job.in_the_way.empty()) {
    job.retried_room_bytes = 0;
    return state.remove_members(job);
  }
  const bool crowded = state.now_ms < job.crowded_until_ms || job.crowded_cells;
  if (crowded && job.exclusive_ms && state.now_ms - job.assigned_ms < kCrowdedMs) return;
  job.crowded_cells = false;
  if (crowded && !job.exclusive_ms) job.exclusive_ms = state.now_ms;
  // A group that has grown since its last try is still laid out for fewer, and gets a try of its own.
  job.retries = shortage.room_bytes > job.retried_room_bytes ? 0 : job.retries + 1;
  job.retried_room_bytes = std::max(job.retried_room_bytes, shortage.room_bytes);
  const bool has_fitted = job.note.fit.members > 0 && size >= job.note.fit.members;
  if (job.retries < (has_fitted ? kRetriesForATrace : 1) || crowded) return try_once_more(state, job);
  job.note.shortages.push_back(shortage);
  job.retried_room_bytes = 0;
  state.remove_members(job);
}

std::string too_large_reason(const State& state, const JobEntry& job) {
  const auto absent = std::ranges::count_if(
      state.workers, [](const auto& entry) { return entry.second.present && !entry.second.in_service(); });
  if (job.spec->workers > 0 && job.note.too_few >= job.spec->workers)
    return fmt::format("It does not fit in the memory of the {} worker(s) that --workers allows",
                       job.spec->workers);
  return absent == 0
             ? fmt::format("It does not fit in the memory of the {} registered worker(s)", job.note.too_few)
             : fmt::format("It does not fit in the memory of {} worker(s), with {} sick or drained",
                           job.note.too_few, absent);
}

}  // namespace

void check_fit(State& state, JobEntry& job) {
  const double filled = static_cast<double>(job.progress.group_memory_bytes) /
                        (kMemoryFill * static_cast<double>(std::max<uint64_t>(state.memory_bytes, 1)));
  const uint32_t in_memory = state.in_service == 0 ? 1 : std::ceil(filled);
  // A need grows by half at least, since each step costs a move.
  uint32_t& peak = job.note.peak_need;
  if (const uint32_t need = std::max(job.progress.needed_members, in_memory); need > peak)
    peak = std::max(need, peak + peak / 2);
  // A lone member has no keeper, so its checkpoints go with it.
  if (job.keeps_falling_back()) peak = std::max(peak, 2U);
  if (job.progress.is_long && job.runs()) peak = std::max(peak, kKeepers + 1);
  if (job.size() >= job.wish() && job.size() < job.usable &&
      std::ranges::any_of(job.members, &MemberEntry::drains) && !can_leave_drained(state, job)) {
    peak = job.size() + 1;
  }
  const auto is_crowded = [](const MemberEntry& member) {
    return !member.leaving && member.worker->guests.size() + (member.worker->resident != nullptr ? 1 : 0) > 1;
  };
  if (std::ranges::any_of(job.members, is_crowded)) {
    job.crowded_until_ms = state.now_ms + kCrowdedMs;
    job.crowded_cells |= job.progress.is_unordered();
  }
  if (job.is_in(MemberPhase::kNeedsRoom) && job.phase != Phase::kSuspending && !job.found) {
    take_shortage(state, job);
    find_candidates(state, job);
  }
  if (return_to_drained(state, job)) find_candidates(state, job);
  wait_for_neighbours(state, job);
  // While new names keep coming, a cluster is starting. A found violation is worth waiting for new workers.
  if (job.members.empty() && job.usable == 0 && state.in_service >= job.note.fit.members &&
      state.now_ms - state.registered_ms >= state.options.silence_ms && is_too_large(state, job)) {
    std::string reason = too_large_reason(state, job);
    if (!job.note.finding.empty()) reason += fmt::format(" ({})", job.note.finding);
    state.host.log(fmt::format("job {} stops its search: {}", job.id(), reason));
    stop_search(state, job, Cause::kNoRoom, std::move(reason));
    // Its size says nothing of the search that may follow.
    peak = 1;
    job.progress = {.closed_levels = job.progress.closed_levels, .states = job.progress.states};
    find_candidates(state, job);
  }
}

void check_disk(State& state, WorkerEntry& worker) {
  if (worker.disk_fill() > kFullFill && worker.resident != nullptr && worker.resident->is_steady() &&
      state.now_ms - worker.cleared_ms > kDeletionMs) {
    drop_logs(state, worker, worker.resident->note.served_ms);
  }
}

}  // namespace ringcheck::fleet
