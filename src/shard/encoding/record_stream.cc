#include "shard/encoding/record_stream.h"

#include <algorithm>

namespace ringcheck::shard {
namespace {

constexpr size_t kRecordsPerRead = 128;
constexpr size_t kWordsPerRead = 64 << 10;  // Besides one record.

}  // namespace

void RecordWriter::reset() {
  std::ranges::fill(previous_, 0);
  size_bytes_ = 0;
  records_ = 0;
}

RecordReader::RecordReader(std::string_view bytes, size_t words, const Codec& codec)
    : codec_(codec),
      bytes_(bytes),
      words_(words),
      previous_(padded_words(words)),
      records_(std::min({bytes.size(), kRecordsPerRead, 1 + kWordsPerRead / words}) * words) {}

std::optional<std::span<const uint64_t>> RecordReader::next() {
  const size_t room_bytes = encoding_room_bytes(words_);
  uint64_t* const first = records_.data();
  uint64_t* record = first;
  for (; !bytes_.empty() && record != records_.data() + records_.size(); record += words_) {
    // The codec reads ahead without looking, so the last few records are decoded from a padded copy.
    if (bytes_.size() < room_bytes && padded_tail_.empty()) {
      padded_tail_.assign(bytes_).append(room_bytes, '\0');
      bytes_ = {padded_tail_.data(), bytes_.size()};
    }
    const char* end = codec_.decode(&bytes_.front(), previous_.data(), words_, record);
    if (end == nullptr || end > bytes_.data() + bytes_.size()) return std::nullopt;
    bytes_.remove_prefix(end - bytes_.data());
  }
  return std::span<const uint64_t>(first, record);
}

}  // namespace ringcheck::shard
