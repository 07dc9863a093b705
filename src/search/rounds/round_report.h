// What a member says at the end of a round. Reports merge in any order, and every member learns the merge of
// all of them, so all take the same decisions without asking the leader.
#pragma once

#include <compare>
#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "search/common/encoding.h"

namespace ringcheck::search {

// What one member asks of all, for the end of this round.
enum Order : uint32_t {
  kPause = 1,
  kAgeMeter = 2,
};

// Stands for a member or a partition in a sum, which then shows whether each was counted exactly once.
Tally mark_of(uint32_t index);
// The sum of the marks below `count`.
Tally marks_below(uint32_t count);

// A state from which a trace may go on to its target.
struct Candidate {
  uint32_t distance = 0;  // From the target, as the walk's guide has it.
  std::vector<uint64_t> state;

  auto operator<=>(const Candidate&) const = default;
};

// A run from such a state to the target.
struct Hop {
  Candidate from;
  std::vector<StepId> steps;  // Last first.

  auto operator<=>(const Hop&) const = default;
};

// What a checkpoint would cost a member now. A group's is the worst of its members'.
struct CheckpointCost {
  double us = 0;
  double repeated_us = 0;         // Of that, what the one after it would cost again.
  uint32_t keepers = UINT32_MAX;  // For how many of a partition's copies there is room. 0 rules it out.
};

struct RoundReport {
  uint32_t orders = 0;
  Tally members;     // The marks of those whose reports these are,
  Tally partitions;  // and in an audit, of the partitions in `visited`.

  // The level as it was when the round began.
  Tally frontier;
  uint64_t min_progress = kNoProgress;
  // In the round that found that level: successors made, less successors looked up. It sums to 0, modulo
  // 2^64.
  uint64_t unprobed = 0;
  uint64_t in_transit = 0;  // Likewise: see LevelSummary.
  Tally visited;            // Only in an audit.

  // The expansion of the level.
  Tally expanded;
  uint64_t transitions = 0;
  std::optional<StateFinding> finding;
  std::optional<Suspect> suspect;
  std::optional<GivenUp> given_up;
  uint64_t alarms = 0;  // As in LevelSummary.
  // As Shard::coverage(), if it has something new. In the audit before a verdict, all that the member knows.
  std::vector<uint8_t> coverage;

  // In a walk.
  std::map<uint32_t, uint64_t> distances;  // How many of the nearest states are at each.
  std::vector<uint64_t> starts;            // States, one after another, in no stated order.
  std::optional<Hop> hop;
  std::optional<std::pair<uint64_t, Candidate>> pivot;  // The one that drew the least lot.
  uint64_t up_to_pivot = 0;

  uint64_t level_busy_us = 0;  // Since the last report.
  uint64_t level_cpu_us = 0;   // The part of that on a processor.
  uint64_t total_busy_us = 0;
  uint64_t most_busy_us = 0;
  uint64_t total_memory_bytes = 0;
  uint64_t total_disk_bytes = 0;  // That the job wants for overflow, waypoints and checkpoints.
  uint32_t fullest_permille = 0;  // Of a member's room for states.
  bool crowded = false;  // Every level is then audited, so that running out of room costs only the open one.

  CheckpointCost checkpoint;
  double checkpoint_worth_us = 0;  // The most that one may cost, in the leader's view.
  bool checkpoint_pending = false;
  bool checkpoint_failed = false;  // It lacks a copy,
  bool checkpoint_broken = false;  // or even a partition, or all copies of one.

  // `finding`, or the suspect if that is stuck and comes first.
  std::optional<StateFinding> least_finding() const;

  void merge(const RoundReport& other);
  // For a report that came from a peer.
  bool fits(size_t state_words) const;
};

template <class T>
void keep_least(std::optional<T>& least, const std::optional<T>& other) {
  if (other && (!least || *other < *least)) {
    least = other;
  }
}

}  // namespace ringcheck::search
