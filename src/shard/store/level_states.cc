#include "shard/store/level_states.h"

#include <bit>
#include <utility>

#include "base/failed_check.h"

namespace ringcheck::shard {
namespace {

constexpr size_t kPieceBytes = 1 << 20;
constexpr size_t kBlockGrowth = 4;
constexpr size_t kBlocksPerBudget = 32;
constexpr size_t kBlocksReadAhead = 16;
constexpr size_t kStripWords = padded_words(512);
constexpr size_t kLeastStripsOfABlock = 3;
static_assert(kLeastStripsOfABlock * encoding_room_bytes(kStripWords) <= kSegmentBytes);

}  // namespace

bool LevelStates::add_with_blocks(const uint64_t* record) {
  const size_t further_blocks = (state_words_ - 1) / (kLeastStripsOfABlock * kStripWords);
  if (!arena_->reserve(next_block_bytes() + further_blocks * kSegmentBytes)) return false;
  if (held_.blocks.empty() || held_.piece_bytes >= kPieceBytes) add_block(true);
  for (size_t first = 0; first < state_words_; first += kStripWords) {
    const size_t words = std::min(kStripWords, state_words_ - first);
    if (std::cmp_less(held_.end - held_.next, encoding_room_bytes(words))) add_block(false);
    held_.next = codec_.encode(record + first, &previous_[first], words, held_.next);
  }
  return true;
}

size_t LevelStates::next_block_bytes() const {
  const size_t least_bytes =
      std::bit_ceil(kLeastStripsOfABlock * encoding_room_bytes(std::min(kStripWords, state_words_)));
  // After a spill, memory is short and the block may be spilled half empty.
  const size_t grown_bytes = held_.blocks.empty()    ? 0
                             : held_.next == nullptr ? kLeastPageBytes
                                                     : kBlockGrowth * held_.blocks.back().bytes;
  // A last block may stay nearly empty, and a refused one leaves the rest of the budget unused.
  const size_t most_bytes = std::max(std::bit_floor(arena_->budget_bytes() / kBlocksPerBudget),
                                     arena_->can_spill ? kLeastPageBytes : 0);
  return std::clamp(std::min(grown_bytes, most_bytes), least_bytes, kSegmentBytes);
}

void LevelStates::add_block(bool starts_piece) {
  const size_t bytes = next_block_bytes();
  close_block();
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

const char* LevelStates::load(size_t index, std::string& buffer) const {
  const Block& block = held_.blocks[index];
  if (block.data != nullptr) return block.data;
  if (index + kBlocksReadAhead < held_.blocks.size()) {
    const Block& later = held_.blocks[index + kBlocksReadAhead];
    if (later.data == nullptr) file_->prefetch(later.page.offset, later.page.stored);
  }
  file_->fetch(block.page, block.bytes, buffer);
  return buffer.data();
}

void LevelStates::encode(size_t piece, std::string& out) const {
  std::string buffer;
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
    // What was in the rest before would otherwise decide how well it is compressed.
    std::fill(block.data + this->block(index).state_bytes, block.data + block.bytes, 0);
    const std::optional<Stowed> page = file_->stow({block.data, block.bytes});
    if (!page) break;
    if (index + 1 == held_.blocks.size()) close_block();
    block.page = *page;
    arena_->release(std::exchange(block.data, nullptr), block.bytes);
    moved += block.bytes;
  }
  held_.spillable_bytes -= moved;
  return moved;
}

void LevelStates::release_blocks(size_t end) {
  for (size_t& index = held_.released_blocks; index < end; ++index) {
    Block& block = held_.blocks[index];
    if (block.data != nullptr) {
      held_.spillable_bytes -= block.bytes >= kLeastPageBytes ? block.bytes : 0;
      arena_->release(block.data, block.bytes);
    } else {
      file_->release(block.page.offset, block.page.disk_bytes());
    }
    held_.bytes -= std::exchange(block.bytes, 0);
  }
}

void LevelStates::release_read(const LevelReader& reader) { release_blocks(reader.block_); }

void LevelStates::clear() {
  if (held_.blocks.empty()) return;
  release_blocks(held_.blocks.size());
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
    if (block.data == nullptr) states.file_->prefetch(block.page.offset, block.page.stored);
  }
}

std::span<uint64_t> LevelReader::read(std::span<uint64_t> room) {
  if (block_ == end_block_) return {};
  const size_t words = states_->state_words_;
  size_t filled = 0;
  size_t first = 0;  // Of the next strip, in its record.
  do {
    check_own_work(block_ != end_block_, kChangedState);
    const LevelStates::Block block = states_->block(block_);
    const char* data = buffered_ ? buffer_.data() : states_->load(block_, buffer_);
    buffered_ = block.data == nullptr;
    if (byte_ == 0 && block.starts_piece) previous_.assign(padded_words(words), 0);
    const char* in = data + byte_;
    const char* const end = data + block.state_bytes;
    while (in != end && filled - first + words <= room.size()) {
      __builtin_prefetch(in + 8 * kCacheLineBytes);
      const size_t strip = std::min(kStripWords, words - first);
      in = states_->codec_.decode(in, &previous_[first], strip, &room[filled]);
      check_own_work(in != nullptr && in <= end, kChangedState);
      filled += strip;
      first = first + strip == words ? 0 : first + strip;
    }
    byte_ = in - data;
    if (in == end) {
      ++block_;
      byte_ = 0;
      buffered_ = false;
    }
  } while (first != 0);
  return room.first(filled);
}

}  // namespace ringcheck::shard
