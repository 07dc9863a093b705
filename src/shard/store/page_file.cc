#include "shard/store/page_file.h"

#include <xxhash.h>

#include "base/compression.h"
#include "base/failed_check.h"
#include "shard/shard.h"

namespace ringcheck::shard {

uint64_t page_checksum(std::span<const char> bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

void verify_page(std::span<const char> bytes, uint64_t checksum) {
  if (page_checksum(bytes) != checksum)
    throw ScratchError("the disk has damaged states that were moved to it");
}

std::optional<uint64_t> PageFile::write(std::span<const char> page) {
  if (scratch_ == nullptr) return std::nullopt;
  if (!file_) file_ = scratch_->create();
  FreePages& free = of_size(free_, page.size());
  if (FreePages& holes = of_size(holes_, page.size()); free.empty() && !holes.empty()) {
    if (!file_->reclaim(page.size())) return std::nullopt;
    free.push(holes.top());
    holes.pop();
  }
  const uint64_t offset = free.empty() ? end_ : free.top();
  if (free.empty() && page.size() >= refused_bytes_) return std::nullopt;
  if (!file_->write(offset, page)) {
    if (free.empty()) refused_bytes_ = page.size();
    return std::nullopt;
  }
  if (free.empty()) {
    end_ += page.size();
  } else {
    free.pop();
  }
  used_bytes_ += page.size();
  return offset;
}

std::optional<Stowed> PageFile::stow(std::string_view bytes) {
  if (scratch_ == nullptr || has_compressed_in_vain_) return std::nullopt;
  std::string buffer;
  if (compresses_ && bytes.size() > kLeastPageBytes) {
    buffer = compress(bytes, kQuickCompression);
    if (buffer.size() < bytes.size()) bytes = buffer;
  }
  Stowed page{.checksum = page_checksum(bytes), .stored = static_cast<uint32_t>(bytes.size())};
  if (page.stored < page.disk_bytes()) {
    buffer = std::string(bytes).append(page.disk_bytes() - page.stored, '\0');
    bytes = buffer;
  }
  const std::optional<uint64_t> offset = write(bytes);
  has_compressed_in_vain_ = compresses_ && !offset;
  if (!offset) return std::nullopt;
  page.offset = *offset;
  return page;
}

void PageFile::fetch(const Stowed& page, size_t bytes, std::string& out) const {
  out.resize(page.stored);
  read(page.offset, out);
  verify_page(out, page.checksum);
  if (page.stored < bytes) out = try_expand(out).value_or("");
  check_own_work(out.size() == bytes, "a page of states changed in memory");
}

void PageFile::release(uint64_t offset, size_t bytes) {
  has_compressed_in_vain_ = false;
  block_offset_.reset();
  of_size(free_, bytes).push(offset);
  used_bytes_ -= bytes;
  if (used_bytes_ > 0) return;
  // Gives the disk back to the process's other files.
  file_.reset();
  free_ = holes_ = {};
  end_ = 0;
}

bool PageFile::trim() {
  bool gave = false;
  for (size_t bytes = kLeastPageBytes; bytes <= kSegmentBytes; bytes += kLeastPageBytes) {
    for (FreePages& free = of_size(free_, bytes); !free.empty(); free.pop()) {
      if (!file_->discard(free.top(), bytes)) return gave;
      of_size(holes_, bytes).push(free.top());
      gave = true;
    }
  }
  return gave;
}

std::span<const char> PageFile::read_block(uint64_t offset) {
  if (block_offset_ != offset) {
    block_.resize(kLeastPageBytes);
    read(offset, block_);
    block_offset_ = offset;
  }
  return block_;
}

void PageFile::read(uint64_t offset, std::span<char> bytes) const {
  if (!file_->read(offset, bytes)) throw ScratchError("the disk cannot read states that were moved to it");
}

}  // namespace ringcheck::shard
