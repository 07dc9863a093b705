// The steps of a proof that takes its states in any order. Whatever rules out `safe` is thrown as a Setback.
// Not thread-safe.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "search/common/setup.h"
#include "search/proof/setback.h"
#include "shard/encoding/fingerprint.h"

namespace ringcheck::search {

inline uint64_t read_field(const BitField& field, const uint64_t* state) {
  return state[field.word] >> field.shift & ~uint64_t{0} >> (64 - field.bits);
}

// A point that is reached is kept as eight set bits, so that no single flip loses it.
inline void add_coverage(std::span<const uint8_t> more, std::vector<uint8_t>& coverage) {
  coverage.resize(std::max(coverage.size(), more.size()));
  for (size_t point = 0; point < more.size(); ++point) coverage[point] |= more[point] != 0 ? kReached : 0;
}

class Steps {
 public:
  explicit Steps(const MemberSetup& setup);

  // Some successors of `records`, which last until the next call. While is_midway(), pass the same again.
  std::span<const uint64_t> successors_of(std::span<const uint64_t> records);
  bool is_midway() const { return last_.unfinished; }
  void abandon_batch();
  // Call it once they have been used.
  void check_successors() const;
  // Throws FailedCheck unless the states still have the tally with which they were made.
  void check(std::span<const uint64_t> records, const Tally& tally) const;
  // The faults that a state has left: their sum in the top half, and their mix in the other.
  uint64_t faults_of(const uint64_t* state) const;

  const std::vector<uint8_t>& coverage() const { return coverage_; }

  const size_t words;        // Of a state.
  const size_t batch_words;  // The most that is best expanded at once.
  const shard::Fingerprinter fingerprinter;
  uint64_t expanded = 0;
  uint64_t work = 0;  // As Expansion::work.

 private:
  const Model& model_;
  const SearchLimits& limits_;
  std::unique_ptr<Expander> expander_;
  Expansion last_;
  std::vector<uint8_t> coverage_;
};

}  // namespace ringcheck::search
