// The records that a log's files are made of: a header that can be checked on its own, then a piece's bytes.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "search/environment.h"
#include "search/log/piece.h"

namespace ringcheck::search {

inline constexpr uint32_t kLogVersion = 2;
inline constexpr size_t kRecordHeaderBytes = 40;

struct RecordHeader {
  PieceLabel label;
  uint64_t bytes = 0;
};

// If it fails, the file may end in part of the record.
bool append_record(MemberDisk& disk, const std::string& file, const PieceLabel& label, std::string_view bytes,
                   uint64_t stamp);

// Nothing if the header is damaged, is of another version, job or layout, or promises more than the file has.
std::optional<RecordHeader> read_record_header(MemberDisk& disk, const std::string& file, uint64_t offset,
                                               uint64_t file_bytes, uint64_t stamp);

// The bytes of the record at `offset`, or nothing if they are not those that its id names.
std::optional<std::string> read_record(MemberDisk& disk, const std::string& file, uint64_t offset,
                                       const RecordHeader& header, uint64_t stamp);

}  // namespace ringcheck::search
