// What each fault does.
#include <algorithm>

#include "simulator/storm.h"

namespace ringcheck::simulator {

std::span<const Storm::Fault> Storm::all_faults() {
  static constexpr auto kFaults = std::to_array<Fault>({
      {"fault: a worker crashes", 6, &Storm::crash},
      {"fault: a job crashes its worker", 1, &Storm::crash_by_job},
      {"fault: a worker crashes again and again", 1, &Storm::crash_loop},
      {"fault: all workers are rebooted in turn", 1, &Storm::reboot_in_turn},
      {"fault: a worker is drained for good", 1, &Storm::retire},
      {"fault: several workers crash", 2, &Storm::crash_several},
      {"fault: a machine loses power", 3, &Storm::cut_power},
      {"fault: the cluster loses power", 2, &Storm::cut_all_power},
      {"fault: a machine is destroyed", 2, &Storm::destroy},
      {"fault: a rack loses power", 2, &Storm::cut_rack_power},
      {"fault: a spot machine is replaced", 4, &Storm::reclaim},
      {"fault: a disk stalls", 2, &Storm::stall_disk},
      {"fault: a disk comes back empty", 2, &Storm::empty_disk},
      {"fault: a disk comes back old", 2, &Storm::old_disk},
      {"fault: a disk comes back damaged", 3, &Storm::damaged_disk},
      {"fault: a disk is damaged in use", 3, &Storm::rotting_disk},
      {"fault: a disk is full", 2, &Storm::full_disk},
      {"fault: a bit flips in memory", 3, &Storm::flip_bit},
      {"fault: a worker pauses", 3, &Storm::pause},
      {"fault: a worker is slow", 2, &Storm::slow_down},
      {"fault: connections are reset", 3, &Storm::reset_links},
      {"fault: one link is cut", 3, &Storm::cut_link},
      {"fault: a worker is cut off", 3, &Storm::cut_off},
      {"fault: the network splits", 2, &Storm::split},
      {"fault: the scheduler crashes", 3, &Storm::crash_scheduler},
      {"fault: the scheduler pauses", 1, &Storm::pause_scheduler},
      {"fault: the scheduler is deposed", 2, &Storm::depose_scheduler},
      {"fault: the store has no majority", 1, &Storm::suspend_store},
      {"fault: a worker is drained", 4, &Storm::drain},
      {"fault: a job is cancelled", 1, &Storm::cancel},
      {"fault: a worker is revoked", 2, &Storm::revoke},
  });
  return kFaults;
}

void Storm::take_down(Machine& machine, bool power, int down_us) {
  if (power) {
    cluster_.judge.note_disk_fault();
    machine.cut_power();
  } else {
    machine.crash();
  }
  world_.after(down_us, [this, &machine] {
    if (!destroyed_.contains(machine.node)) machine.boot();
  });
}

void Storm::crash(const Target& target) { take_down(target.machine, false, duration_us()); }

void Storm::crash_by_job(const Target& target) {
  const bool blamed = target.machine.up() && ++blamed_crashes_ < cluster_.scenario.scheduler.crash_limit;
  crash(target);
  if (blamed) target.machine.boot({target.job});
}

// In a roomy fleet with others to go to, it never ends.
void Storm::crash_loop(const Target& target) {
  const bool endless = may_lose(target.machine);
  world_.every(dice_.between(1500 * kMs, 6 * kSecond), [this, &machine = target.machine, endless] {
    if (!machine.up() || cluster_.judge.all_saved() || (over() && !endless)) return;
    machine.crash();
    world_.after(kSecond, [&machine] { machine.boot(); });
  });
}

void Storm::reboot_in_turn(const Target& /*target*/) {
  const int gap_us = spread(dice_, 100 * kMs, 3 * kSecond);
  for (Machine& machine : cluster_.machines) {
    world_.after(uint64_t{machine.node} * gap_us, [this, &machine] {
      if (over() || !machine.up()) return;
      machine.stop_in_order();
      take_down(machine, false, duration_us());
    });
  }
}

void Storm::retire(const Target& target) {
  if (!may_lose(target.machine)) return;
  cluster_.coordinators.back().order(
      [&name = target.machine.name](fleet::Scheduler& to) { to.drain(name, true); });
}

void Storm::crash_several(const Target& target) {
  for (int left = dice_.between(2, 4); left > 0; --left)
    crash({cluster_.machines[member_of(target.job)], target.job});
}

void Storm::cut_power(const Target& target) { take_down(target.machine, true, duration_us()); }

void Storm::cut_all_power(const Target& /*target*/) {
  const int dark_us = spread(dice_, 100 * kMs, 2 * kSecond);
  const int stagger_us = spread(dice_, 10 * kMs, 8 * kSecond);
  for (Coordinator& coordinator : cluster_.coordinators) coordinator.stop(true);
  cluster_.store.suspend(dark_us + dice_.between(0, stagger_us));
  const int damaged_percent = dice_.one_of({0, 0, 30, 100});
  for (Machine& machine : cluster_.machines) {
    take_down(machine, true, dark_us + dice_.between(0, stagger_us));
    if (dice_.chance(damaged_percent)) machine.disk.damage();
  }
}

// A job that is short of memory may rightly wait for a worker for as long as that stays registered.
bool Storm::may_lose(const Machine& machine) {
  if (cluster_.scenario.memory != Memory::kRoomy || given_up_ >= cluster_.machines.size() / 3) return false;
  world_.log("worker {} will be of no more use", machine.node);
  ++given_up_;
  return true;
}

void Storm::destroy(const Target& target) {
  if (may_lose(target.machine)) destroyed_.insert(target.machine.node);
  take_down(target.machine, dice_.chance(50), duration_us());
  target.machine.disk.wipe();
}

// Its disks may go with it.
void Storm::cut_rack_power(const Target& target) {
  const uint32_t racks = cluster_.scenario.racks;
  const bool wipes = dice_.chance(50);
  const int dark_us = duration_us();
  for (Machine& machine : cluster_.machines) {
    if (machine.node % racks != target.machine.node % racks) continue;
    take_down(machine, true, dark_us);
    if (wipes) machine.disk.wipe();
  }
}

// With or without notice. Another comes under a new name, with an empty disk. A job that is too large for
// the fleet rightly waits for the old one, for longer than a night, unless the operator drains that.
void Storm::reclaim(const Target& target) {
  const bool warned = dice_.chance(70);
  if (warned) target.machine.give_notice();
  world_.after(warned ? spread(dice_, 100 * kMs, 25 * kSecond) : 0, [this, target] {
    Machine& machine = target.machine;
    empty_disk(target);
    const auto retire_name = [name = machine.name](fleet::Scheduler& to) { to.drain(name, true); };
    machine.name = fmt::format("{}-{}", machine.node, ++machine.folders);
    if (cluster_.scenario.memory != Memory::kCramped) return;
    world_.after(300 * kSecond, [this, retire_name] {
      world_.every(10 * kSecond, [this, retire_name] {
        if (cluster_.judge.some_job_lacks_room()) cluster_.coordinators.back().order(retire_name);
      });
    });
  });
}

void Storm::stall_disk(const Target& target) { target.machine.stall(uint64_t{2} * duration_us()); }

void Storm::empty_disk(const Target& target) {
  crash(target);
  target.machine.disk.wipe();
}

void Storm::old_disk(const Target& target) {
  target.machine.disk.back_up();
  world_.after(spread(dice_, 4, 512) * cluster_.scenario.step_us, [this, target] {
    if (over()) return;
    world_.log("worker {} goes back to its old disk", target.machine.node);
    crash(target);
    target.machine.disk.restore_backup();
  });
}

// It is back at once, while the group still wants its logs.
void Storm::damaged_disk(const Target& target) {
  take_down(target.machine, false, spread(dice_, kMs, kSecond));
  cluster_.judge.note_disk_fault();
  target.machine.disk.damage();
}

// Often another member's crash then makes it read its logs.
void Storm::rotting_disk(const Target& target) {
  cluster_.judge.note_disk_fault();
  target.machine.disk.damage();
  if (dice_.chance(50))
    take_down(cluster_.machines[member_of(target.job)], false, spread(dice_, kMs, kSecond));
}

void Storm::full_disk(const Target& target) {
  cluster_.judge.note_full_disk();
  target.machine.disk.fill(duration_us());
}

// The job is charged as for a crash, since a bug would look the same.
void Storm::flip_bit(const Target& target) {
  if (++blamed_crashes_ >= cluster_.scenario.scheduler.crash_limit) return;
  target.machine.flip = dice_.one_of({Flip::kInState, Flip::kInSuccessor, Flip::kInCode});
}

void Storm::pause(const Target& target) {
  const bool search_only = dice_.chance(40);
  target.machine.pause(duration_us(), search_only);
}

void Storm::slow_down(const Target& target) {
  target.machine.slowness = dice_.between(2, 20);
  world_.after(spread(dice_, kSecond, 30 * kSecond), [target] { target.machine.slowness = 1; });
}

// What was on its way to a peer, or is sent before the next connection stands, is lost.
void Storm::reset_links(const Target& target) {
  if (dice_.chance(50)) return target.machine.reset_uplinks();
  const Node node = target.machine.node;
  cut({node}, all_but({node}, cluster_.machines.size()), spread(dice_, kMs, 200 * kMs));
  for (const Node peer : cluster_.judge.rosters.at(target.job)) {
    target.machine.reset_link_to(cluster_.machines[peer]);
    cluster_.machines[peer].reset_link_to(target.machine);
  }
}

// One way, the other way or both.
void Storm::cut(const std::vector<Node>& side, const std::vector<Node>& others, int time_us) {
  const int ways = dice_.between(1, 3);
  world_.log("  for {} ms{}", time_us / kMs, ways == 1 ? ", outwards" : ways == 2 ? ", inwards" : "");
  if (ways != 2) cluster_.network.cut(side, others, time_us);
  if (ways != 1) cluster_.network.cut(others, side, time_us);
}

std::vector<Node> Storm::all_but(const std::vector<Node>& side, Node end) const {
  std::vector<Node> others;
  for (Node node = 0; node < end; ++node) {
    if (!std::ranges::binary_search(side, node)) others.push_back(node);
  }
  return others;
}

void Storm::cut_link(const Target& target) {
  const Node other = dice_.chance(70) ? member_of(target.job) : cluster_.coordinators.back().node;
  cut({target.machine.node}, {other}, duration_us());
}

void Storm::cut_off(const Target& target) {
  const std::vector<Node> side = {target.machine.node};
  const Node end = cluster_.machines.size() + (dice_.chance(50) ? 3 : 0);
  cut(side, all_but(side, end), duration_us());
}

void Storm::split(const Target& /*target*/) {
  const Node end = cluster_.machines.size() + (dice_.chance(70) ? 3 : 0);
  std::vector<Node> side = all_but({}, end);
  std::erase_if(side, [&](Node) { return dice_.chance(50); });
  cut(side, all_but(side, end), duration_us());
}

void Storm::crash_scheduler(const Target& /*target*/) { cluster_.coordinators.back().stop(dice_.chance(30)); }

void Storm::pause_scheduler(const Target& /*target*/) { cluster_.coordinators.back().pause(duration_us()); }

void Storm::depose_scheduler(const Target& /*target*/) { cluster_.store.elect(); }

void Storm::suspend_store(const Target& /*target*/) {
  cluster_.store.suspend(duration_us());
  if (dice_.chance(50)) cluster_.coordinators.back().follow_after(duration_us());
}

// An order can be lost with its scheduler, so the operator repeats the undoing.
void Storm::drain(const Target& target) {
  const auto order = [this, &name = target.machine.name](bool draining) {
    cluster_.coordinators.back().order([&name, draining](fleet::Scheduler& to) { to.drain(name, draining); });
  };
  order(true);
  world_.after(duration_us(), [this, order] { world_.every(kSecond, [order] { order(false); }); });
}

void Storm::cancel(const Target& target) {
  cluster_.judge.note_cancel(target.job);
  cluster_.coordinators.back().order(
      [job = target.job](fleet::Scheduler& to) { to.cancel(job, kCancelReason); });
}

// The operator then empties its folder, which gives it a new id.
void Storm::revoke(const Target& target) {
  cluster_.store.revoke(target.machine.identity().id);
  world_.after(duration_us(), [this, target] {
    empty_disk(target);
    ++target.machine.folders;
  });
}

}  // namespace ringcheck::simulator
