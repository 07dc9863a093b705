// Deals out a night's faults. Each mends by itself, except that a few machines may never come back.
#pragma once

#include <span>

#include "simulator/cluster.h"

namespace ringcheck::simulator {

class Storm {
 public:
  explicit Storm(Cluster& cluster);

 private:
  struct Target {
    Machine& machine;
    JobId job;
  };
  struct Fault {
    std::string_view name;
    int weight;
    void (Storm::*strike)(const Target&);
  };
  struct Ambush {
    Moment moment;
    int passes;  // It lets so many go by first.
  };

  static std::span<const Fault> all_faults();
  bool over() const;
  void strike_later(int left);
  void spring(Moment moment, Node node, JobId job);
  void crash_large_group(Moment moment, JobId job);
  void hold_back_holder(Moment moment, Node node, JobId job);
  void tell_story(Moment moment, JobId job);
  void hide_from_next_scheduler(const Roster& roster);
  void crash_until_second_try(const Roster& roster);
  void leave_one_in_crash_loop(const Roster& roster);
  void strike(Node node, JobId job);
  Node member_of(JobId job);
  int duration_us();
  // Whether the machine may be of no use for the rest of the night. If so, it counts as such.
  bool may_lose(const Machine& machine);
  void take_down(Machine& machine, bool power, int down_us);
  void cut(const std::vector<Node>& side, const std::vector<Node>& others, int time_us);
  std::vector<Node> all_but(const std::vector<Node>& side, Node end) const;

  void crash(const Target& target);
  void crash_by_job(const Target& target);
  void crash_loop(const Target& target);
  void reboot_in_turn(const Target& target);
  void retire(const Target& target);
  void crash_several(const Target& target);
  void cut_power(const Target& target);
  void cut_all_power(const Target& target);
  void destroy(const Target& target);
  void cut_rack_power(const Target& target);
  void reclaim(const Target& target);
  void stall_disk(const Target& target);
  void empty_disk(const Target& target);
  void old_disk(const Target& target);
  void damaged_disk(const Target& target);
  void rotting_disk(const Target& target);
  void full_disk(const Target& target);
  void flip_bit(const Target& target);
  void pause(const Target& target);
  void slow_down(const Target& target);
  void reset_links(const Target& target);
  void cut_link(const Target& target);
  void cut_off(const Target& target);
  void split(const Target& target);
  void crash_scheduler(const Target& target);
  void pause_scheduler(const Target& target);
  void depose_scheduler(const Target& target);
  void suspend_store(const Target& target);
  void drain(const Target& target);
  void cancel(const Target& target);
  void revoke(const Target& target);

  Cluster& cluster_;
  World& world_;
  Dice& dice_;
  std::vector<const Fault*> faults_;  // Those of this night, each as often as its weight.
  std::vector<Ambush> ambushes_;
  uint32_t surveyed_ = 0;
  uint32_t held_checkpoints_ = 0;
  Machine* late_holder_ = nullptr;  // While it is down.
  Machine* absentee_ = nullptr;     // Likewise.
  bool has_begun_story_ = false;
  std::set<Node> destroyed_;
  size_t given_up_ = 0;
  uint32_t blamed_crashes_ = 0;
};

}  // namespace ringcheck::simulator
