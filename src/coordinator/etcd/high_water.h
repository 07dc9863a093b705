// The furthest that this member has told anyone that the job log goes, kept outside etcd's own files,
// together with the gate's notes.
//
// etcd's database has no checksums, and a damaged length makes its log look shorter than it was. So neither
// can show that it has lost its end, and this mark can. It is on the disk before the answer that relies on it
// is given. A file that fails its checksum counts as no mark. One that this user may not read is an error,
// since it may be sound. Thread-safe.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <mutex>
#include <optional>

#include "coordinator/common/standing.h"
#include "coordinator/etcd/tally.h"

namespace ringcheck::coordinator {

struct HighWaterMark {
  uint64_t entries = 0;  // Of the job log, and the id of the last.
  uint64_t last_id = 0;
  uint64_t raft_term = 0;  // Raft had got at least this far by then.
  uint64_t raft_index = 0;
  int64_t restored_ms = 0;  // The last restore of the cluster that this data comes after, or 0.
  Standing standing;
};

// All but mark() throw std::system_error.
class HighWater {
 public:
  explicit HighWater(const std::filesystem::path& data_dir)
      : path_(data_dir / "high-water"), tally_(data_dir) {}

  HighWaterMark mark() const;

  // If the file is a copy, it stands as `behind`.
  HighWaterMark on_disk() const;

  // raise() ignores a lower mark, and keeps restored_ms and the standing.
  void raise(HighWaterMark mark);

  // Also moves the mark to a new file, so that an earlier copy stands out even if it is poured into that.
  void reset(const HighWaterMark& mark);

  // Call it when this member's etcd has carried out a write, and so holds all that was committed before.
  void note_caught_up();

  // Changes the standing, also of the mark that is on the disk, if there is one.
  void amend(const std::function<void(Standing&)>& change);

 private:
  std::optional<HighWaterMark> load() const;
  void save(const HighWaterMark& mark);

  const std::filesystem::path path_;
  mutable std::mutex mutex_;
  HighWaterMark mark_;
  Tally tally_;
};

}  // namespace ringcheck::coordinator
