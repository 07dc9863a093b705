// Records as bytes. Each is XORed with the one before, and its zero bytes are dropped.
//
// A record goes in groups of up to eight words. A group is one byte with a bit for each word that differs,
// then for each of those a byte with a bit for each of its bytes that differs, then those bytes. Every
// implementation gives the same bytes, and accepts the same.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

namespace ringcheck::shard {

constexpr size_t padded_words(size_t words) { return (words + 7) / 8 * 8; }

// The room that encode() needs, which is also how far decode() may read.
constexpr size_t encoding_room_bytes(size_t words) { return (words + 7) / 8 * 73 + 8; }

struct Codec {
  std::string_view name;
  // Both leave a copy of the record in `previous`, which has padded_words(), and return the end of the
  // encoding.
  char* (*encode)(const uint64_t* record, uint64_t* previous, size_t words, char* out);
  // Null if the encoding names a word past the record's end.
  const char* (*decode)(const char* in, uint64_t* previous, size_t words, uint64_t* record);
};

// Those that this processor can run, the fastest first. Thread-safe.
std::span<const Codec> usable_codecs();

}  // namespace ringcheck::shard
