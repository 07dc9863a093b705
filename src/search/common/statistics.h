// What a member has measured, and keeps from epoch to epoch. It steers moves and checkpoints and fills the
// status, so no answer depends on it.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

namespace ringcheck::search {

// Where this member's time has lately gone. Work is states expanded plus successors looked up.
struct WorkMeter {
  std::vector<uint64_t> work;  // By partition.
  uint64_t busy_us = 0;
  uint64_t work_per_second = 0;  // As last measured; 0 if never.
};

// The group as of the last round.
struct GroupProgress {
  uint32_t level = 0;
  double states_per_second = 0;
  uint64_t memory_bytes = 0;
  uint64_t disk_bytes = 0;
};

// See MoveSchedule.
struct MoveHistory {
  double last_waste = 0;  // That the last move was meant to mend.
  double patience = 1;
};

// See CheckpointSchedule.
struct LoggingAccount {
  double credit_us = 0;
  bool logs_levels = true;  // Every one since the last checkpoint.
  uint64_t calm_since_us = 0;
  uint64_t checkpoint_us = 0;  // When the last one began.
  uint32_t checkpoint_level = 0;
};

struct Statistics {
  WorkMeter meter;
  GroupProgress progress;
  MoveHistory moves;
  LoggingAccount logging;
  std::string note;  // For Member::take_note().
};

}  // namespace ringcheck::search
