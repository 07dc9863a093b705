#include "worker/task.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "cells/make_member.h"
#include "job/child_process.h"
#include "report/result.h"
#include "search/member.h"

namespace ringcheck::fleet {
namespace {

constexpr size_t kEarlyMessages = 16;  // More are dropped, and their senders repeat them.
// Two trials fit beside a large job.
constexpr uint64_t kTrialShare = 16;
constexpr uint64_t kLeastTrialBytes = uint64_t{64} << 20;
// A trial gets this many times as much of the core as another guest, and as the resident.
constexpr uint64_t kGuestStride = 4;
constexpr uint64_t kResidentStride = 16;
// Optimised code costs each member about a second, and saves a sixth. Most jobs end before that pays.
constexpr int64_t kAgeForOptimisingMs = 6000;
// A sample of where the states come from takes a child process some seconds.
constexpr uint64_t kAgeForSamplingUs = 20'000'000;
constexpr uint64_t kSpareBytesForSampling = uint64_t{1} << 30;

}  // namespace

Task::Task(const Start& start, const WorkerConfig& config, WorkerHost& host,
           std::function<void(Finished)> finish, std::function<void(const Failed&)> fail,
           std::function<void(FromWorker)> tell)
    : job_(start.job),
      identity_(identity_of(*job_)),
      self_(start.member),
      recruit_(start.recruit),
      config_(config),
      host_(host),
      finish_(std::move(finish)),
      fail_(std::move(fail)),
      tell_(std::move(tell)),
      found_(start.found),
      walk_(start.walk),
      started_us_(host.now_us()) {
  own_time_.charge(Activity::kCompiling, started_us_);
}

Task::~Task() {
  stop_.request_stop();
  if (status_.large) host_.log(fmt::format("job {} {}", job_->id, time_spent().summary()));
}

void Task::offload(std::function<void()> work, std::function<void()> then) {
  host_.offload(job_->id, std::move(work), [stop = stop_.get_token(), then = std::move(then)] {
    if (!stop.stop_requested()) then();
  });
}

void Task::attempt(std::function<Product()> work) {
  ++attempts_;
  auto product = std::make_shared<Product>();
  // A recruit compiles while the group searches, and a simulated host has no processor.
  const auto spent = (recruit_ && member_ == nullptr) || !host_.thread_us() ? nullptr : spent_;
  offload(
      [product, work = std::move(work), job = job_, &host = host_, spent, stop = stop_.get_token()] {
        const WorkTime::Scope scope(spent.get());
        try {
          *product = work();
        } catch (const InputError& error) {
          *product = JobResult{make_result(job->variant, {.reason = error.what()}).json, {}};
        } catch (const FailedTry& failed) {
          *product = failed.result;
        } catch (const ChildTooLarge& error) {
          *product = Failed{.cause = Failed::kSmallWorker, .why = error.what()};
        } catch (const Unsound& error) {
          *product = Failed{.cause = Failed::kUnsound, .why = error.what(), .result = error.result};
        } catch (const std::exception& error) {
          const std::string sickness = stop.stop_requested() ? "" : host.test_machine();
          const bool killed = dynamic_cast<const ChildKilled*>(&error) != nullptr;
          *product = sickness.empty() ? Failed{killed ? Failed::kMachine : Failed::kUnknown, error.what()}
                                      : Failed{Failed::kSickWorker, sickness};
        }
      },
      [this, product] {
        --attempts_;
        if (std::holds_alternative<std::monostate>(*product)) return;
        if (auto* compiled = std::get_if<Compiled>(product.get())) return begin(std::move(*compiled));
        if (auto* result = std::get_if<JobResult>(product.get()))
          return finish_(
              {job_->id, identity_, std::move(*result), group_ == nullptr ? 0 : group_->names_digest});
        fail(std::get<Failed>(std::move(*product)));
      });
}

void Task::fail(Failed failed) {
  if (!failure_) fail_(failure_.emplace(std::move(failed)));
}

void Task::start(std::shared_ptr<const Model> earlier) {
  disk_ = host_.open_logs(job_->id);
  if (found_) return;
  attempt([&host = host_, job = job_, earlier = std::move(earlier), stop = stop_.get_token()] {
    return host.compile(*job, stop);
  });
}

void Task::begin(Compiled compiled) {
  host_.entering(job_->id);
  own_time_.charge(Activity::kCompiling, host_.now_us());
  compiled_ = std::move(compiled);
  member_ = make_member(
      compiled_.model,
      MemberConfig{.self = self_,
                   .identity = identity_,
                   .limits = limits(),
                   .memory_bytes = config_.memory_bytes - 2 * (config_.memory_bytes / kTrialShare),
                   .disk_bytes = config_.disk_bytes,
                   .tuning = config_.tuning,
                   .final_progress = compiled_.final_progress,
                   .program_bytes = config_.program_bytes,
                   .domain = config_.domain},
      MemberEnvironment{this, disk_.get(), &host_, host_.scratch(), &yields_memory});
  if (group_ != nullptr) member_->assign(group_->assignment);
  take_early();
  host_.entering({});
}

void Task::assign(const Assign& assign) {
  if (group_ != nullptr && assign.group->assignment.term <= group_->assignment.term) return;
  group_ = assign.group;
  if (group_->names_digest != 0) host_.label_logs(job_->id, group_->names_digest);
  guest_ = assign.guest;
  assigned_us_ = host_.now_us();
  idle_us_ = 0;
  peers_.clear();
  for (const Peer& peer : group_->peers) peers_.emplace(peer.member, peer);
  if (found_.has_value() && !std::exchange(describing_, true)) {
    attempt([&host = host_, job = job_, found = found_, walk = walk_, table_bytes = config_.memory_bytes / 4,
             seconds = elapsed_s(), stop = stop_.get_token()] {
      SearchOutcome outcome =
          (walk.empty() ? std::nullopt : host.leap(*job, walk, table_bytes, stop)).value_or(*found);
      outcome.recoveries = found->recoveries;
      outcome.workers = found->workers;
      return host.replay(*job, outcome, seconds, stop);
    });
    searched_ = {job_->id, identity_, *found_};
  }
  if (member_ == nullptr) return;
  member_->assign(group_->assignment);
  take_early();
  review();
}

void Task::send(MemberId to, Message message) {
  if (const auto peer = peers_.find(to); peer != peers_.end()) {
    host_.send(peer->second, {job_->id, self_, to}, std::move(message));
  }
}

bool Task::is_named(const std::string& key, MemberId member) const {
  const auto peer = peers_.find(member);
  return peer != peers_.end() && peer->second.key == key;
}

void Task::receive(const std::string& sender_key, const Envelope& envelope, Message message) {
  if (envelope.to != self_) return;
  const bool named = is_named(sender_key, envelope.from);
  if (named && member_ != nullptr) return member_->receive(envelope.from, message);
  if (named || !peers_.contains(envelope.from)) {
    if (early_.size() < kEarlyMessages) early_.push_back({sender_key, envelope.from, std::move(message)});
  } else if (!std::exchange(has_refused_, true)) {
    host_.log(fmt::format("job {} refuses a process that has worker.key and passes for one of its members",
                          job_->id));
  }
}

void Task::take_early() {
  if (group_ == nullptr) return;
  for (const auto& [sender_key, from, message] : std::exchange(early_, {})) {
    if (is_named(sender_key, from)) member_->receive(from, message);
  }
}

void Task::link_reset(WorkerId peer) {
  if (member_ == nullptr || group_ == nullptr) return;
  const auto found = std::ranges::find(group_->peers, peer, &Peer::worker);
  if (found != group_->peers.end()) member_->link_reset(found->member);
}

bool Task::work() {
  if (member_ == nullptr) return false;
  host_.entering(job_->id);
  const uint64_t before_us = host_.now_us();
  const uint64_t ran_us = host_.work_us();
  bool more = false;
  try {
    more = !broken_ && member_->work();
  } catch (const InputError& error) {
    broken_ = true;
    outcome_ = member_->partial_outcome(error.what(), Cause::kBadVariant);
  }
  if (const std::string& check = member_->failed_own_check(); !check.empty()) {
    broken_ = true;
    fail({Failed::kUnknown, check});
  }
  if (!outcome_) outcome_ = member_->outcome();
  more |= hunt();
  host_.entering({});
  const uint64_t took_us = more ? host_.now_us() - before_us : 0;
  worked_us_ += took_us;
  turn += took_us * (trial() ? 1 : guest_ ? kGuestStride : kResidentStride);
  worked_ |= more;
  if (more) spent_->add(host_.work_us() - ran_us);
  if (const std::string note = member_->take_note(); !note.empty())
    host_.log(fmt::format("job {} {}", job_->id, note));
  return more;
}

// Takes a slice of the random runs, or once nothing is left of those, describes the search's outcome.
bool Task::hunt() {
  if (describing_) return false;
  const bool leads = group_ != nullptr && group_->assignment.leader == self_;
  if (compiled_.hunts && !hunt_ && (leads || outcome_)) hunt_.emplace(compiled_.model, limits(), host_);
  if (const Cause cause = hunt_ && leads && !outcome_ ? hunt_->ends_search(status_.states) : Cause::kNone;
      cause != Cause::kNone)
    outcome_ = member_->partial_outcome("random runs met a violation", cause);
  if (outcome_) {
    // A violation would make a result of a search that a bad machine may have stopped.
    if (hunt_ && outcome_->cause != Cause::kUnsound && !hunt_->finish(*outcome_)) return true;
    hunt_.reset();
    describe(*outcome_);
    return false;
  }
  if (!hunt_ || !leads) return false;
  if (std::optional<FoundViolation> news = showing_ ? std::nullopt : hunt_->take_news())
    show(*std::move(news));
  const bool worked = hunt_->work(status_.states);
  if (std::optional<FoundViolation> found = sighted_ ? std::nullopt : hunt_->found())
    tell_unreplayed(std::move(found));
  return worked;
}

void Task::tell_unreplayed(std::optional<FoundViolation> found) {
  if (sighted_ && !sighted_->result.trace.empty()) return;
  sighted_ = {job_->id, identity_, {}, std::move(found)};
  tell_(*sighted_);
}

void Task::show(FoundViolation found) {
  showing_ = true;
  tell_unreplayed(found);
  auto result = std::make_shared<JobResult>();
  offload(
      [result, describe = compiled_.describe_early, found = std::move(found)] {
        try {
          *result = describe(found);
        } catch (const std::exception& error) {
          result->json = error.what();
        }
      },
      [this, result] {
        showing_ = false;
        const bool has_failed = result->trace.empty() && !result->json.empty();
        if (has_failed && hunt_) hunt_->offer_again();
        if (result->trace.empty() && !has_failed) tell_unreplayed({});
        if (result->trace.empty())
          return host_.log(fmt::format("job {} has no early trace: {}", job_->id, result->json));
        sighted_ = {job_->id, identity_, std::move(*result)};
        tell_(*sighted_);
      });
}

void Task::describe(SearchOutcome outcome) {
  describing_ = true;
  member_time_ = member_->time_spent();
  own_time_.skip_to(host_.now_us());
  outcome.recoveries = std::max(outcome.recoveries, group_->recoveries);
  if (outcome.cause != Cause::kUnsound) {
    const bool traced = outcome.violation && (limits().traces || outcome.violation->is_of_runs);
    searched_ = {job_->id, identity_, outcome,
                 traced ? finding_text(outcome.violation->kind, outcome.violation->depth) : ""};
    tell_(*searched_);
  }
  attempt(
      [describe = compiled_.describe, outcome, seconds = elapsed_s()] { return describe(outcome, seconds); });
}

void Task::review() {
  // Time during which this process did not run is not time spent waiting.
  const uint64_t before_us = std::exchange(reviewed_us_, host_.now_us());
  idle_us_ += std::min<uint64_t>(reviewed_us_ - before_us, kBeatMs * 1000);
  if (std::exchange(worked_, false) || attempts_ > 0 || yields_memory) idle_us_ = 0;
  if (member_ == nullptr || describing_)
    own_time_.charge(describing_ ? Activity::kConcluding : Activity::kCompiling, reviewed_us_);
  if (member_ == nullptr) return;
  if (!describing_) member_time_ = member_->time_spent();
  const MemberStatus before = std::exchange(status_, member_->status());
  if (!status_.last_trouble.empty() && status_.last_trouble != before.last_trouble)
    host_.log(fmt::format("job {}: {}", job_->id, status_.last_trouble));
  if (status_.disk_unsound) fail({Failed::kMachine, "the disk keeps damaging states"});
  // Faster code is of no use to a member that only saves or hands over its states.
  const bool searches = group_ == nullptr ? recruit_
                                          : !group_->trial && !group_->assignment.suspend &&
                                                elapsed_ms() >= kAgeForOptimisingMs &&
                                                std::ranges::count(group_->assignment.members, self_) > 0;
  if (searches && !std::exchange(optimising_, true))
    offload(compiled_.optimise, [this] { optimised_ = true; });
  if (searches && optimised_) sample_sources();
}

// The first follower does that, since all members would wait for the leader.
void Task::sample_sources() {
  if (sampling_ || describing_ || guest_ || !compiled_.sample_sources ||
      host_.now_us() - started_us_ < kAgeForSamplingUs ||
      status_.memory_bytes + kSpareBytesForSampling > config_.memory_bytes)
    return;
  const Assignment& group = group_->assignment;
  const auto follower = std::ranges::find_if(group.members, [&](MemberId id) { return id != group.leader; });
  if (follower != group.members.end() && *follower != self_) return;
  sampling_ = true;
  auto sources = std::make_shared<std::string>();
  offload(
      [sources, sample = compiled_.sample_sources] {
        try {
          *sources = sample();
        } catch (const std::exception&) {
          sources->clear();  // Nothing rests on it.
        }
      },
      [this, sources] { sources_ = *sources; });
}

bool Task::outgrown() const {
  if (!trial() || found_.has_value()) return false;
  if (status_.is_unordered() && status_.ahead_s * 1e6 > 4 * static_cast<double>(config_.trial_us))
    return true;
  return status_.states >= config_.trial_states || status_.phase == MemberPhase::kNeedsRoom ||
         status_.memory_bytes > std::max(config_.memory_bytes / kTrialShare, kLeastTrialBytes) ||
         worked_us_ > config_.trial_us || host_.now_us() - started_us_ > 5 * config_.trial_us;
}

int64_t Task::elapsed_ms() const {
  return group_->elapsed_ms + static_cast<int64_t>((host_.now_us() - assigned_us_) / 1000);
}

TaskReport Task::report() const {
  TaskReport report{
      .job = job_->id, .identity = identity_, .member = self_, .trial = trial(), .guest = guest_};
  report.compiled = group_ == nullptr ? optimised_ : member_ != nullptr;
  report.describes = found_.has_value();
  report.searched = searched_.has_value();
  report.failure = failure_;
  if (group_ == nullptr) return report;
  report.term = group_->assignment.term;
  report.group_size = group_->peers.size();
  report.leader = group_->assignment.leader == self_;
  report.recoveries = group_->recoveries;
  report.names_digest = group_->names_digest;
  report.elapsed_ms = elapsed_ms();
  report.idle_ms = static_cast<int64_t>(idle_us_ / 1000);
  report.spent_ms = spent_->ms();
  report.activities = time_spent();
  report.status = status_;
  report.cycle_states = host_.cycle_states(job_->id);
  report.sources = sources_.value_or("");
  report.outgrown = outgrown();
  return report;
}

}  // namespace ringcheck::fleet
