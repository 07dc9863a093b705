// When faults strike, and whom. faults.cc says what each one does.
#include "simulator/storm.h"

#include <algorithm>

namespace ringcheck::simulator {

// A night leaves out about half of the kinds, so that rare mixtures come up often.
Storm::Storm(Cluster& cluster) : cluster_(cluster), world_(cluster.world), dice_(world_.dice) {
  if (world_.options.blackouts && !world_.options.late_holder)
    faults_.push_back(&*std::ranges::find(all_faults(), &Storm::cut_all_power, &Fault::strike));
  while (faults_.empty()) {
    for (const Fault& fault : all_faults())
      faults_.insert(faults_.end(), dice_.chance(50) ? fault.weight : 0, &fault);
  }
  for (int left = cluster.scenario.ambushes; left > 0; --left) {
    const auto moment = world_.options.walks
                            ? Moment::kTraceWalk
                            : static_cast<Moment>(dice_.between(0, static_cast<int>(Moment::kResult)));
    const bool frequent = moment >= Moment::kSurvey && moment <= Moment::kCheckpoint;
    ambushes_.push_back({moment, spread(dice_, 1, frequent ? 128 : 3) - 1});
  }
  // A search by cells is a small part of its night, which other faults seldom hit.
  for (int left = world_.options.cells ? 3 : 0; left > 0; --left)
    ambushes_.push_back({Moment::kCells, spread(dice_, 1, 32) - 1});
  cluster.judge.on_moment = [this](Moment moment, Node node, JobId job) {
    spring(moment, node, job);
    crash_large_group(moment, job);
    hold_back_holder(moment, node, job);
    tell_story(moment, job);
  };
  strike_later(cluster.scenario.strikes);
}

bool Storm::over() const {
  return world_.now_us() >= static_cast<uint64_t>(cluster_.scenario.storm_us) || cluster_.judge.all_saved();
}

void Storm::strike_later(int left) {
  if (left == 0 || over()) return;
  world_.after(dice_.between(0, 2 * cluster_.scenario.strike_gap_us), [this, left] {
    const auto& rosters = cluster_.judge.rosters;
    if (rosters.empty()) return strike_later(left);
    const JobId job =
        std::next(rosters.begin(), dice_.between(0, static_cast<int>(rosters.size()) - 1))->first;
    const Node anyone = dice_.between(0, static_cast<int>(cluster_.machines.size()) - 1);
    strike(dice_.chance(85) ? member_of(job) : anyone, job);
    strike_later(left - 1);
  });
}

// The product's code is on the stack, so the fault waits at least until that has returned.
void Storm::spring(Moment moment, Node node, JobId job) {
  for (Ambush& ambush : ambushes_) {
    if (ambush.moment != moment || ambush.passes-- != 0) continue;
    const int delay_us = dice_.chance(30) ? 0 : dice_.between(0, 8 * cluster_.scenario.step_us);
    world_.after(delay_us, [this, moment, node, job] {
      if (over() || !cluster_.judge.rosters.contains(job)) return;
      world_.count(kMomentNames.at(static_cast<size_t>(moment)));
      strike(dice_.chance(50) ? node : member_of(job), job);
    });
  }
}

// Large groups are too rare to leave to chance: each loses a member soon after its first plan.
void Storm::crash_large_group(Moment moment, JobId job) {
  const uint32_t workers = cluster_.scenario.workers;
  if (workers <= kSmallFleet || job != 1 || moment != Moment::kSurvey || ++surveyed_ != 2 * workers) return;
  world_.after(dice_.between(0, 8 * cluster_.scenario.step_us), [this, job] {
    if (!cluster_.judge.rosters.contains(job)) return;
    world_.count("fault: a large group loses a member");
    cluster_.judge.note_fault();
    crash({cluster_.machines[member_of(job)], job});
  });
}

// See Options::late_holder. The leader's first checkpoint shows that it has begun again.
void Storm::hold_back_holder(Moment moment, Node node, JobId job) {
  constexpr uint32_t kHeadStart = 8;  // Checkpoints.
  if (!world_.options.late_holder || moment != Moment::kCheckpoint || !cluster_.judge.rosters.contains(job))
    return;
  Machine& machine = cluster_.machines[node];
  Machine& leader = cluster_.machines[cluster_.judge.rosters.at(job).front()];
  if (Machine* holder = std::exchange(late_holder_, nullptr)) {
    world_.after(0, [&leader, holder] {
      leader.pause(kSecond, true);  // While the other starts and compiles.
      holder->boot();
    });
  } else if (&machine != &leader && ++held_checkpoints_ == kHeadStart) {
    world_.after(0, [this, &leader, &machine] {
      cluster_.judge.note_fault();
      machine.crash();
      late_holder_ = &machine;
      leader.crash();
      leader.disk.wipe();
      leader.boot();
      if (!world_.options.blackouts) return;
      for (Coordinator& coordinator : cluster_.coordinators) coordinator.stop(true);
      cluster_.store.suspend(duration_us());
      strike_later(4);
    });
  }
}

void Storm::strike(Node node, JobId job) {
  if (over()) return;
  const Fault& fault = *dice_.among(faults_);
  world_.log("{}, aimed at worker {} of job {}", fault.name, node, job);
  world_.count(fault.name);
  cluster_.judge.note_fault();
  (this->*fault.strike)({cluster_.machines[node], job});
}

Node Storm::member_of(JobId job) {
  const Roster& roster = cluster_.judge.rosters.at(job);
  return dice_.chance(25) ? roster.front() : dice_.among(roster);
}

int Storm::duration_us() { return spread(dice_, 20 * kMs, cluster_.scenario.longest_fault_us); }

}  // namespace ringcheck::simulator
