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

}  // namespace ringcheck::coordinator
