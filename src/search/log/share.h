// The partitions in a member's memory. They outlast an epoch, so that the next can go on from them.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <vector>

#include "search/log/waypoints.h"

namespace ringcheck::search {

struct Share {
  Share(const MemberSetup& setup, Log* log, const PartitionLayout& layout)
      : layout(layout),
        log(log),
        shard(setup.model, layout, setup.shard_options()),
        waypoints(setup, shard, log) {}

  uint64_t memory_bytes() const { return shard.memory_bytes() + waypoints.memory_bytes(); }
  uint64_t stored_bytes() const { return memory_bytes() + shard.disk_bytes(); }  // With what has overflowed.

  // Lets go of what it has of a partition beside the shard's part.
  void forget(uint32_t partition);
  // Gives up what is left of the checkpoint that is being written, if there is one.
  void drop_drafts();
  // Deletes the files that neither this nor a checkpoint needs.
  void sweep_log();
  // The partition's last checkpoint, if the next one can build on that. Otherwise null.
  const LogManifest* base_of(uint32_t partition) const;
  // A partition's tallies, with no pieces.
  LogManifest describe(uint32_t partition) const;

  PartitionLayout layout;
  Log* log;  // Null if there is none.
  Shard shard;
  Waypoints waypoints;
  std::map<uint32_t, LogManifest>
      saved;                         // By partition: what holds the states that the shard marks as saved.
  std::vector<LogManifest> drafts;   // Of the checkpoint that is being written.
  uint32_t level = 0;                // Of the frontier,
  uint64_t origin = 0;               // and as in Edition.
  std::vector<uint32_t> partitions;  // Ascending.
  // A search may start at this level: it has passed an audit, and so has its row in the ledger.
  bool resumable = true;
};

// Reads a partition's visited states and then its frontier, a piece at a time. So a move needs memory for
// one piece, however large the partition is. The shard must stay between levels.
class PartitionReader {
 public:
  PartitionReader(const Shard& shard, uint32_t partition) : shard_(shard), partition_(partition) {}

  // Nothing at the end. A piece may be empty.
  std::optional<Piece> next();

 private:
  const Shard& shard_;
  uint32_t partition_;
  PieceKind kind_ = PieceKind::kVisited;
  Shard::Cursor cursor_;
};

}  // namespace ringcheck::search
