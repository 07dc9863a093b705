// The unit of logs, copies and moves. A piece is a few megabytes at most. It is named by its checksum, so
// whoever holds one can tell whether it is whole, and a manifest says exactly which pieces make up a
// partition at a checkpoint.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "search/common/encoding.h"

namespace ringcheck::search {

enum class PieceKind : uint8_t {
  kFingerprints,  // Lists for Shard::import_fingerprints(), each after its length in 4 bytes.
  kFrontier,      // From Shard::encode_frontier().
  kManifest,
  kWaypoint,  // See waypoints.h.
};

struct PieceLabel {
  PieceKind kind = PieceKind::kFingerprints;
  uint32_t partition = 0;
  uint32_t level = 0;
  uint64_t id = 0;
};

struct Piece {
  PieceLabel label;
  std::string bytes;
};

// `stamp` is a hash of the job and its layout.
inline uint64_t stamp_of(uint64_t job, const Layout& layout) { return checksum(encode(layout), job); }

inline uint64_t piece_id(const PieceLabel& label, std::string_view bytes, uint64_t stamp) {
  return checksum(bytes, checksum(encode(label.kind, label.partition, label.level), stamp));
}

inline Piece make_piece(PieceKind kind, uint32_t partition, uint32_t level, std::string bytes,
                        uint64_t stamp) {
  Piece piece{{kind, partition, level}, std::move(bytes)};
  piece.label.id = piece_id(piece.label, piece.bytes, stamp);
  return piece;
}

// The fingerprints that a partition gained between two checkpoints, or in a snapshot all that it had.
struct Segment {
  std::vector<uint64_t> pieces;
  Tally states;
  uint64_t max_progress = 0;

  bool operator==(const Segment&) const = default;
};

// One partition when `level` is the frontier.
struct Manifest {
  uint32_t partition = 0;
  uint32_t level = 0;
  Tally retired;  // The visited states that are in none of the segments.
  std::vector<Segment> segments;
  std::vector<uint64_t> frontier;
  std::vector<uint64_t> waypoints;

  Tally visited() const {
    Tally all = retired;
    for (const Segment& segment : segments) {
      all += segment.states;
    }
    return all;
  }

  std::vector<uint64_t> piece_ids() const {
    std::vector<uint64_t> ids;
    for (const Segment& segment : segments) {
      ids.insert(ids.end(), segment.pieces.begin(), segment.pieces.end());
    }
    ids.insert(ids.end(), frontier.begin(), frontier.end());
    ids.insert(ids.end(), waypoints.begin(), waypoints.end());
    return ids;
  }
};

inline Piece make_piece(const Manifest& manifest, uint64_t stamp) {
  return make_piece(PieceKind::kManifest, manifest.partition, manifest.level, encode(manifest), stamp);
}

// The partitions that a member has of one level.
struct Holding {
  uint32_t level = 0;
  std::vector<uint32_t> partitions;
};

// The first byte of a payload on Lane::kPieces.
enum class PieceMessage : uint8_t {
  kHeld,     // From a new owner to a source: the ids of the pieces of those partitions that are in its log.
  kMoved,    // A label and its piece, for the new owner,
  kNamed,    // or only the id, of one that it holds.
  kOffer,    // The manifests of a checkpoint to be copied.
  kWant,     // The ids of those pieces that the keeper lacks.
  kCopy,     // A label and its piece, for the keeper.
  kAllSent,  // The Holding that the keeper should now have,
  kKept,     // and whether it has.
};

}  // namespace ringcheck::search
