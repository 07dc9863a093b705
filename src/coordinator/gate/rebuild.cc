#include "coordinator/gate/rebuild.h"

#include <endian.h>
#include <fmt/format.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/durable_file.h"
#include "base/varint.h"
#include "coordinator/gate/database.h"
#include "coordinator/gate/wal_record.h"
#include "coordinator/gate/wal_salvage.h"

namespace ringcheck::coordinator {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using MemberIds = std::array<uint64_t, kCoordinatorCount>;

json peer_urls_of(int member) { return json::array({"unix://" + Folder::member_socket(member)}); }

std::optional<MemberIds> read_member_ids(const fs::path& data_dir) {
  MemberIds ids{};
  for (const auto& [key, text] : read_members(data_dir)) {
    json one = json::parse(text, nullptr, false);
    const uint64_t id = std::strtoull(key.c_str(), nullptr, 16);
    for (int member = 0; member < kCoordinatorCount; ++member) {
      if (one.is_object() && one["id"] == id && one["peerURLs"] == peer_urls_of(member)) ids.at(member) = id;
    }
  }
  return std::ranges::count(ids, uint64_t{0}) == 0 ? std::optional(ids) : std::nullopt;
}

// As etcd derives it at a founding.
uint64_t cluster_id_of(MemberIds ids) {
  std::ranges::sort(ids);
  for (uint64_t& id : ids) id = htobe64(id);
  std::array<unsigned char, SHA_DIGEST_LENGTH> hash{};
  SHA1(reinterpret_cast<const unsigned char*>(ids.data()), sizeof ids, hash.data());
  uint64_t head = 0;
  std::memcpy(&head, hash.data(), sizeof head);
  return be64toh(head);
}

std::string proto_field(uint64_t field, uint64_t number) {
  std::string out;
  write_varint(field << 3, out);
  write_varint(number, out);
  return out;
}

std::string proto_field(uint64_t field, std::string_view bytes) {
  std::string out;
  if (bytes.empty()) return out;
  write_varint(field << 3 | 2, out);
  write_varint(bytes.size(), out);
  return out.append(bytes);
}

// etcd 3.4 takes the members and their version from this tree, and not from the database.
std::string tree_of_members(const MemberIds& ids) {
  json root = {{"Path", "/"}};
  const auto put = [&](std::initializer_list<std::string> names, const std::string& value) {
    json* node = &root;
    std::string path;
    for (const std::string& name : names) {
      node = &(*node)["Children"][name];
      (*node)["Path"] = path.append("/").append(name);
    }
    (*node)["Value"] = value;
  };
  put({"0", "version"}, "3.4.0");
  for (int member = 0; member < kCoordinatorCount; ++member) {
    put({"0", "members", fmt::format("{:x}", ids.at(member)), "raftAttributes"},
        json{{"peerURLs", peer_urls_of(member)}}.dump());
  }
  return json{{"Root", root}}.dump();
}

std::string snapshot_file_of(const MemberIds& ids, uint64_t term, uint64_t index) {
  std::string voters;
  for (const uint64_t id : ids) voters += proto_field(1, id);
  const std::string place = proto_field(1, voters) + proto_field(2, index) + proto_field(3, term);
  const std::string snapshot = proto_field(1, tree_of_members(ids)) + proto_field(2, place);
  return proto_field(1, extend_crc32c(0, snapshot)) + proto_field(2, snapshot);
}

// It begins with a snapshot at `index`.
std::string wal_file_of(const MemberIds& ids, int member, uint64_t term, uint64_t index,
                        const std::vector<RaftEntry>& entries) {
  std::string file;
  uint32_t crc = 0;
  const auto add = [&](WalRecordType type, const std::string& data) {
    crc = extend_crc32c(crc, data);
    const std::string record = proto_field(1, type) + proto_field(2, crc) + proto_field(3, data);
    const uint64_t padding = -record.size() % 8;
    const uint64_t header = record.size() | (padding == 0 ? 0 : (0x80 | padding) << 56);
    file.append(reinterpret_cast<const char*>(&header), sizeof header).append(record).append(padding, '\0');
  };
  add(kWalCrc, "");
  add(kWalMetadata, proto_field(1, ids.at(member)) + proto_field(2, cluster_id_of(ids)));
  add(kWalSnapshot, proto_field(1, index) + proto_field(2, term));
  for (const RaftEntry& entry : entries)
    add(kWalEntry, proto_field(1, entry.kind) + proto_field(2, term) + proto_field(3, ++index) +
                       proto_field(4, entry.data));
  add(kWalState, proto_field(1, term) + proto_field(3, index));
  return file;
}

void write_new_log(const fs::path& data_dir, int member, const HighWaterMark& mark, const fs::path& draft) {
  const std::optional<MemberIds> ids = read_member_ids(data_dir);
  const std::optional<uint64_t> applied = read_applied_index(data_dir);
  if (!ids || !applied) throw std::runtime_error("the database can no longer be read");
  std::vector<RaftEntry> entries = salvage_entries_after(*applied, data_dir);
  // The log must reach the mark, which counts reads too. Empty entries do nothing.
  if (*applied + entries.size() < mark.raft_index) entries.resize(mark.raft_index - *applied);
  const uint64_t term = std::max<uint64_t>(mark.raft_term, 2);

  fs::copy_file(database_file(data_dir), database_file(draft));
  sync_path(database_file(draft));
  write_durably(snapshot_file(draft, term, *applied), snapshot_file_of(*ids, term, *applied), 0600);
  write_durably(wal_folder(draft) / fmt::format("{0:016x}-{0:016x}.wal", 0),
                wal_file_of(*ids, member, term, *applied, entries), 0600);
}

// If etcd fails on a log alone, a further try would only leave one more copy. A restore that works moves the
// mark.
fs::path note_of_try(const fs::path& data_dir, const HighWaterMark& mark) {
  return data_dir / fmt::format("rebuilt-at-{}", mark.entries);
}

void copy_log(const fs::path& data_dir, const HighWaterMark& mark, const fs::path& draft) {
  for (const fs::path& file : wal_files(data_dir)) {
    fs::copy_file(file, wal_folder(draft) / file.filename());
    sync_path(wal_folder(draft) / file.filename());
  }
  sync_path(wal_folder(draft));
  write_durably(note_of_try(draft, mark), "", 0600);
}

}  // namespace

// Without a mark, nothing would show what the disk lacks.
Rebuild way_to_rebuild(const fs::path& data_dir, const HighWaterMark& mark, WalReach reach) {
  if (mark.entries == 0) return Rebuild::kNone;
  if (!reach.has_its_beginning && read_applied_index(data_dir).value_or(0) > 0 && read_member_ids(data_dir))
    return Rebuild::kFromDatabase;
  return reach.has_every_entry && !fs::exists(note_of_try(data_dir, mark)) ? Rebuild::kFromLog
                                                                           : Rebuild::kNone;
}

std::string writes_to_carry_over(const fs::path& data_dir) {
  std::string writes;
  for (const RaftEntry& entry : salvage_entries_after(read_applied_index(data_dir).value_or(0), data_dir))
    writes += entry.data;
  return writes;
}

void rebuild_store(Rebuild way, const Folder& folder, int member, const HighWaterMark& mark,
                   const fs::path& aside) {
  const fs::path data_dir = folder.data();
  const fs::path draft = folder.rebuilt_data();
  fs::remove_all(draft);
  try {
    fs::create_directories(database_file(draft).parent_path());
    fs::create_directories(wal_folder(draft));
    fs::permissions(draft, fs::perms::owner_all);
    if (way == Rebuild::kFromLog) {
      copy_log(data_dir, mark, draft);
    } else {
      write_new_log(data_dir, member, mark, draft);
    }
    sync_path(draft / "member");
    HighWater(draft).reset(mark);
  } catch (const std::runtime_error& error) {
    spdlog::error("cannot rebuild the job store: {}", error.what());
    fs::remove_all(draft);  // It may have filled the disk.
    throw;
  }
  fs::create_directory(aside.parent_path());
  fs::rename(data_dir, aside);
  sync_path(aside.parent_path());
  fs::rename(draft, data_dir);
  sync_path(folder.path());
}

// A draft gets its mark last. One that never came into place must not wait for the folder to be emptied.
void settle_rebuild(const Folder& folder) {
  const fs::path draft = folder.rebuilt_data();
  if (!fs::exists(draft)) return;
  if (fs::exists(folder.data()) || HighWater(draft).on_disk().entries == 0) {
    fs::remove_all(draft);
  } else {
    fs::rename(draft, folder.data());
  }
  sync_path(folder.path());
}

}  // namespace ringcheck::coordinator
