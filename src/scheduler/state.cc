#include "scheduler/state.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "report/result.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kQuietMs = 2500;  // Over two of a worker's reports.
constexpr int64_t kShunMs = 30'000;
constexpr int64_t kLossWindowMs = 600'000;
constexpr size_t kPeakNeedsKept = 64;

}  // namespace

std::vector<JobEntry*> WorkerEntry::jobs() const {
  std::vector<JobEntry*> all = trials;
  if (resident != nullptr) all.push_back(resident);
  return all;
}

Seat* JobEntry::seat_of(const WorkerEntry& worker) {
  const auto found = std::ranges::find(seats, &worker, &Seat::worker);
  return found == seats.end() ? nullptr : &*found;
}

Seat* JobEntry::seat_of(MemberId member) {
  const auto found = std::ranges::find(seats, member, &Seat::member);
  return found == seats.end() ? nullptr : &*found;
}

uint32_t JobEntry::size() const {
  return std::ranges::count_if(seats, [](const Seat& s) { return !s.leaving && !s.worker->draining; });
}

State::State(SchedulerHost& host, const SchedulerOptions& options, uint32_t token)
    : host(host),
      options(options),
      token(token),
      now_ms(host.now_ms()),
      registered_ms(now_ms),
      turn_ms(now_ms),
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

bool State::ready(const WorkerEntry& worker) const {
  return worker.present && worker.link != 0 && !worker.draining && !quiet(worker);
}

bool State::shuns(const JobEntry& job, const WorkerEntry& worker) const {
  const auto found = job.shunned.find(worker.name);
  return found != job.shunned.end() && now_ms < found->second.until_ms;
}

void State::shun(JobEntry& job, const WorkerEntry& worker) const {
  Shun& shun = job.shunned[worker.name];
  shun.until_ms = now_ms + (kShunMs << std::min(shun.times++, 5U));
}

int64_t State::elapsed_ms(const JobEntry& job) const {
  return job.note.elapsed_ms + (job.seats.empty() ? 0 : now_ms - job.formed_ms);
}

void State::order(WorkerEntry& worker, const ToWorker& message) {
  if (worker.link == 0) return;
  ++worker.orders_sent;
  if (!std::holds_alternative<Assign>(message)) worker.last_stop = worker.orders_sent;
  host.send(worker.link, message);
}

void State::seat(JobEntry& job, WorkerEntry& worker, const std::optional<RunReport>& running) {
  if (job.trial) {
    worker.trials.push_back(&job);
  } else {
    ensure(worker.resident == nullptr, "a worker serves one large job");
    worker.resident = &job;
  }
  if (job.seats.empty()) job.formed_ms = now_ms;
  job.seats.push_back({.worker = &worker,
                       .member = running ? running->member : next_number(),
                       .started = running.has_value(),
                       .compiled_ms = now_ms,
                       .run = running.value_or(RunReport{})});
  job.changed = true;
  job.inherited = false;
  remove_holder(job, worker);
}

void State::unseat(JobEntry& job, WorkerEntry& worker) {
  if (job.seats.size() == 1) {
    job.note.elapsed_ms = elapsed_ms(job);
    job.stalled_ms.reset();
  }
  std::erase_if(job.seats, [&](const Seat& seat) { return seat.worker == &worker; });
  std::erase(worker.trials, &job);
  if (worker.resident == &job) worker.resident = nullptr;
  order(worker, Stop{job.id()});
  if (worker.present) add_holder(job, worker);
  job.changed = true;
  urgent = true;
}

void State::add_holder(JobEntry& job, WorkerEntry& worker, std::optional<RunReport> run) {
  if (job.holders.empty()) job.gathering_ms = now_ms;
  job.holders[worker.name] = {&worker, std::move(run)};
  urgent |= worker.holds.insert(job.id()).second;
}

void State::remove_holder(JobEntry& job, WorkerEntry& worker) {
  job.holders.erase(worker.name);
  worker.holds.erase(job.id());
}

void State::forget_holders(JobEntry& job) {
  while (!job.holders.empty()) {
    WorkerEntry& worker = *job.holders.begin()->second.worker;
    order(worker, Forget{job.id()});
    remove_holder(job, worker);
  }
}

void State::requeue(JobEntry& job) {
  while (!job.seats.empty()) unseat(job, *job.seats.back().worker);
  forget_holders(job);
  job.progress = {};
  job.admitted = 0;
  job.note.group_size = 0;
  notes_changed.insert(job.id());
}

double State::losses_per_worker_hour() {
  while (!losses_ms.empty() && now_ms - losses_ms.front() > kLossWindowMs) losses_ms.pop_front();
  if (losses_ms.empty()) return 0;
  const auto span_ms = static_cast<double>(std::max<int64_t>(now_ms - losses_ms.front(), 30'000));
  return static_cast<double>(losses_ms.size()) * 3.6e6 / span_ms / std::max(present, 1U);
}

void State::publish(JobEntry& job) {
  if (!std::exchange(job.changed, false) || job.seats.empty()) return;
  if (std::ranges::all_of(job.seats, &Seat::leaving)) {
    for (Seat& seat : job.seats) seat.leaving = false;
  }
  if (const Seat* leader = job.seat_of(job.leader); leader == nullptr || leader->leaving) {
    job.leader = std::ranges::find(job.seats, false, &Seat::leaving)->member;
  }
  job.term = next_number();
  job.assigned_ms = now_ms;
  job.suspicion_ms.reset();

  auto group = std::make_shared<Group>();
  group->assignment = {.term = job.term, .leader = job.leader};
  group->assignment.losses_per_worker_hour = losses_per_worker_hour();
  group->trial = job.trial;
  group->recoveries = job.note.recoveries;
  group->elapsed_ms = elapsed_ms(job);
  for (const Seat& seat : job.seats) {
    (seat.leaving ? group->assignment.leaving : group->assignment.members).push_back(seat.member);
    group->peers.push_back({seat.member, seat.worker->id, seat.worker->address});
  }
  for (Seat& seat : job.seats) {
    if (!std::exchange(seat.started, true)) order(*seat.worker, Start{job.spec, seat.member});
    order(*seat.worker, Assign{job.id(), group});
  }
  job.peak_workers = std::max(job.peak_workers, job.size());
  job.note.group_size = job.seats.size();
  if (job.trial) return;
  notes_changed.insert(job.id());
  host.log(fmt::format("job {}: {} members, {} leaving, at {} states, led by {}", job.id(),
                       group->assignment.members.size(), group->assignment.leaving.size(),
                       job.progress.states, job.seat_of(job.leader)->worker->name));
}

void State::end(JobEntry& job, JobResult result) {
  if (job.result) return;
  job.result = std::move(result);
  ending.insert(job.id());
  while (!job.seats.empty()) unseat(job, *job.seats.back().worker);
  if (!job.note.large || job.spec->workers > 0) return;
  peak_needs.push_back(job.note.peak_need);
  if (peak_needs.size() > kPeakNeedsKept) peak_needs.pop_front();
}

void State::give_up(JobEntry& job, const std::string& reason) {
  if (job.result) return;
  host.log(fmt::format("job {} is incomplete: {}", job.id(), reason));
  Stopped stopped{.reason = job.finding.empty() ? reason : fmt::format("{} ({})", reason, job.finding),
                  .states = job.progress.states,
                  .depth = std::max(job.progress.closed_levels, 1U) - 1,
                  .seconds = static_cast<double>(elapsed_ms(job)) / 1000,
                  .workers = job.peak_workers,
                  .recoveries = job.note.recoveries};
  for (const LevelSample& level : job.levels) stopped.level_samples.emplace_back(level.depth, level.width);
  Result result = make_result(job.spec->variant, stopped);
  end(job, {std::move(result.json), std::move(result.trace)});
}

}  // namespace ringcheck::fleet
