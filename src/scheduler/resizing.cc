#include "scheduler/resizing.h"

#include <algorithm>
#include <cmath>

#include "scheduler/sizing.h"

namespace ringcheck::fleet {
namespace {

constexpr uint32_t kEfficientMembers = 3;
constexpr int64_t kSlowMs = 120'000;
// A move stops the search while memory crosses the network, so a fuller group waits longer between moves.
constexpr int64_t kBytesPerMsOfGap = 80'000;

bool may_resize(const State& state, const JobEntry& job, int64_t gaps = 1) {
  const auto move_ms = static_cast<int64_t>(job.progress.memory_bytes / kBytesPerMsOfGap);
  return settled(job) && job.progress.phase == MemberPhase::kSearching &&
         state.now_ms - job.assigned_ms >= gaps * (state.options.resize_gap_ms + move_ms);
}

// Each job gets its likely peak at once, while moves are cheap. Users then share equally, but only as far as
// wastes little: up to an efficient group a job, or to one group of the mean size. The rest goes by the width
// of a job's levels, which is as the square of the workers that they keep busy, so that long jobs end with
// the short ones.
void set_targets(Round& round) {
  const uint32_t workers = round.usable - std::min(round.usable, round.reserved);
  double promised = 0;
  std::map<std::string_view, uint32_t> jobs_of;
  for (const Sized& group : round.groups) {
    promised += round.likely_peak(*group.job, group.need);
    ++jobs_of[group.job->spec->user];
  }
  const double scale = std::min(1.0, workers / std::max(promised, 1.0));
  std::vector<Claim> claims;
  claims.reserve(round.groups.size());
  for (const Sized& group : round.groups) {
    const auto likely = static_cast<uint32_t>(round.likely_peak(*group.job, group.need) * scale);
    const uint32_t most = group.most();
    const uint32_t mean_part = workers / round.groups.size() / jobs_of[group.job->spec->user];
    claims.push_back({group.job->spec->user, std::clamp(likely, group.need, most),
                      std::min(most, std::max(kEfficientMembers, mean_part)), std::pow(most, 2)});
  }
  const std::vector<uint32_t> fair = divide(claims, workers);
  for (size_t i = 0; i < claims.size(); ++i)
    claims[i] = {"", fair[i], round.groups[i].most(), claims[i].weight};
  const std::vector<uint32_t> shares = divide(claims, workers);
  for (size_t i = 0; i < shares.size(); ++i) {
    round.groups[i].fair = fair[i];
    round.groups[i].target = shares[i];
  }
}

// A group grows by half or more, and by less only once it has long been left alone. Gives how many more
// workers the groups far below their share could use.
uint32_t grow_for_speed(Round& round, const std::vector<Sized>& neediest_first) {
  uint32_t spare =
      std::ranges::count_if(round.free, [&](const WorkerEntry* worker) { return round.swift(*worker); });
  spare -= std::min(spare, round.lacking + round.reserved);
  uint32_t wished = 0;
  for (const Sized& group : neediest_first) {
    JobEntry& job = *group.job;
    const uint32_t size = job.size();
    if (size >= group.target) continue;
    const uint32_t step = std::min(group.target - size, spare);
    // A group that is changing anyway takes its workers in the same move.
    if (step > 0 && (job.changed || (2 * step >= size && may_resize(round.state, job)) ||
                     (10 * step >= size && may_resize(round.state, job, 4)))) {
      spare -= round.take(job, step, true);
    }
    if (group.target >= 2 * job.size()) wished += group.target - job.size();
  }
  return wished;
}

// `owed` is how far other groups are below their fair size, and `wished` below their target.
void shrink(Round& round, const Sized& group, uint32_t owed, uint32_t wished) {
  JobEntry& job = *group.job;
  uint32_t size = job.size();
  const size_t supply = round.free.size() + round.coming;
  const bool needed =
      round.lacking + round.reserved > supply && job.progress.phase == MemberPhase::kSearching;
  const bool unfair =
      (owed > supply || (wished > supply && 2 * size > 3 * group.target)) && may_resize(round.state, job, 2);
  if (!needed && !unfair) return;
  for (auto seat = job.seats.rbegin(); seat != job.seats.rend() && size > group.target; ++seat) {
    if (seat->leaving || seat->worker->draining || seat->member == job.leader) continue;
    seat->leaving = true;
    job.changed = true;
    --size;
    ++round.coming;
  }
}

void shed_slow(Round& round, const Sized& group) {
  JobEntry& job = *group.job;
  for (const MemberId member : job.progress.slow) {
    const Seat* seat = job.seat_of(member);
    if (seat == nullptr || seat->leaving) continue;
    WorkerEntry& worker = *seat->worker;
    worker.slow_until_ms = round.state.now_ms + kSlowMs;
    if (round.take(job, 1, true) == 0 && job.size() <= group.need) return;
    job.seat_of(member)->leaving = true;
    job.changed = true;
  }
}

}  // namespace

void meet_needs(Round& round) {
  for (const Sized& group : round.groups) {
    JobEntry& job = *group.job;
    const uint32_t lack = group.need - std::min(group.need, job.size());
    if (lack == 0) continue;
    // A job that has outgrown its memory once will again, so it grows by half. Replacing a member does not.
    const bool outgrew = job.spec->workers == 0 && group.need > job.note.group_size;
    round.lacking += lack - std::min(lack, round.take(job, std::max(lack, outgrew ? job.size() / 2 : 0)));
  }
}

void share_out(Round& round) {
  set_targets(round);
  std::vector<std::pair<double, size_t>> filled;
  filled.reserve(round.groups.size());
  for (const Sized& group : round.groups)
    filled.emplace_back(1.0 * group.job->size() / group.target, filled.size());
  std::ranges::sort(filled);
  std::vector<Sized> order;
  order.reserve(filled.size());
  for (const auto& [share, index] : filled) order.push_back(round.groups[index]);
  const uint32_t wished = grow_for_speed(round, order);
  uint32_t owed = 0;
  for (const Sized& group : order) {
    const uint32_t size = group.job->size();
    owed += group.fair >= 2 * size ? group.fair - size : 0;
  }
  std::for_each(order.rbegin(), order.rend(),
                [&](const Sized& group) { shrink(round, group, owed, wished); });
}

void shed_workers(Round& round) {
  for (const Sized& group : round.groups) {
    JobEntry& job = *group.job;
    if (may_resize(round.state, job)) shed_slow(round, group);
    if (job.size() < std::max(job.progress.needed_members, 1U)) continue;
    for (Seat& seat : job.seats) {
      if (seat.worker->draining && !std::exchange(seat.leaving, true)) job.changed = true;
    }
  }
}

}  // namespace ringcheck::fleet
