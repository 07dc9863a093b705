// One partition at one level, a piece at a time and the manifest last. So a checkpoint, a move or a load
// needs memory for one piece, however large the partition is.
#pragma once

#include <cstdint>
#include <cstring>
#include <deque>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "search/log/log.h"
#include "search/log/waypoints.h"
#include "shard/shard.h"

namespace ringcheck::search {

class PieceSource {
 public:
  // A checkpoint, all from the log.
  PieceSource(Manifest manifest, Log* log, uint64_t stamp);
  // The manifest lists only segments, and the rest is made from the shard, which must stay between levels. If
  // its last segment has no pieces, that is made too, from the whole visited set.
  PieceSource(Manifest manifest, Log* log, uint64_t stamp, const Shard& shard, Waypoints& waypoints);

  // Leaves out the pieces that are in the log already.
  void skip_logged();

  // Passes over the next piece and gives its id, if that is known without reading it and is `held`.
  std::optional<uint64_t> skip_if(const std::function<bool(uint64_t id)>& held);
  // Nothing if the log has lost the piece. Not to be called after it has given the manifest.
  std::optional<Piece> next();

  // Complete once next() has given it.
  const Manifest& manifest() const { return manifest_; }

 private:
  enum class Stage : uint8_t { kVisited, kFrontier, kRest };

  Piece listed(PieceKind kind, std::string bytes, std::vector<uint64_t>& ids) const;

  Manifest manifest_;
  Log* log_;
  uint64_t stamp_;
  std::deque<uint64_t> logged_;
  Stage stage_ = Stage::kRest;
  const Shard* shard_ = nullptr;
  Waypoints* waypoints_ = nullptr;
  std::deque<uint64_t> waypoint_ids_;
  Shard::Cursor cursor_;
};

// Adds to a piece of fingerprints the list that `encode_into` appends to it, and returns what that returns.
template <class Encode>
bool append_list(std::string& piece, Encode encode_into) {
  const size_t start = piece.size();
  piece.append(sizeof(uint32_t), 0);
  const bool more = encode_into(piece);
  const auto bytes = static_cast<uint32_t>(piece.size() - start - sizeof(uint32_t));
  std::memcpy(&piece[start], &bytes, sizeof bytes);
  return more;
}

// The sum of the tallies that `use` gives for the lists of a piece, or nothing if it refuses one.
template <class Use>
std::optional<Tally> sum_lists(std::string_view piece, Use use) {
  Tally total;
  while (piece.size() >= sizeof(uint32_t)) {
    uint32_t bytes = 0;
    std::memcpy(&bytes, piece.data(), sizeof bytes);
    piece.remove_prefix(sizeof bytes);
    const std::optional<Tally> states = bytes <= piece.size() ? use(piece.substr(0, bytes)) : std::nullopt;
    if (!states) {
      return std::nullopt;
    }
    total += *states;
    piece.remove_prefix(bytes);
  }
  return total;
}

}  // namespace ringcheck::search
