// Writes the log of the partitions that a member owns. Their visited sets go in segments: each level's
// fingerprints as they come, or now and then a snapshot of all that are not retired. A checkpoint adds the
// frontier and a manifest. With no log, it only takes snapshots, for moves.
#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "search/log.h"
#include "search/piece.h"
#include "search/samples.h"
#include "shard/shard.h"

namespace ringcheck::search {

// One partition, from memory.
struct Snapshot {
  Piece segment;
  Piece frontier;
  Manifest manifest;
};

// Adds a segment's states to the visited set. Nothing if Shard::import_fingerprints() refuses a part of it.
std::optional<Tally> import_segment(Shard& shard, uint32_t partition, std::string_view bytes);

class Recorder {
 public:
  Recorder(Log* log, uint64_t stamp, uint64_t segment_bytes, size_t state_words)
      : samples(state_words, stamp), log_(log), stamp_(stamp), segment_bytes_(segment_bytes) {}

  // The partition's log goes on from this checkpoint.
  void adopt(const Manifest& manifest);
  void forget(uint32_t partition);

  // Whether levels are logged as they come. If not, only a snapshot can complete the log.
  void stream(bool streaming) { streaming_ = streaming; }

  // Once for each level, which `summary` describes, at any time while it is the frontier.
  void record_level(const Shard& shard, const LevelSummary& summary, uint32_t level);

  // The rest are called between levels, with `level` as the frontier.

  // Returns a manifest for each partition that is logged in full. Segments below `floor` are left out. With
  // `mend`, a partition that is not gets a snapshot first.
  std::vector<Manifest> checkpoint(const Shard& shard, std::span<const uint32_t> partitions, uint32_t level,
                                   uint64_t floor, bool mend);
  Snapshot snapshot(const Shard& shard, uint32_t partition, uint32_t level);

  // The segments that the next checkpoint may need.
  std::set<uint64_t> segment_ids() const;

  Samples samples;

 private:
  struct Chain {
    Tally retired;
    std::vector<Segment> segments;
    Segment open;
    std::string open_bytes;
    uint64_t max_progress = 0;
    bool has_gap = false;  // A level was not recorded.
  };

  void write_segment(uint32_t partition, Chain& chain, uint32_t level);
  bool is_whole(const Chain& chain) const;

  Log* log_;
  uint64_t stamp_;
  uint64_t segment_bytes_;
  std::map<uint32_t, Chain> chains_;
  uint64_t open_bytes_ = 0;
  uint32_t last_written_ = 0;
  bool streaming_ = true;
  uint32_t mend_pause_ = 0;
  uint32_t mend_after_ = 0;  // Checkpoints to let pass before a chain with a gap is written afresh.
};

}  // namespace ringcheck::search
