// Writes a member's partitions to its log as they were between two levels, while the search goes on.
//
// Visited sets only grow, so it is enough to leave out what comes later, and to retire nothing meanwhile. The
// frontiers last only for their level, and so are written first. States that overflow lose their marks. That
// shows in the count of what was written, and the checkpoint is then given up.
#pragma once

#include <cstdint>
#include <vector>

#include "search/log/share.h"

namespace ringcheck::search {

class CheckpointWriter {
 public:
  enum class Stage : uint8_t { kFrontiers, kVisited, kWritten, kNoRoom, kOverflowed };

  // The share must be between levels, and have a log. Its `drafts` get the manifests.
  explicit CheckpointWriter(Share& share);

  // Writes about so much. Until kVisited, the share's waypoints must be recorded.
  void write(size_t bytes);
  // The share must not advance before kVisited, nor retire states before done().
  Stage stage() const { return stage_; }
  bool done() const { return stage_ > Stage::kVisited; }

 private:
  // What a partition's draft lacks.
  struct Lack {
    size_t draft = 0;
    bool only_unsaved = false;
    uint64_t states = 0;
  };

  size_t write_piece(Lack& lack);

  Share& share_;
  Stage stage_ = Stage::kFrontiers;
  std::vector<Lack> lacks_;
  size_t next_ = 0;  // Of those, in this stage.
  Shard::Cursor cursor_;
  uint64_t run_ = 0;
};

}  // namespace ringcheck::search
