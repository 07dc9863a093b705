#include "simulator/coordinator.h"

#include "simulator/cluster.h"

namespace ringcheck::simulator {

Coordinator::Coordinator(Cluster& cluster, StoredFleet stored)
    : token(stored.token),
      node(cluster.scenario.workers + token % 3),
      cluster_(cluster),
      thread_(cluster.world) {
  scheduler_.emplace(std::move(stored), static_cast<SchedulerStore&>(*this),
                     static_cast<SchedulerHost&>(*this), cluster.scenario.scheduler);
  tick();
}

void Coordinator::tick() {
  scheduler_->tick();
  if (scheduler_->deposed()) return stop(false);
  if (now_ms() - beat_ms_ >= fleet::kBeatMs) {
    beat_ms_ = now_ms();
    for (const auto& [link, connection] : links_) send(link, fleet::Beat{token});
  }
  thread_.after(cluster_.world.dice.between(10 * kMs, 100 * kMs), [this] { tick(); });
}

void Coordinator::accept(const std::shared_ptr<Connection>& connection) {
  const fleet::LinkId link = connection->id;
  links_[link] = connection;
  connection->attach(Connection::kCoordinator,
                     {node, [this, link](std::optional<Connection::Frame> frame) {
                        thread_.run([this, link, frame = std::move(frame)] { receive(link, frame); });
                      }});
  thread_.run([this, link] { send(link, fleet::Beat{token}); });
}

void Coordinator::receive(fleet::LinkId link, const std::optional<Connection::Frame>& frame) {
  if (!links_.contains(link)) return;
  if (frame) return scheduler_->receive(link, fleet::decode_from_worker(*frame));
  links_.erase(link);
  scheduler_->closed(link);
}

void Coordinator::order(const std::function<void(fleet::Scheduler&)>& action) {
  if (leads()) thread_.run([this, action] { action(*scheduler_); });
}

void Coordinator::follow_after(uint64_t delay_us) {
  thread_.after(delay_us, [this] { stop(false); });
}

void Coordinator::stop(bool silently) {
  if (leads()) cluster_.world.log("the scheduler with token {} stops", token);
  thread_.kill();
  scheduler_.reset();
  for (const auto& [link, connection] : std::exchange(links_, {}))
    connection->close(Connection::kCoordinator, silently);
}

int64_t Coordinator::now_ms() {
  return static_cast<int64_t>(cluster_.world.now_us() / kMs) + int64_t{1'000'000} * node;
}

int64_t Coordinator::unix_ms() { return static_cast<int64_t>(cluster_.world.now_us() / kMs); }

void Coordinator::send(fleet::LinkId link, const fleet::ToWorker& message) {
  if (links_.contains(link)) links_[link]->send(Connection::kCoordinator, fleet::encode(message));
}

void Coordinator::close(fleet::LinkId link) {
  if (const auto entry = links_.extract(link)) entry.mapped()->close(Connection::kCoordinator);
}

void Coordinator::log(const std::string& line) { cluster_.judge.see_scheduler_log(line); }

SchedulerStore::Done Coordinator::on_thread(Done done) {
  return [this, done = std::move(done)](WriteFate fate) { thread_.run([done, fate] { done(fate); }); };
}

void Coordinator::save_result(JobId job, const JobResult& result, Done done) {
  cluster_.store.save_result(token, job, result, on_thread(std::move(done)));
}

void Coordinator::save_early_trace(JobId job, const JobResult& /*result*/, Done done) {
  cluster_.store.save_early_trace(token, job, on_thread(std::move(done)));
}

void Coordinator::save_note(JobId job, const std::string& note, Done done) {
  cluster_.store.save_note(token, job, note, on_thread(std::move(done)));
}

void Coordinator::save_roster(const std::string& roster, Done done) {
  cluster_.store.save_roster(token, roster, on_thread(std::move(done)));
}

}  // namespace ringcheck::simulator
