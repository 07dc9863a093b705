#include "shard/record_list.h"

#include <bit>
#include <utility>

#include "base/error.h"

namespace ringcheck::shard {
namespace {

constexpr size_t kFirstBlockRecords = 8;
constexpr size_t kBlockGrowth = 4;

}  // namespace

bool RecordList::add_block() {
  const size_t record_bytes = record_words_ * sizeof(uint64_t);
  ensure(record_bytes <= kSegmentBytes, "a record is wider than a segment");
  const size_t bytes =
      std::min(kSegmentBytes, blocks_.empty() ? std::bit_ceil(kFirstBlockRecords * record_bytes)
                                              : kBlockGrowth * blocks_.back().bytes);
  if (!arena_->has_room(bytes)) return false;
  next_ = static_cast<uint64_t*>(arena_->allocate(bytes));
  end_ = next_ + bytes / record_bytes * record_words_;
  blocks_.push_back({next_, end_, bytes});
  return true;
}

size_t RecordList::bytes() const {
  size_t total = 0;
  for (const Block& block : blocks_) total += block.bytes;
  return total;
}

void RecordList::clear() {
  for (const Block& block : blocks_) arena_->release(block.start, block.bytes);
  blocks_.clear();
  next_ = end_ = nullptr;
}

void RecordList::take(RecordList& other) {
  clear();
  std::swap(blocks_, other.blocks_);
  std::swap(next_, other.next_);
  std::swap(end_, other.end_);
}

}  // namespace ringcheck::shard
