// A shard's scratch file, handed out in pages that are used again once they are released.
//
// Whoever writes a page keeps its checksum in memory, so a disk that gives back other bytes, even ones that
// were once right, is found out. One thread at a time.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <queue>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/scratch.h"
#include "shard/store/arena.h"

namespace ringcheck::shard {

inline constexpr size_t kLeastPageBytes = 4 << 10;

uint64_t page_checksum(std::span<const char> bytes);

// Some bytes that PageFile::stow() has put on disk. They are compressed if it stored fewer than it was given.
struct Stowed {
  uint64_t offset = 0;
  uint64_t checksum = 0;
  uint32_t stored = 0;

  size_t disk_bytes() const { return (stored + kLeastPageBytes - 1) & -kLeastPageBytes; }
};

class PageFile {
 public:
  // With no scratch, it is always full.
  explicit PageFile(Scratch* scratch, bool compresses = false) : scratch_(scratch), compresses_(compresses) {}

  // Up to kSegmentBytes, in a page of their own. Nothing if the disk is full.
  std::optional<Stowed> stow(std::string_view bytes);
  // Gives back the `bytes` that were stowed. Throws ScratchError if they cannot be read or are damaged.
  void fetch(const Stowed& page, size_t bytes, std::string& out) const;

  // A page is a multiple of kLeastPageBytes, up to kSegmentBytes. Gives its offset, or nothing if the disk
  // is full.
  std::optional<uint64_t> write(std::span<const char> page);
  // A full disk can take milliseconds to refuse a write. So once the file could not grow by a page, it asks
  // only for smaller ones until this is called.
  void forget_refusals() {
    refused_bytes_ = SIZE_MAX;
    has_compressed_in_vain_ = false;
  }
  void release(uint64_t offset, size_t bytes);
  // Gives the room of the released pages back, for other files and for pages of other sizes. False if it gave
  // none.
  bool trim();

  // Any part of a page. Throws ScratchError if it cannot be read.
  void read(uint64_t offset, std::span<char> bytes) const;
  // The kLeastPageBytes at `offset`, which last until the next call. Asking for the same again costs nothing.
  std::span<const char> read_block(uint64_t offset);
  void prefetch(uint64_t offset, size_t bytes) const { file_->prefetch(offset, bytes); }

  bool exists() const { return scratch_ != nullptr; }
  uint64_t used_bytes() const { return used_bytes_; }

 private:
  // The lowest first, so that what is written together tends to lie together.
  using FreePages = std::priority_queue<uint64_t, std::vector<uint64_t>, std::greater<>>;

  using BySize = std::array<FreePages, kSegmentBytes / kLeastPageBytes>;

  static FreePages& of_size(BySize& pages, size_t bytes) { return pages[bytes / kLeastPageBytes - 1]; }

  Scratch* scratch_;
  bool compresses_;
  bool has_compressed_in_vain_ = false;  // It does so no more until there may be room.
  std::unique_ptr<ScratchFile> file_;
  uint64_t end_ = 0;
  size_t refused_bytes_ = SIZE_MAX;
  std::vector<char> block_;
  std::optional<uint64_t> block_offset_;
  uint64_t used_bytes_ = 0;
  BySize free_;
  BySize holes_;  // Free pages whose room has been given back.
};

// Throws ScratchError unless the bytes have that checksum.
void verify_page(std::span<const char> bytes, uint64_t checksum);

}  // namespace ringcheck::shard
