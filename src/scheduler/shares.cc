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
constexpr int64_t kNewMs = 4000;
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

// The oldest job, so that each job's turn comes. But it does not stop one that has more to lose.
JobEntry* foremost(const State& state, const std::vector<JobEntry*>& large) {
  JobEntry* oldest = large.front();
  JobEntry* most_served = std::ranges::max(
      large, {}, [](const JobEntry* job) { return job->members.empty() ? 0 : job->note.served_ms; });
  const bool both_fit =
      workers_needed(state, *oldest) + workers_needed(state, *most_served) <= state.in_service;
  return both_fit || most_served->note.served_ms <= oldest->note.served_ms ? oldest : most_served;
}

// Short jobs, and those that hold up a drain, go before long ones. Of the short, the newest go first, so that
// a late one need not sit out a sweep. Of the long, those with the most service do, so that the jobs that are
// set aside are those with the smallest logs. The foremost job is first unless it needs every worker.
std::vector<JobEntry*> line_up(const State& state, const std::vector<JobEntry*>& large) {
  std::vector<JobEntry*> short_jobs;
  std::vector<JobEntry*> long_jobs;
  for (JobEntry* job : large)
    (job->note.served_ms < kShortMs || holds_up_a_drain(*job) ? short_jobs : long_jobs).push_back(job);
  std::ranges::sort(short_jobs, {}, [](const JobEntry* job) {
    return std::pair(job->note.served_ms >= kVeryShortMs, ~job->id());
  });
  std::ranges::sort(long_jobs, {},
                    [](const JobEntry* job) { return std::pair(-job->note.served_ms, job->id()); });
  std::vector<JobEntry*> line;
  append_in_turn(short_jobs, true, line);
  append_in_turn(long_jobs, false, line);
  if (!large.empty() && workers_needed(state, *foremost(state, large)) < state.in_service) {
    const auto first = std::ranges::find(line, foremost(state, large));
    std::rotate(line.begin(), first, first + 1);
  }
  return line;
}

// The most workers that it can use. While other jobs are still on trial, a new one leaves them their part.
uint32_t most_useful(const State& state, const JobEntry& job, uint32_t need, bool trials) {
  if (need == 0 || job.spec->workers > 0 || (trials && state.elapsed_ms(job) < kNewMs)) return need;
  return std::max(need,
                  job.progress.phase == MemberPhase::kTracing ? job.size() : job.progress.useful_members);
}

// A job that runs makes do with a little less than it needs, rather than stop. A long job that is set aside
// goes on only when it is likely to stay: when `growth` is left for the jobs ahead, and some for itself.
// There is no `growth` if workers would be idle.
uint32_t grant(const JobEntry& job, uint32_t need, uint32_t left, std::optional<uint32_t> growth) {
  uint32_t least =
      job.spec->workers > 0 ? need : std::min(need, std::max(need - need / 4, job.note.too_few + 1));
  if (growth && job.members.empty() && job.note.served_ms >= kShortMs) least = need + need / 2 + *growth;
  return least <= left ? std::min(need, left) : 0;
}

// A group of one has no copy of its logs, so a second member goes before any third.
void divide_rest(std::vector<Share>& shares, uint32_t left) {
  std::priority_queue<std::tuple<bool, double, size_t>> claims;
  const auto claim = [&](size_t index) {
    const auto& [job, need, most, target] = shares[index];
    if (target >= most) return;
    claims.emplace(target == 1, std::sqrt(std::max(job->note.level_cost_s, kLeastLevelCostS)) / target,
                   index);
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
  uint32_t grown = 0;  // How many they have beyond one each. A job that has grown is likely to grow more.
  uint64_t used = 0;   // How many workers the jobs so far could keep busy.
  for (JobEntry* job : line_up(state, large)) {
    const uint32_t need = workers_needed(state, *job);
    const uint32_t granted =
        job->too_large_ms
            ? 0
            : grant(*job, need, left, used < state.in_service ? std::nullopt : std::optional(grown / 2));
    if (job->too_large_ms || state.in_service == 0) {
      job->waiting = fmt::format("more than {} to be in service", counted(state.in_service, "worker"));
    } else if (granted == 0) {
      job->waiting = fmt::format("{}, behind {}", counted(need, "worker"), counted(shares.size(), "job"));
    } else {
      job->waiting = fmt::format("{} that other jobs are leaving", counted(need, "worker"));
    }
    left -= granted;
    shares.push_back(
        {job, granted, most_useful(state, *job, granted, state.jobs.size() > large.size()), granted});
    used += shares.back().most;
    if (granted > 1 && job->spec->workers == 0) grown += granted - 1;
  }
  divide_rest(shares, left);
  return shares;
}

}  // namespace ringcheck::fleet
