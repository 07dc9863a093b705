// Hosts a real Scheduler for as long as its coordinator believes that it leads, as scheduler/fleet.cc does.
#pragma once

#include <map>
#include <memory>
#include <optional>

#include "scheduler/scheduler.h"
#include "simulator/network.h"

namespace ringcheck::simulator {

struct Cluster;

class Coordinator final : fleet::SchedulerHost, SchedulerStore {
 public:
  Coordinator(Cluster& cluster, StoredFleet stored);

  bool leads() const { return scheduler_.has_value(); }
  bool healthy() const { return leads() && !thread_.paused(); }
  void accept(const std::shared_ptr<Connection>& connection);
  // Does nothing unless it leads.
  void order(const std::function<void(fleet::Scheduler&)>& action);

  void follow_after(uint64_t delay_us);
  // If `silently`, as in a power cut, its connections are not closed.
  void stop(bool silently);
  void pause(uint64_t time_us) { thread_.pause(time_us); }

  const uint32_t token;
  const Node node;

 private:
  void tick();
  void receive(fleet::LinkId link, const std::optional<Connection::Frame>& frame);
  Done on_thread(Done done);

  int64_t now_ms() override;
  int64_t unix_ms() override;
  void send(fleet::LinkId link, const fleet::ToWorker& message) override;
  void close(fleet::LinkId link) override;
  void log(const std::string& line) override;
  void save_result(JobId job, const JobResult& result, Done done) override;
  void save_early_trace(JobId job, const JobResult& result, Done done) override;
  void save_note(JobId job, const std::string& note, Done done) override;
  void save_roster(const std::string& roster, Done done) override;

  Cluster& cluster_;
  Thread thread_;
  std::map<fleet::LinkId, std::shared_ptr<Connection>> links_;
  int64_t beat_ms_ = 0;
  std::optional<fleet::Scheduler> scheduler_;
};

}  // namespace ringcheck::simulator
