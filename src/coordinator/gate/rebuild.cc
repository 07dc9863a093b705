#include "coordinator/gate/rebuild.h"

#include <endian.h>
#include <fmt/format.h>
#include <openssl/sha.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <nlohmann/json.hpp>

#include "base/cluster_file.h"
#include "base/durable_file.h"
#include "base/varint.h"
#include "coordinator/etcd/wal_record.h"
#include "coordinator/gate/database.h"
#include "coordinator/store/remains.h"
#include "net/secrets.h"

namespace ringcheck::coordinator {
namespace {

namespace fs = std::filesystem;
using nlohmann::json;
using MemberIds = std::array<uint64_t, kCoordinatorCount>;

json raft_attributes_of(int member) {
  return {{"peerURLs", json::array({"unix://" + Folder::member_socket(member)})}};
}

// etcd's JSON for a member has these parts around its id. More fields may come before the last brace.
constexpr std::string_view kBeforeMemberId = R"({"id":)";
std::string after_member_id(int member) {
  const std::string attributes = raft_attributes_of(member).dump();
  return ',' + attributes.substr(1, attributes.size() - 2);
}

// The founding's entries and the database have each member. One that is nowhere gets a new id.
MemberIds find_member_ids(const fs::path& data_dir) {
  const std::array endings = {after_member_id(0), after_member_id(1), after_member_id(2)};
  std::array<std::map<uint64_t, int>, kCoordinatorCount> counts;
  visit_matches(store_files(data_dir), std::string(kBeforeMemberId), [&](std::string_view text) {
    uint64_t id = 0;
    const std::string_view rest(std::from_chars(text.begin() + kBeforeMemberId.size(), text.end(), id).ptr,
                                text.end());
    for (int member = 0; member < kCoordinatorCount; ++member) {
      if (rest.starts_with(endings.at(member))) ++counts.at(member)[id];
    }
  });
  MemberIds ids{};
  std::ranges::transform(counts, ids.begin(), [](const std::map<uint64_t, int>& seen) {
    return seen.empty() ? net::random_id() | uint64_t{1} << 32
                        : std::ranges::max_element(seen, {}, &std::pair<const uint64_t, int>::second)->first;
  });
  return ids;
}

// As etcd derives it at a founding. Later it takes the id from its log, whoever the members are.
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
        raft_attributes_of(member).dump());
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

// It has only a snapshot at `index`.
std::string wal_file_of(uint64_t member_id, uint64_t cluster, uint64_t term, uint64_t index) {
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
  add(kWalMetadata, proto_field(1, member_id) + proto_field(2, cluster));
  add(kWalSnapshot, proto_field(1, index) + proto_field(2, term));
  add(kWalState, proto_field(1, term) + proto_field(3, index));
  return file;
}

// Each value has a revision of its own, and is stored as the protobuf message mvccpb.KeyValue.
void write_database(const fs::path& draft, const Remains& remains, const MemberIds& ids, uint64_t index) {
  const auto big_endian = [](uint64_t number) { return bytes_of(htobe64(number)); };
  DatabaseWriter database(database_file(draft));
  uint64_t revision = 1;
  remains.visit_all([&](const KeyValue& pair) {
    ++revision;
    database.add(big_endian(revision) + '_' + big_endian(0),
                 proto_field(1, pair.key) + proto_field(2, revision) + proto_field(3, revision) +
                     proto_field(4, 1) + proto_field(5, pair.value));
  });
  database.end_bucket("key");
  std::map<std::string, std::string> members;
  for (int member = 0; member < kCoordinatorCount; ++member)
    members[fmt::format("{:x}", ids.at(member))] =
        fmt::format("{}{}{}}}", kBeforeMemberId, ids.at(member), after_member_id(member));
  for (const auto& [key, text] : members) database.add(key, text);
  database.end_bucket("members");
  database.add("consistent_index", big_endian(index));
  database.end_bucket("meta");
  database.finish();
}

// The log must reach the mark. Gives the mark that goes with the new files.
HighWaterMark write_store(const fs::path& draft, const fs::path& data_dir, int member, uint64_t cluster,
                          HighWaterMark mark) {
  const Remains remains(data_dir, true);
  const MemberIds ids = find_member_ids(data_dir);
  mark.entries = remains.end().length;
  mark.last_id = remains.end().last_id;
  const uint64_t term = mark.raft_term = std::max<uint64_t>(mark.raft_term, 2);
  const uint64_t index = mark.raft_index = std::max<uint64_t>(mark.raft_index, kCoordinatorCount);
  write_database(draft, remains, ids, index);
  write_durably(database_file(draft).replace_filename(fmt::format("{:016x}-{:016x}.snap", term, index)),
                snapshot_file_of(ids, term, index), 0600);
  write_durably(wal_folder(draft) / fmt::format("{0:016x}-{0:016x}.wal", 0),
                wal_file_of(ids.at(member), cluster != 0 ? cluster : cluster_id_of(ids), term, index), 0600);
  sync_path(draft / "member");
  return mark;
}

}  // namespace

void rebuild_store(const Folder& folder, int member, uint64_t cluster, const HighWaterMark& mark,
                   const fs::path& aside) {
  const fs::path data_dir = folder.data();
  const fs::path draft = folder.rebuilt_data();
  fs::remove_all(draft);
  try {
    fs::create_directories(database_file(draft).parent_path());
    fs::create_directories(wal_folder(draft));
    fs::permissions(draft, fs::perms::owner_all);
    HighWater(draft).reset(write_store(draft, data_dir, member, cluster, mark));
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
