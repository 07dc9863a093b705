// What the parts of a member share: its state across epochs, and one epoch's setting.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/memory_limit.h"
#include "search/assignment.h"
#include "search/control.h"
#include "search/exchange.h"
#include "search/ledger.h"
#include "search/links.h"
#include "search/log.h"
#include "search/recorder.h"

namespace ringcheck::search {

struct Context;

// The partitions in this member's memory.
struct Share {
  Share(const Context& context, const Layout& layout);

  Layout layout;
  Shard shard;
  Recorder recorder;
  uint32_t level = 0;                // Of the frontier.
  std::vector<uint32_t> partitions;  // Ascending.
  // A search may start at this level: it is known that the level before it does not end the search.
  bool resumable = true;
};

// Where this member's time has lately gone. Work is states expanded plus successors looked up.
struct Gauge {
  std::vector<uint64_t> work;  // By partition.
  uint64_t busy_us = 0;
  uint64_t work_per_second = 0;  // As last measured; 0 if never.
};

// See CheckpointSchedule.
struct LoggingAccount {
  double credit_us = 0;
  bool logs_levels = true;  // Every one since the last checkpoint.
  uint64_t calm_since_us = 0;
  uint64_t checkpoint_us = 0;  // When the last one began.
  uint32_t checkpoint_level = 0;
};

// The group as of the last round.
struct Vitals {
  uint32_t level = 0;
  double states_per_second = 0;
  uint64_t group_memory_bytes = 0;
  uint64_t group_waypoint_bytes = 0;
  LoggingAccount logging;
  double last_waste = 0;  // That the last move was meant to mend.
  double patience = 1;
  // The group's size and level when one member last ran out of memory though the others had room.
  uint32_t cramped_members = 0;
  uint32_t cramped_level = 0;
  uint32_t cramped_tries = 0;
};

struct Context {
  std::shared_ptr<const Model> model;
  MemberConfig config;
  MemberEnvironment environment;
  uint64_t job = 0;  // A hash of the identity.

  Knowledge knowledge;
  std::unique_ptr<Log> log;  // Null without a disk.
  std::unique_ptr<Share> share;
  Gauge gauge;
  Vitals vitals;
  std::string note;  // For Member::take_note().

  uint64_t now_us() const { return environment.clock->now_us(); }
  uint64_t memory_bytes() const {
    return share ? share->shard.memory_bytes() + share->recorder.waypoints.memory_bytes() : 0;
  }
  // What the search holds, and the most that it could, in memory and scratch together.
  uint64_t stored_bytes() const { return memory_bytes() + (share ? share->shard.disk_bytes() : 0); }
  uint64_t capacity_bytes() const {
    return config.memory_bytes + (environment.scratch != nullptr ? config.disk_bytes : 0);
  }
  bool is_large() const {
    return knowledge.ledger.states_before(knowledge.ledger.size()).count >= config.tuning.large_states;
  }
  // Under a limit on the whole process, all of its members draw on that.
  ShardOptions shard_options() const {
    return {memory_limit_bytes() > 0 ? SIZE_MAX : config.memory_bytes, config.tuning.batch_bytes,
            std::clamp<size_t>(config.memory_bytes / 64, 128 << 10, ShardOptions().table_bytes),
            std::min<size_t>(config.memory_bytes / 48, ShardOptions().candidate_bytes), environment.scratch};
  }
};

inline Share::Share(const Context& context, const Layout& layout)
    : layout(layout),
      shard(context.model, layout, context.shard_options()),
      recorder(shard, layout, stamp_of(context.job, layout),
               {.log = context.log.get(),
                .scratch = context.environment.scratch,
                .disk_bytes = context.config.disk_bytes,
                .memory_bytes = context.config.memory_bytes,
                .buffer_bytes =
                    std::min(context.config.tuning.log_buffer_bytes, context.config.memory_bytes / 64)}) {}

// One epoch, as one of its participants sees it.
struct Setting {
  Context& context;
  std::shared_ptr<Links> links;
  Plan plan;
  uint32_t self = 0;            // An index into plan.participants.
  std::vector<uint32_t> owned;  // Ascending.
  uint64_t planned_us = context.now_us();

  // Set by whichever part meets it. The epoch is then over for this member.
  std::optional<Trouble> trouble;
  // All members have stopped at the end of the same round.
  bool paused = false;
  // In some round of the epoch, no checkpoint has been under way.
  bool secured = false;

  bool searches() const { return self < plan.members; }
  uint64_t stamp() const { return stamp_of(context.job, plan.layout); }
  Log* log() const { return plan.logging && searches() ? context.log.get() : nullptr; }

  // Returns `holds`.
  bool check(bool holds, const char* what, TroubleKind kind = TroubleKind::kFailedCheck) {
    if (!holds && !trouble) {
      trouble = {kind, what};
    }
    return holds;
  }
  bool check_memory(const Shard& shard) {
    return check(!shard.out_of_memory(), "out of memory", TroubleKind::kOutOfMemory);
  }
};

}  // namespace ringcheck::search
