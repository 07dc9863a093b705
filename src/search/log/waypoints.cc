#include "search/log/waypoints.h"

#include <algorithm>
#include <utility>

namespace ringcheck::search {
namespace {

// A piece is read once for each level that it holds, so only small levels share one.
constexpr uint64_t kSharedPieceBytes = 32 << 10;
// A call of record_some() ends at about this part of the buffers' limit.
constexpr uint64_t kSlicesPerBuffer = 16;
// A scratch file is freed only when all its pieces are dropped.
constexpr uint64_t kFilesPerDisk = 32;

}  // namespace

void Waypoints::begin_level(uint32_t level, std::span<const uint32_t> partitions, bool needed) {
  level_ = level;
  needed_ = needed;
  for (const uint32_t partition : partitions) {
    if (shard_.frontier_tally(partition).count > 0 && chains_[partition].last_level < level) {
      unrecorded_.push_back(partition);
    }
  }
  // The search itself needs the disk more.
  const bool crowded = stored_bytes_ + shard_.disk_bytes() > room_.disk_bytes / 4 * 3;
  most_stored_bytes_ = crowded ? stored_bytes_ / 4 * 3 : room_.disk_bytes / 2;
}

// A piece is a series of levels, each with a run of encoded states.
void Waypoints::record_some() {
  for (uint64_t done_bytes = 0; done_bytes <= room_.buffer_bytes / kSlicesPerBuffer && !recorded();) {
    const uint32_t partition = unrecorded_.front();
    std::string states;
    if (!shard_.encode_frontier(partition, cursor_, states)) {
      unrecorded_.pop_front();
      cursor_ = {};
    }
    const std::string run = encode(level_, states);
    Chain& chain = chains_[partition];
    chain.buffer += run;
    chain.last_level = level_;
    done_bytes += run.size();
    buffered_bytes_ += run.size();
    if (chain.buffer.size() > kSharedPieceBytes || buffered_bytes_ > room_.buffer_bytes) {
      seal(partition, chain);
    }
  }
  make_room();
}

void Waypoints::seal(uint32_t partition, Chain& chain) {
  if (!chain.buffer.empty()) {
    buffered_bytes_ -= chain.buffer.size();
    add(make_piece(PieceKind::kWaypoint, partition, *chain.last_level, std::exchange(chain.buffer, {}),
                   stamp_));
  }
}

void Waypoints::add(Piece piece) {
  Chain& chain = chains_[piece.label.partition];
  chain.last_level = piece.label.level;
  Stored stored{piece.label, piece.bytes.size()};
  const bool logged =
      room_.log != nullptr && room_.log->layout() == layout_ && room_.log->put(piece.label, piece.bytes);
  if (!logged && !write_to_scratch(piece.bytes, stored)) {
    stored.body = std::move(piece.bytes);
  }
  (stored.body.empty() ? stored_bytes_ : held_bytes_) += stored.bytes;
  chain.bytes += stored.bytes;
  chain.pieces.push_back(std::move(stored));
}

void Waypoints::add_logged(const PieceLabel& label, uint64_t bytes) {
  Chain& chain = chains_[label.partition];
  chain.last_level = label.level;
  chain.pieces.push_back({label, bytes});
  chain.bytes += bytes;
  stored_bytes_ += bytes;
}

bool Waypoints::write_to_scratch(std::string_view bytes, Stored& stored) {
  if (room_.scratch != nullptr && (!file_ || file_bytes_ > room_.disk_bytes / kFilesPerDisk)) {
    file_ = room_.scratch->create();
    file_bytes_ = 0;
  }
  if (!file_ || !file_->write(file_bytes_, bytes)) {
    return false;
  }
  stored.file = file_;
  stored.offset = std::exchange(file_bytes_, file_bytes_ + bytes.size());
  return true;
}

// The earliest levels go first, since they are the quickest to find again.
void Waypoints::make_room() {
  while (stored_bytes_ > most_stored_bytes_ || held_bytes_ > room_.memory_bytes / 16) {
    uint32_t earliest = UINT32_MAX;
    for (const auto& [partition, chain] : chains_) {
      earliest = std::min(earliest, chain.pieces.empty() ? UINT32_MAX : chain.pieces.front().label.level);
    }
    if (needed_ && earliest >= level_) {
      return;
    }
    for (auto& [partition, chain] : chains_) {
      drop_before(chain, earliest + 1);
    }
  }
}

void Waypoints::drop_before(Chain& chain, uint32_t level) {
  for (; !chain.pieces.empty() && chain.pieces.front().label.level < level; chain.pieces.pop_front()) {
    (chain.pieces.front().body.empty() ? stored_bytes_ : held_bytes_) -= chain.pieces.front().bytes;
    chain.bytes -= chain.pieces.front().bytes;
  }
}

void Waypoints::forget(uint32_t partition) {
  if (auto chain = chains_.extract(partition)) {
    drop_before(chain.mapped(), UINT32_MAX);
    buffered_bytes_ -= chain.mapped().buffer.size();
  }
  if (!recorded() && unrecorded_.front() == partition) {
    cursor_ = {};
  }
  std::erase(unrecorded_, partition);
}

std::vector<uint64_t> Waypoints::piece_ids(uint32_t partition, std::optional<uint32_t> level) {
  Chain& chain = chains_[partition];
  seal(partition, chain);
  std::vector<uint64_t> ids;
  for (const Stored& stored : chain.pieces) {
    if (stored.label.level >= level &&
        (stored.file || !stored.body.empty() || room_.log->has(stored.label.id))) {
      ids.push_back(stored.label.id);
    }
    if (level && stored.label.level > level) {
      break;
    }
  }
  return ids;
}

std::vector<uint64_t> Waypoints::all_piece_ids() const {
  std::vector<uint64_t> ids;
  for (const auto& [partition, chain] : chains_) {
    for (const Stored& stored : chain.pieces) {
      ids.push_back(stored.label.id);
    }
  }
  return ids;
}

std::optional<Piece> Waypoints::get(uint32_t partition, uint64_t id) {
  std::deque<Stored>& pieces = chains_[partition].pieces;
  const auto stored = std::ranges::find(pieces, id, [](const Stored& it) { return it.label.id; });
  if (stored == pieces.end() || (!stored->file && stored->body.empty())) {
    return room_.log != nullptr ? room_.log->get(id) : std::nullopt;
  }
  Piece piece{stored->label, stored->body};
  piece.bytes.resize(stored->bytes);
  if (stored->file && (!stored->file->read(stored->offset, piece.bytes) ||
                       piece_id(piece.label, piece.bytes, stamp_) != id)) {
    stored_bytes_ -= stored->bytes;
    chains_[partition].bytes -= stored->bytes;
    pieces.erase(stored);
    return std::nullopt;
  }
  return piece;
}

std::vector<std::string> Waypoints::states_in(const Piece& piece, uint32_t level) {
  std::vector<std::string> runs;
  for (Reader reader(piece.bytes); reader.ok() && !reader.rest().empty();) {
    uint32_t its_level = 0;
    std::string run;
    reader(its_level, run);
    if (its_level == level) {
      runs.push_back(std::move(run));
    }
  }
  return runs;
}

}  // namespace ringcheck::search
