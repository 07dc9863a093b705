// The partitions that are here, and the hot loop that takes records to them or on towards their owners.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "shard/arena.h"
#include "shard/fingerprint.h"
#include "shard/layout.h"
#include "shard/level_states.h"
#include "shard/outbox.h"
#include "shard/recent_states.h"
#include "shard/visited_set.h"

namespace ringcheck::shard {

struct Partition {
  Partition(uint32_t number, Arena& arena, size_t record_words)
      : number(number), found(arena, record_words), visited(arena), frontier(arena, record_words) {}

  uint32_t number;

  // The open level. Exactly the states of `found` have been added to `visited` in it.
  uint64_t probes = 0;
  LevelStates found;

  VisitedSet visited;
  LevelStates frontier;
};

// What to do with a record whose partition is not here.
enum class Strays : uint8_t { kRoute, kRefuse };

// One thread at a time.
class Partitions {
 public:
  Partitions(const Model& model, const Layout& layout, const ShardOptions& options);

  void set_routes(std::span<const Route> routes);
  Partition& at(uint32_t partition) const;
  // Replaces the partition with an empty one.
  void clear(uint32_t partition);
  std::span<Partition* const> all() const { return owned_; }  // Ascending.

  // Adds the new states among the records to the open level. False if a record is refused as a stray, or its
  // progress has been retired.
  bool absorb(std::span<const uint64_t> records, Strays strays);

  // Takes the states out of the partition's visited set, and clears them.
  void erase(Partition& partition, LevelStates& states) const;

  // Clears the counters of the open level, whose states must have been taken away.
  void start_level(size_t frontier_states);

  void retire(Progress below);
  Progress retired_below() const { return retired_below_; }

  size_t state_words() const { return record_words_ - 1; }
  size_t record_words() const { return record_words_; }
  const Fingerprinter& fingerprinter() const { return fingerprinter_; }

  Arena arena;
  Outbox outbox;
  bool out_of_memory = false;

 private:
  struct Probe {
    Fingerprint fingerprint;
    Progress progress;
    Table* table;
    Partition* partition;
    const uint64_t* record;
  };

  void list_owned();
  std::span<Probe> without_repeats(std::span<Probe> probes);
  std::span<Probe> prefetch(std::span<Probe> probes);
  void run(std::span<const Probe> probes);

  size_t record_words_;
  Fingerprinter fingerprinter_;
  RecentStates recent_;
  Progress retired_below_ = 0;
  std::vector<Route> routes_;
  std::vector<std::unique_ptr<Partition>> by_number_;
  std::vector<Partition*> owned_;
};

}  // namespace ringcheck::shard
