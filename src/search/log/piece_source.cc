#include "search/log/piece_source.h"

#include <utility>

namespace ringcheck::search {

PieceSource::PieceSource(Manifest manifest, Log* log, uint64_t stamp)
    : manifest_(std::move(manifest)), log_(log), stamp_(stamp) {
  const std::vector<uint64_t> ids = manifest_.piece_ids();
  logged_.assign(ids.begin(), ids.end());
}

PieceSource::PieceSource(Manifest manifest, Log* log, uint64_t stamp, const Shard& shard,
                         Waypoints& waypoints)
    : PieceSource(std::move(manifest), log, stamp) {
  const bool snapshot = !manifest_.segments.empty() && manifest_.segments.back().pieces.empty();
  stage_ = snapshot ? Stage::kVisited : Stage::kFrontier;
  shard_ = &shard;
  waypoints_ = &waypoints;
  manifest_.waypoints = waypoints.piece_ids(manifest_.partition);
  waypoint_ids_.assign(manifest_.waypoints.begin(), manifest_.waypoints.end());
}

void PieceSource::skip_logged() {
  logged_.clear();
  std::erase_if(waypoint_ids_, [&](uint64_t id) { return log_->has(id); });
}

std::optional<uint64_t> PieceSource::skip_if(const std::function<bool(uint64_t id)>& held) {
  std::deque<uint64_t>& ids = logged_.empty() && stage_ == Stage::kRest ? waypoint_ids_ : logged_;
  if (ids.empty() || !held(ids.front())) {
    return std::nullopt;
  }
  const uint64_t id = ids.front();
  ids.pop_front();
  return id;
}

std::optional<Piece> PieceSource::next() {
  if (!logged_.empty()) {
    const uint64_t id = logged_.front();
    logged_.pop_front();
    return log_->get(id);
  }
  const uint32_t partition = manifest_.partition;
  std::string bytes;
  if (stage_ == Stage::kVisited) {
    if (!append_list(bytes,
                     [&](std::string& out) { return shard_->encode_visited(partition, cursor_, out); })) {
      stage_ = Stage::kFrontier;
      cursor_ = {};
    }
    return listed(PieceKind::kFingerprints, std::move(bytes), manifest_.segments.back().pieces);
  }
  while (stage_ == Stage::kFrontier && bytes.empty()) {
    stage_ = shard_->encode_frontier(partition, cursor_, bytes) ? Stage::kFrontier : Stage::kRest;
  }
  if (!bytes.empty()) {
    return listed(PieceKind::kFrontier, std::move(bytes), manifest_.frontier);
  }
  // A waypoint that has been lost is left out.
  while (!waypoint_ids_.empty()) {
    const uint64_t id = waypoint_ids_.front();
    waypoint_ids_.pop_front();
    if (std::optional<Piece> piece = waypoints_->get(partition, id)) {
      return piece;
    }
    std::erase(manifest_.waypoints, id);
  }
  return make_piece(manifest_, stamp_);
}

Piece PieceSource::listed(PieceKind kind, std::string bytes, std::vector<uint64_t>& ids) const {
  Piece piece = make_piece(kind, manifest_.partition, manifest_.level, std::move(bytes), stamp_);
  ids.push_back(piece.label.id);
  return piece;
}

}  // namespace ringcheck::search
