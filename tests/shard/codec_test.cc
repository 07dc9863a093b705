#include "shard/encoding/codec.h"

#include <gtest/gtest.h>

#include <random>

#include "shard/encoding/record_stream.h"

namespace ringcheck::shard {
namespace {

// Each record differs from the one before in up to `changes` bytes.
std::vector<uint64_t> drifting_records(size_t words, size_t changes, std::mt19937_64& random) {
  std::vector<uint64_t> record(words);
  std::vector<uint64_t> records;
  for (int count = 0; count < 300; ++count) {
    for (size_t change = random() % (changes + 1); change > 0; --change) {
      record[random() % words] ^= (random() & 0xff) << (random() % 8 * 8);
    }
    records.insert(records.end(), record.begin(), record.end());
  }
  return records;
}

std::string encode_with(const Codec& codec, const std::vector<uint64_t>& records, size_t words) {
  RecordWriter writer(words, codec);
  for (size_t at = 0; at < records.size(); at += words) writer.add(&records[at]);
  return std::string(writer.bytes());
}

std::optional<std::vector<uint64_t>> decode_with(const Codec& codec, std::string_view bytes, size_t words) {
  const std::vector<char> exact(bytes.begin(), bytes.end());  // So that ASan sees any read past the end.
  std::vector<uint64_t> records;
  const auto keep = [&](std::span<const uint64_t> more) {
    records.insert(records.end(), more.begin(), more.end());
    return true;
  };
  if (!RecordReader({exact.data(), exact.size()}, words, codec).read(keep)) return std::nullopt;
  return records;
}

TEST(Codec, WritesTheDocumentedBytes) {
  for (const Codec& codec : usable_codecs()) {
    EXPECT_EQ(encode_with(codec, {0x41, 0, 0x4300420000, 0x41, 0, 0x4300420000, 0x40, 0, 0x4300420000}, 3),
              std::string("\x05\x01\x14\x41\x42\x43\x00\x01\x01\x01", 10));
  }
}

TEST(Codec, AllImplementationsAgreeAndRoundTrip) {
  std::mt19937_64 random(1);
  for (const size_t words : {1, 2, 7, 8, 9, 16, 17, 513}) {
    for (const size_t changes : {size_t{3}, words * 40}) {
      const std::vector<uint64_t> records = drifting_records(words, changes, random);
      const std::string bytes = encode_with(usable_codecs().back(), records, words);
      for (const Codec& codec : usable_codecs()) {
        EXPECT_EQ(encode_with(codec, records, words), bytes) << codec.name;
        EXPECT_EQ(decode_with(codec, bytes, words), records) << codec.name;
      }
    }
  }
}

TEST(Codec, AllImplementationsAgreeOnNoise) {
  std::mt19937_64 random(2);
  int accepted = 0;
  for (int round = 0; round < 20'000; ++round) {
    const size_t words = 1 + random() % 20;
    std::string bytes(random() % 200, '\0');
    for (char& byte : bytes) {
      const uint64_t bits = random();
      byte = static_cast<char>(round % 7 == 0 ? 0xff : bits & bits >> 8 & bits >> 16);
    }
    const auto expected = decode_with(usable_codecs().back(), bytes, words);
    accepted += expected ? 1 : 0;
    for (const Codec& codec : usable_codecs())
      ASSERT_EQ(decode_with(codec, bytes, words), expected) << codec.name;
  }
  EXPECT_GT(accepted, 500);
  EXPECT_LT(accepted, 19'000);
}

}  // namespace
}  // namespace ringcheck::shard
