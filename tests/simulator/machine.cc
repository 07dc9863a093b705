#include "simulator/machine.h"

#include "simulator/cluster.h"

namespace ringcheck::simulator {
namespace {

constexpr uint64_t kNever = UINT64_MAX;
constexpr int kBusyWaitUs = 20 * kMs;
constexpr int kIdleWaitUs = 200 * kMs;
constexpr int kPulseUs = 1500 * kMs;
constexpr int kUplinkSilenceUs = 6 * kSecond;
// Machines' clocks are this far apart.
constexpr uint64_t kClockOffsetUs = uint64_t{1000} * kSecond;

}  // namespace

Machine::Machine(Cluster& cluster, Node node)
    : node(node),
      name(std::to_string(node)),
      disk(cluster.world, cluster.scenario.sync_us),
      overflow(cluster.scenario.worker.disk_bytes),
      cluster_(cluster),
      world_(cluster.world),
      thread_(cluster.world) {}

void Machine::boot(std::vector<JobId> crashed_in) {
  if (up()) return;
  world_.log("worker {} starts", node);
  fleet::WorkerConfig config = cluster_.scenario.worker;
  config.id = id_ = uint64_t{node + 1} << 32 | world_.dice.between(0, 1 << 30);
  config.name = name;
  config.address = std::to_string(node);
  config.domain = std::to_string(node % cluster_.scenario.racks);
  config.memory_bytes = config.memory_bytes * cluster_.scenario.memory_percent[node] / 100;
  config.secret = secret();
  identity_ = identity();
  config.crashed_in = std::move(crashed_in);
  worker_.emplace(std::move(config), static_cast<WorkerHost&>(*this));
  wake_us_ = kNever;
  wake_at(world_.now_us());
}

void Machine::stop(bool silently) {
  thread_.kill();
  frozen_until_us_ = stalled_until_us_ = 0;
  handing_over_ = false;
  worker_.reset();
  for (const auto& [token, uplink] : std::exchange(uplinks_, {}))
    uplink.connection->close(Connection::kWorker, silently);
}

void Machine::stop_in_order() {
  send(spoken_link_, fleet::Goodbye{});
  stop(false);
}

void Machine::give_notice() {
  handing_over_ = up();
  send(spoken_link_, fleet::Goodbye{});
}

void Machine::stall(uint64_t time_us) {
  if (!up()) return;
  pause(time_us, true);
  stalled_us_ = world_.now_us();
  stalled_until_us_ = stalled_us_ + time_us;
}

void Machine::cut_power() {
  stop(true);
  disk.cut_power();
}

void Machine::pause(uint64_t time_us, bool search_only) {
  if (!up()) return;
  thread_.pause(time_us);
  if (!search_only) frozen_until_us_ = std::max(frozen_until_us_, world_.now_us() + time_us);
}

template <typename Task>
void Machine::give(Task task) {
  if (!up()) return;
  thread_.run([this, task = std::move(task)] {
    task();
    wake_at(world_.now_us());
  });
}

void Machine::wake_at(uint64_t time_us) {
  time_us = std::max(time_us, clock_us_);
  if (time_us >= wake_us_) return;
  wake_us_ = time_us;
  thread_.after(time_us - world_.now_us(), [this, time_us] {
    if (wake_us_ == time_us) work();
  });
}

void Machine::work() {
  wake_us_ = kNever;
  const bool more = worker_->work();
  const int step_us = cluster_.scenario.step_us;
  if (more) clock_us_ += uint64_t{slowness} * world_.dice.between(step_us / 2, step_us);
  wake_at(world_.now_us() + (more ? 0 : worker_->idle() ? kIdleWaitUs : kBusyWaitUs));
}

uint64_t Machine::now_us() {
  clock_us_ = std::max(clock_us_, world_.now_us()) + slowness;
  return clock_us_ + (node + 1) * kClockOffsetUs;
}

// A slice is charged the least that work() lets it take.
uint64_t Machine::work_us() { return work_us_ += cluster_.scenario.step_us / 2; }

void Machine::tick_uplinks() {
  const uint64_t now_us = world_.now_us();
  if (!up() || now_us < frozen_until_us_) return;
  for (auto it = uplinks_.begin(); it != uplinks_.end();) {
    const auto& [token, uplink] = *it++;
    if (now_us > uplink.heard_us + kUplinkSilenceUs) {
      uplink.connection->close(Connection::kWorker);
      hear(token, uplink.connection->id, std::nullopt);
    }
  }
  const auto is_spoken_on = [&](const auto& entry) { return entry.second.connection->id == spoken_link_; };
  if (handing_over_ && std::ranges::none_of(uplinks_, is_spoken_on)) {
    if (worker_->idle()) world_.count("workers that handed over their work");
    return stop(false);
  }
  for (Coordinator& coordinator : cluster_.coordinators) {
    if (coordinator.leads() && !uplinks_.contains(coordinator.token)) dial(coordinator);
  }
  const auto stalled_s =
      static_cast<uint32_t>(now_us < stalled_until_us_ ? (now_us - stalled_us_) / kSecond : 0);
  if (now_us > spoken_us_ + kPulseUs) send(spoken_link_, fleet::Pulse{stalled_s});
}

void Machine::dial(Coordinator& coordinator) {
  Network& network = cluster_.network;
  if (!network.reaches(node, coordinator.node) || !network.reaches(coordinator.node, node)) return;
  const auto connection = std::make_shared<Connection>(world_, network, ++cluster_.connections);
  connection->attach(Connection::kWorker, {node, [this, token = coordinator.token, link = connection->id](
                                                     const auto& frame) { hear(token, link, frame); }});
  uplinks_[coordinator.token] = {connection, world_.now_us()};
  coordinator.accept(connection);
}

void Machine::hear(uint32_t token, fleet::LinkId link, const std::optional<Connection::Frame>& frame) {
  if (!frame) {
    uplinks_.erase(token);
    return give([this, link] { worker_->closed(link); });
  }
  uplinks_.at(token).heard_us = world_.now_us();
  give([this, link, message = fleet::decode_to_worker(*frame)] {
    if (const auto* start = std::get_if<fleet::Start>(&message)) cluster_.names.see(*start);
    if (const auto* assign = std::get_if<fleet::Assign>(&message)) cluster_.judge.see(node, *assign);
    worker_->receive(link, message);
  });
}

void Machine::reset_uplinks() {
  for (const auto& [token, uplink] : uplinks_) uplink.connection->reset();
}

void Machine::reset_link_to(const Machine& peer) {
  give([this, id = peer.id_] { worker_->link_reset(id); });
}

void Machine::send(fleet::LinkId link, fleet::FromWorker message) {
  if (const auto* report = std::get_if<fleet::Report>(&message)) cluster_.judge.see(node, *report);
  if (const auto* searched = std::get_if<fleet::Searched>(&message))
    cluster_.judge.see_outcome(node, searched->job);
  if (const auto* finished = std::get_if<fleet::Finished>(&message))
    cluster_.judge.see_outcome(node, finished->job);
  spoken_link_ = link;
  spoken_us_ = world_.now_us();
  for (const auto& [token, uplink] : uplinks_) {
    if (uplink.connection->id == link) uplink.connection->send(Connection::kWorker, fleet::encode(message));
  }
}

void Machine::send(const fleet::Peer& peer, const fleet::Envelope& envelope, Message message) {
  cluster_.judge.see_frame(node, envelope.job, *message);
  cluster_.names.see_sharing(envelope.job, envelope.from, identity_);
  Machine& to = cluster_.machines[node_of(peer)];
  cluster_.network.carry(
      node, to.node, std::move(message), [this, &to, id = peer.worker, envelope](const Message& arrived) {
        if (to.id_ != id || !to.up()) give([this, id] { worker_->unreached(id); });
        if (to.id_ == id) to.give([&to, envelope, arrived] { to.worker_->receive("", envelope, arrived); });
      });
}

std::unique_ptr<MemberDisk> Machine::open_logs(JobId job) {
  return disk.open(job, [this, job] { cluster_.judge.see_sync(node, job); });
}

Scratch* Machine::scratch() { return cluster_.scenario.overflows ? &overflow : nullptr; }

void Machine::offload(JobId /*job*/, Action task, Action then) {
  thread_.after(uint64_t{slowness} * spread(world_.dice, kMs, 200 * kMs),
                [this, task = std::move(task), then = std::move(then)] {
                  task();
                  give(then);
                });
}

// Other nights share the model, so it is optimised before them or never.
fleet::Compiled Machine::compile(const JobSpec& job, std::stop_token /*stop*/) {
  cluster_.names.see_search(job, identity_);
  const Search& search = cluster_.scenario.jobs.at(job.id - 1).specimen->search_at(job.stage.size());
  const auto spilled = std::make_shared<bool>();
  // Random runs expand one state at a time, and are spared.
  const auto expand = [this, spilled, id = job.id, words = search.model->state_words()](
                          Expander& real, std::span<const uint64_t> records) {
    if (!flip || records.size() == words) return real.expand(records);
    cluster_.judge.note_flip(node, id);
    *spilled |= flip == Flip::kInCode;
    return expand_flipped(*std::exchange(flip, std::nullopt), real, records, words);
  };
  return {.model = std::make_shared<MeddledModel>(search.model, expand),
          .optimise = [] {},
          .describe =
              [this, spilled, id = job.id, stage = job.stage.size()](const SearchOutcome& outcome,
                                                                     double /*seconds*/) {
                if (*spilled && outcome.states > 0)
                  world_.fail("a member went on after it had failed a check of its own");
                return cluster_.judge.describe(node, id, stage, outcome);
              },
          .hunts = search.hunts,
          .final_progress = search.final_progress,
          .limits = search.limits,
          .describe_early =
              [this, id = job.id, stage = job.stage.size()](const FoundViolation& found) {
                return cluster_.judge.describe_early(id, stage, found);
              }};
}

JobResult Machine::replay(const JobSpec& job, const SearchOutcome& found, double /*seconds*/,
                          std::stop_token /*stop*/) {
  return cluster_.judge.describe(node, job.id, job.stage.size(), found);
}

void Machine::log(const std::string& line) { cluster_.judge.see_worker_log(node, line); }

}  // namespace ringcheck::simulator
