#include "search/recorder.h"

#include <algorithm>
#include <cstring>
#include <utility>

namespace ringcheck::search {
namespace {

// A disk that keeps refusing snapshots is left alone for longer each time, up to so many checkpoints.
constexpr uint32_t kLongestMendPause = 8;

template <class Encode>
void append_chunk(std::string& out, Encode encode_into) {
  const size_t start = out.size();
  out.append(sizeof(uint32_t), 0);
  encode_into(out);
  const auto bytes = static_cast<uint32_t>(out.size() - start - sizeof(uint32_t));
  std::memcpy(&out[start], &bytes, sizeof bytes);
}

Piece frontier_piece(const Shard& shard, uint32_t partition, uint32_t level, uint64_t stamp) {
  std::string bytes;
  shard.encode_frontier(partition, bytes);
  return make_piece(PieceKind::kFrontier, partition, level, std::move(bytes), stamp);
}

}  // namespace

std::optional<Tally> import_segment(Shard& shard, uint32_t partition, std::string_view bytes) {
  Tally total;
  while (bytes.size() >= sizeof(uint32_t)) {
    uint32_t length = 0;
    std::memcpy(&length, bytes.data(), sizeof length);
    bytes.remove_prefix(sizeof length);
    const auto states =
        length <= bytes.size() ? shard.import_fingerprints(partition, bytes.substr(0, length)) : std::nullopt;
    if (!states) {
      return std::nullopt;
    }
    total += *states;
    bytes.remove_prefix(length);
  }
  return total;
}

void Recorder::adopt(const Manifest& manifest) {
  Chain& chain = chains_[manifest.partition] = {manifest.retired, manifest.segments};
  for (const Segment& segment : chain.segments) {
    chain.max_progress = std::max(chain.max_progress, segment.max_progress);
  }
}

void Recorder::forget(uint32_t partition) {
  samples.forget(partition);
  if (const auto chain = chains_.extract(partition)) {
    open_bytes_ -= chain.mapped().open_bytes.size();
  }
}

void Recorder::record_level(const Shard& shard, const LevelSummary& summary, uint32_t level) {
  if (log_ == nullptr) {
    return;
  }
  for (const PartitionSummary& part : summary.partitions) {
    if (part.found.count == 0) {
      continue;
    }
    Chain& chain = chains_[part.partition];
    chain.max_progress = std::max(chain.max_progress, part.max_progress);
    chain.has_gap = chain.has_gap || !streaming_;
    if (chain.has_gap) {
      continue;
    }
    const size_t before = chain.open_bytes.size();
    append_chunk(chain.open_bytes, [&](std::string& out) { shard.encode_fingerprints(part.partition, out); });
    open_bytes_ += chain.open_bytes.size() - before;
    chain.open.states += part.found;
    chain.open.max_progress = std::max(chain.open.max_progress, part.max_progress);
  }
  // A little at each level: the whole group would wait for a member that wrote everything at once.
  while (open_bytes_ > segment_bytes_) {
    auto next = chains_.upper_bound(last_written_);
    auto& [partition, chain] = next == chains_.end() ? *chains_.begin() : *next;
    write_segment(partition, chain, level);
    last_written_ = partition;
  }
}

void Recorder::write_segment(uint32_t partition, Chain& chain, uint32_t level) {
  if (chain.open_bytes.empty()) {
    return;
  }
  PieceLabel label{PieceKind::kSegment, partition, level};
  label.id = chain.open.id = piece_id(label, chain.open_bytes, stamp_);
  log_->put(label, chain.open_bytes);
  chain.segments.push_back(std::exchange(chain.open, {}));
  open_bytes_ -= chain.open_bytes.size();
  // The buffer is used again, unless the partition has cooled down.
  if (chain.open_bytes.size() < chain.open_bytes.capacity() / 4) {
    std::string().swap(chain.open_bytes);
  }
  chain.open_bytes.clear();
}

bool Recorder::is_whole(const Chain& chain) const {
  return !chain.has_gap &&
         std::ranges::all_of(chain.segments, [&](const Segment& segment) { return log_->has(segment.id); });
}

std::vector<Manifest> Recorder::checkpoint(const Shard& shard, std::span<const uint32_t> partitions,
                                           uint32_t level, uint64_t floor, bool mend) {
  std::vector<Manifest> manifests;
  if (log_ == nullptr) {
    return manifests;
  }
  mend_after_ -= mend_after_ > 0 ? 1 : 0;
  for (const uint32_t partition : partitions) {
    Chain& chain = chains_[partition];
    write_segment(partition, chain, level);
    std::erase_if(chain.segments, [&](const Segment& segment) {
      chain.retired += segment.max_progress < floor ? segment.states : Tally{};
      return segment.max_progress < floor;
    });
    if (mend && !is_whole(chain) && mend_after_ == 0) {
      const Snapshot whole = snapshot(shard, partition, level);
      const bool logged = log_->put(whole.segment.label, whole.segment.bytes);
      mend_after_ = mend_pause_ = logged ? 0 : std::min(mend_pause_ + 1, kLongestMendPause);
      chain.has_gap = false;
      chain.retired = {};
      chain.segments = whole.manifest.segments;
    }
    const Piece frontier = frontier_piece(shard, partition, level, stamp_);
    Manifest manifest{partition, level, chain.retired, chain.segments, frontier.label.id};
    bool sampled = true;
    for (const Piece& piece : samples.pieces(partition)) {
      sampled = sampled && log_->put(piece.label, piece.bytes);
      manifest.sample_ids.push_back(piece.label.id);
    }
    if (sampled && log_->put(frontier.label, frontier.bytes) && is_whole(chain) && log_->put(manifest)) {
      manifests.push_back(std::move(manifest));
    }
  }
  return manifests;
}

Snapshot Recorder::snapshot(const Shard& shard, uint32_t partition, uint32_t level) {
  std::string visited;
  append_chunk(visited, [&](std::string& out) { shard.encode_visited(partition, out); });
  Snapshot whole{make_piece(PieceKind::kSegment, partition, level, std::move(visited), stamp_),
                 frontier_piece(shard, partition, level, stamp_)};
  const auto chain = chains_.find(partition);
  const uint64_t recorded = chain == chains_.end() ? 0 : chain->second.max_progress;
  const Segment segment{whole.segment.label.id, shard.tally(partition),
                        log_ == nullptr ? kNoProgress : recorded};
  whole.manifest = {partition, level, {}, {segment}, whole.frontier.label.id};
  for (const Piece& piece : samples.pieces(partition)) {
    whole.manifest.sample_ids.push_back(piece.label.id);
  }
  return whole;
}

std::set<uint64_t> Recorder::segment_ids() const {
  std::set<uint64_t> ids;
  for (const auto& [partition, chain] : chains_) {
    if (!is_whole(chain)) {
      continue;
    }
    for (const Segment& segment : chain.segments) {
      ids.insert(segment.id);
    }
  }
  return ids;
}

}  // namespace ringcheck::search
