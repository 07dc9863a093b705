// The unit of logs, copies and moves. A piece is named by its checksum, so whoever holds one can tell whether
// it is whole, and a manifest says exactly which pieces make up a partition at a checkpoint.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "search/wire.h"

namespace ringcheck::search {

enum class PieceKind : uint8_t {
  kSegment,   // Fingerprints: chunks for Shard::import_fingerprints(), each after its length in 4 bytes.
  kFrontier,  // A Shard::encode_frontier().
  kManifest,
  kSample,  // See samples.h.
};

struct PieceLabel {
  PieceKind kind = PieceKind::kSegment;
  uint32_t partition = 0;
  uint32_t level = 0;
  uint64_t id = 0;
};
void fields(Like<PieceLabel> auto& it, auto& io) { io(it.kind, it.partition, it.level, it.id); }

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

struct Segment {
  uint64_t id = 0;
  Tally states;
  uint64_t max_progress = 0;
};
void fields(Like<Segment> auto& it, auto& io) { io(it.id, it.states, it.max_progress); }

// One partition when `level` is the frontier.
struct Manifest {
  uint32_t partition = 0;
  uint32_t level = 0;
  Tally retired;  // The visited states that are in none of the segments.
  std::vector<Segment> segments;
  uint64_t frontier_id = 0;
  std::vector<uint64_t> sample_ids;

  std::vector<uint64_t> piece_ids() const {
    std::vector<uint64_t> ids;
    ids.reserve(segments.size() + 1);
    for (const Segment& segment : segments) {
      ids.push_back(segment.id);
    }
    ids.push_back(frontier_id);
    ids.insert(ids.end(), sample_ids.begin(), sample_ids.end());
    return ids;
  }
};
void fields(Like<Manifest> auto& it, auto& io) {
  io(it.partition, it.level, it.retired, it.segments, it.frontier_id, it.sample_ids);
}

// The partitions that a member has of one level.
struct Holding {
  uint32_t level = 0;
  std::vector<uint32_t> partitions;
};
void fields(Like<Holding> auto& it, auto& io) { io(it.level, it.partitions); }

// The first byte of a payload on Lane::kPieces.
enum class PieceMessage : uint8_t {
  kMoved,  // A label and its piece, for the partition's new owner.
  kOffer,  // The manifests of a checkpoint to be copied.
  kWant,   // The ids of those pieces that the keeper lacks.
  kCopy,   // A label and its piece, for the keeper.
  kAllSent,
  kAllKept,
};

}  // namespace ringcheck::search
