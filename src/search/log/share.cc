#include "search/log/share.h"

#include <algorithm>
#include <utility>

namespace ringcheck::search {

void Share::forget(uint32_t partition) {
  waypoints.forget(partition);
  saved.erase(partition);
}

void Share::drop_drafts() {
  for (const LogManifest& draft : std::exchange(drafts, {})) {
    shard.cancel_saving(draft.partition);
  }
}

void Share::sweep_log() {
  std::set<uint64_t> used = waypoints.runs();
  const auto keep = [&](const LogManifest& manifest) {
    for (const Extent& piece : manifest.pieces) {
      used.insert(piece.run);
    }
  };
  std::ranges::for_each(drafts, keep);
  for (const auto& [partition, manifest] : saved) {
    keep(manifest);
  }
  if (log != nullptr) {
    log->sweep(std::move(used));
  }
}

const LogManifest* Share::base_of(uint32_t partition) const {
  const auto base = saved.find(partition);
  return base != saved.end() && log->has(base->second) &&
                 (base->second.level == level || shard.unsaved_states(partition))
             ? &base->second
             : nullptr;
}

LogManifest Share::describe(uint32_t partition) const {
  const Tally retired = shard.retired_tally(partition);
  return {partition, level, origin, retired, shard.tally(partition) - retired};
}

std::optional<Piece> PartitionReader::next() {
  Piece piece{kind_};
  bool more = false;
  if (kind_ == PieceKind::kVisited) {
    more = shard_.encode_visited(partition_, cursor_, piece.bytes);
    piece.last = Shard::greatest_progress(piece.bytes);
  } else if (kind_ == PieceKind::kFrontier) {
    more = shard_.encode_frontier(partition_, cursor_, piece.bytes);
  } else {
    return std::nullopt;
  }
  if (!more) {
    kind_ = kind_ == PieceKind::kVisited ? PieceKind::kFrontier : PieceKind::kWaypoint;
    cursor_ = {};
  }
  return piece;
}

}  // namespace ringcheck::search
