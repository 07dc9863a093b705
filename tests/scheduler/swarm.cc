// `swarm CLUSTER_FILE COUNT`: stand-ins for workers, thousands to a process, for loading real coordinators.
// They have a worker's links and send its messages, but search nothing. Every job outgrows its trial, and
// ends `incomplete` once it has had kWorkMs of their time.
#include <fmt/core.h>

#include <deque>
#include <set>
#include <unordered_map>

#include "base/build_id.h"
#include "net/loop.h"
#include "net/secrets.h"
#include "report/result.h"
#include "scheduler/fragments.h"
#include "scheduler/group_changes.h"

namespace ringcheck::fleet {
namespace {

constexpr int64_t kTickMs = 20;
constexpr int64_t kTrialMs = 1000;
constexpr int64_t kWorkMs = 60'000;
constexpr int64_t kStatesPerMs = 500;
constexpr int64_t kRedialMs = 500;
constexpr int64_t kSilenceMs = 6000;

class Swarm final : private net::LinkHandler {
 public:
  Swarm(net::Loop& loop, const ClusterFile& cluster, size_t count)
      : endpoint_(loop.io(),
                  for_fragments({.tls = net::tls_of_worker(cluster), .self = {std::string(build_id()), 1}}),
                  *this),
        workers_(count),
        ticker_(loop.io(), kTickMs, [this] { tick(); }) {
    for (Worker& worker : workers_) {
      for (const CoordinatorAddress& address : cluster.coordinators)
        uplinks_.push_back({&worker, {address.host, address.worker_port}});
    }
  }

 private:
  struct Task {
    TaskReport report;
    Variant variant;
    bool is_finished = false;
  };
  struct Worker {
    WorkerId id = net::random_id();
    Testimony testimony{static_cast<uint32_t>(id), 1};
    net::LinkId link = 0;  // To the scheduler.
    uint32_t token = 0;
    uint64_t orders_seen = 0;
    int64_t reported_ms = 0;
    int64_t due_ms = 0;
    std::map<JobId, Task> tasks;
  };
  struct Uplink {
    Worker* worker = nullptr;
    net::Address address;
    net::LinkId link = 0;
    int64_t heard_ms = 0;
    LastGroup last_group{};
  };

  void send(net::LinkId link, const FromWorker& message) {
    send_in_fragments(endpoint_, link, encode(message));
  }

  // One process makes all the handshakes, so it begins only a few at a time.
  void tick() {
    constexpr size_t kHandshakesAtOnce = 150;
    const int64_t now_ms = net::steady_ms();
    for (Uplink& uplink : uplinks_) {
      if (uplink.link != 0 && now_ms - uplink.heard_ms > kSilenceMs) {
        endpoint_.close(uplink.link);
        on_close(uplink.link, "no answer");
      }
      if (uplink.link != 0 || now_ms - uplink.heard_ms < kRedialMs || dialed_.size() == kHandshakesAtOnce)
        continue;
      uplink = {uplink.worker, uplink.address, endpoint_.dial(uplink.address), now_ms};
      links_[uplink.link] = &uplink;
      dialed_.insert(uplink.link);
      endpoint_.send(uplink.link, {'s'});
      endpoint_.send(uplink.link, net::Bytes(bookmark_.begin(), bookmark_.end()));
    }
    for (Worker& worker : workers_) {
      if (worker.link != 0 && now_ms >= worker.due_ms) send(worker.link, report_of(worker));
    }
  }

  Report report_of(Worker& worker) {
    const int64_t now_ms = net::steady_ms();
    const int64_t passed_ms = std::min(kBeatMs, now_ms - std::exchange(worker.reported_ms, now_ms));
    worker.due_ms = now_ms + kBeatMs;
    Report report{.orders_seen = worker.orders_seen, .core_share = worker.tasks.empty() ? 0.0 : 1.0};
    for (auto& [job, task] : worker.tasks) {
      if (task.report.term != 0) worked_ms_[job] += passed_ms;
      if (task.report.leader) lead(worker, task);
      report.tasks.push_back(task.report);
    }
    return report;
  }

  void lead(Worker& worker, Task& task) {
    TaskReport& report = task.report;
    MemberStatus& status = report.status;
    const int64_t worked_ms = worked_ms_[report.job];
    worker.due_ms = worker.reported_ms + kLeaderBeatMs;
    report.outgrown = report.trial && worked_ms >= kTrialMs;
    status.phase = MemberPhase::kSearching;
    status.by = SearchBy::kRuns;
    status.term = report.term;
    status.states = worked_ms * kStatesPerMs;
    status.states_per_second = 1000.0 * kStatesPerMs * report.group_size;
    status.level = status.closed_levels = worked_ms / 100;
    status.ahead_s = static_cast<double>(std::max<int64_t>(kWorkMs - worked_ms, 0)) / 1000;
    status.useful_members = 8;
    if (worked_ms < kWorkMs || std::exchange(task.is_finished, true)) return;
    const Result result = make_result_without_compiling(task.variant, {"a stand-in ran it", status.states});
    send(worker.link,
         Finished{report.job, report.identity, {result.json, "", result.gist}, report.names_digest});
  }

  void hear(net::LinkId link, Worker& worker, const Beat& beat) {
    if (!beat.bookmark.empty()) bookmark_ = beat.bookmark + '\n';
    if (beat.ended) {
      learn(worker.testimony.ended, *beat.ended);
      send(link, worker.testimony);
    }
    if (beat.token == 0 || beat.token < worker.token || worker.link == link) return;
    worker = {.id = worker.id, .testimony = worker.testimony, .link = link, .token = beat.token};
    const std::string name = fmt::format("{:016x}", worker.id);
    send(link, Hello{.id = worker.id,
                     .name = name,
                     .address = name + ":1",
                     .memory_bytes = uint64_t{3} << 30,
                     .disk_bytes = uint64_t{28} << 30,
                     .secret = name,
                     .domain = name});
  }

  static void obey(Worker& worker, const ToWorker& order) {
    ++worker.orders_seen;
    worker.due_ms = 0;
    if (const auto* start = std::get_if<Start>(&order)) {
      const JobSpec& job = *start->job;
      worker.tasks[job.id] = {
          {.job = job.id, .identity = identity_of(job), .member = start->member, .compiled = true},
          job.variant};
    } else if (const auto* assign = std::get_if<Assign>(&order)) {
      const Group& group = *assign->group;
      TaskReport& report = worker.tasks.at(assign->job).report;
      report.term = group.assignment.term;
      report.group_size = group.peers.size();
      report.leader = group.assignment.leader == report.member;
      report.trial = group.trial;
      report.guest = assign->guest;
      report.names_digest = group.names_digest;
      report.status.released = group.assignment.leaving;
    } else if (const auto* stop = std::get_if<Stop>(&order)) {
      worker.tasks.erase(stop->job);
    } else if (const auto* forget = std::get_if<Forget>(&order)) {
      worker.tasks.erase(forget->job);
    }
  }

  void on_open(net::LinkId link, const net::Identity& /*peer*/) override { dialed_.erase(link); }

  void on_frame(net::LinkId link, net::ByteView frame) override {
    Uplink& uplink = *links_.at(link);
    uplink.heard_ms = net::steady_ms();
    ToWorker message = decode_to_worker(frame);
    restore_group(message, uplink.last_group);
    if (const auto* beat = std::get_if<Beat>(&message)) return hear(link, *uplink.worker, *beat);
    if (link == uplink.worker->link) obey(*uplink.worker, message);
  }

  void on_close(net::LinkId link, const std::string& /*why*/) override {
    Uplink& uplink = *links_.extract(link).mapped();
    dialed_.erase(link);
    uplink.link = 0;
    if (uplink.worker->link == link) uplink.worker->link = 0;
  }

  net::Endpoint endpoint_;
  std::vector<Worker> workers_;
  std::deque<Uplink> uplinks_;
  std::unordered_map<net::LinkId, Uplink*> links_;
  std::set<net::LinkId> dialed_;
  std::unordered_map<JobId, int64_t> worked_ms_;
  std::string bookmark_ = "\n";
  net::Ticker ticker_;
};

}  // namespace
}  // namespace ringcheck::fleet

int main(int count, char** arguments) {
  using namespace ringcheck;
  if (count != 3) return 2;
  net::raise_descriptor_limit();
  net::Loop loop;
  fleet::Swarm swarm(loop, read_cluster_file(arguments[1]), std::stoul(arguments[2]));
  for (;;) loop.turn(1000);
}
