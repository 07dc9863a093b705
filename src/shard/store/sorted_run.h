// Fingerprints on disk, sorted by key, with a Bloom filter of them in memory.
//
// The filter never denies a fingerprint that is here, and admits about one in a thousand that is not. Only
// the disk confirms one, so the filter adds nothing to the chance of a collision. The first fingerprint of
// each block is in memory too, so a look-up reads one block. All that takes about 2 bytes a fingerprint.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "shard/encoding/fingerprint.h"
#include "shard/encoding/fingerprint_list.h"
#include "shard/store/arena.h"
#include "shard/store/page_file.h"

namespace ringcheck::shard {

// One thread at a time. The arena and the file must outlive it.
class SortedRun {
 public:
  // For so many fingerprints, whose key is their high word times `multiplier`. The filter starts as if it had
  // been folded so many times. The caller reserves memory_bytes() first.
  SortedRun(Arena& arena, PageFile& file, uint64_t multiplier, size_t count, int folds);
  ~SortedRun();
  SortedRun(const SortedRun&) = delete;
  SortedRun& operator=(const SortedRun&) = delete;

  static size_t memory_bytes(size_t count, int folds);

  // Halves the filter, which then admits more, by uniting neighbouring lines. Only if filter_bytes() is more
  // than kCacheLineBytes.
  void fold();
  int folds() const { return folds_; }
  size_t filter_bytes() const { return lines_ * sizeof(Line); }

  // Writing: those of each call have greater keys than all before, in any order. Both are false if the disk
  // is full, and the run is then useless.
  bool append(std::span<const Fingerprint> fingerprints);
  bool finish();

  [[gnu::always_inline]] void prefetch(Fingerprint fingerprint) const {
    __builtin_prefetch(&line_of(fingerprint));
  }
  bool may_hold(Fingerprint fingerprint) const {
    const Line& words = line_of(fingerprint);
    uint64_t all = 1;
    uint64_t bits = filter_bits(fingerprint);
    for (size_t word = 0; word < words.size(); ++word, bits >>= 6) all &= words[word] >> (bits % 64);
    return all != 0;
  }

  // Of the block that holds() reads.
  uint64_t offset_of(Fingerprint fingerprint) const {
    return blocks_.empty() ? 0 : blocks_[block_of(order_of(fingerprint))].offset;
  }
  bool holds(Fingerprint fingerprint) const { return position_of(fingerprint).has_value(); }
  // False if it was not there.
  bool erase(Fingerprint fingerprint);

  // Appends those with keys from `first` to `last`.
  void collect(uint64_t first, uint64_t last, std::vector<Fingerprint>& out) const;

  size_t size() const { return size_; }
  Tally tally(Progress progress) const { return {size_, digest_at(progress, digest_)}; }

 private:
  using Line = std::array<uint64_t, kCacheLineBytes / sizeof(uint64_t)>;
  using Order = std::pair<uint64_t, uint32_t>;
  static constexpr size_t kLinesPerSegment = kSegmentBytes / sizeof(Line);
  static constexpr size_t kBlockBytes = kLeastPageBytes;
  static constexpr size_t kPerBlock = kBlockBytes / kFingerprintBytes;

  struct Block {
    Fingerprint first;
    uint64_t offset;
    uint64_t checksum;
  };

  static uint64_t filter_bits(Fingerprint fingerprint) {
    return fingerprint.digest() * 0x9e3779b97f4a7c15 >> 16;
  }
  Order order_of(Fingerprint fingerprint) const { return {fingerprint.high * multiplier_, fingerprint.low}; }
  Line& line_of(Fingerprint fingerprint) const {
    return line((Wide{order_of(fingerprint).first} * lines_) >> 64);
  }

  Line& line(size_t index) const { return filter_[index / kLinesPerSegment][index % kLinesPerSegment]; }
  size_t segment_bytes() const { return std::min(filter_bytes(), kSegmentBytes); }

  std::vector<Fingerprint> sorted(std::span<const Fingerprint> fingerprints) const;
  bool write_page();
  size_t block_of(Order order) const;
  FingerprintRun entries_of(size_t block, std::span<const char> bytes) const;
  std::optional<size_t> position_of(Fingerprint fingerprint) const;

  uint64_t multiplier_;
  int folds_;
  size_t lines_;
  std::vector<Line*> filter_;
  std::vector<Block> blocks_;
  std::vector<std::pair<uint64_t, size_t>> pages_;  // Offset and bytes.
  std::vector<char> unwritten_;
  std::vector<bool> erased_;  // By position; empty if none is.
  size_t written_ = 0;
  size_t size_ = 0;
  uint64_t digest_ = 0;
  size_t index_bytes_;
  Arena& arena_;
  PageFile& file_;
};

}  // namespace ringcheck::shard
