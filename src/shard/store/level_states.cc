#include "shard/store/level_states.h"

#include <bit>
#include <utility>

#include "base/error.h"
#include "base/failed_check.h"

namespace ringcheck::shard {
namespace {

constexpr size_t kPieceBytes = 1 << 20;
constexpr size_t kBlockGrowth = 4;
constexpr size_t kBlocksPerBudget = 32;
constexpr size_t kBlocksReadAhead = 16;

}  // namespace

bool LevelStates::add_block() {
  const size_t least_bytes = std::bit_ceil<size_t>(3 * record_room_bytes_);
  ensure(least_bytes <= kSegmentBytes, "a record is too wide for a segment");
  // After a spill, memory is short and the block may be spilled half empty.
  const size_t grown_bytes = held_.blocks.empty()    ? 0
                             : held_.next == nullptr ? kLeastPageBytes
                                                     : kBlockGrowth * held_.blocks.back().bytes;
  // A last block may stay nearly empty, and a refused one leaves the rest of the budget unused.
  const size_t most_bytes = std::max(std::bit_floor(arena_->budget_bytes() / kBlocksPerBudget),
                                     arena_->can_spill ? kLeastPageBytes : 0);
  const size_t bytes = std::clamp(std::min(grown_bytes, most_bytes), least_bytes, kSegmentBytes);
  if (!arena_->reserve(bytes)) return false;
  close_block();
  const bool starts_piece = held_.blocks.empty() || held_.piece_bytes >= kPieceBytes;
  if (starts_piece) {
    held_.piece_starts.push_back(held_.blocks.size());
    held_.piece_bytes = 0;
    previous_.assign(padded_words(state_words_), 0);
  }
  held_.next = static_cast<char*>(arena_->allocate(bytes));
  held_.end = held_.next + bytes;
  held_.blocks.push_back(
      {.data = held_.next, .bytes = static_cast<uint32_t>(bytes), .starts_piece = starts_piece});
  held_.piece_bytes += bytes;
  held_.bytes += bytes;
  held_.spillable_bytes += bytes >= kLeastPageBytes ? bytes : 0;
  return true;
}

void LevelStates::close_block() {
  if (held_.next == nullptr) return;
  held_.blocks.back() = block(held_.blocks.size() - 1);
  held_.next = held_.end = nullptr;
}

// As it would be if it were closed.
LevelStates::Block LevelStates::block(size_t index) const {
  Block block = held_.blocks[index];
  if (index + 1 == held_.blocks.size() && held_.next != nullptr) {
    block.state_bytes = held_.next - block.data;
  }
  return block;
}

size_t LevelStates::piece_end(size_t piece) const {
  return piece + 1 < pieces() ? held_.piece_starts[piece + 1] : held_.blocks.size();
}

const char* LevelStates::load(size_t index, std::vector<char>& buffer) const {
  const Block& block = held_.blocks[index];
  if (block.data != nullptr) return block.data;
  if (index + kBlocksReadAhead < held_.blocks.size()) {
    const Block& later = held_.blocks[index + kBlocksReadAhead];
    if (later.data == nullptr) file_->prefetch(later.offset, later.bytes);
  }
  buffer.resize(block.bytes);
  file_->read(block.offset, buffer);
  verify_page(buffer, block.checksum);
  return buffer.data();
}

void LevelStates::encode(size_t piece, std::string& out) const {
  std::vector<char> buffer;
  for (size_t index = held_.piece_starts[piece]; index < piece_end(piece); ++index) {
    out.append(load(index, buffer), block(index).state_bytes);
  }
}

uint64_t LevelStates::spill(uint64_t bytes, uint64_t kept_bytes) {
  uint64_t moved = 0;
  for (size_t& index = held_.first_in_memory; moved < bytes && moved + kept_bytes < held_.spillable_bytes;
       ++index) {
    Block& block = held_.blocks[index];
    if (block.bytes < kLeastPageBytes) continue;
    const std::span<const char> page(block.data, block.bytes);
    const std::optional<uint64_t> offset = file_->write(page);
    if (!offset) break;
    if (index + 1 == held_.blocks.size()) close_block();
    block.offset = *offset;
    block.checksum = page_checksum(page);
    arena_->release(std::exchange(block.data, nullptr), block.bytes);
    moved += block.bytes;
  }
  held_.spillable_bytes -= moved;
  return moved;
}

void LevelStates::clear() {
  if (held_.blocks.empty()) return;
  for (const Block& block : held_.blocks) {
    if (block.data != nullptr) {
      arena_->release(block.data, block.bytes);
    } else {
      file_->release(block.offset, block.bytes);
    }
  }
  // The lists keep their capacity, since narrow levels come and go by the million.
  held_ = {.blocks = std::move(held_.blocks), .piece_starts = std::move(held_.piece_starts)};
  held_.blocks.clear();
  held_.piece_starts.clear();
}

void LevelStates::take(LevelStates& other) {
  clear();
  std::swap(held_, other.held_);
  std::swap(previous_, other.previous_);
}

void LevelReader::open(const LevelStates& states) {
  states_ = &states;
  block_ = 0;
  end_block_ = states.held_.blocks.size();
  byte_ = 0;
  buffered_ = false;
  for (size_t index = block_; index < std::min(end_block_, block_ + kBlocksReadAhead); ++index) {
    const LevelStates::Block& block = states.held_.blocks[index];
    if (block.data == nullptr) states.file_->prefetch(block.offset, block.bytes);
  }
}

std::span<uint64_t> LevelReader::read(std::span<uint64_t> room) {
  if (block_ == end_block_) return {};
  const size_t words = states_->state_words_;
  const LevelStates::Block block = states_->block(block_);
  const char* data = buffered_ ? buffer_.data() : states_->load(block_, buffer_);
  buffered_ = block.data == nullptr;
  if (byte_ == 0 && block.starts_piece) previous_.assign(padded_words(words), 0);
  const char* in = data + byte_;
  const char* const end = data + block.state_bytes;
  size_t filled = 0;
  for (; in != end && filled + words <= room.size(); filled += words) {
    __builtin_prefetch(in + 8 * kCacheLineBytes);
    in = states_->codec_.decode(in, previous_.data(), words, &room[filled]);
    check_own_work(in != nullptr && in <= end, kChangedState);
  }
  byte_ = in - data;
  if (in == end) {
    ++block_;
    byte_ = 0;
    buffered_ = false;
  }
  return room.first(filled);
}

}  // namespace ringcheck::shard
