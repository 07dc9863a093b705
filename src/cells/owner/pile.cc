#include "cells/owner/pile.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <optional>
#include <utility>

namespace ringcheck::cells {
namespace {

struct RunHead {
  uint32_t bytes = 0;
  uint32_t checksum = 0;
};
using RunHeadBytes = std::array<char, sizeof(RunHead)>;

uint32_t checksum_of_run(std::string_view run) { return static_cast<uint32_t>(shard::page_checksum(run)); }

constexpr size_t kPagesReadAhead = 8;

}  // namespace

struct Pile::Reading {
  Place next;
  size_t released_pages = 0;
  std::string run;
  std::optional<shard::RecordReader> reader;
  std::span<const uint64_t> records;
};

// The last page doubles until it is a segment, so that small piles stay small.
void Pile::append(std::string_view bytes) {
  while (!bytes.empty()) {
    if (pages_.empty() || pages_.back().data == nullptr || pages_.back().used == shard::kSegmentBytes) {
      // A split or a gift fills it faster than Room is asked.
      if (!pages_.empty() && store_.arena.crowded()) spill(UINT64_MAX, true);
      pages_.emplace_back();
    }
    Page& page = pages_.back();
    const size_t used = std::min(page.used + bytes.size(), shard::kSegmentBytes);
    if (used > page.bytes) {
      const size_t size = std::bit_ceil(std::max(used, shard::kCacheLineBytes));
      if (!store_.arena.reserve(size)) throw std::bad_alloc();
      char* data = static_cast<char*>(store_.arena.allocate(size));
      std::copy_n(page.data, page.used, data);
      release(page);
      page = {.data = data, .bytes = static_cast<uint32_t>(size), .used = page.used};
      bytes_ += size;
      memory_bytes_ += size;
    }
    bytes.remove_prefix(bytes.copy(page.data + page.used, used - page.used));
    page.used = used;
  }
}

void Pile::release(Page& page) {
  if (page.bytes == 0) return;
  if (page.data != nullptr) {
    store_.arena.release(std::exchange(page.data, nullptr), page.bytes);
    memory_bytes_ -= page.bytes;
  } else {
    store_.file.release(page.stowed.offset, page.stowed.disk_bytes());
    disk_bytes_ -= page.stowed.disk_bytes();
  }
  bytes_ -= std::exchange(page.bytes, 0);
}

void Pile::add(std::string_view run, uint64_t states) {
  size_ += states;
  if (run.empty()) return;
  const auto head =
      std::bit_cast<RunHeadBytes>(RunHead{static_cast<uint32_t>(run.size()), checksum_of_run(run)});
  append({head.data(), head.size()});
  append(run);
}

void Pile::seal() {
  if (const std::unique_ptr<shard::RecordWriter> open = std::move(open_)) add(open->bytes(), 0);
}

void Pile::take(shard::LevelStates& states) {
  for (size_t piece = 0; piece < states.pieces(); ++piece) {
    states.release_before(piece);
    store_.run.clear();
    states.encode(piece, store_.run);
    add(store_.run, 0);
  }
  size_ += states.tally().count;
  states.clear();
}

void Pile::take(Pile& other) {
  other.seal();
  pages_.insert(pages_.end(), other.pages_.begin(), other.pages_.end());
  size_ += other.size_;
  bytes_ += std::exchange(other.bytes_, 0);
  memory_bytes_ += std::exchange(other.memory_bytes_, 0);
  disk_bytes_ += std::exchange(other.disk_bytes_, 0);
  other.pages_.clear();
  other.clear();
}

void Pile::clear() {
  for (Page& page : std::exchange(pages_, {})) release(page);
  open_.reset();
  reading_.reset();
  next_spilled_ = size_ = 0;
  serial_ = ++store_.serials;
}

void Pile::load(size_t index) const {
  const Page& page = pages_[index];
  const Page& later = pages_[std::min(index + kPagesReadAhead, pages_.size() - 1)];
  if (later.data == nullptr) store_.file.prefetch(later.stowed.offset, later.stowed.stored);
  store_.page_checksum.reset();
  store_.file.fetch(page.stowed, page.used, store_.page);
  store_.page_checksum = page.stowed.checksum;
}

void Pile::copy(Place& at, std::span<char> out) const {
  while (!out.empty()) {
    if (at.byte == pages_[at.page].used) at = {at.page + 1, 0};
    check_own_work(at.page < pages_.size(), shard::kChangedState);
    const Page& page = pages_[at.page];
    if (page.data == nullptr && store_.page_checksum != page.stowed.checksum) load(at.page);
    const size_t count = std::min(out.size(), page.used - at.byte);
    std::memcpy(out.data(), (page.data != nullptr ? page.data : store_.page.data()) + at.byte, count);
    at.byte += count;
    out = out.subspan(count);
  }
}

bool Pile::read_run(Place& at, std::string& run) const {
  if (pages_.empty() || (at.page + 1 == pages_.size() && at.byte == pages_.back().used)) return false;
  RunHeadBytes head_bytes;
  copy(at, head_bytes);
  const auto head = std::bit_cast<RunHead>(head_bytes);
  check_own_work(head.bytes <= bytes_, shard::kChangedState);
  run.resize(head.bytes);
  copy(at, run);
  check_own_work(checksum_of_run(run) == head.checksum, shard::kChangedState);
  return true;
}

std::span<uint64_t> Pile::read(std::span<uint64_t> room) {
  if (!reading_) reading_ = std::make_shared<Reading>();
  Reading& it = *reading_;
  while (it.records.empty()) {
    const auto records = it.reader ? it.reader->next() : std::span<const uint64_t>();
    check_own_work(records.has_value(), shard::kChangedState);
    it.records = *records;
    if (!it.records.empty()) break;
    seal();
    check_own_work(read_run(it.next, it.run), shard::kChangedState);
    it.reader.emplace(it.run, store_.words);
    while (it.released_pages < it.next.page) release(pages_[it.released_pages++]);
  }
  room = room.first(std::min(room.size(), it.records.size()));
  std::ranges::copy(it.records.first(room.size()), room.begin());
  it.records = it.records.subspan(room.size());
  check_own_work(room.size() / store_.words <= size_, shard::kChangedState);
  size_ -= room.size() / store_.words;
  serial_ = ++store_.serials;
  if (size_ == 0) clear();
  return room;
}

uint64_t Pile::spill(uint64_t bytes, bool with_last_page) {
  uint64_t moved = 0;
  for (; !store_.is_disk_full && moved < bytes && next_spilled_ < pages_.size(); ++next_spilled_) {
    Page& page = pages_[next_spilled_];
    const bool is_small = page.bytes < shard::kLeastPageBytes;
    if (next_spilled_ + 1 == pages_.size() && (is_small || !with_last_page)) break;
    if (page.data == nullptr || is_small) continue;
    const std::optional<shard::Stowed> stowed = store_.file.stow({page.data, page.used});
    if (!stowed) {
      store_.is_disk_full = true;
      break;
    }
    page.stowed = *stowed;
    disk_bytes_ += stowed->disk_bytes();
    store_.arena.release(std::exchange(page.data, nullptr), page.bytes);
    moved += page.bytes;
  }
  memory_bytes_ -= moved;
  return moved;
}

}  // namespace ringcheck::cells
