// An append-only list of records, in blocks that grow up to one segment.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "shard/arena.h"

namespace ringcheck::shard {

// One thread at a time. The arena must outlive it.
class RecordList {
 public:
  RecordList(Arena& arena, size_t record_words) : record_words_(record_words), arena_(&arena) {}
  ~RecordList() { clear(); }
  RecordList(const RecordList&) = delete;
  RecordList& operator=(const RecordList&) = delete;

  // Makes room for one more record. False if the budget forbids it.
  bool reserve() { return next_ != end_ || add_block(); }

  // After reserve(). Where to write the record.
  uint64_t* append() {
    uint64_t* record = next_;
    next_ += record_words_;
    prefetch_ahead(record, end_);
    return record;
  }

  size_t record_words() const { return record_words_; }
  size_t block_count() const { return blocks_.size(); }
  std::span<uint64_t> block(size_t index) const {
    const Block& block = blocks_[index];
    return {block.start, index + 1 == blocks_.size() ? next_ : block.end};
  }

  template <typename Visit>
  void for_each(Visit visit) const {
    for (size_t index = 0; index < blocks_.size(); ++index) {
      const std::span<uint64_t> words = block(index);
      for (size_t at = 0; at < words.size(); at += record_words_) {
        prefetch_ahead(&words[at], words.data() + words.size());
        visit(&words[at]);
      }
    }
  }

  size_t bytes() const;
  void clear();
  // Moves the records of `other` here, in place of these.
  void take(RecordList& other);

 private:
  struct Block {
    uint64_t* start;
    uint64_t* end;
    size_t bytes;
  };

  // A level is far larger than the caches, and its blocks are too short for the processor to learn the
  // stride.
  [[gnu::always_inline]] static void prefetch_ahead(const uint64_t* record, const uint64_t* end) {
    constexpr ptrdiff_t kAheadWords = 64;
    if (end - record <= kAheadWords + 8) return;
    __builtin_prefetch(record + kAheadWords);
    __builtin_prefetch(record + kAheadWords + 8);
  }

  bool add_block();

  uint64_t* next_ = nullptr;
  uint64_t* end_ = nullptr;
  size_t record_words_;
  std::vector<Block> blocks_;
  Arena* arena_;
};

}  // namespace ringcheck::shard
