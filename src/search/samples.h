// A small sample of every level, from which a trace is found. Whether a state is in it depends only on its
// fingerprint and the ledger, so the group as a whole has the same sample however the job was searched.
//
// A partition's sample is a list of pieces, which its manifests list, so it is logged, copied and moved with
// the partition. Only the last piece ever changes.
#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <span>
#include <vector>

#include "search/ledger.h"
#include "search/piece.h"
#include "shard/record_stream.h"

namespace ringcheck::search {

// For Shard::set_sampling(), while the level after `frontier` is being found.
uint32_t sample_threshold(const Ledger& ledger, uint32_t frontier);

class Samples {
 public:
  Samples(size_t state_words, uint64_t stamp) : words_(state_words), stamp_(stamp) {}

  // A partition's whole sample of one level. Levels must ascend, and one that it already has is ignored, so a
  // rewind need not undo anything here.
  void add(uint32_t partition, uint32_t level, std::span<const uint64_t> states);

  std::span<const Piece> pieces(uint32_t partition);
  // Takes the next of another member's pieces().
  void load(Piece piece);
  void forget(uint32_t partition);

  // Visits the partition's states of the levels from `first` and before `end`. False if a piece is malformed.
  bool read(uint32_t partition, uint32_t first, uint32_t end,
            const std::function<void(uint32_t level, std::span<const uint64_t> state)>& visit);

  uint64_t bytes() const { return bytes_; }

 private:
  struct Chain {
    std::vector<Piece> pieces;  // Each is labelled with its last level. An id of 0 is not yet computed.
    std::optional<shard::RecordWriter> writer;  // Of the last piece, while that can grow.
  };

  size_t words_;
  uint64_t stamp_;
  std::map<uint32_t, Chain> chains_;
  uint64_t bytes_ = 0;
};

}  // namespace ringcheck::search
