// Reads how far a stopped etcd's write-ahead log goes, without starting etcd. Thread-safe.
#pragma once

#include <filesystem>

#include "coordinator/gate/gate.h"

namespace ringcheck::coordinator {

struct WalReport {
  DiskReport disk;
  uint32_t crc = 0;  // Of all records, votes included, so it tells this log from any older copy.

  bool operator==(const WalReport&) const = default;
};

// The last entry that etcd 3.4 would find in `data_dir`. A torn last record does not count, since etcd drops
// it. Any other bad record makes the disk damaged. Throws std::system_error if this process lacks the means
// to read it.
WalReport read_wal(const std::filesystem::path& data_dir);

std::filesystem::path snapshot_file(const std::filesystem::path& data_dir, uint64_t term, uint64_t index);

// Whether a sound log has its last snapshot, and reaches back to that. Ask it once etcd has failed, which
// renames a snapshot that it cannot read. Throws std::runtime_error.
bool has_its_beginning(const std::filesystem::path& data_dir);

}  // namespace ringcheck::coordinator
