// The databases that this member had before etcd replaced them, kept until the new one has been checked.
//
// A member that lags or is refilled gets the leader's whole database, with any damage that it has, and etcd
// renames that over its own. So the present database always has a second name in `etcd.kept/`, which takes no
// room, and under which it outlives that. The scrubber deletes it (scrubber.h). A member that starts with
// no database keeps an empty file in its stead, since a refill may come before etcd's first one has a name.
//
// Calls throw std::system_error. Thread-safe, but only one thread at a time may call keep().
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <string>
#include <vector>

#include "coordinator/common/folder.h"
#include "coordinator/etcd/etcd_client.h"

namespace ringcheck::coordinator {

struct FoundValue : KeyValue {
  uint64_t revision = 0;  // In a database: when it was written. 0 in a log, where the write may have failed.
};
using ValueVisitor = std::function<void(const FoundValue&)>;

// Shows each value in `bytes` whose key begins with `prefix`, within the first `most_bytes`.
void visit_values_in(std::string_view bytes, std::string_view prefix, const ValueVisitor& visit,
                     size_t most_bytes = SIZE_MAX);
// The same for each of the prefixes, in one reading of the files.
void visit_values(const std::vector<std::filesystem::path>& files,
                  std::initializer_list<std::string_view> prefixes, const ValueVisitor& visit);

// Shows the bytes from each place at which `text` is found in the files, up to the size of a value.
void visit_matches(const std::vector<std::filesystem::path>& files, const std::string& text,
                   const std::function<void(std::string_view)>& visit);

// The database in a data folder, if it has one, and then the log's.
std::vector<std::filesystem::path> store_files(const std::filesystem::path& data_dir);

class KeptDatabases {
 public:
  using Paths = std::vector<std::filesystem::path>;

  explicit KeptDatabases(const Folder& folder)
      : data_(folder.data()),
        database_(database_file(data_)),
        damaged_(folder.damaged_data()),
        given_up_(folder.given_up_data()),
        folder_(folder.path() / "etcd.kept") {}

  // Call it before etcd starts, and then every second or so.
  void keep() const;

  // Call it once etcd has ended, so that a backup does not hold the database twice. It throws nothing.
  void release() const;

  // Oldest first.
  Paths replaced() const;

  // Whether there may be any. It throws nothing.
  bool has_replaced() const;

  // Every distinct value that those hold, sound or not, under each key that begins with `prefix`. Reads them
  // whole. While there are any, the logs of the stores that were set aside count too, since a database may
  // lack the last writes.
  std::map<std::string, std::vector<std::string>> salvage(const std::string& prefix) const;

  // The same for one key, and also from etcd's own log, which holds the recent writes. Among the values may
  // be those of writes that failed.
  std::vector<std::string> salvage_entry(const std::string& key) const;

  // Shows such values from the present database.
  void visit_database(const std::string& prefix, const std::function<void(const KeyValue&)>& visit) const;

  const std::filesystem::path& data() const { return data_; }

  // The data folders that were set aside, and whose files can be read.
  Paths set_aside() const;

 private:
  Paths old_files() const;
  Paths names() const;
  bool is_present(const std::filesystem::path& name) const;

  const std::filesystem::path data_;
  const std::filesystem::path database_;
  const std::filesystem::path damaged_;
  const std::filesystem::path given_up_;
  const std::filesystem::path folder_;
};

}  // namespace ringcheck::coordinator
