// The real Scheduler, with a model of everything around it: the store, the workers and their searches. A
// search is a number of states that grows at a rate, so a night on 1,000 workers takes seconds.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "cells/leader/spread.h"
#include "scheduler/scheduler.h"

namespace ringcheck::fleet {

struct ModelJob {
  double states = 1e5;
  std::string user = "ada";
  double live_share = 1;  // The most of its states that it holds in memory at once.
  uint32_t workers = 0;
  double levels = 700;
  double states_per_second = 4.5e6;  // On one worker.
  bool widens = false;               // To its very end, as a search does that stops at a violation.
  bool ring = false;                 // Its sweep line shows how much is left, and it stores waypoints.
  bool deadlocked = false;           // Its members all wait, until they are started afresh.
  bool lopsided = false;             // The same, for want of room.
  bool unsavable = false;            // Its checkpoints do not fit on its disks.
  bool is_long = false;              // As in MemberStatus.
  bool poison = false;               // It crashes its leader on reaching 1e5 states.
  double messages = 0;               // If it has any, it goes in no order,
  double most_cores = 1e9;           // and keeps so many busy.
  int64_t max_ms = 0;                // As in TimeLimits.
  JobId weakens = 0;                 // As in JobSpec.
  bool is_wide = false;              // Its levels form a hill, and its sweep line moves only near the top.
  double linger_s = 1;               // For so long a member that is told to leave goes on.
  bool by_cells = false;             // Or else it is a hunt, whose members hold nothing.
  double expected_states = 0;        // As in JobResult. Only a scheduler that starts later learns of it.
  // These are for cells.
  double bytes_per_state = 0;  // Of those that are live.
  double lead_in_s = 0;        // Its opening and smaller sizes, which only the leader works on.
  double progress_power = 1;   // Its states grow as this power of its progress.
};

class ModelFleet final : private SchedulerHost, private SchedulerStore {
 public:
  static constexpr double kStatesPerWorker = 2e8;  // In memory.
  static constexpr int64_t kStepMs = 50;

  struct Task {
    MemberId member = 0;
    std::shared_ptr<const Group> group;
    bool guest = true;
    bool describes = false;
    int64_t compiled_ms = 0;
    int64_t optimised_ms = 0;  // 0 until it begins to optimise.
    int64_t spent_ms = 0;
  };
  struct Node {
    WorkerId id = 0;
    LinkId link = 0;
    bool alive = true;
    bool audible = true;  // To the scheduler, both ways.
    bool disk_failing = false;
    bool paused = false;
    bool stopping = false;
    bool is_spot = false;
    std::string domain;  // It counts from the next start.
    double speed = 1;
    double size = 1;       // Times the usual memory and disk. It counts from the next start.
    double most_size = 0;  // If it has no fixed limit: its size on a machine that it has to itself.
    uint64_t orders_seen = 0;
    int64_t reported_ms = 0;
    std::map<JobId, Task> tasks;
    std::set<JobId> logs;
    std::set<JobId> results;
    std::vector<JobId> crashed_in;
    std::deque<ToWorker> inbox;
  };
  struct Search {
    ModelJob job;
    JobSpec spec;
    std::string identity;
    MemberStatus status;
    double states = 0;
    double searched = 0;  // With what was searched again.
    double saved = 0;     // The states of its last checkpoint.
    double unsaved_s = 0;
    double pause_s = 0;
    cells::Spread spread;
    int64_t regrouped_ms = 0;
    Assignment assignment;               // The one in effect.
    std::map<MemberId, size_t> members;  // With the node of each.
    std::map<MemberId, double> held;     // By cells: the states that each has searched.
    size_t first_members = 1;            // Likewise: of its epoch.
    double most_ahead_s = 0;
    double cost_error = 1;  // Of what its leader says that a state costs.
    size_t active = 0;
    size_t peak_members = 0;
    uint32_t rewinds = 0;
    uint32_t moves = 0;
    int64_t submitted_ms = 0;
    int64_t saved_ms = 0;
    std::optional<std::string> result;  // As saved: "safe", or why it is incomplete.
    std::string ending = "safe";        // What its workers give as the result.
    std::string note;
  };

  explicit ModelFleet(size_t workers, uint64_t disk_bytes = uint64_t{28} << 30);

  JobId submit(const ModelJob& job);
  void run_for(double seconds);
  // False if `limit_s` passes first.
  bool run_until(const std::function<bool()>& done, double limit_s);
  bool finish(double limit_s);

  void add_node(double size = 1);
  void stop(size_t node);         // As SIGINT does.
  void give_notice(size_t node);  // As SIGTERM does: it ends when its link closes.
  void kill(size_t node);
  void restart(size_t node);  // With its logs.
  void reset_link(size_t node);
  void stop_scheduler();
  void start_scheduler();  // With a new token, from the store.
  std::vector<size_t> group_of(JobId job) const;
  static std::string name_of(size_t node) { return "w" + std::to_string(node); }

  int64_t now_ms() override { return now_ms_; }

  std::optional<Scheduler> scheduler;
  std::deque<Node> nodes;
  std::map<JobId, Search> searches;
  std::set<std::pair<size_t, size_t>> cuts;  // What the first node sends to the second is lost.
  WriteFate fate = WriteFate::kSaved;
  bool crashes_restart = true;
  double drag = 0;           // On a slow network, a state costs the size of its group to this power more.
  double overflow = 1;       // With its disks, a group holds this many times what fits its memory.
  bool shares_room = false;  // What other jobs hold on a worker is missing from its room.
  // Otherwise a search checkpoints only as the rate of losses warrants, and a loss costs the work since.
  bool logs_every_level = true;
  double moved_states_per_second = 1.5e7;  // For each worker that sends or receives.
  int64_t compile_ms = 0;                  // Optimising takes five times as long.
  double scheduler_cpu_s = 0;
  double longest_turn_s = 0;
  uint64_t orders = 0;
  const uint64_t disk_bytes;

 private:
  void step();
  void obey(Node& node, const ToWorker& order);
  void advance(JobId id, const Group& group, size_t leader);
  void deal(Search& search, const Group& group, size_t leader);
  double search_cells(Search& search, const std::map<MemberId, double>& cores);
  void describe_cells(Search& search);
  void regroup(Search& search, const Group& group, const std::map<MemberId, size_t>& members);
  void checkpoint(Search& search, const Assignment& assignment);
  double pace_of(Search& search);
  double room_for(JobId job, const Node& node) const;
  uint64_t disk_used(const Node& node) const;
  void speak(size_t index);
  Report report_of(size_t index);
  void timed(const std::function<void()>& call);

  void send(LinkId link, const ToWorker& message) override;
  void close(LinkId link) override;
  void log(const std::string& line) override;
  void save_result(JobId job, const JobResult& result, Done done) override;
  void save_early_trace(JobId job, const JobResult& result, Done done) override;
  void save_note(JobId job, const std::string& note, Done done) override;
  void save_roster(const std::string& roster, Done done) override;
  void write(std::function<void()> effect, Done done);

  int64_t now_ms_ = 0;
  uint32_t token_ = 0;
  uint64_t last_id_ = 0;
  std::string roster_;
  std::map<LinkId, size_t> links_;
  std::map<WorkerId, size_t> processes_;
  std::vector<std::function<void()>> writes_;
  std::map<JobId, int64_t> blocked_since_ms_;
};

}  // namespace ringcheck::fleet
