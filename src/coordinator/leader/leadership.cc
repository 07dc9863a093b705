#include "coordinator/leader/leadership.h"

#include <spdlog/spdlog.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <future>
#include <nlohmann/json.hpp>

#include "net/secrets.h"

namespace ringcheck::coordinator {
namespace {

using nlohmann::json;

constexpr Duration kHolderGrace = 1s;
constexpr const char* kNotScheduling = "this coordinator cannot schedule";

Tenure newest_tenure(const JobLog& log) {
  return log.read([](const JobIndex& index) { return index.tenure(); });
}

bool has_not_begun(const JobStatus& job) {
  return job.workers == 0 && job.states == 0 && job.seconds == 0 && job.recoveries == 0 &&
         job.purpose.empty();
}

}  // namespace

template <typename Call>
auto Leadership::on_fleet(Call call) {
  std::packaged_task<decltype(call())()> task(std::move(call));
  auto result = task.get_future();
  boost::asio::post(*io_, [task = std::move(task)]() mutable { task(); });
  return result.get();
}

Leadership::Leadership(int index, std::string list_key, const FleetOptions& options, const EtcdClient& etcd,
                       JobLog& log, JobStore& store, const Peers& peers, PeerPort& port)
    : index_(index),
      process_(net::random_id()),
      list_key_(std::move(list_key)),
      etcd_(etcd),
      log_(log),
      store_(store),
      peers_(peers),
      port_(port),
      io_(std::make_unique<boost::asio::io_context>()),
      fleet_(*io_, options) {
  port_.handle("scheduler", 4, [this](const json& question) { return answer(question); });
}

Leadership::~Leadership() = default;

void Leadership::start() {
  fleet_thread_ = std::jthread([this](const std::stop_token& stop) {
    const auto work = boost::asio::make_work_guard(*io_);
    const std::stop_callback on_stop(stop, [this] { io_->stop(); });
    io_->run();
  });
  election_thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void Leadership::run(const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const uint64_t length = log_.length();
    const Tenure tenure = newest_tenure(log_);
    try {
      if (writes_ && (tenure.token != token_ || writes_->deposed() || !log_.ready())) leave_office();
      if (!writes_ && should_claim(tenure)) take_office({tenure.token + 1, index_, process_, list_key_});
      if (writes_) feed();
      if (writes_) try_unreadable();
      if (writes_ || leader()) log_.troubles().clear(kNotScheduling);
    } catch (const std::exception& error) {
      log_.troubles().note(kNotScheduling, error.what());
    }
    if (!writes_) token_ = 0;
    log_.await_change(length, 50ms);
  }
}

bool Leadership::should_claim(const Tenure& tenure) {
  if (tenure.token != watched_token_ || leader()) holder_seen_at_ = Clock::now();
  if (tenure.token != watched_token_) census_ = {};
  watched_token_ = tenure.token;
  const bool vacant =
      tenure.token == 0 || tenure.coordinator == index_ || Clock::now() - holder_seen_at_ > kHolderGrace;
  return log_.ready() && (vacant ? etcd_.status(500ms).leader : reaches_more_workers());
}

bool Leadership::reaches_more_workers() {
  const auto orphans = [&] { return on_fleet([&] { return fleet_.orphans(); }); };
  const auto reached = [&]() -> std::optional<size_t> {
    const std::optional<json> states = ask({{"ask", "states"}});
    if (!states) return std::nullopt;
    size_t count = 0;
    for (const char* state : {"idle", "busy", "sick", "draining"}) count += states->value(state, size_t{0});
    return count;
  };
  return census_.favours_takeover(Clock::now(), {orphans, reached});
}

void Leadership::take_office(const Tenure& tenure) {
  token_ = tenure.token;
  if (!store_.claim(tenure)) return;
  feed_ = {};
  const std::vector<JobId> jobs = log_.read([&](const JobIndex& index) { return feed_.next(index); });
  unreadable_ = {jobs.begin(), jobs.end()};
  cancels_fed_.clear();
  StoredFleet stored = store_.load_fleet(tenure.token, jobs);
  revoked_fed_ = stored.revoked;
  for (const StoredJob& job : stored.jobs) unreadable_.erase(job.spec.id);
  spdlog::info("scheduling under token {}, with {} unfinished jobs", tenure.token, stored.jobs.size());
  writes_ = std::make_unique<SchedulerWrites>(
      store_, tenure.token, [this](std::function<void()> call) { boost::asio::post(*io_, std::move(call)); });
  on_fleet([&] {
    fleet_.lead(std::move(stored), *writes_);
    if (fleet_.scheduler) fleet_.scheduler->expect_up_to(feed_.seen_up_to());
  });
}

void Leadership::leave_office() {
  spdlog::info("no longer scheduling: {}", log_.ready() ? "there is a newer token" : peers_.problem());
  token_ = 0;
  on_fleet([&] { fleet_.follow(); });
  writes_.reset();
}

void Leadership::feed() {
  std::vector<JobId> added;
  std::map<JobId, std::string> cancelled;
  std::optional<RevokedWorkers> revoked;
  log_.read([&](const JobIndex& index) {
    if (index.revoked_workers() != revoked_fed_) revoked = revoked_fed_ = index.revoked_workers();
    added = feed_.next(index);
    for (const JobId job : added) cancels_fed_.erase(job);
    std::erase_if(cancels_fed_, [&](JobId job) { return !index.cancelled().contains(job); });
    for (const auto& cancel : index.cancelled()) {
      if (!cancels_fed_.contains(cancel.first)) cancelled.insert(cancel);
    }
  });
  if (revoked) {
    on_fleet([&] {
      if (fleet_.scheduler) fleet_.scheduler->revoke(*revoked);
    });
  }
  if (added.empty() && cancelled.empty()) return;

  unreadable_.insert(added.begin(), added.end());
  std::vector<JobSpec> specs = store_.load_specs(added);
  for (const JobSpec& spec : specs) unreadable_.erase(spec.id);
  on_fleet([&] {
    if (!fleet_.scheduler) return;
    fleet_.scheduler->expect_up_to(feed_.seen_up_to());
    for (JobSpec& spec : specs) fleet_.scheduler->add(std::move(spec));
    for (const auto& [job, user] : cancelled) fleet_.scheduler->cancel(job, "cancelled by " + user);
  });
  for (const auto& cancel : cancelled) cancels_fed_.insert(cancel.first);
}

// Such a job waits for a coordinator that has its text, and holds up no other.
void Leadership::try_unreadable() {
  if (unreadable_.empty() || Clock::now() - unreadable_tried_at_ < 1s) return;
  unreadable_tried_at_ = Clock::now();
  for (JobSpec& spec : store_.load_specs({unreadable_.begin(), unreadable_.end()})) {
    unreadable_.erase(spec.id);
    cancels_fed_.erase(spec.id);
    on_fleet([&] {
      if (fleet_.scheduler) fleet_.scheduler->add(std::move(spec));
    });
  }
  std::erase_if(unreadable_, [&](JobId job) { return store_.end_unreadable(job, token_); });
  unreadable_tried_at_ = Clock::now();
}

std::optional<int> Leadership::leader() const {
  const Tenure tenure = newest_tenure(log_);
  if (tenure.token == 0 || peers_.status(tenure.coordinator).token != tenure.token) return std::nullopt;
  return tenure.coordinator;
}

std::optional<json> Leadership::ask(const json& question) {
  const int holder = newest_tenure(log_).coordinator;
  if (!peers_.status(holder).reachable) return std::nullopt;
  return port_.call(holder, "scheduler", question, 700ms);
}

bool Leadership::is_overtaken(const json& order) const {
  const json& serial = order.at("serial");
  return serial.at("token") != token_.load() ||
         std::ranges::any_of(order.at("workers"), [&](const json& name) {
           const auto contrary = last_orders_.find({name, order.at("draining") == false});
           return contrary != last_orders_.end() && contrary->second > serial.at("orders").get<uint64_t>();
         });
}

// Only the copy is made on the scheduler's thread.
json Leadership::answer(const json& question) {
  const auto leading = [&](auto call) {
    return on_fleet([&] {
      if (!fleet_.scheduler) throw std::runtime_error("this coordinator is not scheduling");
      return call();
    });
  };
  const json& ask = question.at("ask");
  if (ask == "job") {
    const auto status = leading([&] { return fleet_.scheduler->status(question.at("job").get<JobId>()); });
    return status ? json(*status) : json();
  }
  if (ask == "identify") {
    json found = json::array();
    for (const auto& [name, id, former] : leading(
             [&] { return fleet_.scheduler->identify(question.at("workers").get<std::set<std::string>>()); }))
      found.push_back(json::array({name, id, former}));
    return {{"identities", found}};
  }
  const auto serial = [&] { return json{{"serial", {{"token", token_.load()}, {"orders", orders_}}}}; };
  if (ask == "serial") return leading(serial);
  if (ask == "drain") {
    return leading([&] {
      if (is_overtaken(question)) return json{{"overtaken", true}};
      ++orders_;
      json unknown = json::array();
      bool saved = true;
      for (const json& name : question.at("workers")) {
        if (fleet_.scheduler->drain(name, question.at("draining"))) {
          last_orders_[{name, question.at("draining")}] = orders_;
          saved = saved && fleet_.scheduler->drain_is_saved(name);
        } else {
          unknown.push_back(name);
        }
      }
      return json{{"unknown", unknown}, {"saved", saved}};
    });
  }
  FleetStatus status = leading([&] { return fleet_.scheduler->status(); });
  if (ask == "states") {
    std::map<std::string, size_t> counts;
    for (const WorkerStatus& worker : status.workers) ++counts[worker.state];
    return counts;
  }
  if (ask == "workers") {
    status.jobs.clear();
    json fleet = status;
    fleet.update(leading(serial));
    return fleet;
  }
  json jobs = json::object();
  const bool terse = question.value("terse", false);
  for (JobStatus& job : status.jobs) {
    job.levels.clear();
    json& object = jobs[std::to_string(job.job)];
    if (terse && has_not_begun(job)) {
      object["running"] = job.running;
      object["search"] = std::move(job.search);
      object["waiting"] = std::move(job.waiting);
    } else {
      object = job;
    }
  }
  return jobs;
}

}  // namespace ringcheck::coordinator
