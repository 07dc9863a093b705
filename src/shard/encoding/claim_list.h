// Claims as bytes (see claims.h). Each is its fingerprint in twelve, and a signed
// byte to add to the progress of the claim before. If that byte is -128, the whole progress follows.
#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "shard/encoding/fingerprint.h"

namespace ringcheck::shard {

static_assert(std::endian::native == std::endian::little);

inline constexpr size_t kClaimBytes = 13;  // At least.
inline constexpr int kWholeProgress = -128;

struct Claim {
  Fingerprint fingerprint;
  Progress progress;

  uint64_t digest() const { return fingerprint.tally(progress).digest; }
};

class ClaimWriter {
 public:
  void add(const Claim& claim) {
    const int64_t step = int64_t{claim.progress} - std::exchange(progress_, claim.progress);
    const bool near = step > kWholeProgress && step <= INT8_MAX;
    std::array<char, kClaimBytes + sizeof progress_> bytes;
    std::memcpy(bytes.data(), &claim.fingerprint.high, 8);
    std::memcpy(&bytes[8], &claim.fingerprint.low, 4);
    bytes[12] = static_cast<char>(near ? step : kWholeProgress);
    std::memcpy(&bytes[kClaimBytes], &progress_, sizeof progress_);
    bytes_.append(bytes.data(), near ? kClaimBytes : bytes.size());
  }

  // Returns the list so far, and starts another.
  std::string take() {
    std::string list = bytes_;
    bytes_.clear();
    progress_ = 0;
    return list;
  }

 private:
  std::string bytes_;
  Progress progress_ = 0;
};

class ClaimReader {
 public:
  explicit ClaimReader(std::string_view bytes) : bytes_(bytes) {}

  bool done() const { return bytes_.empty(); }

  // False if the bytes are malformed.
  bool read(Claim& claim) {
    if (bytes_.size() < kClaimBytes) return false;
    std::memcpy(&claim.fingerprint.high, bytes_.data(), 8);
    std::memcpy(&claim.fingerprint.low, &bytes_[8], 4);
    const auto step = static_cast<int8_t>(bytes_[12]);
    bytes_.remove_prefix(kClaimBytes);
    progress_ += step;
    if (step == kWholeProgress) [[unlikely]] {
      if (bytes_.size() < sizeof progress_) return false;
      std::memcpy(&progress_, bytes_.data(), sizeof progress_);
      bytes_.remove_prefix(sizeof progress_);
    }
    claim.progress = progress_;
    return true;
  }

 private:
  std::string_view bytes_;
  Progress progress_ = 0;
};

}  // namespace ringcheck::shard
