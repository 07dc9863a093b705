#include "coordinator/etcd/wal_record.h"

#include "base/varint.h"

namespace ringcheck::coordinator {

uint32_t extend_crc32c(uint32_t crc, std::string_view bytes) {
  static constexpr auto kTable = [] {
    std::array<uint32_t, 256> table{};
    for (uint32_t byte = 0; byte < table.size(); ++byte) {
      uint32_t rest = byte;
      for (int bit = 0; bit < 8; ++bit) rest = (rest >> 1) ^ ((rest & 1) * 0x82f63b78);
      table[byte] = rest;
    }
    return table;
  }();
  crc = ~crc;
  for (const unsigned char byte : bytes) crc = kTable[(crc ^ byte) & 0xff] ^ (crc >> 8);
  return ~crc;
}

std::optional<WalMessage> parse_wal_message(std::string_view input) {
  WalMessage message;
  while (!input.empty()) {
    const auto tag = read_varint(input);
    const auto value = read_varint(input);
    if (!tag || !value || *tag >> 3 == 0) return std::nullopt;
    message.last_field = *tag >> 3;
    if ((*tag & 7) == 2 && *value <= input.size()) {
      message.bytes = input.substr(0, *value);
      input.remove_prefix(*value);
    } else if ((*tag & 7) != 0) {
      return std::nullopt;
    } else if (*tag >> 3 < message.number.size()) {
      message.number[*tag >> 3] = *value;
    }
  }
  return message;
}

bool has_shape_of(uint64_t type, const WalMessage& data) {
  constexpr uint64_t kMaxTerm = uint64_t{1} << 32;  // Ids are hashes of 64 bits, and so above it.
  const auto [none, first, second, third] = data.number;
  switch (type) {
    case kWalCrc:
      return data.last_field == 0;
    case kWalMetadata:  // Member, cluster.
      return data.last_field == 2;
    case kWalEntry:  // Kind (0 or 1), term, index, data.
      return data.last_field >= 3 && first <= 1 && second > 0 && second < kMaxTerm;
    case kWalState:  // Term, vote, commit.
      return data.last_field == 3 && first > 0 && (second == 0 || second >= kMaxTerm);
    case kWalSnapshot:  // Index, term.
      return data.last_field == 2 && second < kMaxTerm;
    default:
      return false;
  }
}

}  // namespace ringcheck::coordinator
