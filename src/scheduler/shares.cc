#include "scheduler/shares.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <queue>

#include "report/words.h"
#include "scheduler/fit.h"

namespace ringcheck::fleet {
namespace {

// A job falls back in the line when it has been served for each of these.
constexpr int64_t kVeryShortMs = 20'000;
constexpr int64_t kShortMs = 80'000;
constexpr double kLeastLevelCostS = 0.001;

bool holds_up_a_drain(const JobEntry& job) {
  return std::ranges::any_of(job.members, [](const auto& member) { return member.worker->draining; }) ||
         std::ranges::any_of(job.holders, [](const auto& entry) { return entry.second.worker->draining; });
}

// Appends each user's first job, then each user's second, and so on.
void append_in_turn(const std::vector<JobEntry*>& jobs, bool newest_first, std::vector<JobEntry*>& line) {
  std::map<std::string_view, uint32_t> turns;
  std::map<std::pair<uint32_t, JobId>, JobEntry*> in_turn;
  for (JobEntry* job : jobs)
    in_turn.emplace(std::pair(turns[job->spec->user]++, newest_first ? ~job->id() : job->id()), job);
  for (const auto& [turn, job] : in_turn) line.push_back(job);
}

// Short jobs, and those that hold up a drain, go before long ones. Of the short, the newest go first, so that
// a late one need not sit out a sweep; of the long, the oldest. The oldest job of all is first unless it
// needs every worker, so that each job's turn comes.
std::vector<JobEntry*> line_up(const State& state, const std::vector<JobEntry*>& large) {
  std::vector<JobEntry*> short_jobs;
  std::vector<JobEntry*> long_jobs;
  for (JobEntry* job : large)
    (job->note.served_ms < kShortMs || holds_up_a_drain(*job) ? short_jobs : long_jobs).push_back(job);
  std::ranges::sort(short_jobs, {}, [](const JobEntry* job) {
    return std::pair(job->note.served_ms >= kVeryShortMs, ~job->id());
  });
  std::vector<JobEntry*> line;
  append_in_turn(short_jobs, true, line);
  append_in_turn(long_jobs, false, line);
  if (!large.empty() && workers_needed(state, *large.front()) < state.in_service) {
    const auto oldest = std::ranges::find(line, large.front());
    std::rotate(line.begin(), oldest, oldest + 1);
  }
  return line;
}

// The most workers that it can use.
uint32_t most(const JobEntry& job, uint32_t need) {
  if (need == 0 || job.spec->workers > 0) return need;
  return std::max(need,
                  job.progress.phase == MemberPhase::kTracing ? job.size() : job.progress.useful_members);
}

// A job that runs makes do with a little less than it needs, rather than stop. One that is set aside waits
// until it has room to grow, unless workers would be idle.
uint32_t grant(const JobEntry& job, uint32_t need, uint32_t left, bool idle) {
  const uint32_t least = job.spec->workers > 0 ? need
                         : job.members.empty() && !idle
                             ? need + need / 2
                             : std::min(need, std::max(need - need / 4, job.note.too_few + 1));
  return least <= left ? std::min(need, left) : 0;
}

// A group of one has no copy of its logs, so a second member goes before any third.
void divide_rest(std::vector<Share>& shares, uint32_t left) {
  std::priority_queue<std::tuple<bool, double, size_t>> claims;
  const auto claim = [&](size_t index) {
    const auto& [job, need, target] = shares[index];
    if (target >= most(*job, need)) return;
    claims.emplace(target == 1, std::sqrt(std::max(job->level_cost_s, kLeastLevelCostS)) / target, index);
  };
  for (size_t index = 0; index < shares.size(); ++index) claim(index);
  for (; left > 0 && !claims.empty(); --left) {
    const size_t index = std::get<size_t>(claims.top());
    claims.pop();
    ++shares[index].target;
    claim(index);
  }
}

}  // namespace

std::vector<Share> share_out(State& state, const std::vector<JobEntry*>& large) {
  std::vector<Share> shares;
  uint32_t left = state.in_service;
  uint64_t used = 0;  // How many workers the jobs so far could keep busy.
  for (JobEntry* job : line_up(state, large)) {
    const uint32_t need = workers_needed(state, *job);
    const uint32_t granted = job->too_large_ms ? 0 : grant(*job, need, left, used < state.in_service);
    if (job->too_large_ms || state.in_service == 0) {
      job->waiting = fmt::format("more than {} to be in service", counted(state.in_service, "worker"));
    } else if (granted == 0) {
      job->waiting = fmt::format("{}, behind {}", counted(need, "worker"), counted(shares.size(), "job"));
    } else {
      job->waiting = fmt::format("{} that other jobs are leaving", counted(need, "worker"));
    }
    left -= granted;
    used += most(*job, granted);
    shares.push_back({job, granted, granted});
  }
  divide_rest(shares, left);
  return shares;
}

}  // namespace ringcheck::fleet
