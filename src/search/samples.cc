#include "search/samples.h"

#include <algorithm>
#include <cmath>

namespace ringcheck::search {
namespace {

// Every checkpoint writes each partition's last piece again, so pieces are small.
constexpr size_t kPieceBytes = 16 << 10;

}  // namespace

// About 2 * sqrt(width) states of a level, and at most one in 16. A wide level has more steps that can be
// taken side by side, so a state there has more ancestors nearby, and a thinner sample holds one of them.
// The width is that of the last level whose row every member is sure to have.
uint32_t sample_threshold(const Ledger& ledger, uint32_t frontier) {
  const uint64_t width = frontier == 0 ? 1 : ledger[frontier - 1].states.count;
  const auto root = static_cast<uint64_t>(std::sqrt(static_cast<double>(width)));
  return UINT32_MAX / std::max<uint64_t>(root / 2, 16);
}

// A record is a state and then its level.
void Samples::add(uint32_t partition, uint32_t level, std::span<const uint64_t> states) {
  if (states.empty()) {
    return;
  }
  auto& [pieces, writer] = chains_[partition];
  if (!pieces.empty() && pieces.back().label.level >= level) {
    return;
  }
  std::vector<uint64_t> record(words_ + 1, level);
  for (; !states.empty(); states = states.subspan(words_)) {
    if (!writer) {
      writer.emplace(record.size());
      pieces.emplace_back();
    }
    std::ranges::copy(states.first(words_), record.begin());
    writer->add(record.data());
    Piece& last = pieces.back();
    last.label = {PieceKind::kSample, partition, level};
    last.bytes += writer->bytes();
    bytes_ += writer->bytes().size();
    writer->drain();
    if (last.bytes.size() >= kPieceBytes) {
      last.bytes.shrink_to_fit();
      writer.reset();
    }
  }
}

std::span<const Piece> Samples::pieces(uint32_t partition) {
  std::vector<Piece>& pieces = chains_[partition].pieces;
  for (auto it = pieces.rbegin(); it != pieces.rend() && it->label.id == 0; ++it) {
    it->label.id = piece_id(it->label, it->bytes, stamp_);
  }
  return pieces;
}

void Samples::load(Piece piece) {
  bytes_ += piece.bytes.size();
  chains_[piece.label.partition].pieces.push_back(std::move(piece));
}

void Samples::forget(uint32_t partition) {
  for (const Piece& piece : chains_[partition].pieces) {
    bytes_ -= piece.bytes.size();
  }
  chains_.erase(partition);
}

bool Samples::read(uint32_t partition, uint32_t first, uint32_t end,
                   const std::function<void(uint32_t, std::span<const uint64_t>)>& visit) {
  const auto take = [&](std::span<const uint64_t> records) {
    for (; !records.empty(); records = records.subspan(words_ + 1)) {
      if (records[words_] >= first && records[words_] < end) {
        visit(records[words_], records.first(words_));
      }
    }
    return true;
  };
  for (const Piece& piece : chains_[partition].pieces) {
    if (piece.label.level >= first && !shard::RecordReader(piece.bytes, words_ + 1, words_ + 1).read(take)) {
      return false;
    }
    if (piece.label.level >= end) {
      break;
    }
  }
  return true;
}

}  // namespace ringcheck::search
