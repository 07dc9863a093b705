#include "search/recovery/checkpoint_writer.h"

#include <algorithm>

namespace ringcheck::search {

CheckpointWriter::CheckpointWriter(Share& share) : share_(share) {
  for (const uint32_t partition : share.partitions) {
    const LogManifest* base = share.base_of(partition);
    if (base != nullptr && base->level == share.level) {
      share.drafts.push_back(*base);
      continue;
    }
    LogManifest draft = share.describe(partition);
    if (base != nullptr) {
      std::ranges::copy_if(base->pieces, std::back_inserter(draft.pieces), [&](const Extent& piece) {
        return piece.kind == PieceKind::kVisited && piece.last >= share.shard.retired_below();
      });
    }
    lacks_.push_back({share.drafts.size(), base != nullptr,
                      base != nullptr ? *share.shard.unsaved_states(partition) : draft.live.count});
    share.drafts.push_back(std::move(draft));
    share.shard.begin_saving(partition);
  }
}

void CheckpointWriter::write(size_t bytes) {
  for (size_t written = 0; !done() && written <= bytes;) {
    if (next_ < lacks_.size()) {
      // A piece with few unsaved states may still have taken a long scan.
      written += std::max(write_piece(lacks_[next_]), bytes / 64);
    } else {
      stage_ = stage_ == Stage::kFrontiers ? Stage::kVisited : Stage::kWritten;
      next_ = 0;
    }
  }
}

size_t CheckpointWriter::write_piece(Lack& lack) {
  LogManifest& draft = share_.drafts[lack.draft];
  Shard& shard = share_.shard;
  if (cursor_ == Shard::Cursor{}) {
    run_ = share_.log->new_run();
  }
  const bool frontier = stage_ == Stage::kFrontiers;
  Piece piece{frontier ? PieceKind::kFrontier : PieceKind::kVisited};
  const bool more = frontier ? shard.encode_frontier(draft.partition, cursor_, piece.bytes)
                             : shard.encode_visited(draft.partition, cursor_, piece.bytes, lack.only_unsaved);
  if (!frontier) {
    piece.last = Shard::greatest_progress(piece.bytes);
    lack.states -= Shard::count_states(piece.bytes);
  }
  if (!piece.bytes.empty()) {
    const std::optional<Extent> extent = share_.log->put(run_, piece);
    if (!extent) {
      stage_ = Stage::kNoRoom;
      return 0;
    }
    draft.pieces.push_back(*extent);
  }
  if (more) {
    return piece.bytes.size();
  }
  cursor_ = {};
  ++next_;
  if (frontier) {
    stage_ = share_.waypoints.list_in(draft) ? stage_ : Stage::kNoRoom;
  } else if (lack.states != 0) {
    stage_ = Stage::kOverflowed;
  } else {
    shard.mark_saved(draft.partition);
    share_.saved[draft.partition] = draft;
  }
  return piece.bytes.size();
}

}  // namespace ringcheck::search
