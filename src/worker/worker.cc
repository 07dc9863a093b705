#include "worker/worker.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "base/memory_limit.h"
#include "job/child_process.h"
#include "search/trace/leap.h"
#include "worker/task.h"

namespace ringcheck::fleet {
namespace {

constexpr uint64_t kReviewUs = 20'000;
constexpr uint64_t kReportUs = kBeatMs * 1000;
constexpr uint64_t kGrowUs = 5'000'000;
// A wiped cluster counts its tokens from the start again, so an old one is not refused for ever.
constexpr uint64_t kFenceUs = 15'000'000;
// Long enough for the scheduler to hear of a shortage that followed from a failed write.
constexpr uint64_t kDiskFailingUs = 10'000'000;
// Jobs wait for one that gets on, but not for one that may be waiting for them on another worker. Neither
// wait is endless, since the one that goes first may be a search that stays at one size for hours.
constexpr uint64_t kLongestVainYieldUs = 10'000'000;
constexpr uint64_t kLongestYieldUs = 300'000'000;

constexpr auto kHasChild = [](const auto& entry) { return entry.second->has_child(); };

// Whether the scheduler would act on the difference.
bool is_news(const TaskReport& now, const TaskReport& before) {
  const auto facts = [](const TaskReport& task) {
    return std::tie(task.member, task.compiled, task.outgrown, task.status.suspects, task.status.released);
  };
  const auto leader_facts = [](const TaskReport& task) {
    return std::tie(task.status.term, task.status.phase, task.status.needed_members, task.status.finding);
  };
  return facts(now) != facts(before) || now.failure.has_value() != before.failure.has_value() ||
         (now.leader && leader_facts(now) != leader_facts(before));
}

}  // namespace

std::optional<SearchOutcome> WorkerHost::leap(const JobSpec& job, std::span<const uint8_t> walk,
                                              uint64_t table_bytes, const std::stop_token& stop) {
  try {
    const Compiled compiled = compile(job, stop);
    const Refusable refusable;
    return search::leap(*compiled.model, identity_of(job), walk, table_bytes, stop);
  } catch (const ChildTooLarge&) {
    return std::nullopt;
  } catch (const std::bad_alloc&) {
    return std::nullopt;
  }
}

Worker::Worker(WorkerConfig config, WorkerHost& host)
    : config_(std::move(config)), host_(host), logs_(host.list_logs()) {}

Worker::~Worker() = default;

void Worker::receive(LinkId link, const ToWorker& message) {
  std::visit(
      [&]<typename T>(const T& chosen) {
        if constexpr (std::is_same_v<T, Beat> || std::is_same_v<T, Refusal>) {
          hear(link, chosen);
        } else if constexpr (std::is_same_v<T, Reassign>) {
          die("a link restores each group");
        } else if (link == link_) {
          refusal_.clear();
          ++orders_seen_;
          obey(chosen);
        }
      },
      message);
}

void Worker::hear(LinkId link, const Beat& beat) {
  if (beat.token == 0 || link == link_) return;
  const bool fence_lapsed = link_ == 0 && host_.now_us() - detached_us_ > kFenceUs;
  if (beat.token < token_ && !fence_lapsed) return;
  if (beat.token != token_) host_.log(fmt::format("following the scheduler with token {}", beat.token));
  link_ = link;
  token_ = beat.token;
  orders_seen_ = 0;
  reported_ = report();
  reported_us_ = host_.now_us();
  host_.send(link_,
             Hello{config_.id, config_.name, config_.address, config_.memory_bytes, config_.disk_bytes,
                   std::exchange(config_.crashed_in, {}), reported_, host_.scratch() != nullptr,
                   config_.most_memory_bytes, config_.secret, config_.domain, config_.key, config_.is_spot,
                   config_.was_revoked, config_.former_secrets, host_.labels_of_logs()});
  for (const auto& [job, task] : tasks_) {
    if (task->sighted()) host_.send(link_, *task->sighted());
    if (task->searched() && !task->is_unsound()) host_.send(link_, *task->searched());
  }
  for (const auto& [job, finished] : results_) host_.send(link_, finished);
}

void Worker::hear(LinkId link, const Refusal& refusal) {
  if (std::exchange(refusal_, refusal.reason) != refusal.reason)
    host_.log("the scheduler turned this worker away: " + refusal.reason);
  if (refusal.for_good && !std::exchange(config_.was_revoked, true)) host_.note_revoked();
  if (refusal.revoked && link == link_) {
    for (const JobId job : std::vector(logs_)) obey(Forget{job});
  }
  closed(link);
}

void Worker::closed(LinkId link) {
  if (link != link_) return;
  link_ = 0;
  detached_us_ = host_.now_us();
}

void Worker::obey(const Start& start) {
  const JobId job = start.job->id;
  std::shared_ptr<const Model> earlier = tasks_.contains(job) ? tasks_.at(job)->model() : nullptr;
  tasks_.erase(job);
  grow();
  if (std::ranges::find(logs_, job) == logs_.end()) logs_.push_back(job);
  auto task = std::make_unique<Task>(
      start, config_, host_, [this](Finished finished) { hold(std::move(finished)); },
      [this, job](const Failed& failed) { fail(job, failed); },
      [this](FromWorker news) {
        if (link_ != 0) host_.send(link_, std::move(news));
      });
  task->turn = turn_;
  tasks_.emplace(job, std::move(task)).first->second->start(std::move(earlier));
}

void Worker::obey(const Assign& assign) {
  if (const auto task = tasks_.find(assign.job); task != tasks_.end()) task->second->assign(assign);
}

void Worker::obey(const Stop& stop) { tasks_.erase(stop.job); }

void Worker::obey(const Forget& forget) {
  tasks_.erase(forget.job);
  results_.erase(forget.job);
  if (std::erase(logs_, forget.job) > 0) host_.delete_logs(forget.job);
}

// A job is found too large only after a second try, which begins with a Start on workers that run nothing
// else. So it has had all the room that there is by then.
void Worker::grow() {
  if (!tasks_.empty()) return;
  measured_us_ = checked_us_;
  const std::optional<WorkerLimits> limits = host_.raise_limits();
  if (!limits) return;
  config_.memory_bytes = limits->memory_bytes;
  config_.disk_bytes = limits->disk_bytes;
  host_.log(fmt::format("this worker now has {} MiB of memory and {} MiB of disk", config_.memory_bytes >> 20,
                        config_.disk_bytes >> 20));
  if (link_ != 0)
    host_.send(link_, Grown{config_.memory_bytes, config_.disk_bytes, host_.scratch() != nullptr});
}

void Worker::hold(Finished finished) {
  if (link_ != 0) host_.send(link_, finished);
  const JobId job = finished.job;
  results_[job] = std::move(finished);
}

void Worker::fail(JobId job, const Failed& failed) {
  host_.log(fmt::format("job {} failed here: {}", job, failed.why));
  if (failed.cause == Failed::kSickWorker) health_.fall_sick(failed.why);
}

bool Worker::searching() const {
  return std::ranges::any_of(tasks_, [](const auto& entry) { return entry.second->searching(); });
}

void Worker::receive(const std::string& sender_key, const Envelope& envelope, Message message) {
  if (const auto task = tasks_.find(envelope.job); task != tasks_.end()) {
    task->second->receive(sender_key, envelope, std::move(message));
  }
}

void Worker::link_reset(WorkerId peer) {
  for (const auto& [job, task] : tasks_) task->link_reset(peer);
}

void Worker::unreached(WorkerId peer) {
  if (link_ != 0) unreached_.insert(peer);
}

// A search that is refused memory must search its level again. So when jobs or children share too little, all
// first move states to disk, and then one goes on alone, since the others will have its memory afterwards.
bool Worker::search() {
  const bool shared = tasks_.size() > 1 || std::ranges::any_of(tasks_, kHasChild);
  const bool is_short = shared && host_.memory_is_short();
  if (!is_short) roomy_us_ = checked_us_;
  const bool yields = is_short && checked_us_ - roomy_us_ < kLongestYieldUs &&
                      checked_us_ - std::max(roomy_us_, served_us_) < kLongestVainYieldUs;
  for (const auto& [job, task] : tasks_) task->yields_memory = yields;
  if (search_in_turn()) return true;
  Task* first = yields ? first_to_memory() : nullptr;
  if (first == nullptr) return false;
  first->yields_memory = false;
  if (!first->work()) return false;
  served_us_ = checked_us_;
  return true;
}

// A child ends soonest, and then the smallest search. But one that has filled the disk will run out whatever
// the others do, and had best do so before they do.
Task* Worker::first_to_memory() const {
  std::vector<Task*> takers;
  for (const auto& [job, task] : tasks_) {
    if (task->takes_memory()) takers.push_back(task.get());
  }
  if (takers.empty()) return nullptr;
  const auto mebibytes = [](const Task* task) { return task->memory_bytes() >> 20; };
  if (host_.used_disk_bytes() > config_.disk_bytes / 16 * 15) return std::ranges::max(takers, {}, mebibytes);
  // One with hardly any states may be what the child waits for: a search for `stuck` takes memory too.
  // But one that is forming holds none, and would be refused what its partitions need.
  Task* smallest = std::ranges::min(takers, {}, mebibytes);
  const bool may_be_awaited = mebibytes(smallest) == 0 && !smallest->is_forming();
  return may_be_awaited || std::ranges::none_of(tasks_, kHasChild) ? smallest : nullptr;
}

// The core goes to the task with work whose turn is first. One that has no work saves up no turns.
bool Worker::search_in_turn() {
  std::multimap<uint64_t, Task*> queue;
  for (const auto& [job, task] : tasks_) queue.emplace(task->turn, task.get());
  for (const auto& [turn, task] : queue) {
    turn_ = task->turn = std::max(turn, turn_);
    if (task->work()) return true;
  }
  return false;
}

bool Worker::work() {
  const bool more = search();
  waited_ |= !more;
  if (host_.now_us() - checked_us_ >= kReviewUs) {
    measure_core(host_.now_us() - checked_us_);
    checked_us_ = host_.now_us();
    for (const auto& [job, task] : tasks_) task->review();
    if (Scratch* scratch = host_.scratch(); scratch != nullptr && scratch->failed_writes.exchange(0) > 0)
      disk_failing_until_us_ = checked_us_ + kDiskFailingUs;
    health_.review();
    if (checked_us_ - measured_us_ >= kGrowUs) grow();
    report_if_due();
  }
  return more;
}

void Worker::measure_core(uint64_t passed_us) {
  const uint64_t before_us = std::exchange(cpu_us_, host_.cpu_us());
  if (tasks_.empty()) core_share_ = 0;
  if (std::exchange(waited_, false) || std::ranges::any_of(tasks_, kHasChild)) return;
  // One long gap is a pause, and only several show a share.
  const bool is_gap = passed_us > 2 * kReportUs;
  if (!std::exchange(was_gap_, is_gap) && is_gap) return;
  busy_us_ += passed_us;
  busy_cpu_us_ += cpu_us_ - before_us;
  if (busy_us_ < 2 * kReportUs) return;
  core_share_ = std::min(1.0, static_cast<double>(busy_cpu_us_) / static_cast<double>(busy_us_));
  busy_us_ = busy_cpu_us_ = 0;
}

void Worker::report_if_due() {
  if (link_ == 0) return;
  Report now = report();
  const bool leads = std::ranges::any_of(now.tasks, &TaskReport::leader);
  const bool same = std::ranges::equal(now.tasks, reported_.tasks, std::not_fn(is_news));
  if (same && unreached_.empty() && now.orders_seen == reported_.orders_seen &&
      now.disk_failing == reported_.disk_failing && now.sickness == reported_.sickness &&
      checked_us_ < reported_us_ + (leads ? kLeaderBeatMs * 1000 : kReportUs)) {
    return;
  }
  now.unreached.assign(unreached_.begin(), unreached_.end());
  unreached_.clear();
  reported_ = now;
  reported_us_ = checked_us_;
  host_.send(link_, std::move(now));
}

Report Worker::report() const {
  Report report{.orders_seen = orders_seen_,
                .disk_bytes = host_.used_disk_bytes(),
                .core_share = core_share_,
                .disk_failing = checked_us_ < disk_failing_until_us_,
                .sickness = health_.sickness()};
  for (const auto& [job, task] : tasks_) report.tasks.push_back(task->report());
  for (const JobId job : logs_) {
    if (!tasks_.contains(job)) report.logs.push_back(job);
  }
  for (const auto& [job, finished] : results_) {
    if (std::ranges::find(logs_, job) == logs_.end()) report.logs.push_back(job);
  }
  return report;
}

}  // namespace ringcheck::fleet
