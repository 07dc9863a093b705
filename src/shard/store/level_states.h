// One partition's states in one level, encoded, in blocks that are in memory or on disk.
//
// Each state is encoded against the one before (see codec.h), so they can only be read in order. The chain
// starts afresh about every megabyte, which makes such a stretch a piece for logs as it is. A wide state
// is encoded in *strips*, which give the same bytes as the whole would, and a block can end after any strip.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "shard/encoding/codec.h"
#include "shard/encoding/fingerprint.h"
#include "shard/store/arena.h"
#include "shard/store/page_file.h"

namespace ringcheck::shard {

inline constexpr const char* kChangedState = "a state changed in memory while it waited";

class LevelReader;

// One thread at a time. The arena and the file must outlive it.
class LevelStates {
 public:
  LevelStates(Arena& arena, PageFile& file, size_t state_words)
      : state_words_(state_words), arena_(&arena), file_(&file) {}
  ~LevelStates() { clear(); }
  LevelStates(const LevelStates&) = delete;
  LevelStates& operator=(const LevelStates&) = delete;

  // False, and nothing is added, if there is no memory.
  bool add(const uint64_t* record, Fingerprint fingerprint, Progress progress) {
    if (held_.end - held_.next >= record_room_bytes_) [[likely]] {
      held_.next = codec_.encode(record, previous_.data(), state_words_, held_.next);
    } else if (!add_with_blocks(record)) {
      return false;
    }
    __builtin_prefetch(held_.next + 4 * kCacheLineBytes, 1);
    held_.tally += fingerprint.tally(progress);
    held_.min_progress = std::min(held_.min_progress, progress);
    return true;
  }

  const Tally& tally() const { return held_.tally; }
  Progress min_progress() const { return held_.min_progress; }

  size_t pieces() const { return held_.piece_starts.size(); }
  // Appends the states of a piece, as a run of records.
  void encode(size_t piece, std::string& out) const;

  uint64_t bytes() const { return held_.bytes; }  // In memory and on disk.
  uint64_t spillable_bytes() const { return held_.spillable_bytes; }
  // Moves blocks to disk until it has moved so many bytes or only `kept_bytes` are left. Returns how many it
  // moved.
  uint64_t spill(uint64_t bytes, uint64_t kept_bytes);

  // These free the blocks before a piece, or those that a reader has passed, so that states which move are
  // not held twice. The tally stays, and only what follows may be read.
  void release_before(size_t piece) { release_blocks(held_.piece_starts[piece]); }
  void release_read(const LevelReader& reader);

  void clear();
  // Moves the states of `other` here, in place of these.
  void take(LevelStates& other);

 private:
  friend class LevelReader;

  struct Block {
    char* data = nullptr;  // Null if it is on disk.
    Stowed page;
    uint32_t bytes = 0;        // 0 once it is released.
    uint32_t state_bytes = 0;  // Set when the block is closed.
    bool starts_piece = false;
  };

  struct Held {
    char* next = nullptr;  // These two are in the last block, or null if that is closed.
    char* end = nullptr;
    Tally tally;
    Progress min_progress = UINT32_MAX;
    std::vector<Block> blocks;
    std::vector<size_t> piece_starts;
    size_t piece_bytes = 0;  // Of the last piece's blocks.
    size_t first_in_memory = 0;
    size_t released_blocks = 0;
    uint64_t bytes = 0;
    uint64_t spillable_bytes = 0;
  };

  bool add_with_blocks(const uint64_t* record);
  size_t next_block_bytes() const;
  void add_block(bool starts_piece);
  void close_block();
  void release_blocks(size_t end);
  Block block(size_t index) const;
  size_t piece_end(size_t piece) const;
  const char* load(size_t index, std::string& buffer) const;

  Held held_;
  size_t state_words_;
  ptrdiff_t record_room_bytes_ = static_cast<ptrdiff_t>(encoding_room_bytes(state_words_));
  Codec codec_ = usable_codecs().front();
  std::vector<uint64_t> previous_;
  Arena* arena_;
  PageFile* file_;
};

// Decodes a level's records in the order of their adding. They may be spilled meanwhile, but not added to.
class LevelReader {
 public:
  void open(const LevelStates& states);

  // Writes as many of the next records as fit, and returns them. None at the end.
  std::span<uint64_t> read(std::span<uint64_t> room);

 private:
  friend class LevelStates;

  const LevelStates* states_ = nullptr;
  size_t block_ = 0;
  size_t end_block_ = 0;
  size_t byte_ = 0;        // In the block.
  bool buffered_ = false;  // The block has been read from disk.
  std::string buffer_;
  std::vector<uint64_t> previous_;
};

}  // namespace ringcheck::shard
