#include "scheduler/state.h"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>

#include "base/error.h"
#include "base/wire.h"
#include "report/result.h"
#include "scheduler/costs.h"
#include "scheduler/revoking.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kQuietMs = 2500;  // Over two of a worker's reports.
constexpr int64_t kSlowMs = 5000;  // How long a slow worker is avoided. It doubles each time, up to 32 times.
constexpr uint32_t kHeldUpCheaply = 4;
constexpr int64_t kSearchPerShrink = 10;
constexpr int64_t kChangeGapMsPerMember = 10;
constexpr int64_t kLeastLossWindowMs = 60'000;
constexpr int64_t kReserveLastsMs = 60'000;
constexpr uint32_t kWorkersPerReserve = 40;
constexpr size_t kLargestReserve = 8;
constexpr size_t kLongestNotedOutcomeBytes = 128 << 10;  // A note is one value in the store.

}  // namespace

std::vector<JobEntry*> WorkerEntry::jobs() const {
  std::vector<JobEntry*> all = guests;
  if (resident != nullptr) all.push_back(resident);
  return all;
}

MemberEntry* JobEntry::member_on(const WorkerEntry& worker) {
  const auto found = std::ranges::find(members, &worker, &MemberEntry::worker);
  return found == members.end() ? nullptr : &*found;
}

MemberEntry* JobEntry::member(MemberId id) {
  const auto found = std::ranges::find(members, id, &MemberEntry::id);
  return found == members.end() ? nullptr : &*found;
}

bool JobEntry::awaits_note() const {
  const bool shares_work = members.size() > 1 || only_describes();
  return (shares_work && saved_names < note.searched_by.size()) || saved_recoveries < note.recoveries;
}

// A search that has ended has closed one level more than its outcome counts.
Reach JobEntry::search_reach() const {
  if (found) return {found->states, found->depth};
  return {progress.states, std::max(progress.closed_levels, 1U) - 1};
}

Reach JobEntry::reach() const {
  if (note.whole.states == 0) return search_reach();
  return {std::max(note.whole.states, note.of_part ? 0 : search_reach().states), note.whole.depth};
}

uint32_t JobEntry::wish() const {
  return only_describes()    ? 1
         : spec->workers > 0 ? spec->workers
                             : std::max(note.peak_need, note.too_few + 1);
}

uint32_t JobEntry::need() const { return std::min(wish(), std::max(usable, 1U)); }

uint32_t JobEntry::size() const { return std::ranges::count_if(members, &MemberEntry::stays); }

bool JobEntry::is_steady() const {
  return is_in(MemberPhase::kSearching) && progress.term == term && recruits.empty();
}

bool JobEntry::is_in(MemberPhase reported) const {
  return !members.empty() && !changed() && progress_term == term && progress.phase == reported;
}

State::State(SchedulerHost& host, const SchedulerOptions& options, uint32_t token)
    : host(host),
      options(options),
      token(token),
      now_ms(host.now_ms()),
      started_ms(now_ms),
      regrouping_since_ms(now_ms),
      registered_ms(now_ms),
      regrouping_until_ms(now_ms + options.gather_ms) {}

JobEntry* State::find(JobId job) {
  const auto found = jobs.find(job);
  return found == jobs.end() ? nullptr : &found->second;
}

uint64_t State::next_number() {
  ensure(counter_ < UINT32_MAX, "a scheduler has run out of terms");
  return uint64_t{token} << 32 | ++counter_;
}

bool State::quiet(const WorkerEntry& worker) const { return now_ms - worker.reported_ms >= kQuietMs; }

bool State::silent(const WorkerEntry& worker) const { return now_ms - worker.heard_ms >= kQuietMs; }

void State::mark_slow(WorkerEntry& worker, uint32_t held_up) {
  if (!slow(worker)) {
    host.log(fmt::format("worker {} is slow", worker.name));
    if (now_ms - worker.slow_until_ms > kSlowMs << 5) worker.times_slow = 0;
    worker.slow_until_ms = now_ms + (kSlowMs << std::min(worker.times_slow++, 5U));
  }
  const int64_t shunned_ms = std::min(kSlowMs * (held_up / kHeldUpCheaply), kSlowMs << 5);
  worker.slow_until_ms = std::max(worker.slow_until_ms, now_ms + shunned_ms);
}

bool State::ready(const WorkerEntry& worker) const {
  return worker.in_service() && worker.link != 0 && !quiet(worker);
}

bool State::shrunk(const WorkerEntry& worker) const {
  return is_worth_raising(worker.memory_limit_bytes, worker.usual_memory_bytes) &&
         now_ms - worker.shrunk_ms < options.roster_expiry_ms;
}

bool State::bars(const JobEntry& job, const WorkerEntry& worker) const {
  const Strikes& strikes = job.note.strikes;
  return worker.memory_limit_bytes < strikes.least_memory_bytes() ||
         (job.has_untried && strikes.standing(Strike::kCharge, worker.name, now_ms) > 0) ||
         strikes.standing(Strike::kMachine, worker.name, now_ms) > 0;
}

bool State::excludes(const JobEntry& job, const WorkerEntry& worker) const {
  return !worker.sickness.empty() || bars(job, worker) ||
         job.note.strikes.standing(Strike::kCutOff, worker.name, now_ms) > 0;
}

bool State::suits(const JobEntry& job, const WorkerEntry& worker) const {
  return !excludes(job, worker) && !job.passed_over.contains(&worker);
}

// For as long as a large job would sit out its silence.
bool State::unheard(const WorkerEntry& worker) const {
  return worker.id == 0 && now_ms - worker.heard_ms < 5 * options.silence_ms;
}

size_t State::missing() const {
  return std::ranges::count_if(workers, [&](const auto& entry) {
    return !entry.second.present && (!entry.second.draining || unheard(entry.second));
  });
}

uint64_t State::lot_of(const WorkerEntry& worker) const {
  return losses.empty() ? 0 : XXH3_64bits_withSeed(worker.name.data(), worker.name.size(), recoveries_total);
}

int64_t State::elapsed_ms(const JobEntry& job) const {
  return job.note.elapsed_ms + (job.members.empty() ? 0 : now_ms - job.formed_ms);
}

int64_t State::move_ms(const JobEntry& job, uint32_t size) const {
  if (job.progress.is_unordered()) return options.regroup_ms + kChangeGapMsPerMember * job.size();
  const uint64_t few = std::max(std::min(size, job.size()), 1U);
  const uint64_t many = std::max({size, job.size(), 1U});
  // Waypoints move too, and are most of what a deep job has.
  const uint64_t all_bytes = job.progress.group_memory_bytes + job.progress.disk_bytes * job.size();
  const uint64_t bytes = all_bytes / many * std::max(few, many - few) / few;
  return options.regroup_ms + static_cast<int64_t>(bytes / options.moved_bytes_per_ms);
}

bool State::may_shrink(const JobEntry& job) const {
  const int64_t moves = job.progress.is_unordered() ? 1 : kSearchPerShrink;
  return now_ms - job.assigned_ms >= moves * move_ms(job, job.size());
}

double State::losses_per_worker_s(const JobEntry& job) const {
  const auto served_s = static_cast<double>(std::max(job.note.served_ms, kBeatMs)) / 1000;
  const double own = job.note.recoveries < 2 ? 0 : job.note.recoveries / served_s;
  if (losses.empty()) return own;
  const auto window_s = static_cast<double>(now_ms - losses.front().at_ms + kLeastLossWindowMs) / 1000;
  return std::max(own, static_cast<double>(losses.size()) / window_s / std::max(present, 1U));
}

uint32_t State::reserve() const {
  const auto is_recent = [&](int64_t at_ms) { return now_ms - at_ms < kReserveLastsMs; };
  return std::min<uint32_t>(std::ranges::count_if(small_ends_ms, is_recent), in_service / kWorkersPerReserve);
}

void State::order(WorkerEntry& worker, const ToWorker& message) {
  if (worker.link == 0) return;
  ++worker.orders_sent;
  if (!std::holds_alternative<Assign>(message)) worker.last_stop = worker.orders_sent;
  host.send(worker.link, message);
}

void State::add_job(JobSpec spec) {
  JobEntry& job = jobs[spec.id];
  job.note.identity = identity_of(spec);
  job.note.attempt = spec.attempt;
  last_job = std::max(last_job, spec.id);
  job.arrived_ms = job.waits_since_ms = host.now_ms();
  job.spec = std::make_shared<const JobSpec>(std::move(spec));
  urgent = true;
}

void State::enter(JobEntry& job, Phase phase) const {
  if (job.phase == phase) return;
  if (!may_follow(job.phase, phase))
    die(fmt::format("job {} is {}, and cannot be {} next", job.id(), name_of(job.phase), name_of(phase)));
  job.phase = phase;
  job.entered_ms = now_ms;
}

MemberEntry& State::add_member(JobEntry& job, WorkerEntry& worker, const std::optional<TaskReport>& running) {
  worker.guests.push_back(&job);
  if (job.members.empty()) {
    job.formed_ms = now_ms;
    job.gathering_ms.reset();
    const bool describes = running ? running->describes : job.found.has_value();
    enter(job, describes        ? Phase::kDescribing
               : job.found      ? Phase::kConcluding
               : job.note.large ? Phase::kOutgrown
                                : Phase::kTrial);
  }
  const bool recruited = std::erase(job.recruits, &worker) > 0;
  job.members.push_back({.worker = &worker,
                         .id = recruited ? std::exchange(worker.recruit, {}).member
                               : running ? running->member
                                         : next_number(),
                         .started = recruited || running,
                         .compiled_ms = now_ms,
                         .report = running.value_or(TaskReport{})});
  job.mark_changed();
  remove_holder(job, worker);
  return job.members.back();
}

void State::settle(JobEntry& job, WorkerEntry& worker) {
  ensure(worker.resident == nullptr, "a worker serves one large job");
  MemberEntry* guest = job.member_on(worker);
  MemberEntry& member = guest != nullptr ? *guest : add_member(job, worker);
  member.guest = member.leaving = false;
  std::erase(worker.guests, &job);
  worker.resident = &job;
  if (job.phase != Phase::kConcluding) enter(job, Phase::kRunning);
  job.mark_changed();
}

void State::recruit(JobEntry& job, WorkerEntry& worker) {
  worker.recruit = {&job, next_number()};
  job.recruits.push_back(&worker);
  job.recruited_ms = now_ms;
  order(worker, Start{.job = job.spec, .member = worker.recruit.member, .recruit = true});
}

void State::dismiss_recruit(WorkerEntry& worker) {
  if (JobEntry* job = std::exchange(worker.recruit, {}).job) {
    std::erase(job->recruits, &worker);
    forget(*job, worker);
  }
}

void State::dismiss_recruits(JobEntry& job) {
  while (!job.recruits.empty()) dismiss_recruit(*job.recruits.back());
}

void State::admit(JobEntry& job) {
  if (job.note.admitted != 0) return;
  job.note.admitted = admissions[job.spec->user] = next_number();
  line_moved_ms = now_ms;
  job.note.turn_ms = 2 * elapsed_ms(job);
}

void State::remove_member(JobEntry& job, WorkerEntry& worker) {
  if (job.members.size() == 1) {
    job.note.elapsed_ms = elapsed_ms(job);
    job.note.has_group = false;
    enter(job, Phase::kQueued);
    dismiss_recruits(job);
    unsaved.insert({Record::kNote, job.id()});
  }
  if (worker.present) add_holder(job, worker);
  std::erase_if(job.members, [&](const MemberEntry& member) { return member.worker == &worker; });
  std::erase(worker.guests, &job);
  if (worker.resident == &job) worker.resident = nullptr;
  if (job.phase == Phase::kRunning && !job.has_own_workers()) enter(job, Phase::kOutgrown);
  order(worker, Stop{job.id()});
  job.mark_changed();
  urgent = true;
}

void State::remove_members(JobEntry& job) {
  while (!job.members.empty()) remove_member(job, *job.members.back().worker);
}

void State::keep_only_leader(JobEntry& job) {
  dismiss_recruits(job);
  for (const MemberEntry& member : std::vector(job.members)) {
    if (member.id != job.leader) remove_member(job, *member.worker);
  }
  if (MemberEntry& leader = job.members.front(); !std::exchange(leader.guest, true)) {
    leader.worker->resident = nullptr;
    leader.worker->guests.push_back(&job);
  }
  enter(job, Phase::kDescribing);
  job.mark_changed();
}

void State::restart_members(JobEntry& job) {
  if (job.members.empty()) return;
  for (MemberEntry& member : job.members)
    member = {.worker = member.worker, .id = next_number(), .guest = member.guest, .compiled_ms = now_ms};
  // Guests go on at least until the next share-out.
  enter(job, !job.note.large ? Phase::kTrial : job.has_own_workers() ? Phase::kRunning : Phase::kBorrowing);
  job.change = GroupChange::kPlanned;
}

void State::add_holder(JobEntry& job, WorkerEntry& worker, std::optional<TaskReport> running) {
  job.holders[worker.name] = {&worker, std::move(running)};
  urgent |= worker.holds.insert(job.id()).second;
}

void State::remove_holder(JobEntry& job, WorkerEntry& worker) {
  job.holders.erase(worker.name);
  worker.holds.erase(job.id());
}

void State::forget(JobEntry& job, WorkerEntry& worker) {
  order(worker, Forget{job.id()});
  remove_holder(job, worker);
}

void State::clear_logs(JobEntry& job, WorkerEntry& worker) {
  forget(job, worker);
  if (!worker.draining) return;
  add_holder(job, worker);
  job.holders.at(worker.name).cleared = true;
}

void State::forget_holders(JobEntry& job) {
  while (!job.holders.empty()) forget(job, *job.holders.begin()->second.worker);
}

std::shared_ptr<Group> State::next_group(JobEntry& job, double losses) {
  if (std::ranges::all_of(job.members, &MemberEntry::leaving)) {
    for (MemberEntry& member : job.members) member.leaving = false;
  }
  if (const MemberEntry* leader = job.member(job.leader); leader == nullptr || leader->leaving) {
    job.leader = std::ranges::find(job.members, false, &MemberEntry::leaving)->id;
  }
  job.term = next_number();
  job.assigned_ms = now_ms;
  job.suspicion_ms.reset();

  auto group = std::make_shared<Group>();
  Assignment& assignment = group->assignment = {.term = job.term, .leader = job.leader};
  assignment.suspend = job.phase == Phase::kSuspending;
  assignment.last_try = job.retried_room_bytes > 0;
  // Other numbers share the states out otherwise, which may suit where luck was needed.
  const Fit& fit = job.note.fit;
  assignment.fitted_partitions = job.retries % 2 == 0 ? fit.partitions : fit.members * (job.retries / 2 + 1);
  assignment.walk = job.note.walk;
  assignment.losses_per_worker_s = job.told_losses = losses;
  group->trial = !job.is_large();
  group->recoveries = job.note.recoveries;
  group->elapsed_ms = elapsed_ms(job);
  for (const MemberEntry& member : job.members) {
    (member.leaving ? assignment.leaving : assignment.members).push_back(member.id);
    group->peers.push_back(member.peer());
    add_name(job.note, member.worker->identity());
  }
  job.peak_workers = std::max<uint32_t>(job.peak_workers, assignment.members.size());
  job.note.group_size = job.members.size();
  job.note.has_group = true;
  if (job.is_large() || job.spec->time.max_ms > 0) unsaved.insert({Record::kNote, job.id()});
  if (!job.is_large()) return group;
  host.log(fmt::format("job {}: {} members, {} leaving, at {} states and {:.2f} s a level, led by {}",
                       job.id(), assignment.members.size(), assignment.leaving.size(), job.progress.states,
                       job.progress.level_work_s, job.member(job.leader)->worker->name));
  return group;
}

// New members compile while the note is written.
void State::publish(JobEntry& job) {
  const double losses = losses_per_worker_s(job);
  if (job.is_steady() && (losses > 2 * job.told_losses || job.told_losses > 2 * losses)) job.mark_changed();
  if (std::exchange(job.change, GroupChange::kNone) != GroupChange::kNone)
    job.unsent = job.members.empty() ? nullptr : next_group(job, losses);
  if (job.unsent == nullptr) return;
  const bool waits = job.awaits_note();
  job.unsent->names_digest = saved_names_digest(job);
  for (MemberEntry& member : job.members) {
    if (!member.started) {
      Start start{job.spec, member.id, job.only_describes() ? job.found : std::nullopt};
      if (start.found && start.found->cause == Cause::kNoRoom && !start.found->violation)
        start.walk = job.note.walk;
      order(*member.worker, start);
      member.started = true;
    }
    if (!waits) order(*member.worker, Assign{job.id(), job.unsent, member.guest});
  }
  if (waits) awaited_notes.insert(job.id());
  if (!waits) job.unsent.reset();
}

void State::note_finding(JobEntry& job, const std::string& finding, Fit fit) {
  if (finding.empty() || std::exchange(job.note.finding, finding) == finding) return;
  job.note.fit = fit;
  unsaved.insert({Record::kNote, job.id()});
  notes_are_urgent = true;
}

// A hunt's seeds close too often to save each time, so they wait for the next note.
void State::note_walk(JobEntry& job, const MemberStatus& status) {
  if (status.by == SearchBy::kRuns) {
    if (!status.walk.empty() && status.closed_levels > job.note.best_levels) job.note.walk = status.walk;
  } else if (status.walk.size() > job.note.walk.size()) {
    job.note.walk = status.walk;
    unsaved.insert({Record::kNote, job.id()});
  }
}

void State::note_outcome(JobEntry& job, std::optional<SearchOutcome> outcome) {
  const std::string bytes = outcome ? wire::encode(*outcome) : "";
  job.note.found.clear();
  if (bytes.size() <= kLongestNotedOutcomeBytes) job.note.found.assign(bytes.begin(), bytes.end());
  notes_are_urgent |= outcome && outcome->violation;
  job.found = std::move(outcome);
  unsaved.insert({Record::kNote, job.id()});
}

void State::end(JobEntry& job, JobResult result) {
  if (job.result) return;
  result.searched_by.assign(job.note.searched_by.begin(), job.note.searched_by.end());
  result.attempt = job.note.attempt;
  result.elapsed_ms = job.note.spent_ms;
  result.cost = cost_of(job.note);
  job.result = std::move(result);
  if (!job.note.large) small_ends_ms.push_back(now_ms);
  if (small_ends_ms.size() > kLargestReserve) small_ends_ms.pop_front();
  unsaved.insert({Record::kResult, job.id(), unsaved_results[job.spec->user]++});
  remove_members(job);
  enter(job, Phase::kSaving);
}

void State::give_up(JobEntry& job, const std::string& reason, Cause cause) {
  if (job.result) return;
  host.log(fmt::format("job {} is incomplete: {}", job.id(), reason));
  const std::string& finding = job.note.finding;
  const Reach reach = job.reach();
  Stopped stopped{.reason = finding.empty() ? reason : fmt::format("{} ({})", reason, finding),
                  .states = reach.states,
                  .depth = reach.depth,
                  .seconds = static_cast<double>(elapsed_ms(job)) / 1000,
                  .workers = job.peak_workers,
                  .recoveries = job.note.recoveries,
                  .cause = cause,
                  .in_proof = job.note.name == "proof"};
  for (const LevelSample& level : job.levels) {
    if (job.note.whole.states == 0 && level.depth <= reach.depth)
      stopped.level_samples.emplace_back(level.depth, level.width);
  }
  if (job.found && !finding.empty()) stopped.unreplayed = job.found->violation;
  Result result = make_result_without_compiling(job.spec->variant, stopped);
  end(job, {std::move(result.json), std::move(result.trace), result.gist});
}

}  // namespace ringcheck::fleet
