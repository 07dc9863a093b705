// Reads what a stopped etcd has noted of itself in its database, and writes a new one, without starting etcd.
// Thread-safe, but for the writer.
#pragma once

#include <cstdint>
#include <filesystem>
#include <fstream>
#include <map>
#include <optional>
#include <string>
#include <vector>

namespace ringcheck::coordinator {

// The Raft index of the last change to the database in `data_dir`, or nothing if that is missing or too
// damaged to tell. etcd syncs an entry to its log before it applies it, so a log that ends earlier has lost
// its end. Throws std::system_error if this process lacks the means to read it.
std::optional<uint64_t> read_applied_index(const std::filesystem::path& data_dir);

// The members, each as JSON under its id in hex, or none if they cannot be read. Throws as above.
std::map<std::string, std::string> read_members(const std::filesystem::path& data_dir);

template <typename Plain>
std::string bytes_of(const Plain& plain) {
  return {reinterpret_cast<const char*>(&plain), sizeof plain};
}

// Buckets must come in the order of their names, and their items in that of their keys. Calls throw
// std::system_error.
class DatabaseWriter {
 public:
  explicit DatabaseWriter(const std::filesystem::path& path);

  void add(std::string key, std::string value);
  void end_bucket(std::string name);  // Of the items since the last.
  void finish();

 private:
  using Items = std::vector<std::pair<std::string, std::string>>;

  // Gives its first key, and its number as bytes. Those are the items of a branch.
  Items::value_type write_page(const Items& items, bool is_leaf, bool has_buckets = false);

  const std::filesystem::path path_;
  std::ofstream file_;
  uint64_t pages_ = 2;
  Items items_;
  size_t item_bytes_ = 0;
  Items leaves_;
  Items buckets_;
};

}  // namespace ringcheck::coordinator
