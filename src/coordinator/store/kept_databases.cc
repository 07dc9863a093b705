// etcd stores a key and its value together, in one piece: as the protobuf message mvccpb.KeyValue in its
// database, and as etcdserverpb.PutRequest in its log. So they can be found by their bytes, with no help from
// the database's tree, which may be damaged too.
#include "coordinator/store/kept_databases.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <optional>

#include "base/durable_file.h"
#include "coordinator/common/small_file.h"

namespace ringcheck::coordinator {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMostReplaced = 2;
constexpr size_t kMostMessageBytes = 2 << 20;
constexpr size_t kBlockBytes = 16 << 20;

// Takes the field with this tag off the front, and gives its number, or the length of its bytes.
std::optional<uint64_t> take_field(std::string_view& bytes, char tag) {
  if (!bytes.starts_with(tag)) return std::nullopt;
  uint64_t number = 0;
  for (size_t i = 1; i < std::min<size_t>(bytes.size(), 10); ++i) {
    number |= uint64_t{bytes[i] & 0x7fU} << (7 * (i - 1));
    if ((bytes[i] & 0x80) != 0) continue;
    bytes.remove_prefix(i + 1);
    return number;
  }
  return std::nullopt;
}

// The fields are the key and the value, and in a database two revisions and a version between them.
std::optional<KeyValue> message_at(std::string_view bytes) {
  const std::optional<uint64_t> key_bytes = take_field(bytes, 0x0a);
  if (!key_bytes || *key_bytes > bytes.size()) return std::nullopt;
  const std::string_view key = bytes.substr(0, *key_bytes);
  bytes.remove_prefix(key.size());
  const bool is_stored = take_field(bytes, 0x10) && take_field(bytes, 0x18) && take_field(bytes, 0x20);
  const std::optional<uint64_t> value_bytes = take_field(bytes, is_stored ? 0x2a : 0x12);
  if (!value_bytes || *value_bytes > bytes.size()) return std::nullopt;
  return KeyValue{std::string(key), std::string(bytes.substr(0, *value_bytes))};
}

void visit_values(const KeptDatabases::Paths& files, const std::string& prefix,
                  const std::function<void(const KeyValue&)>& visit) {
  std::string buffer;
  for (const fs::path& path : files) {
    const uint64_t file_bytes = fs::file_size(path);
    // Blocks overlap by more than a message.
    for (uint64_t start = 0; start < file_bytes; start += kBlockBytes) {
      buffer.resize(kBlockBytes + kMostMessageBytes);
      std::ifstream file(path, std::ios::binary);
      if (!file) throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
      file.seekg(static_cast<std::streamoff>(start)).read(buffer.data(), std::ssize(buffer));
      visit_values_in(std::string_view(buffer.data(), file.gcount()), prefix, visit, kBlockBytes);
    }
  }
}

bool is_readable(const fs::path& path) { return access(path.c_str(), R_OK) == 0; }

std::map<std::string, std::vector<std::string>> values_in(const KeptDatabases::Paths& files,
                                                          const std::string& prefix) {
  std::map<std::string, std::vector<std::string>> found;
  visit_values(files, prefix, [&](const KeyValue& pair) {
    if (std::ranges::count(found[pair.key], pair.value) == 0) found[pair.key].push_back(pair.value);
  });
  return found;
}

}  // namespace

void visit_values_in(std::string_view bytes, const std::string& prefix,
                     const std::function<void(const KeyValue&)>& visit, size_t most_bytes) {
  constexpr size_t kBeforeKey = 2;  // Its tag and its length.
  for (size_t at = bytes.find(prefix, kBeforeKey);
       at != std::string_view::npos && at - kBeforeKey < most_bytes; at = bytes.find(prefix, at + 1)) {
    const std::optional<KeyValue> pair = message_at(bytes.substr(at - kBeforeKey));
    if (pair && pair->key.starts_with(prefix)) visit(*pair);
  }
}

KeptDatabases::Paths KeptDatabases::names() const {
  if (!fs::exists(folder_)) return {};
  Paths paths(fs::directory_iterator(folder_), fs::directory_iterator{});
  std::ranges::sort(paths);
  return paths;
}

bool KeptDatabases::is_present(const fs::path& name) const {
  std::error_code missing;
  return fs::equivalent(name, database_, missing);
}

KeptDatabases::Paths KeptDatabases::replaced() const {
  Paths paths = names();
  std::erase_if(paths, [&](const fs::path& name) { return is_present(name); });
  return paths;
}

void KeptDatabases::keep() const {
  const Paths all = names();
  const bool is_empty = !fs::exists(database_);
  if (std::ranges::any_of(all, [&](const fs::path& name) { return is_empty || is_present(name); })) return;
  // The oldest is the one that was checked, and the newest has the most.
  if (all.size() > kMostReplaced) fs::remove(all[1]);
  const uint64_t last = all.empty() ? 0 : std::strtoull(all.back().filename().c_str(), nullptr, 10);
  if (fs::create_directory(folder_)) sync_path(folder_.parent_path());
  const fs::path name = folder_ / fmt::format("{:08}", last + 1);
  if (is_empty) {
    SmallFile(name, O_WRONLY | O_CREAT).write("");
  } else {
    fs::create_hard_link(database_, name);
  }
  sync_path(folder_);
}

void KeptDatabases::release() const {
  std::error_code error;
  for (fs::directory_iterator name(folder_, error); name != fs::directory_iterator(); name.increment(error)) {
    if (is_present(*name)) fs::remove(*name, error);
  }
}

std::map<std::string, std::vector<std::string>> KeptDatabases::salvage(const std::string& prefix) const {
  return values_in(old_files(), prefix);
}

// A store may have been set aside because its files cannot be read.
KeptDatabases::Paths KeptDatabases::old_files() const {
  Paths files = replaced();
  if (files.empty()) return files;
  std::error_code missing;
  Paths stores(fs::directory_iterator(given_up_, missing), fs::directory_iterator{});
  stores.push_back(damaged_);
  for (const fs::path& store : stores) {
    if (!is_readable(wal_folder(store)) || !fs::is_directory(wal_folder(store))) continue;
    std::ranges::copy_if(wal_files(store), std::back_inserter(files), is_readable);
  }
  return files;
}

std::vector<std::string> KeptDatabases::salvage_entry(const std::string& key) const {
  Paths files = old_files();
  std::ranges::copy(wal_files(data_), std::back_inserter(files));
  return values_in(files, key)[key];
}

void KeptDatabases::visit_database(const std::string& prefix,
                                   const std::function<void(const KeyValue&)>& visit) const {
  if (fs::exists(database_)) visit_values({database_}, prefix, visit);
}

void KeptDatabases::visit_log(const std::string& prefix,
                              const std::function<void(const KeyValue&)>& visit) const {
  visit_values(wal_files(data_), prefix, visit);
}

}  // namespace ringcheck::coordinator
