// A scratch disk in memory, which can fill up and can damage what is read.
#pragma once

#include <algorithm>
#include <atomic>
#include <vector>

#include "base/scratch.h"

namespace ringcheck {

class MemoryScratch final : public Scratch {
 public:
  explicit MemoryScratch(uint64_t capacity_bytes = uint64_t{1} << 40) : quota(capacity_bytes) {}

  std::unique_ptr<ScratchFile> create() override { return std::make_unique<File>(*this); }
  uint64_t capacity_bytes() const override { return quota.limit_bytes(); }

  DiskQuota quota;
  std::atomic<uint64_t> written_bytes = 0;
  std::atomic<uint64_t> reads = 0;
  std::atomic<uint64_t> refusals = 0;
  uint64_t damaged_read = 0;  // The read of this number, from 1, has a bit flipped in each kilobyte.

 private:
  class File final : public ScratchFile {
   public:
    explicit File(MemoryScratch& scratch) : scratch_(scratch) {}
    ~File() override { scratch_.quota.give_back(bytes_.size() - discarded_bytes_); }

    bool write(uint64_t offset, std::span<const char> bytes) override {
      const size_t size = std::max(bytes_.size(), offset + bytes.size());
      if (!scratch_.quota.take(size - bytes_.size())) {
        ++scratch_.refusals;
        return false;
      }
      bytes_.resize(size);
      std::ranges::copy(bytes, bytes_.data() + offset);
      scratch_.written_bytes += bytes.size();
      return true;
    }

    bool discard(uint64_t offset, uint64_t bytes) override {
      std::fill_n(bytes_.data() + offset, bytes, 0);
      scratch_.quota.give_back(bytes);
      discarded_bytes_ += bytes;
      return true;
    }

    bool reclaim(uint64_t bytes) override {
      if (!scratch_.quota.take(bytes)) return false;
      discarded_bytes_ -= bytes;
      return true;
    }

    bool read(uint64_t offset, std::span<char> bytes) override {
      if (offset + bytes.size() > bytes_.size()) return false;
      std::copy_n(bytes_.data() + offset, bytes.size(), bytes.data());
      if (++scratch_.reads == scratch_.damaged_read) {
        for (size_t at = 0; at < bytes.size(); at += 1024) bytes[at] ^= 1;
      }
      return true;
    }

   private:
    MemoryScratch& scratch_;
    std::vector<char> bytes_;
    uint64_t discarded_bytes_ = 0;
  };
};

}  // namespace ringcheck
