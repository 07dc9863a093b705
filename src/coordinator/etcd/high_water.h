// The furthest that this member has told anyone that the job log goes, kept outside etcd's own files.
//
// etcd's database has no checksums, and a damaged length makes its log look shorter than it was. So neither
// can show that it has lost its end, and this mark can. It is on the disk before the answer that relies on it
// is given. A file that fails its checksum counts as no mark. Thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>
#include <mutex>

namespace ringcheck::coordinator {

struct HighWaterMark {
  uint64_t entries = 0;  // Of the job log, and the id of the last.
  uint64_t last_id = 0;
  uint64_t raft_term = 0;  // Raft had got at least this far by then.
  uint64_t raft_index = 0;
  int64_t restored_ms = 0;  // The last restore of the cluster that this data comes after, or 0.
};

class HighWater {
 public:
  explicit HighWater(const std::filesystem::path& data_dir) : path_(data_dir / "high-water") {}

  HighWaterMark mark() const;
  HighWaterMark on_disk() const;

  // Both throw std::system_error. raise() ignores a lower mark, and keeps restored_ms.
  void raise(HighWaterMark mark);
  void reset(const HighWaterMark& mark);

 private:
  void save(const HighWaterMark& mark);

  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  HighWaterMark mark_;
};

}  // namespace ringcheck::coordinator
