// Which entries of the job log a disk holds. The start gate compares disks by this (gate/gate.h).
#pragma once

#include <compare>
#include <cstdint>
#include <set>
#include <vector>

namespace ringcheck::coordinator {

// The end of the first `length` entries of the job log. Ids are random, and each entry names the one before
// it, so a log that has this entry has all those.
struct LogPosition {
  uint64_t length = 0;
  uint64_t last_id = 0;

  auto operator<=>(const LogPosition&) const = default;
};

struct History {
  LogPosition end;    // The last entry that the disk knows to be committed.
  LogPosition saved;  // The last up to there that may have saved anything for a user.
  std::set<LogPosition> entries;
  // Past the end, Raft's log may hold entries that two other members have confirmed to a user. These are the
  // rivals for the last such place. Whoever holds one holds the winners of the earlier places too.
  std::vector<LogPosition> unsettled{};

  // A place before the end that has no entry at all is only damaged.
  bool lacks(LogPosition entry) const {
    if (entry.length == 0 || entries.contains(entry)) return false;
    return entry.length > end.length || entries.lower_bound({entry.length})->length == entry.length;
  }
};

}  // namespace ringcheck::coordinator
