// Disk for what does not fit in memory. Nothing in it outlives the process.
#pragma once

#include <atomic>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>

namespace ringcheck {

// One thread at a time. It is deleted with this object. What is read back must be checked.
class ScratchFile {
 public:
  virtual ~ScratchFile() = default;

  // Both are false if the disk is full or broken.
  virtual bool write(uint64_t offset, std::span<const char> bytes) = 0;
  virtual bool read(uint64_t offset, std::span<char> bytes) = 0;
  // Gives the room of a range back to the process's other files. False if this disk cannot.
  virtual bool discard(uint64_t offset, uint64_t bytes) = 0;
  // Takes room for so many discarded bytes to be written again. False if the disk is full.
  virtual bool reclaim(uint64_t bytes) = 0;
  // Starts to fetch a range that will soon be read.
  virtual void prefetch(uint64_t /*offset*/, uint64_t /*bytes*/) {}
};

// Thread-safe. It must outlive its files.
class Scratch {
 public:
  virtual ~Scratch() = default;

  virtual std::unique_ptr<ScratchFile> create() = 0;
  // What all the files together may hold, at best.
  virtual uint64_t capacity_bytes() const = 0;

  // Writes that the disk refused though they were within that.
  std::atomic<uint64_t> failed_writes = 0;
};

// A limit on disk that all of a process's files share. Thread-safe.
class DiskQuota {
 public:
  explicit DiskQuota(uint64_t limit_bytes) : limit_bytes_(limit_bytes) {}

  // False, and nothing is taken, unless `spare_bytes` would be left.
  bool take(uint64_t bytes, uint64_t spare_bytes = 0) {
    if (used_bytes_.fetch_add(bytes) + bytes + spare_bytes <= limit_bytes_) return true;
    used_bytes_ -= bytes;
    return false;
  }
  // For files that exist already.
  void count(uint64_t bytes) { used_bytes_ += bytes; }
  void give_back(uint64_t bytes) { used_bytes_ -= bytes; }

  void raise_limit(uint64_t bytes) { limit_bytes_ = bytes; }
  uint64_t limit_bytes() const { return limit_bytes_; }
  uint64_t used_bytes() const { return used_bytes_; }

 private:
  std::atomic<uint64_t> limit_bytes_;
  std::atomic<uint64_t> used_bytes_ = 0;
};

// Its files are made in `folder` and lose their names at once, so they vanish however the process ends. The
// quota must outlive it.
std::unique_ptr<Scratch> scratch_in(std::filesystem::path folder, DiskQuota& quota);

}  // namespace ringcheck
