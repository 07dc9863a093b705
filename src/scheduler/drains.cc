#include "scheduler/drains.h"

#include <algorithm>

#include "scheduler/candidates.h"
#include "search/plan/sizing.h"

namespace ringcheck::fleet {
namespace {

constexpr uint64_t kGrowthOnSmaller = 8;  // A drain moves a job to less memory only if it could grow so much.

// A proof by cells fills half of any group with logs and copies, most of which it can do without.
constexpr double kMostFillOfCells = 0.75;

constexpr int64_t kLeastHandedOverMs = 10'000;

// Of a job that is set aside. It must pass the whole line to move its logs, which is dearer than a short
// search.
bool is_worth_handing_over(const JobEntry& job) { return job.note.served_ms >= kLeastHandedOverMs; }

// The largest are first.
std::vector<const WorkerEntry*> serving_workers(const State& state, const JobEntry& job) {
  std::vector<const WorkerEntry*> serving;
  for (const auto& [name, worker] : state.workers) {
    if (worker.in_service() && !state.excludes(job, worker)) serving.push_back(&worker);
  }
  sort_by_room(serving);
  return serving;
}

// Adds those in service that the group would get once it ran out. With --workers it may get any, so the
// smallest count.
void add_sure_partners(const State& state, const JobEntry& job, std::vector<const WorkerEntry*>& group) {
  for (auto serving = serving_workers(state, job); !serving.empty(); serving.pop_back()) {
    if (job.spec->workers == 0 || group.size() < job.spec->workers) group.push_back(serving.back());
  }
}

}  // namespace

std::vector<const WorkerEntry*> drained_workers_of(const State& state, const JobEntry& job) {
  std::vector<const WorkerEntry*> found;
  found.reserve(job.members.size() + job.holders.size());
  for (const MemberEntry& member : job.members) found.push_back(member.worker);
  for (const auto& [name, holder] : job.holders) found.push_back(holder.worker);
  std::erase_if(found,
                [&](const WorkerEntry* worker) { return !worker->drains() || state.excludes(job, *worker); });
  return found;
}

bool holds_up_a_drain(const JobEntry& job) {
  return std::ranges::any_of(job.members, &MemberEntry::drains) ||
         std::ranges::any_of(job.holders, [&](const auto& entry) {
           return entry.second.worker->draining ||
                  (entry.second.worker->stopping && is_worth_handing_over(job));
         });
}

bool has_handed_over(const State& state, const WorkerEntry& worker) {
  const auto is_needed = [&](JobId id) {
    const JobEntry& job = state.jobs.at(id);
    return job.result ||
           (job.members.empty() && (is_worth_handing_over(job) || job.holders.at(worker.name).running));
  };
  // A new scheduler has yet to hear of the others.
  const bool is_last = state.in_service == 0 && state.now_ms - state.started_ms > 2 * kBeatMs;
  return is_last || (worker.jobs().empty() && std::ranges::none_of(worker.holds, is_needed));
}

bool can_leave_drained(const State& state, const JobEntry& job) {
  std::vector<const WorkerEntry*> rest;
  for (const MemberEntry& member : job.members) {
    if (member.stays()) rest.push_back(member.worker);
  }
  if (!job.runs()) {
    rest = serving_workers(state, job);
    if (job.spec->workers > 0 && job.spec->workers < rest.size()) rest.resize(job.spec->workers);
  }
  return can_take_over(state, job, rest);
}

// A search that has gone back will again be as large as it was, and the next may be as large as any so far.
bool can_take_over(const State& state, const JobEntry& job, const std::vector<const WorkerEntry*>& workers) {
  uint64_t room_bytes = 0;
  uint64_t memory_bytes = 0;
  for (const WorkerEntry* worker : workers) {
    room_bytes += worker->room_bytes;
    memory_bytes += worker->memory_limit_bytes;
  }
  uint64_t largest_bytes = 0;  // Of those that would leave.
  for (const WorkerEntry* worker : drained_workers_of(state, job))
    largest_bytes = std::max(largest_bytes, worker->memory_limit_bytes);
  const auto leader = std::ranges::find(job.members, job.leader, &MemberEntry::id);
  const uint64_t leader_bytes = leader == job.members.end() ? 0 : leader->worker->room_bytes;
  const uint64_t held_bytes = std::max(job.note.peak_bytes, job.note.earlier_bytes);
  // As in search::needed_members(), which counts in workers of the leader's size.
  const double usual_bytes = job.goes_by_cells()
                                 ? kMostFillOfCells * static_cast<double>(room_bytes)
                                 : search::kWantedFill * static_cast<double>(memory_bytes + room_bytes) / 2;
  const uint64_t too_little_bytes = (std::max(job.progress.needed_members, 1U) - 1) * leader_bytes;
  return room_bytes > std::max(job.note.cramped_bytes, too_little_bytes) &&
         usual_bytes >= static_cast<double>(held_bytes) &&
         (4 * memory_bytes >= 3 * largest_bytes || kGrowthOnSmaller * held_bytes <= room_bytes);
}

void leave_drained_before_start(State& state, JobEntry& job) {
  if (job.members.empty() || std::ranges::any_of(job.members, &MemberEntry::started)) return;
  if (!holds_up_a_drain(job) || !can_leave_drained(state, job)) return;
  for (const WorkerEntry* drained : drained_workers_of(state, job)) {
    WorkerEntry& worker = state.workers.at(drained->name);
    if (job.member_on(worker) != nullptr) state.remove_member(job, worker);
    state.forget(job, worker);
  }
}

// Otherwise the job would wait for the drain, and the drain for the job. It goes back once those workers are
// idle, so that jobs do not crowd them, and not if it has been found too large there. A job that does get a
// group in service calls them in like any holder: see adoption.h.
bool return_to_drained(State& state, JobEntry& job) {
  if (!job.members.empty() || job.usable > 0) return false;
  const std::vector<const WorkerEntry*> drained = drained_workers_of(state, job);
  const auto is_idle = [](const WorkerEntry* worker) { return worker->jobs().empty(); };
  if (drained.empty() || !std::ranges::all_of(drained, is_idle)) return false;
  std::vector<const WorkerEntry*> group = drained;
  add_sure_partners(state, job, group);
  if (!has_untried_room(job, group)) return false;
  for (const WorkerEntry* worker : drained) {
    if (job.phase != Phase::kDescribing) state.add_member(job, state.workers.at(worker->name));
  }
  return true;
}

}  // namespace ringcheck::fleet
