// Fingerprints as bytes: a tally of retired states, then runs that each share one value of progress.
// docs/design/visited-set.md has the format. The readers take what they read from the front of `bytes`, and
// return nothing if it is malformed.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "shard/encoding/fingerprint.h"

namespace ringcheck::shard {

static_assert(std::endian::native == std::endian::little, "the encodings copy words as they lie in memory");

inline constexpr size_t kFingerprintBytes = 12;

void write_list_header(const Tally& retired, std::string& out);
std::optional<Tally> read_list_header(std::string_view& bytes);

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

// Writes fingerprints that come in any order as a list with few runs. One thread at a time.
class FingerprintListWriter {
 public:
  explicit FingerprintListWriter(std::string& out) : out_(out) { write_list_header({}, out); }

  void add(Progress progress, Fingerprint fingerprint) {
    Group& group = groups_[progress % groups_.size()];
    if (group.progress != progress) write(group);
    group.progress = progress;
    if (group.fingerprints.capacity() == 0) group.fingerprints.reserve(kFirstGroupSize);
    group.fingerprints.push_back(fingerprint);
  }

  void finish() {
    for (Group& group : groups_) write(group);
  }

 private:
  static constexpr size_t kFirstGroupSize = 64;

  struct Group {
    Progress progress = 0;
    std::vector<Fingerprint> fingerprints;
  };

  void write(Group& group);

  std::array<Group, 32> groups_;
  std::string& out_;
};

}  // namespace ringcheck::shard
