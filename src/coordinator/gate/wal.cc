#include "coordinator/gate/wal.h"

#include <algorithm>
#include <cstring>
#include <fstream>
#include <stdexcept>
#include <string>

#include "coordinator/common/folder.h"
#include "coordinator/common/small_file.h"
#include "coordinator/etcd/wal_record.h"

namespace ringcheck::coordinator {
namespace {

namespace fs = std::filesystem;

constexpr size_t kSectorBytes = 512;

// etcd's own test for a write that a power cut tore: the record's part of some sector is all zeros.
bool has_blank_sector(std::string_view record, size_t offset) {
  while (!record.empty()) {
    const std::string_view part = record.substr(0, kSectorBytes - offset % kSectorBytes);
    if (part.find_first_not_of('\0') == std::string_view::npos) return true;
    record.remove_prefix(part.size());
    offset += part.size();
  }
  return false;
}

class WalReader {
 public:
  using Position = std::pair<uint64_t, uint64_t>;  // Term, then index.

  // Throws on damage.
  explicit WalReader(const std::vector<fs::path>& files) {
    for (const fs::path& file : files) read_file(file, &file == &files.back());
  }

  // A snapshot from the leader stands for entries that were never logged, once its index is committed.
  WalReport report() const {
    Position last = last_entry_;
    for (const Position& snapshot : snapshots_) {
      if (snapshot.second <= commit_) last = std::max(last, snapshot);
    }
    return {{.cluster = last.second == 0 ? 0 : cluster_, .term = last.first, .index = last.second}, crc_};
  }

 private:
  void read_file(const fs::path& path, bool is_last) {
    std::ifstream file(path, std::ios::binary);
    if (!file) throw std::system_error(errno, std::generic_category(), "unreadable log");
    std::string frame;
    uint64_t header = 0;
    for (size_t offset = 8; file.read(reinterpret_cast<char*>(&header), 8) && header != 0;
         offset += frame.size() + 8) {
      const uint64_t size = header & kWalLengthMask;
      if (size >= kMaxWalRecordBytes) throw std::runtime_error("bad length");
      frame.resize(size + (header >> 63 != 0 ? header >> 56 & 7 : 0));
      const bool whole = !file.read(frame.data(), std::ssize(frame)).fail();
      if (whole && accept(std::string_view(frame).substr(0, size))) continue;
      if (is_last && !file.bad() && (!whole || has_blank_sector(frame, offset))) return;
      throw std::runtime_error("bad record");
    }
    if (file.bad()) throw std::runtime_error("unreadable log");
  }

  bool accept(std::string_view bytes) {
    const auto record = parse_wal_message(bytes);
    if (!record) return false;
    const uint64_t type = record->number[1];
    const bool given = type == kWalCrc && crc_ == 0;
    crc_ = given ? record->number[2] : extend_crc32c(crc_, record->bytes);
    const auto data = parse_wal_message(record->bytes);
    if (crc_ != record->number[2] || !data) return false;
    if (!take(type, *data)) throw std::runtime_error("a record has the wrong type");
    return true;
  }

  bool take(uint64_t type, const WalMessage& data) {
    const auto [none, first, second, third] = data.number;
    if (!has_shape_of(type, data)) return false;
    if (type == kWalMetadata) return (cluster_ == 0 || cluster_ == second) && (cluster_ = second) != 0;
    if (type == kWalEntry) last_entry_ = {second, third};
    if (type == kWalState) commit_ = third;
    if (type == kWalSnapshot) snapshots_.emplace_back(second, first);
    return true;
  }

  uint32_t crc_ = 0;
  uint64_t cluster_ = 0;
  uint64_t commit_ = 0;
  Position last_entry_;
  std::vector<Position> snapshots_;
};

}  // namespace

WalReport read_wal(const fs::path& data_dir) {
  try {
    return WalReader(wal_files(data_dir)).report();
  } catch (const std::system_error& error) {
    throw_if_exhausted(error.code().value());
    throw_if_forbidden(error.code().value(), wal_folder(data_dir));
    return {{.damaged = true}};
  } catch (const std::runtime_error&) {
    return {{.damaged = true}};
  }
}

}  // namespace ringcheck::coordinator
