// Frames begin at multiples of 8 bytes, so the next one can be found after any damage. A record is sound if
// its crc follows from that of the record before it.
//
// A new leader overwrites entries that were never committed, and the damage may hide that. So the entries go
// on across damage only within one term. Where they break off, only those known to be committed are kept.
#include "coordinator/gate/wal_salvage.h"

#include <algorithm>
#include <cstring>
#include <fstream>

#include "coordinator/common/folder.h"
#include "coordinator/gate/wal_record.h"

namespace ringcheck::coordinator {
namespace {

class WalSalvager {
 public:
  explicit WalSalvager(uint64_t applied) : applied_(applied) {}

  void read_file(std::string_view bytes) {
    for (size_t offset = 0; offset + 8 <= bytes.size();) {
      uint64_t header = 0;
      std::memcpy(&header, &bytes[offset], 8);
      offset += 8;
      const uint64_t size = header & kWalLengthMask;
      if (size > 0 && size < kMaxWalRecordBytes && accept(bytes.substr(offset, size)))
        offset += (size + 7) / 8 * 8;
    }
  }

  std::vector<RaftEntry> take_entries() { return std::move(entries_); }

 private:
  bool accept(std::string_view bytes) {
    const auto record = parse_wal_message(bytes);
    if (!record || record->last_field < 2) return false;
    const uint64_t type = record->number[1];
    const auto data = parse_wal_message(record->bytes);
    const bool is_sound =
        data && has_shape_of(type, *data) && extend_crc32c(crc_, record->bytes) == record->number[2];
    crc_ = record->number[2];
    has_skipped_ |= !is_sound;
    if (!is_sound) return false;
    const auto [none, first, second, third] = data->number;
    if (type == kWalEntry) take_entry(third, {first, second, std::string(data->bytes)});
    if (type == kWalState && !has_skipped_ && third > applied_) committed_ = third - applied_;
    return true;
  }

  void take_entry(uint64_t index, RaftEntry entry) {
    const uint64_t before = index > applied_ ? index - applied_ - 1 : 0;
    has_skipped_ =
        before > entries_.size() || (has_skipped_ && before > 0 && entries_[before - 1].term != entry.term);
    entries_.resize(has_skipped_ ? std::min<uint64_t>(committed_, entries_.size()) : before);
    if (!has_skipped_ && index > applied_) entries_.push_back(std::move(entry));
  }

  const uint64_t applied_;
  uint32_t crc_ = 0;
  bool has_skipped_ = false;  // Since the last entry that was taken.
  uint64_t committed_ = 0;    // How many of the entries.
  std::vector<RaftEntry> entries_;
};

}  // namespace

std::vector<RaftEntry> salvage_entries_after(uint64_t applied, const std::filesystem::path& data_dir) {
  constexpr size_t kBlockBytes = 4096;
  WalSalvager salvager(applied);
  for (const std::filesystem::path& path : wal_files(data_dir)) {
    std::ifstream file(path, std::ios::binary);
    if (!file) throw std::system_error(errno, std::generic_category(), "cannot read " + path.string());
    std::string bytes(std::filesystem::file_size(path), '\0');
    for (size_t offset = 0; offset < bytes.size(); offset += kBlockBytes) {
      file.clear();  // A block that cannot be read stays blank.
      file.seekg(static_cast<std::streamoff>(offset));
      file.read(&bytes[offset], static_cast<std::streamsize>(std::min(kBlockBytes, bytes.size() - offset)));
    }
    salvager.read_file(bytes);
  }
  return salvager.take_entries();
}

}  // namespace ringcheck::coordinator
