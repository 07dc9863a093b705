// The scripted faults of each Story.
#include "simulator/storm.h"

namespace ringcheck::simulator {

void Storm::tell_story(Moment moment, JobId job) {
  const auto begin_at = [&](Story story, Moment first, void (Storm::*script)(const Roster&)) {
    if (world_.options.story != story || moment != first || std::exchange(has_begun_story_, true)) return;
    world_.after(0, [this, script, job] {
      if (!cluster_.judge.rosters.contains(job)) return;
      cluster_.judge.note_fault();
      (this->*script)(cluster_.judge.rosters.at(job));
    });
  };
  begin_at(Story::kLateOutcome, Moment::kLastLevels, &Storm::hide_from_next_scheduler);
  begin_at(Story::kReturnInSecondTry, Moment::kTraceWalk, &Storm::crash_until_second_try);
  begin_at(Story::kHolderInCrashLoop, Moment::kCheckpoint, &Storm::leave_one_in_crash_loop);
  if (moment == Moment::kSecondTry && absentee_ != nullptr)
    world_.after(0, [machine = std::exchange(absentee_, nullptr)] { machine->boot(); });
}

void Storm::hide_from_next_scheduler(const Roster& roster) {
  const Node first = cluster_.scenario.workers;
  cluster_.network.cut(roster, {first, first + 1, first + 2}, dice_.between(4 * kSecond, 16 * kSecond));
  cluster_.coordinators.back().stop(false);
}

void Storm::crash_until_second_try(const Roster& roster) {
  absentee_ = &cluster_.machines[roster.back()];
  take_down(*absentee_, false, 120 * kSecond);
}

// Each of its lives is shorter than a job's wait for the rest of its logs.
void Storm::leave_one_in_crash_loop(const Roster& roster) {
  cluster_.coordinators.back().stop(false);
  for (const Node node : roster) cluster_.machines[node].crash();
  const int down_us = dice_.one_of({1, 2}) * kSecond;
  world_.every(3 * kSecond, [this, down_us, &holder = cluster_.machines[dice_.among(roster)]] {
    if (cluster_.judge.all_saved()) return;
    if (holder.up() && !holder.clean()) world_.count("crashes of a holder that had come back");
    holder.crash();
    world_.after(down_us, [&holder] { holder.boot(); });
  });
}

}  // namespace ringcheck::simulator
