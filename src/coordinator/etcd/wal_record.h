// The records of etcd 3.4's write-ahead log. Thread-safe.
//
// A log file is a run of frames: 8 bytes of length, then a protobuf record {1: type, 2: crc, 3: data}, padded
// to 8 bytes. The crc is CRC-32C over the data of all records so far, carried from file to file by a crc
// record. Zeros follow the last frame.
//
// The crc does not cover the type. One flipped bit turns a vote into an entry whose term is a member's id,
// which etcd accepts and which would win every election. So each record must also have the shape of its type.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>

namespace ringcheck::coordinator {

enum WalRecordType : uint64_t { kWalMetadata = 1, kWalEntry, kWalState, kWalCrc, kWalSnapshot };
inline constexpr uint64_t kMaxWalRecordBytes = 10 << 20;
inline constexpr uint64_t kWalLengthMask = (uint64_t{1} << 56) - 1;  // The byte above tells of the padding.

// The numbers in fields 1 to 3 of a protobuf message, and its last field of bytes.
struct WalMessage {
  std::array<uint64_t, 4> number{};
  std::string_view bytes;
  uint64_t last_field = 0;
};

uint32_t extend_crc32c(uint32_t crc, std::string_view bytes);

std::optional<WalMessage> parse_wal_message(std::string_view input);

bool has_shape_of(uint64_t type, const WalMessage& data);

}  // namespace ringcheck::coordinator
