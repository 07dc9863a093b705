// Logs the fingerprints that each level adds to a member's partitions. They serve twice: those up to a
// checkpoint rebuild a partition, and those after it are what a survivor takes out to go back to it.
//
// A partition that has missed a level, or whose log has lost a piece, has a gap. Its next checkpoint is then
// a snapshot of its visited set, which closes the gap.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "search/log/log.h"
#include "search/log/piece_source.h"
#include "search/log/waypoints.h"
#include "shard/shard.h"

namespace ringcheck::search {

class Recorder {
 public:
  // With no log, every partition always has a gap. At most about `room.buffer_bytes` wait in memory.
  Recorder(const Shard& shard, const Layout& layout, uint64_t stamp, const Waypoints::Room& room)
      : waypoints(shard, layout, stamp, room),
        shard_(shard),
        log_(room.log),
        stamp_(stamp),
        buffer_bytes_(room.buffer_bytes) {}

  // The partition's log goes on from this checkpoint, which it has just been brought to or written as.
  void adopt(const Manifest& manifest);
  void forget(uint32_t partition);

  // Once for each level, when it has become the frontier. Unless `logged`, it leaves a gap.
  void begin_level(const LevelSummary& summary, uint32_t level, bool logged);
  // The frontier must stay as it is, and the calls below must wait, until it is all recorded.
  bool recorded() const { return unrecorded_.empty() && waypoints.recorded(); }
  void record_some();

  // The partition as it is now, between levels, with `level` as its frontier.
  PieceSource pieces_of(uint32_t partition, uint32_t level);
  // The pieces that hold exactly the states that the partition has gained since an earlier checkpoint.
  std::optional<std::vector<uint64_t>> pieces_since(const Manifest& earlier);

  // The pieces that the next checkpoint will need.
  std::vector<uint64_t> piece_ids() const;

  // About what the partition takes in a log, with its waypoints, while one checkpoint replaces another.
  uint64_t log_bytes(uint32_t partition) const;

  Waypoints waypoints;

 private:
  struct Chain {
    Manifest closed;  // With no frontier.
    Segment open;
    std::string buffer;
    uint64_t max_progress = 0;
    uint64_t log_bytes = 0;  // Without the waypoints.
    bool has_gap = false;
  };

  void write_buffer(uint32_t partition, Chain& chain);
  void leave_gap(Chain& chain);
  Chain& closed_chain(uint32_t partition);

  const Shard& shard_;
  Log* log_;
  uint64_t stamp_;
  uint64_t buffer_bytes_;
  std::map<uint32_t, Chain> chains_;
  uint64_t buffered_bytes_ = 0;
  uint32_t last_written_ = 0;

  uint32_t level_ = 0;
  std::deque<uint32_t> unrecorded_;
  Shard::Cursor cursor_;  // In the first of them.
};

}  // namespace ringcheck::search
