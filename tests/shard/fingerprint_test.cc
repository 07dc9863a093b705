#include "shard/encoding/fingerprint.h"

#include <gtest/gtest.h>

#include <cmath>
#include <functional>
#include <random>

namespace ringcheck::shard {
namespace {

Wide bits_of(Fingerprint fingerprint) { return Wide{fingerprint.high} << 32 | fingerprint.low; }

// Every window of 28 bits must collide as often as random bits do.
void expect_random_collisions(const std::vector<Wide>& fingerprints) {
  constexpr int kWindowBits = 28;
  const auto count = static_cast<double>(fingerprints.size());
  const double expected = std::ldexp(count * count / 2, -kWindowBits);
  for (const int shift : {0, 20, 34, 48, 68}) {
    std::vector<bool> seen(size_t{1} << kWindowBits);
    double collisions = 0;
    for (const Wide bits : fingerprints) {
      auto bit = seen[static_cast<size_t>(bits >> shift) % seen.size()];
      collisions += bit ? 1 : 0;
      bit = true;
    }
    EXPECT_NEAR(collisions, expected, 4.5 * std::sqrt(expected)) << "bits from " << shift;
  }
}

TEST(Fingerprint, CountersAnywhereInTheStateHashLikeRandomBits) {
  const Fingerprinter fingerprinter(3, {});
  const std::vector<std::function<std::array<uint64_t, 3>(uint64_t)>> families = {
      [](uint64_t n) { return std::array<uint64_t, 3>{n, 0, 0}; },
      [](uint64_t n) { return std::array<uint64_t, 3>{0, 0, n << 45}; },
      [](uint64_t n) { return std::array<uint64_t, 3>{n % 701 << 54, n / 701 << 54, 0}; },
      [](uint64_t n) { return std::array<uint64_t, 3>{n % 80, n / 80 % 80 << 32, n / 6400}; },
  };
  for (const auto& family : families) {
    std::vector<Wide> fingerprints(1 << 19);
    for (uint64_t n = 0; n < fingerprints.size(); ++n) {
      fingerprints[n] = bits_of(fingerprinter.fingerprint(family(n).data()));
    }
    expect_random_collisions(fingerprints);
  }
}

TEST(Fingerprint, NearlyEmptyStatesHashLikeRandomBits) {
  std::vector<uint64_t> state(16);
  const Fingerprinter fingerprinter(state.size(), {});
  std::vector<Wide> fingerprints;
  for (size_t first = 0; first < 64 * state.size(); ++first) {
    for (size_t second = 0; second <= first; ++second) {
      std::ranges::fill(state, 0);
      for (const size_t bit : {first, second}) state[bit / 64] |= uint64_t{1} << bit % 64;
      fingerprints.push_back(bits_of(fingerprinter.fingerprint(state.data())));
    }
  }
  expect_random_collisions(fingerprints);
}

TEST(Fingerprint, PartitionsAreEvenAndSayNothingOfTheBucket) {
  constexpr size_t kPartitions = 512;
  constexpr size_t kBuckets = 8;
  constexpr size_t kMean = 128;
  const Fingerprinter fingerprinter(2, {}, {kPartitions});
  for (const int shift : {0, 20, 44}) {
    std::vector<size_t> counts(kPartitions * kBuckets);
    for (uint64_t n = 0; n < counts.size() * kMean; ++n) {
      const WordSums sums = fingerprinter.sums_of(std::array{n % 701 << shift, n / 701}.data());
      ++counts[fingerprinter.partition(Fingerprinter::fingerprint(sums)) * kBuckets +
               (Fingerprinter::fingerprint(sums).high >> 61)];
    }
    EXPECT_GT(std::ranges::min(counts), kMean / 2) << shift;
    EXPECT_LT(std::ranges::max(counts), kMean * 3 / 2) << shift;
  }
}

TEST(Fingerprint, AllImplementationsAgree) {
  std::mt19937_64 random(1);
  for (const size_t words : {1, 3, 4, 5, 8, 9, 16, 23, 512}) {
    std::vector<uint64_t> records(2 * words + 1);  // Two states, with a word between them.
    std::ranges::generate(records, std::ref(random));
    const std::vector<SumKeys> keys = make_sum_keys(words);
    std::array<WordSums, 2> expected{};
    usable_summers().back().sum(keys.data(), records.data(), words, words + 1, expected);
    for (const Summer& summer : usable_summers()) {
      std::array<WordSums, 2> sums{};
      summer.sum(keys.data(), records.data(), words, words + 1, sums);
      EXPECT_EQ(sums, expected) << summer.name << words;
    }
  }
}

TEST(Fingerprint, ProgressIsTheCappedSumOfItsFields) {
  const std::vector<BitField> fields = {{0, 4, 3}, {1, 0, 64}, {0, 9, 0}};
  const Fingerprinter fingerprinter(2, fields);
  EXPECT_EQ(fingerprinter.progress(std::array<uint64_t, 2>{0xfdf, 10}.data()), 15);
  EXPECT_EQ(fingerprinter.progress(std::array<uint64_t, 2>{0x10, UINT64_MAX}.data()), UINT32_MAX);
}

}  // namespace
}  // namespace ringcheck::shard
