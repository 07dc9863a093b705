// States in no order, which are written once and seldom read: a log of runs of records, in pages of memory or
// of the scratch disk, where they are compressed. Runs join it as the bytes that they already are.
//
// Each run has a checksum. The books would show up a changed state too, but only while this member lasts, and
// others may by then have the state or its successors. Not thread-safe.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/failed_check.h"
#include "cells/owner/store.h"
#include "shard/encoding/record_stream.h"

namespace ringcheck::cells {

// Whatever adds to it throws std::bad_alloc if there is no memory, and whatever reads it ScratchError or
// FailedCheck.
class Pile {
 public:
  // Where a run begins. It stays valid for as long as serial() is the same, which no other pile has.
  struct Place {
    size_t page = 0;
    size_t byte = 0;
  };

  explicit Pile(Store& store) : store_(store) {}
  ~Pile() { clear(); }
  Pile(const Pile&) = delete;
  Pile& operator=(const Pile&) = delete;

  void add(std::string_view run, uint64_t states);
  // These are gathered into a run, which is read only once it is sealed.
  void add(const uint64_t* record) {
    if (!open_) open_ = std::make_unique<shard::RecordWriter>(store_.words);
    open_->add(record);
    ++size_;
    if (open_->bytes().size() >= kOpenBytes) seal();
  }
  void seal();
  // These leave the other empty.
  void take(shard::LevelStates& states);
  void take(Pile& other);
  void clear();

  uint64_t size() const { return size_; }
  uint64_t bytes() const { return bytes_; }  // As if all were in memory.
  uint64_t held_bytes() const { return memory_bytes_ + disk_bytes_; }
  uint64_t memory_bytes() const { return memory_bytes_; }
  uint64_t serial() const { return serial_; }

  // Moves `at` past the run. False at the end.
  bool read_run(Place& at, std::string& run) const;
  // Removes some that fit into `room`, and returns them. There must be one.
  std::span<uint64_t> read(std::span<uint64_t> room);
  // Moves pages to disk until it has moved so many bytes, and returns how many it has.
  uint64_t spill(uint64_t bytes, bool with_last_page);

 private:
  static constexpr size_t kOpenBytes = 16 << 10;

  struct Page {
    char* data = nullptr;  // Null if it is on disk.
    shard::Stowed stowed;
    uint32_t bytes = 0;  // 0 once it is released.
    uint32_t used = 0;
  };
  struct Reading;

  void append(std::string_view bytes);
  void copy(Place& at, std::span<char> out) const;
  void load(size_t index) const;
  void release(Page& page);

  Store& store_;
  std::vector<Page> pages_;
  std::unique_ptr<shard::RecordWriter> open_;
  std::shared_ptr<Reading> reading_;
  size_t next_spilled_ = 0;
  uint64_t size_ = 0;
  uint64_t bytes_ = 0;
  uint64_t memory_bytes_ = 0;
  uint64_t disk_bytes_ = 0;
  uint64_t serial_ = ++store_.serials;
};

// Passes the records of a run to `visit`, some at a time.
void for_records(std::string_view run, size_t words, const auto& visit) {
  const bool is_whole = shard::RecordReader(run, words).read([&](std::span<const uint64_t> records) {
    visit(records);
    return true;
  });
  check_own_work(is_whole, shard::kChangedState);
}

}  // namespace ringcheck::cells
