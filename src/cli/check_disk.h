// The disk into which `check` overflows: $TMPDIR, or else /var/tmp, since /tmp is often kept in memory.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/scratch.h"
#include "job/child_process.h"
#include "search/outcome.h"

namespace ringcheck::cli {

class CheckDisk {
 public:
  // A folder that cannot serve gives no disk. Throws InputError if `asked_bytes` are wanted of it.
  explicit CheckDisk(std::optional<uint64_t> asked_bytes);

  // Null if there is no disk.
  Scratch* scratch() const { return scratch_.get(); }
  // The same disk for a child process, with most of the memory that is free now.
  ChildRoom room_for_child() const;
  // Adds what was wrong with the disk, if anything, to the reason of a search that ran out of room.
  void explain(SearchOutcome& outcome) const;

 private:
  std::string problem_;
  std::optional<DiskQuota> quota_;
  std::unique_ptr<Scratch> scratch_;
};

}  // namespace ringcheck::cli
