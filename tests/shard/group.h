// Some shards in one thread, passing batches to each other.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>
#include <vector>

#include "base/error.h"
#include "shard/shard.h"

namespace ringcheck::shard {

inline Tally audit_of(const Shard& shard, uint32_t partition) {
  Tally total;
  for (Shard::Cursor at; shard.audit(partition, at, total);) {
  }
  return total;
}

inline uint64_t live_states(const Shard& shard, uint32_t partition) {
  return (shard.tally(partition) - shard.retired_tally(partition)).count;
}

inline std::vector<std::string> frontier_of(const Shard& shard, uint32_t partition) {
  std::vector<std::string> pieces;
  for (Shard::Cursor at; shard.encode_frontier(partition, at, pieces.emplace_back());) {
  }
  return pieces;
}

inline std::vector<std::string> visited_of(const Shard& shard, uint32_t partition,
                                           bool only_unsaved = false) {
  std::vector<std::string> pieces;
  for (Shard::Cursor at; shard.encode_visited(partition, at, pieces.emplace_back(), only_unsaved);) {
  }
  return pieces;
}

class Group {
 public:
  // With `row_length`, members form a grid, and a record goes along its row and then down its column.
  Group(const std::shared_ptr<const Model>& model, const PartitionLayout& layout, uint32_t size,
        const ShardOptions& options = {}, uint32_t row_length = 0)
      : owners(layout.partitions), row_length_(row_length) {
    for (uint32_t member = 0; member < size; ++member) {
      members.push_back(std::make_unique<Shard>(model, layout, options));
    }
    for (uint32_t partition = 0; partition < owners.size(); ++partition) owners[partition] = partition % size;
    set_routes();
    for (const auto& member : members) member->seed();
  }

  void set_routes() {
    for (uint32_t member = 0; member < members.size(); ++member) {
      std::vector<Route> routes;
      routes.reserve(owners.size());
      for (const uint32_t owner : owners)
        routes.push_back(owner == member ? kRouteHere : next_hop(member, owner));
      members[member]->set_routes(routes);
    }
  }

  Shard& owner_of(uint32_t partition) { return *members[owners[partition]]; }

  // Does all the work of the open level, and leaves it open.
  void expand() {
    for (const auto& member : members) {
      if (claims) member->send_claims(kept_states);
    }
    for (uint32_t member = 0; member < members.size(); ++member) {
      for (Shard& shard = *members[member]; shard.unexpanded() > 0; deliver(member)) {
        shard.expand(4096);
      }
    }
    for (bool moved = true; moved;) {
      moved = false;
      for (uint32_t member = 0; member < members.size(); ++member) {
        for (Route to = 0; to < members.size(); ++to) members[member]->flush(to);
        moved |= deliver(member) || members[member]->settle();
      }
    }
  }

  LevelSummary close_level() {
    expand();
    LevelSummary total;
    for (const auto& member : members) {
      LevelSummary part = member->summary();
      member->advance();
      total.found += part.found;
      total.min_progress = std::min(total.min_progress, part.min_progress);
      total.expanded += part.expanded;
      total.transitions += part.transitions;
      if (part.least_finding && (!total.least_finding || *part.least_finding < *total.least_finding)) {
        total.least_finding = std::move(part.least_finding);
      }
      total.in_transit += part.in_transit;
      total.probes += part.probes;
    }
    return total;
  }

  void retire(uint64_t min_progress) {
    for (const auto& member : members) member->retire(min_progress);
  }

  // The tallies of the levels that remain, retiring as it goes if `sweep`.
  std::vector<Tally> finish(bool sweep = false) {
    std::vector<Tally> levels;
    for (LevelSummary level = close_level(); level.found.count > 0; level = close_level()) {
      levels.push_back(level.found);
      if (sweep) retire(level.min_progress);
    }
    return levels;
  }

  Tally audit() {
    Tally total;
    for (uint32_t partition = 0; partition < owners.size(); ++partition) {
      total += audit_of(owner_of(partition), partition);
    }
    return total;
  }

  std::vector<std::unique_ptr<Shard>> members;
  std::vector<uint32_t> owners;
  bool claims = false;
  uint64_t kept_states = UINT64_MAX;
  uint64_t records_sent = 0;
  uint64_t bytes_sent = 0;

 private:
  Route next_hop(uint32_t from, uint32_t to) const {
    if (row_length_ == 0 || from % row_length_ == to % row_length_) return to;
    return from - from % row_length_ + to % row_length_;
  }

  bool deliver(uint32_t member) {
    Shard& from = *members[member];
    bool moved = false;
    while (const std::optional<Batch> batch = from.next_batch()) {
      Shard& to = *members[batch->to];
      const auto claimed =
          batch->claims.empty() ? 0 : to.take_claims(member, batch->claims, row_length_ != 0);
      ensure(claimed && to.receive(batch->bytes, row_length_ != 0) == batch->records - *claimed,
             "a batch was refused");
      records_sent += batch->records;
      bytes_sent += batch->bytes.size() + batch->claims.size();
      moved = true;
    }
    for (Route other = 0; other < members.size(); ++other) {
      while (const std::optional<std::string> answer = members[other]->next_answer(member)) {
        ensure(from.take_answer(other, *answer), "an answer was refused");
        moved = true;
      }
    }
    return moved;
  }

  uint32_t row_length_;
};

}  // namespace ringcheck::shard
