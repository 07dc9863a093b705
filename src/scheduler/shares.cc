#include "scheduler/shares.h"

#include <fmt/core.h>

#include <algorithm>
#include <cmath>
#include <queue>

#include "report/words.h"
#include "scheduler/drains.h"
#include "scheduler/work_ahead.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kNewMs = 4000;
constexpr int64_t kNewCellsMs = 15'000;  // By then the jobs that came with it have begun their proofs.
constexpr int64_t kSettledMs = 20'000;
constexpr double kLevelWeight = 200;
constexpr double kLevelDrag = 2;  // A group that goes by levels keeps about half of its members' speed.
constexpr double kLead = 2;       // Times what a job would take on all the workers that it can use.
constexpr double kUnknownWeight = 0.5;
constexpr double kCheapestStateS = 2e-6;
constexpr double kLikelyStateS = 7e-6;
constexpr double kDearStateS = 10e-6;  // A member then takes five minutes to fill.
constexpr double kReportedS = 5;       // For each member.
constexpr double kLargeGroup = 200;    // Each lap's end stops a larger one for long.
constexpr double kLongLevelS = 2;
constexpr double kWaitingShare = 0.2;
constexpr uint32_t kWorkersPerBorrower = 8;
constexpr int64_t kAssuredLoanMs = 20'000;
constexpr int64_t kLeastStallMs = 60'000;
constexpr int64_t kFirstTurnMs = 1'800'000;

// Each user's first job, then each user's second, and so on. `turns` are those that users have had already.
std::vector<JobEntry*> in_turn(const std::vector<JobEntry*>& jobs,
                               std::map<std::string_view, uint32_t> turns) {
  std::multimap<uint32_t, JobEntry*> by_turn;
  for (JobEntry* job : jobs) by_turn.emplace(turns[job->spec->user]++, job);
  std::vector<JobEntry*> ordered;
  for (const auto& [turn, job] : by_turn) ordered.push_back(job);
  return ordered;
}

// Unless its end is in sight, or its checkpoint might not be kept.
bool has_had_its_turn(const State& state, const JobEntry& job) {
  const int64_t elapsed_ms = state.elapsed_ms(job);
  if (elapsed_ms < std::max(job.note.turn_ms, kFirstTurnMs)) return false;
  const double ahead_ms = 1000 * work_ahead_s(job) / std::max(job.size(), 1U);
  const bool ends_soon = job.found || !job.note.finding.empty() ||
                         (ahead_ms > 0 && ahead_ms < 2 * static_cast<double>(elapsed_ms));
  const auto lacks_disk = [](const MemberEntry& member) { return member.worker->disk_fill() > 0.5; };
  return !ends_soon && job.note.admitted != 1 && std::ranges::none_of(job.members, lacks_disk);
}

std::vector<JobEntry*> line_up(State& state, const std::vector<JobEntry*>& large) {
  std::vector<JobEntry*> line;
  std::vector<JobEntry*> others;
  std::map<std::string_view, uint32_t> admitted;
  std::set<std::string_view> served;
  const bool some_starve = std::ranges::any_of(large, [&](const JobEntry* job) {
    return !job->runs() && state.now_ms - job->waits_since_ms > kFirstTurnMs;
  });
  for (JobEntry* job : large) {
    if (job->runs()) job->waits_since_ms = state.now_ms;
    if (job->runs() && some_starve && has_had_its_turn(state, *job)) {
      job->note.admitted = 0;
    } else if (job->runs()) {
      state.admit(*job);
      served.insert(job->spec->user);
    }
    (job->note.admitted > 0 ? line : others).push_back(job);
    admitted[job->spec->user] += job->note.admitted > 0 ? 1 : 0;
  }
  // Jobs that could not be saved share the first place. The one with the most to lose goes on.
  std::ranges::sort(line, {}, [](const JobEntry* job) {
    return std::tuple(job->note.admitted, job->note.admitted == 1 ? -work_done_s(*job) : 0, job->id());
  });
  if (others.empty()) state.admissions.clear();
  // Users take turns. Beyond that the longest go first, but pass only those that came less than their own
  // length before them, and only for their first turn.
  std::ranges::sort(others, {}, [&](const JobEntry* job) {
    const double lead_s = state.elapsed_ms(*job) < kFirstTurnMs ? work_ahead_s(*job) : 0;
    return std::tuple(state.admissions[job->spec->user],
                      static_cast<double>(job->waits_since_ms) / 1000 - lead_s, job->id());
  });
  others = in_turn(others, admitted);
  // A user with no job in the line goes before the waiting job of a user who has one running.
  const auto waits = std::ranges::find_if_not(line, &JobEntry::runs);
  if (waits != line.end() && served.contains((*waits)->spec->user) && !others.empty() &&
      admitted[others.front()->spec->user] == 0) {
    others.front()->note.admitted = (*waits)->note.admitted - 1;
    line.insert(waits, others.front());
    others.erase(others.begin());
  }
  line.insert(line.end(), others.begin(), others.end());
  auto front = line.begin();
  for (auto job = line.begin(); job != line.end(); ++job) {
    if (holds_up_a_drain(**job)) std::rotate(front++, job, job + 1);
  }
  return line;
}

// The leader's figure is of its present lap, whose first states are dear. The members' reports come late.
double weight_of_cells(const JobEntry& job) {
  const MemberStatus& progress = job.progress;
  const double done_s = work_done_s(job);
  const double state_s = progress.state_s == 0 ? kLikelyStateS
                         : done_s < kReportedS * job.size()
                             ? progress.state_s
                             : done_s / static_cast<double>(progress.states + 1);
  return std::pow(std::clamp(state_s, kCheapestStateS, kDearStateS), -2);
}

// Newcomers to a search by levels wait until its level ends, while a proof by cells could use them at once.
// So they may waste only a part of what it has done.
uint32_t most_beside_cells(const JobEntry& job) {
  const MemberStatus& progress = job.progress;
  if (progress.is_unordered() || job.size() == 0) return UINT32_MAX;
  const double level_share =
      static_cast<double>(progress.width + 1) / static_cast<double>(progress.states + 1);
  if (level_share * work_done_s(job) / job.size() < kLongLevelS) return UINT32_MAX;
  const double growth = job.is_steady() ? std::min<double>(kWaitingShare / level_share, job.usable) : 0;
  return static_cast<uint32_t>(std::ceil(job.size() * (1 + growth)));
}

// The most workers that it can use. While other jobs are still on trial, a new one leaves them their part.
uint32_t most_useful(const State& state, const JobEntry& job, bool trials, double all_weights) {
  if (job.spec->workers > 0) return 0;
  // Spare workers come and go, and a job that keeps being set back would do nothing but move.
  if (job.progress.phase == MemberPhase::kTracing || job.phase == Phase::kConcluding ||
      (job.keeps_falling_back() && state.now_ms - job.setback_ms < kSettledMs))
    return job.size();
  // A few too many cost little, while a later move to add only those few would never pay.
  const uint32_t useful = job.progress.useful_members;
  uint32_t most = useful + useful / 2 >= state.in_service ? job.usable : std::min(useful, job.usable);
  // However dear a level is, each of its states has one member.
  if (!job.progress.is_unordered())
    most = std::min<uint64_t>(most, std::max<uint64_t>(job.progress.width, 1));
  const int64_t age_ms = state.now_ms - job.arrived_ms;
  if (job.goes_by_cells() && age_ms < kNewCellsMs)
    return static_cast<uint32_t>(
        std::min<double>(most, state.in_service * weight_of_cells(job) / all_weights));
  if (!trials || age_ms > kNewMs) return most;
  return std::min<uint32_t>(most, state.in_service / state.jobs.size());
}

// A job makes do with a little less than it needs. Past that it grows at the cost of those behind it, or is
// set aside itself, while it has overflowed little and its disks can still take a checkpoint.
uint32_t grant_to_running(const JobEntry& job, uint32_t need, uint32_t left) {
  const uint32_t size = job.size() + job.recruits.size();
  const uint32_t least =
      job.spec->workers > 0 ? need : std::min(need, std::max(need - need / 4, job.note.too_few + 1));
  if (least <= left) return std::min({need, left, size < least ? need : size});
  // With no room for a checkpoint either, it waits where it is for as long as no earlier job needs its
  // workers.
  return job.progress.phase == MemberPhase::kNeedsRoom && size <= left ? size : 0;
}

// A borrower slows the whole of the smallest group. So the larger that is, in itself and as a share of the
// fleet, the longer the line is given to move by itself.
bool line_is_stalled(const State& state, const std::vector<Allotment>& shares) {
  const int64_t fleet = std::max<int64_t>(state.in_service, 1);
  int64_t smallest = fleet;
  for (const Allotment& share : shares) {
    if (share.target > 0) smallest = std::min<int64_t>(smallest, share.target);
  }
  const int64_t patience_ms =
      std::clamp(kLeastStallMs * smallest * smallest / fleet, kLeastStallMs, kFirstTurnMs);
  return state.now_ms - std::max(state.line_moved_ms, state.started_ms) > patience_ms;
}

// The newest short jobs that have no workers borrow a core, with users taking turns. So does the oldest that
// they have kept from having any, if the line has stalled.
void choose_borrowers(const State& state, std::vector<Allotment>& shares) {
  std::vector<JobEntry*> jobs;
  const JobEntry* passed_over = nullptr;
  const bool is_stalled = line_is_stalled(state, shares);
  for (const Allotment& share : shares) {
    JobEntry& job = *share.job;
    const bool fits = 2 * job.note.peak_bytes <= state.memory_bytes &&
                      (!job.members.empty() || job.need() == 1 || job.spec->workers > 0) &&
                      !job.is_in(MemberPhase::kNeedsRoom);
    if (share.need > 0 || job.runs() || !fits) continue;
    const int64_t age_ms = state.now_ms - job.arrived_ms;
    if (job.note.served_ms < kShortMs && age_ms < 3 * kShortMs) jobs.push_back(&job);
    if (is_stalled && job.note.served_ms < kAssuredLoanMs && age_ms > 2 * kAssuredLoanMs &&
        (passed_over == nullptr || job.id() < passed_over->id()))
      passed_over = &job;
  }
  std::ranges::sort(jobs, std::greater(), &JobEntry::id);
  jobs = in_turn(jobs, {});
  // Stopping and starting are dear, so one that borrows already may fall twice as far back.
  const size_t places = 1 + state.in_service / kWorkersPerBorrower;
  std::set<const JobEntry*> chosen = {passed_over};
  for (size_t rank = 0; rank < jobs.size(); ++rank) {
    if (rank < (jobs[rank]->phase == Phase::kBorrowing ? 2 * places : places)) chosen.insert(jobs[rank]);
  }
  for (Allotment& share : shares) share.borrows = chosen.contains(share.job);
}

// For each share. Where nothing shows the work ahead, costly levels are the best sign of it, or else the work
// so far. But those signs only rank such jobs among themselves. On average they count as half as large as the
// others at least, or they would never show their size on the few workers that are left to them.
std::vector<double> work_of(const std::vector<Allotment>& shares) {
  std::vector<double> work_s;
  std::vector<size_t> unknown;
  double known_s = 0;
  double unknown_s = 0;
  double known = 0;
  for (const Allotment& share : shares) {
    const JobEntry& job = *share.job;
    const double ahead_s = work_ahead_s(job);
    const double sign_s = kLevelWeight * std::sqrt(job.progress.level_work_s);
    work_s.push_back(job.progress.is_unordered() ? (ahead_s > 0 ? ahead_s : work_done_s(job)) + sign_s
                                                 : ahead_s * kLevelDrag + sign_s);
    if (share.need == 0) continue;
    if (ahead_s > 0) {
      known_s += work_s.back();
      ++known;
    } else {
      unknown_s += work_s.back();
      unknown.push_back(work_s.size() - 1);
    }
  }
  if (known == 0 || unknown_s == 0) return work_s;
  const double scale = kUnknownWeight * known_s / known / (unknown_s / static_cast<double>(unknown.size()));
  for (const size_t index : unknown) work_s[index] *= std::max(scale, 1.0);
  return work_s;
}

// Their work only sets the proofs by cells, as a whole, against the other jobs.
std::vector<double> weights_of(const std::vector<Allotment>& shares) {
  std::vector<double> weights = work_of(shares);
  std::vector<size_t> cells;
  double logs = 0;
  double sum = 0;
  for (size_t index = 0; index < shares.size(); ++index) {
    const JobEntry& job = *shares[index].job;
    if (shares[index].need == 0 || !job.goes_by_cells()) continue;
    cells.push_back(index);
    logs += std::log(weights[index] + 1);
    sum += weights[index] = weight_of_cells(job);
  }
  const auto count = static_cast<double>(cells.size());
  for (const size_t index : cells) weights[index] *= std::exp(logs / count) * count / sum;
  return weights;
}

// Each spare worker goes to the job that would end last, but first to those that make do. A job that can use
// few workers cannot catch up, so it gets a lead, and the night ends with those that can use any number.
void divide_rest(std::vector<Allotment>& shares, uint32_t left) {
  const std::vector<double> weights = weights_of(shares);
  std::priority_queue<std::tuple<bool, double, size_t>> claims;
  const auto claim = [&](size_t index) {
    const Allotment& share = shares[index];
    if (share.target >= share.most) return;
    const double lead = kLead / std::max(share.job->progress.useful_members, 1U);
    const double damping =
        share.job->goes_by_cells() ? std::pow(std::min(kLargeGroup / share.target, 1.0), 2) : 1;
    claims.emplace(share.target < share.job->need(), weights[index] * (damping / share.target + lead), index);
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

std::vector<Allotment> share_out(State& state, const std::vector<JobEntry*>& large) {
  std::vector<Allotment> shares;
  uint32_t left = state.in_service;
  uint32_t promised = 0;  // Those of them that the jobs so far may soon want, or cannot cheaply give up.
  uint64_t usable = 0;    // How many workers those jobs could keep busy.
  bool blocked = false;
  double all_weights = 0;  // As if each open job were to be a proof by cells.
  for (const auto& [id, job] : state.jobs) all_weights += weight_of_cells(job);
  const bool has_cells = std::ranges::any_of(large, &JobEntry::goes_by_cells);
  for (JobEntry* job : line_up(state, large)) {
    const uint32_t need = job->need();
    uint32_t granted = 0;
    if (job->runs()) {
      granted = grant_to_running(*job, need, left);
    } else {
      if (need + promised <= left && !(blocked && usable >= state.in_service)) granted = need;
      blocked |= granted == 0;
    }
    if (state.in_service == 0) {
      job->waiting = "a worker to be in service";
    } else if (granted == 0) {
      job->waiting = fmt::format("{}, behind {}", counted(need, "worker"), counted(shares.size(), "job"));
    } else {
      job->waiting = fmt::format("{} that other jobs are leaving", counted(need, "worker"));
    }
    uint32_t most =
        granted == 0
            ? 0
            : std::max(need, most_useful(state, *job, state.jobs.size() > large.size(), all_weights));
    if (has_cells && granted > 0) most = std::max(need, std::min(most, most_beside_cells(*job)));
    const uint32_t kept = job->goes_by_cells() || state.may_shrink(*job) ? 0 : job->size();
    promised += std::min(std::max(need + need / 2, kept), most) - granted;
    left -= granted;
    usable += most;
    shares.push_back({job, granted, most, granted});
  }
  state.foremost = shares.empty() ? 0 : shares.front().job->id();
  divide_rest(shares, left - std::min(left, state.reserve()));
  choose_borrowers(state, shares);
  return shares;
}

}  // namespace ringcheck::fleet
