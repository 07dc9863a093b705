#include "worker/worker.h"

#include <fmt/core.h>

#include <algorithm>

#include "worker/run.h"

namespace ringcheck::fleet {
namespace {

constexpr uint64_t kReviewUs = 20'000;
constexpr uint64_t kLeaderReportUs = 250'000;
constexpr uint64_t kReportUs = 1'000'000;
// A wiped cluster counts its tokens from the start again, so an old one is not refused for ever.
constexpr uint64_t kFenceUs = 15'000'000;
// While trials have work, the large job beside them gets one turn in this many.
constexpr uint64_t kTurnsPerResidentTurn = 8;

// Whether the scheduler would act on the difference.
bool is_news(const RunReport& now, const RunReport& before) {
  const auto facts = [](const RunReport& run) {
    return std::tie(run.member, run.outgrown, run.status.suspects, run.status.released);
  };
  const auto leader_facts = [](const RunReport& run) {
    return std::tie(run.status.term, run.status.phase, run.status.needed_members);
  };
  return facts(now) != facts(before) || (now.leader && leader_facts(now) != leader_facts(before));
}

}  // namespace

Worker::Worker(WorkerConfig config, WorkerHost& host)
    : config_(std::move(config)), host_(host), logs_(host.list_logs()) {}

Worker::~Worker() = default;

void Worker::receive(LinkId link, const ToWorker& message) {
  std::visit(
      [&]<typename T>(const T& chosen) {
        if constexpr (std::is_same_v<T, Beat>) {
          hear(link, chosen);
        } else if constexpr (std::is_same_v<T, Refusal>) {
          host_.log("the scheduler turned this worker away: " + chosen.reason);
          closed(link);
        } else if (link == link_) {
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
  host_.send(link_, Hello{config_.id, config_.name, config_.address, config_.memory_bytes, config_.disk_bytes,
                          std::exchange(config_.crashed_in, {}), reported_});
  for (const auto& [job, finished] : results_) host_.send(link_, finished);
}

void Worker::closed(LinkId link) {
  if (link != link_) return;
  link_ = 0;
  detached_us_ = host_.now_us();
}

void Worker::obey(const Start& start) {
  const JobId job = start.job->id;
  runs_.erase(job);
  if (std::ranges::find(logs_, job) == logs_.end()) logs_.push_back(job);
  auto run =
      std::make_shared<Run>(start, config_, host_, [this](Finished finished) { hold(std::move(finished)); });
  runs_.emplace(job, run).first->second->compile();
}

void Worker::obey(const Assign& assign) {
  if (const auto run = runs_.find(assign.job); run != runs_.end()) run->second->assign(assign.group);
}

void Worker::obey(const Stop& stop) { runs_.erase(stop.job); }

void Worker::obey(const Forget& forget) {
  runs_.erase(forget.job);
  results_.erase(forget.job);
  if (std::erase(logs_, forget.job) > 0) host_.delete_logs(forget.job);
}

void Worker::hold(Finished finished) {
  if (link_ != 0) host_.send(link_, finished);
  const JobId job = finished.job;
  results_[job] = std::move(finished);
}

void Worker::receive(const Envelope& envelope, Message message) {
  if (const auto run = runs_.find(envelope.job); run != runs_.end()) {
    run->second->receive(envelope, std::move(message));
  }
}

void Worker::link_reset(WorkerId peer) {
  for (const auto& [job, run] : runs_) run->link_reset(peer);
}

bool Worker::search() {
  bool more = false;
  for (const auto& [job, run] : runs_) {
    // Until the scheduler moves it, a crowded trial waits so that it cannot starve the others of memory.
    if (run->trial() && !(run->crowded() && runs_.size() > 1)) more |= run->work();
  }
  if (more && ++turn_ % kTurnsPerResidentTurn != 0) return true;
  for (const auto& [job, run] : runs_) {
    if (!run->trial()) more |= run->work();
  }
  return more;
}

bool Worker::work() {
  const bool more = search();
  if (host_.now_us() - checked_us_ >= kReviewUs) {
    checked_us_ = host_.now_us();
    for (const auto& [job, run] : runs_) run->review();
    report_if_due();
  }
  return more;
}

void Worker::report_if_due() {
  if (link_ == 0) return;
  Report now = report();
  const bool leads = std::ranges::any_of(now.runs, &RunReport::leader);
  const bool same = std::ranges::equal(now.runs, reported_.runs, std::not_fn(is_news));
  if (same && now.orders_seen == reported_.orders_seen &&
      checked_us_ < reported_us_ + (leads ? kLeaderReportUs : kReportUs)) {
    return;
  }
  reported_ = now;
  reported_us_ = checked_us_;
  host_.send(link_, std::move(now));
}

Report Worker::report() const {
  Report report{.orders_seen = orders_seen_};
  for (const auto& [job, run] : runs_) report.runs.push_back(run->report());
  for (const JobId job : logs_) {
    if (!runs_.contains(job)) report.logs.push_back(job);
  }
  for (const auto& [job, finished] : results_) {
    if (std::ranges::find(logs_, job) == logs_.end()) report.logs.push_back(job);
  }
  return report;
}

}  // namespace ringcheck::fleet
