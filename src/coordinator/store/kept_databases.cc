// etcd stores a key and its value together, in one piece: as the protobuf message mvccpb.KeyValue in its
// database, and as etcdserverpb.PutRequest in its log. So they can be found by their bytes, with no help from
// the database's tree, which may be damaged too.
#include "coordinator/store/kept_databases.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <optional>

#include "base/durable_file.h"
#include "coordinator/common/small_file.h"
#include "coordinator/etcd/wal_salvage.h"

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
std::optional<FoundValue> message_at(std::string_view bytes) {
  const std::optional<uint64_t> key_bytes = take_field(bytes, 0x0a);
  if (!key_bytes || *key_bytes > bytes.size()) return std::nullopt;
  const std::string_view key = bytes.substr(0, *key_bytes);
  bytes.remove_prefix(key.size());
  const uint64_t revision = take_field(bytes, 0x10) ? take_field(bytes, 0x18).value_or(0) : 0;
  const bool is_stored = revision != 0 && take_field(bytes, 0x20);
  const std::optional<uint64_t> value_bytes = take_field(bytes, is_stored ? 0x2a : 0x12);
  if (!value_bytes || *value_bytes > bytes.size()) return std::nullopt;
  return FoundValue{{std::string(key), std::string(bytes.substr(0, *value_bytes))}, is_stored ? revision : 0};
}

// Blocks overlap by more than a message. A sector that cannot be read stays blank.
void visit_blocks(const KeptDatabases::Paths& files, const std::function<void(std::string_view)>& visit) {
  for (const fs::path& path : files) {
    const uint64_t file_bytes = written_bytes(path);
    for (uint64_t start = 0; start < file_bytes; start += kBlockBytes)
      visit(read_past_damage(path, start, std::min(kBlockBytes + kMostMessageBytes, file_bytes - start)));
  }
}

bool is_readable(const fs::path& path) { return access(path.c_str(), R_OK) == 0; }

std::map<std::string, std::vector<std::string>> values_in(const KeptDatabases::Paths& files,
                                                          const std::string& prefix) {
  std::map<std::string, std::vector<std::string>> found;
  visit_values(files, {prefix}, [&](const KeyValue& pair) {
    if (std::ranges::count(found[pair.key], pair.value) == 0) found[pair.key].push_back(pair.value);
  });
  return found;
}

}  // namespace

void visit_values_in(std::string_view bytes, std::string_view prefix, const ValueVisitor& visit,
                     size_t most_bytes) {
  constexpr size_t kBeforeKey = 2;  // Its tag and its length.
  for (size_t at = bytes.find(prefix, kBeforeKey);
       at != std::string_view::npos && at - kBeforeKey < most_bytes; at = bytes.find(prefix, at + 1)) {
    const std::optional<FoundValue> pair = message_at(bytes.substr(at - kBeforeKey));
    if (pair && pair->key.starts_with(prefix)) visit(*pair);
  }
}

void visit_values(const KeptDatabases::Paths& files, std::initializer_list<std::string_view> prefixes,
                  const ValueVisitor& visit) {
  visit_blocks(files, [&](std::string_view block) {
    for (const std::string_view prefix : prefixes) visit_values_in(block, prefix, visit, kBlockBytes);
  });
}

void visit_matches(const KeptDatabases::Paths& files, const std::string& text,
                   const std::function<void(std::string_view)>& visit) {
  visit_blocks(files, [&](std::string_view block) {
    for (size_t at = block.find(text); at < kBlockBytes; at = block.find(text, at + 1))
      visit(block.substr(at));
  });
}

KeptDatabases::Paths store_files(const fs::path& data_dir) {
  KeptDatabases::Paths files = wal_files(data_dir);
  if (fs::exists(database_file(data_dir))) files.insert(files.begin(), database_file(data_dir));
  return files;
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

bool KeptDatabases::has_replaced() const {
  try {
    return !replaced().empty();
  } catch (const std::system_error&) {
    return true;  // The scrubber shows the cause.
  }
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
KeptDatabases::Paths KeptDatabases::set_aside() const {
  std::error_code missing;
  Paths stores(fs::directory_iterator(given_up_, missing), fs::directory_iterator{});
  stores.push_back(damaged_);
  std::erase_if(stores, [](const fs::path& store) {
    return !is_readable(wal_folder(store)) || !fs::is_directory(wal_folder(store)) ||
           !std::ranges::all_of(wal_files(store), is_readable);
  });
  return stores;
}

KeptDatabases::Paths KeptDatabases::old_files() const {
  Paths files = replaced();
  if (files.empty()) return files;
  for (const fs::path& store : set_aside()) std::ranges::copy(wal_files(store), std::back_inserter(files));
  return files;
}

std::vector<std::string> KeptDatabases::salvage_entry(const std::string& key) const {
  Paths files = old_files();
  std::ranges::copy(wal_files(data_), std::back_inserter(files));
  return values_in(files, key)[key];
}

void KeptDatabases::visit_database(const std::string& prefix,
                                   const std::function<void(const KeyValue&)>& visit) const {
  if (fs::exists(database_)) visit_values({database_}, {prefix}, visit);
}

}  // namespace ringcheck::coordinator
