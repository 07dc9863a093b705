// What a member has measured, and keeps from epoch to epoch. It steers moves and checkpoints and fills the
// status, so no answer depends on it.
#pragma once

#include <cstdint>
#include <string>

#include "search/assignment.h"
#include "search/common/time_account.h"

namespace ringcheck::search {

// Where this member's time has lately gone. Work is states expanded plus successors looked up.
struct WorkMeter {
  uint64_t work = 0;
  uint64_t busy_us = 0;
  uint64_t work_per_second = 0;  // As last measured; 0 if never.
  double pace = 1;               // Its states a second in recent levels, over those of the mean member.
  uint64_t few_states = 1;       // For Loans::begin_round().
};

// The group as of the last round.
struct GroupProgress {
  uint32_t level = 0;
  uint32_t saved_level = 0;  // Of the last checkpoint that has all its copies.
  bool is_long = false;      // As in MemberStatus.
  double states_per_second = 0;
  double level_busy_s = 0;  // The members' busy time in a recent level, added up,
  double level_states = 0;  // and its width.
  double least_state_s = 0;
  double level_work_s = 0;  // That time without what the group's size adds to it.
  bool lends = false;       // Its levels are long enough for loans.
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;

  // To move all that one of so many members has. A byte in a table is about half a byte on the wire.
  double move_us(const SearchTuning& tuning, size_t members) const {
    return tuning.checkpoint_us_per_byte / 2 * static_cast<double>(memory_bytes + disk_bytes) /
           static_cast<double>(members);
  }
};

// See MoveSchedule.
struct MoveHistory {
  double last_waste = 0;  // That the last move was meant to mend.
  double patience = 1;
};

struct Statistics {
  WorkMeter meter;
  GroupProgress progress;
  MoveHistory moves;
  double losses_per_worker_s = 0;  // As in the latest assignment.
  TimeAccount time;
  std::string note;  // For Member::take_note().
};

}  // namespace ringcheck::search
