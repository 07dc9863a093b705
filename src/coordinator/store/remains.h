// What is left of a job store, found by its bytes in etcd's database and log, however damaged those are.
//
// An entry has a checksum, but etcd's log also holds the entries that lost the race for their place. One of
// those must never stand before a later entry, whose writer went by the winner: a result could go to another
// job. So an entry counts only if it has won, which one of these shows:
//
//   - The high-water mark names it, or an entry of the next place does, on any disk.
//   - The database has it.
//   - It is the first for its place in a committed, unbroken stretch of the log that has the entry before it.
//
// The log's last place is the exception, since nothing rests on it. Calls throw std::system_error. For one
// thread.
#pragma once

#include <map>
#include <set>

#include "coordinator/common/history.h"
#include "coordinator/store/kept_databases.h"

namespace ringcheck::coordinator {

class Remains {
 public:
  struct Entry {
    uint64_t id = 0;
    uint64_t previous = 0;
    bool is_marker = false;  // It has the id of the entry that it replaced (gaps.h).
    bool is_restore = false;

    bool operator==(const Entry&) const = default;
  };

  // It reads the mark in that folder. `ends_the_log` says that no entry of another disk will follow these.
  Remains(const std::filesystem::path& data_dir, bool ends_the_log,
          std::set<LogPosition> named_elsewhere = {});

  const std::map<uint64_t, Entry>& entries() const { return entries_; }  // By number.

  // The mark's entry, or a later one that follows another.
  LogPosition end() const { return end_; }

  // What the entries name, whether or not they have won, and `named_elsewhere`.
  const std::set<LogPosition>& named() const { return named_; }

  // Shows each of the entries once, the last roster, and one value of each chunk of a blob. The scrubber
  // checks those.
  void visit_all(const std::function<void(const KeyValue&)>& visit) const;

 private:
  KeptDatabases::Paths files_;  // The database comes first.
  std::map<uint64_t, Entry> entries_;
  std::set<LogPosition> named_;
  LogPosition end_;
};

}  // namespace ringcheck::coordinator
