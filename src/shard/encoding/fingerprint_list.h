// Fingerprints as bytes: runs that each share one value of progress. A run is two varints, its progress and
// its count, and then 8 high and 4 low bytes for each. The readers take what they read from the front of
// `bytes`, and return nothing if it is malformed.
#pragma once

#include <bit>
#include <cstddef>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>

#include "shard/encoding/fingerprint.h"

namespace ringcheck::shard {

static_assert(std::endian::native == std::endian::little, "the encodings copy words as they lie in memory");

inline constexpr size_t kFingerprintBytes = 12;

// Appends a run, and returns where its fingerprints go.
char* start_run(Progress progress, size_t count, std::string& out);

inline char* write_fingerprint(Fingerprint fingerprint, char* out) {
  std::memcpy(out, &fingerprint.high, 8);
  std::memcpy(out + 8, &fingerprint.low, 4);
  return out + kFingerprintBytes;
}

struct FingerprintRun {
  Progress progress = 0;
  size_t count = 0;
  std::string_view bytes;

  Fingerprint operator[](size_t index) const {
    Fingerprint fingerprint{};
    std::memcpy(&fingerprint.high, &bytes[index * kFingerprintBytes], 8);
    std::memcpy(&fingerprint.low, &bytes[index * kFingerprintBytes + 8], 4);
    return fingerprint;
  }
};

std::optional<FingerprintRun> read_run(std::string_view& bytes);

}  // namespace ringcheck::shard
