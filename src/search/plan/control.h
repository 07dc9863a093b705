// What a leader and the members say to each other to begin an epoch: a Survey, an Inventory from each, a
// EpochPlan.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "search/common/ledger.h"
#include "search/links/frame.h"
#include "search/log/piece.h"

namespace ringcheck::search {

// The first byte of a payload on Lane::kControl.
enum class Control : uint8_t {
  kSurvey,
  kPausing,  // The inventory will follow once this PauseNotice's group has paused.
  kHalt,     // It never will: one of the group has given up or moved on.
  kInventory,
  kPlan,
  kAlarm,    // The sender has given up the epoch.
  kAskRows,  // A level and a count. See ledger_pieces.h.
  kRows,     // A level, and the rows from there.
};

enum class TroubleKind : uint8_t {
  kDeserted,
  kDamagedLog,
  kDamagedOverflow,
  kOutOfMemory,
  kBadVariant,
  kSearchAgain,
  kFailedCheck,
  kFailedOwnCheck,  // One that involves no other member. The leader hears of it as kFailedCheck.
};

struct Trouble {
  TroubleKind kind = TroubleKind::kFailedCheck;
  std::string what;
};

struct Survey {
  std::vector<MemberId> listed;  // Ascending.
  Epoch established;             // The last epoch that the leader knows all of its members to have entered.
  uint32_t known_levels = 0;
  bool test_speed = false;  // See SpeedTest.
};

// The epoch in which a member is searching or has paused.
struct PauseNotice {
  Epoch epoch;
  uint32_t group_size = 0;
};

struct PartitionLoad {
  uint32_t partition = 0;
  uint64_t bytes = 0;
  uint64_t fixed_bytes = 0;  // As in Shard.
};

struct Inventory {
  News news;
  uint32_t known_levels = 0;

  // How the member's last epoch ended: it paused with all the others, or it gave up in the middle of a round.
  std::optional<Epoch> paused;
  std::optional<Epoch> halted;
  std::optional<Trouble> trouble;
  uint32_t group_size = 0;
  bool lost_peer = false;  // The survey lacks a member of its last plan.

  // The partitions that it last held.
  std::optional<PartitionLayout> layout;
  std::vector<PartitionLoad> loads;
  std::optional<uint32_t> memory_level;  // If set, the search can go on from there with those `in_memory`.
  uint64_t memory_origin = 0;
  std::vector<uint32_t> in_memory;
  uint64_t budget_bytes = 0;
  uint64_t program_bytes = 0;    // As in MemberConfig.
  uint64_t work_per_second = 0;  // 0 if unknown.
  double tests_per_second = 0;   // Likewise.

  std::optional<PartitionLayout> log_layout;
  std::vector<Holding> checkpoints;
  bool is_log_crowded = false;  // It takes over half of the room that it may have.
  std::string domain;           // As in MemberConfig.
};

struct EpochPlan {
  // The members that search, and then those that only hand over what they hold.
  std::vector<MemberId> participants;
  uint32_t members = 0;
  MemberId leader = 0;

  PartitionLayout layout;
  // The level to go on from. 0 needs no sources.
  uint32_t level = 0;
  uint64_t origin = 0;           // As in Edition.
  std::vector<uint32_t> owners;  // For each partition, an index into `participants`.
  std::vector<uint32_t> sources;
  std::vector<std::vector<uint32_t>> keepers;  // Of its copies. See keepers.h.

  uint32_t saved_level = 0;  // These two are as in GroupProgress.
  bool lends = false;

  bool may_be_direct = false;  // Memory allows all members to be neighbours.
  bool suspending = false;     // The epoch only takes a checkpoint.
  bool distrust_memory = false;
  bool wipe_logs = false;
  bool frugal = false;     // The job has found a violation, and has since run out of room.
  bool regrouped = false;  // Members have been lost, or are leaving.
  bool harried = false;    // The group expects a loss within SearchTuning::most_lost_us.

  // For a plan that came from a peer.
  bool is_sound() const;
};

}  // namespace ringcheck::search
