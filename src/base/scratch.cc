#include "base/scratch.h"

#include <fcntl.h>
#include <unistd.h>

#include <string>
#include <utility>

namespace ringcheck {
namespace {

class UnlinkedFile final : public ScratchFile {
 public:
  UnlinkedFile(const std::filesystem::path& folder, DiskQuota& quota, Scratch& scratch)
      : quota_(quota), scratch_(scratch) {
    std::string name = folder / "ringcheck-scratch-XXXXXX";
    file_ = mkostemp(name.data(), O_CLOEXEC);
    if (file_ >= 0) unlink(name.c_str());
  }

  ~UnlinkedFile() override {
    if (file_ >= 0) close(file_);
    quota_.give_back(size_bytes_ - discarded_bytes_);
  }

  bool write(uint64_t offset, std::span<const char> bytes) override {
    if (const uint64_t end = offset + bytes.size(); end > size_bytes_) {
      if (!quota_.take(end - size_bytes_)) return false;
      size_bytes_ = end;
    }
    if (pwrite(file_, bytes.data(), bytes.size(), static_cast<off_t>(offset)) == std::ssize(bytes))
      return true;
    ++scratch_.failed_writes;
    return false;
  }

  bool read(uint64_t offset, std::span<char> bytes) override {
    return pread(file_, bytes.data(), bytes.size(), static_cast<off_t>(offset)) == std::ssize(bytes);
  }

  bool discard(uint64_t offset, uint64_t bytes) override {
    if (fallocate(file_, FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, static_cast<off_t>(offset),
                  static_cast<off_t>(bytes)) != 0)
      return false;
    quota_.give_back(bytes);
    discarded_bytes_ += bytes;
    return true;
  }

  bool reclaim(uint64_t bytes) override {
    if (!quota_.take(bytes)) return false;
    discarded_bytes_ -= bytes;
    return true;
  }

  void prefetch(uint64_t offset, uint64_t bytes) override {
    posix_fadvise(file_, static_cast<off_t>(offset), static_cast<off_t>(bytes), POSIX_FADV_WILLNEED);
  }

 private:
  DiskQuota& quota_;
  Scratch& scratch_;
  int file_ = -1;
  uint64_t size_bytes_ = 0;
  uint64_t discarded_bytes_ = 0;
};

class FolderScratch final : public Scratch {
 public:
  FolderScratch(std::filesystem::path folder, DiskQuota& quota) : folder_(std::move(folder)), quota_(quota) {}

  std::unique_ptr<ScratchFile> create() override {
    return std::make_unique<UnlinkedFile>(folder_, quota_, *this);
  }
  uint64_t capacity_bytes() const override { return quota_.limit_bytes(); }

 private:
  std::filesystem::path folder_;
  DiskQuota& quota_;
};

}  // namespace

std::unique_ptr<Scratch> scratch_in(std::filesystem::path folder, DiskQuota& quota) {
  return std::make_unique<FolderScratch>(std::move(folder), quota);
}

}  // namespace ringcheck
