// Random faults for a proof by cells.
#pragma once

#include "cells/proofs.h"

namespace ringcheck {

inline bool run_to_states(TestGroup& group, uint64_t states) {
  return group.run_until([&] { return group.leader().status().states >= states; });
}

// Gifts follow a newcomer, so it or its giver falls silent while they may be on their way.
inline void strike_during_gifts(TestGroup& group) {
  group.add_members(1);
  group.assign();
  const MemberId victim = group.random() % 2 == 0 ? group.assignment.members.back() : any_follower(group);
  group.run_for(group.random() % (4 * group.max_delay_us + 3'000));
  group.pause(victim, group.random() % 40'000);
  group.run_for(group.random() % 10'000);
  group.unlist(victim);  // It goes on searching and sending when it wakes.
}

inline void strike(TestGroup& group) {
  Assignment& assignment = group.assignment;
  const uint64_t kind = group.random() % 20;
  if (kind < 2 || assignment.members.size() < 3) {
    group.add_members(1 + group.random() % 2);
  } else if (kind < 5) {
    group.kill(any_follower(group));
  } else if (kind < 11) {
    strike_during_gifts(group);
  } else if (kind < 12) {
    const MemberId leaver = any_follower(group);
    group.unlist(leaver);
    assignment.leaving.push_back(leaver);
  } else if (kind < 13) {
    return group.pause(group.any_member(), group.random() % 30'000);
  } else if (kind < 15) {
    return group.slow_down(group.any_member(), 2 + group.random() % 10);
  } else if (kind < 17) {
    group.kill(assignment.leader);
  } else if (kind < 18) {
    group.unlist(assignment.leader);
  } else {
    assignment.leader = group.any_member();
  }
  group.assign();
}

inline bool has_an_image(MemoryDisk& disk) {
  return std::ranges::any_of(disk.list(), [](const std::string& name) { return name.starts_with("image"); });
}

// Mostly after a checkpoint has begun. Some disks are damaged, gone, or listed only to be read.
inline void cut_the_power(TestGroup& group) {
  const uint64_t end_us = group.now_us + (group.random() % 4 == 0 ? 0 : 300'000);
  group.run_until(
      [&] { return group.now_us >= end_us || has_an_image(group.disk(group.assignment.leader)); });
  group.run_for(group.random() % 10'000);
  for (const auto& disk : cut_power(group)) {
    const uint64_t fate = group.random() % 12;
    if (fate == 0) disk->damage(group.random);
    if (fate != 1)
      (fate < 5 ? group.assignment.leaving : group.assignment.members).push_back(group.start(disk));
  }
  group.add_members(group.assignment.members.empty() ? 1 : group.random() % 2);
}

inline void strike_at_checkpoints(TestGroup& group) {
  Assignment& assignment = group.assignment;
  const uint64_t kind = group.random() % 10;
  if (kind < 4) return strike(group);
  if (kind < 7) {
    cut_the_power(group);
  } else if (kind < 8) {
    assignment.suspend = !assignment.suspend;
  } else if (kind < 9) {
    for (const MemberId leaver : group.leader().status().released) group.unlist(leaver);
  } else {
    for (uint64_t left = 1 + group.random() % assignment.members.size(); left > 0; --left) {
      const MemberId leaver = group.any_member();
      group.unlist(leaver);
      assignment.leaving.push_back(leaver);
    }
    group.add_members(assignment.members.empty() ? 1 : 0);
  }
  group.assign();
}

struct Ending {
  SearchOutcome outcome;
  uint32_t failed_checks = 0;
};

inline constexpr uint64_t kSavingSeeds = 1'000'000;  // From here on, storms have checkpoints.

inline Ending prove_in_a_storm(const LanesOptions& lanes, const MemberConfig& config, uint64_t seed) {
  TestGroup group(lanes_model(lanes), config, seed);
  group.config.tuning.cell_states = 16 << group.random() % 6;
  group.config.tuning.message_us = group.random() % 4 == 0 ? 1'000 : 1 + group.random() % 3;
  group.config.tuning.window_bytes = 1024 << group.random() % 4;
  if (group.random() % 3 == 0) group.config.memory_bytes = 60'000 << group.random() % 3;
  group.max_delay_us = group.random() % 4'000;
  group.mishap_percent = group.random() % 3 == 0 ? 3 : 0;
  const bool saves = seed >= kSavingSeeds;
  group.config.tuning.most_lost_us = saves ? 2'000 << group.random() % 5 : SearchTuning().most_lost_us;
  if (saves) group.config.tuning.checkpoint_us = 100;
  begin_with(group, 1 + group.random() % 8);
  for (uint64_t strikes = group.random() % 12; strikes > 0 && !group.leader().outcome(); --strikes) {
    group.run_for(group.random() % (group.random() % 3 == 0 ? 3'000 : 50'000));
    if (!group.leader().outcome()) saves ? strike_at_checkpoints(group) : strike(group);
  }
  if (std::exchange(group.assignment.suspend, false)) group.assign();
  // As a scheduler would, once the proof has gone on by levels.
  const auto needs_room = [&] { return group.leader().status().phase == MemberPhase::kNeedsRoom; };
  while (group.run_until(needs_room) && !group.leader().outcome()) {
    group.add_members(1);
    group.assign();
    group.run_for(20'000);
  }
  return {group.finish(), group.leader().status().failed_checks};
}

}  // namespace ringcheck
