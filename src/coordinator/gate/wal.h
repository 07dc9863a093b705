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

// What etcd could start from, if the log is sound.
struct WalReach {
  // It has its last snapshot, and reaches back to that. etcd renames a snapshot that it cannot read, so this
  // is sure only once etcd has failed.
  bool has_its_beginning = false;
  bool has_every_entry = false;  // Since the founding, so it needs no snapshot and no database.
};

struct WalReading {
  WalReport log;
  WalReach reach{};
};

// The last entry that etcd 3.4 would find in `data_dir`. A torn last record does not count, since etcd drops
// it. Any other bad record makes the disk damaged. Throws std::system_error if this process lacks the means
// to read it.
WalReading read_wal(const std::filesystem::path& data_dir);

std::filesystem::path snapshot_file(const std::filesystem::path& data_dir, uint64_t term, uint64_t index);

}  // namespace ringcheck::coordinator
