// A run of encoded records (see codec.h), with no header. The first is XORed with zeros. One thread at a
// time.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "shard/encoding/codec.h"

namespace ringcheck::shard {

class RecordWriter {
 public:
  explicit RecordWriter(size_t words, const Codec& codec = usable_codecs().front())
      : codec_(&codec), words_(words), previous_(padded_words(words)) {}

  void add(const uint64_t* record) {
    if (buffer_.size() < size_bytes_ + encoding_room_bytes(words_)) [[unlikely]] {
      buffer_.resize(size_bytes_ * 3 / 2 + encoding_room_bytes(words_));
    }
    char* start = buffer_.data();
    size_bytes_ = codec_->encode(record, previous_.data(), words_, start + size_bytes_) - start;
    ++records_;
  }

  size_t records() const { return records_; }
  std::string_view bytes() const { return {buffer_.data(), size_bytes_}; }
  // Starts a new run in the same buffer.
  void reset();

 private:
  const Codec* codec_;
  size_t words_;
  std::vector<uint64_t> previous_;
  std::vector<char> buffer_;
  size_t size_bytes_ = 0;
  size_t records_ = 0;
};

class RecordReader {
 public:
  RecordReader(std::string_view bytes, size_t words, const Codec& codec = usable_codecs().front());

  // Passes all the records to `take`, a span of some of them at a time. False, and it stops, when the bytes
  // turn out to be malformed or `take` returns false.
  template <typename Take>
  bool read(Take take) {
    while (!bytes_.empty()) {
      const std::optional<std::span<const uint64_t>> records = next();
      if (!records || !take(*records)) return false;
    }
    return true;
  }

  // Some more records, none at the end, or nothing if the bytes are malformed.
  std::optional<std::span<const uint64_t>> next();

 private:
  const Codec& codec_;
  std::string_view bytes_;
  size_t words_;
  std::vector<uint64_t> previous_;
  std::vector<uint64_t> records_;
  std::string padded_tail_;
};

}  // namespace ringcheck::shard
