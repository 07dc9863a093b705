// What is fixed for a member's life. Every part may read it.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>

#include "base/memory_limit.h"
#include "search/assignment.h"
#include "search/common/ledger.h"
#include "shard/shard.h"

namespace ringcheck::search {

struct MemberSetup {
  std::shared_ptr<const Model> model;
  MemberConfig config;
  MemberEnvironment environment;
  uint64_t job = 0;  // A hash of the identity.

  uint64_t now_us() const { return environment.clock->now_us(); }
  bool has_log() const { return environment.disk != nullptr; }
  // The most that the search could hold, in memory and scratch together.
  uint64_t capacity_bytes() const {
    return config.memory_bytes + (environment.scratch != nullptr ? config.disk_bytes : 0);
  }
  // What it can count on. Partitions are shared out by this, as the program takes most of a small worker.
  uint64_t usable_bytes() const { return capacity_bytes() - config.program_bytes; }
  bool is_large(const Knowledge& known) const {
    return known.ledger.states_before(known.ledger.size()).count >= config.tuning.large_states ||
           known.history.worked_us >= config.tuning.large_us;
  }
  // Under a limit on the whole process, all of its members draw on that.
  ShardOptions shard_options() const {
    return {memory_limit_bytes() > 0 ? SIZE_MAX : config.memory_bytes,
            config.tuning.batch_bytes,
            std::clamp<size_t>(config.memory_bytes / 64, 128 << 10, ShardOptions().table_bytes),
            std::min<size_t>(config.memory_bytes / 48, ShardOptions().candidate_bytes),
            environment.scratch,
            std::min<size_t>(config.memory_bytes / 2048, config.tuning.window_bytes * 3 / 2)};
  }
};

}  // namespace ringcheck::search
