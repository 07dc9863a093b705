// Frames begin at multiples of 8 bytes, so the next one can be found after any damage. A record is sound if
// its crc follows from that of the record before it.
//
// A new leader overwrites entries that were never committed, and damage may hide that. So an entry counts
// only if a record calls it committed, with no damage between the two.
#include "coordinator/etcd/wal_salvage.h"

#include <algorithm>
#include <cstring>
#include <map>
#include <utility>

#include "coordinator/common/folder.h"
#include "coordinator/etcd/wal_record.h"

namespace ringcheck::coordinator {
namespace {

class WalSalvager {
 public:
  explicit WalSalvager(const RequestVisitor& visit) : visit_(visit) {}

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

 private:
  bool accept(std::string_view bytes) {
    const auto record = parse_wal_message(bytes);
    if (!record || record->last_field < 2) return false;
    const uint64_t type = record->number[1];
    const auto data = parse_wal_message(record->bytes);
    const bool is_sound =
        data && has_shape_of(type, *data) && extend_crc32c(crc_, record->bytes) == record->number[2];
    crc_ = record->number[2];
    // A leader's snapshot replaces entries too.
    if (!is_sound || (type == kWalSnapshot && data->number[1] > shown_)) open_.clear();
    if (!is_sound) return false;
    const uint64_t index = data->number[3];
    if (type == kWalEntry) {
      open_.erase(open_.lower_bound(index), open_.end());
      open_[index] = data->bytes;
    }
    while (type == kWalState && !open_.empty() && open_.begin()->first <= index) {
      const auto entry = open_.extract(open_.begin());
      visit_(entry.mapped(), std::exchange(shown_, entry.key()) + 1 != entry.key());
    }
    return true;
  }

  const RequestVisitor& visit_;
  uint32_t crc_ = 0;
  uint64_t shown_ = 0;                    // The index of the last entry that was.
  std::map<uint64_t, std::string> open_;  // By index: those since the last damage that have yet to be.
};

}  // namespace

// The last value may end in zeros, so more of them stay than any value has.
uint64_t written_bytes(const std::filesystem::path& path) {
  constexpr uint64_t kZerosKept = 2 << 20;
  const std::string blank(256 << 10, '\0');
  const uint64_t size = std::filesystem::file_size(path);
  uint64_t end = size;
  while (end >= blank.size() && read_past_damage(path, end - blank.size(), blank.size()) == blank)
    end -= blank.size();
  return std::min(size, end + kZerosKept);
}

void visit_committed_requests(const std::filesystem::path& data_dir, const RequestVisitor& visit) {
  WalSalvager salvager(visit);
  for (const std::filesystem::path& path : wal_files(data_dir))
    salvager.read_file(read_past_damage(path, 0, written_bytes(path)));
}

}  // namespace ringcheck::coordinator
