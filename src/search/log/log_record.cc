#include "search/log/log_record.h"

#include <cstring>

namespace ringcheck::search {
namespace {

struct StoredHeader {
  uint32_t version;
  uint32_t kind;
  uint32_t partition;
  uint32_t level;
  uint64_t id;
  uint64_t bytes;
  uint64_t checksum;

  std::string_view all() const { return {reinterpret_cast<const char*>(this), sizeof *this}; }
  uint64_t sum(uint64_t stamp) const { return search::checksum(all().substr(0, sizeof *this - 8), stamp); }
};
static_assert(sizeof(StoredHeader) == kRecordHeaderBytes);

}  // namespace

bool append_record(MemberDisk& disk, const std::string& file, const PieceLabel& label, std::string_view bytes,
                   uint64_t stamp) {
  StoredHeader header{kLogVersion,
                      static_cast<uint32_t>(label.kind),
                      label.partition,
                      label.level,
                      label.id,
                      bytes.size(),
                      0};
  header.checksum = header.sum(stamp);
  return disk.append(file, header.all()) && disk.append(file, bytes);
}

std::optional<RecordHeader> read_record_header(MemberDisk& disk, const std::string& file, uint64_t offset,
                                               uint64_t file_bytes, uint64_t stamp) {
  const std::optional<std::string> bytes = disk.read(file, offset, kRecordHeaderBytes);
  if (!bytes || offset + kRecordHeaderBytes > file_bytes) {
    return std::nullopt;
  }
  StoredHeader header{};
  std::memcpy(&header, bytes->data(), sizeof header);
  if (header.checksum != header.sum(stamp) || header.version != kLogVersion ||
      header.bytes > file_bytes - offset - kRecordHeaderBytes) {
    return std::nullopt;
  }
  return RecordHeader{{static_cast<PieceKind>(header.kind), header.partition, header.level, header.id},
                      header.bytes};
}

std::optional<std::string> read_record(MemberDisk& disk, const std::string& file, uint64_t offset,
                                       const RecordHeader& header, uint64_t stamp) {
  std::optional<std::string> bytes = disk.read(file, offset + kRecordHeaderBytes, header.bytes);
  if (!bytes || piece_id(header.label, *bytes, stamp) != header.label.id) {
    return std::nullopt;
  }
  return bytes;
}

}  // namespace ringcheck::search
