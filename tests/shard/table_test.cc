#include "shard/store/table.h"

#include <gtest/gtest.h>

#include <cstring>
#include <deque>
#include <random>
#include <set>
#include <thread>

#include "shard/store/visited_set.h"

namespace ringcheck::shard {
namespace {

std::vector<Fingerprint> entries_of(const Table& table) {
  std::vector<Fingerprint> entries;
  table.collect(0, UINT64_MAX, entries);
  return entries;
}

Fingerprint draw(std::mt19937_64& random) { return {random(), static_cast<uint32_t>(random())}; }

TEST(Table, AgreesWithASetThroughGrowthAndErasure) {
  Arena arena(SIZE_MAX);
  Table table(arena);
  std::set<std::pair<uint64_t, uint32_t>> expected;
  std::mt19937_64 random(1);
  for (int round = 0; round < 200'000; ++round) {
    // Few values, so that they repeat, share either half, and include zero and the last bucket.
    const uint64_t high = random() % 3000 * (UINT64_MAX / 2999);
    const auto low = static_cast<uint32_t>(random() % 4);
    if (random() % 3 == 0) {
      ASSERT_EQ(table.erase({high, low}), expected.erase({high, low}) == 1);
    } else {
      ASSERT_EQ(table.insert({high, low}) == Insertion::kNew, expected.emplace(high, low).second);
    }
  }
  std::set<std::pair<uint64_t, uint32_t>> held;
  for (const Fingerprint entry : entries_of(table)) EXPECT_TRUE(held.emplace(entry.high, entry.low).second);
  EXPECT_EQ(held, expected);
  EXPECT_EQ(table.size(), expected.size());
}

TEST(Table, AFlippedEntryIsNoticedBeforeItIsRetired) {
  Arena arena(SIZE_MAX);
  VisitedSet visited(arena);
  const Fingerprint fingerprint{0x0123456789abcdef, 7};
  Table& table = visited.slice_for(0, fingerprint)->table;
  ASSERT_EQ(table.insert(fingerprint), Insertion::kNew);
  EXPECT_TRUE(table.is_intact());
  uint64_t* bucket = nullptr;  // The table's first member points to it.
  std::memcpy(static_cast<void*>(&bucket), static_cast<const void*>(&table), sizeof bucket);
  *std::find(bucket, bucket + kCacheLineBytes / 8 - 1, fingerprint.high) ^= 1;
  EXPECT_THROW(visited.retire(1), FailedCheck);
}

TEST(Table, FitsSixteenBytesAStateNearItsBudget) {
  constexpr size_t kBudgetBytes = 16 << 20;
  Arena arena(kBudgetBytes);
  Table table(arena);
  std::mt19937_64 random(2);
  size_t count = 0;
  while (table.insert(draw(random)) == Insertion::kNew) {
    if (++count > kBudgetBytes / 16 * 3 / 4) {
      ASSERT_LE(arena.used_bytes(), count * 16);
    }
  }
  EXPECT_GT(count, kBudgetBytes / 16);
  EXPECT_LE(arena.used_bytes(), kBudgetBytes);
  random.seed(2);
  for (size_t index = 0; index < count; ++index) ASSERT_TRUE(table.erase(draw(random)));
}

TEST(Table, IsTightFromTheStartIfItsArenaIsFrugal) {
  Arena arena(SIZE_MAX);
  arena.is_frugal = true;
  Table table(arena);
  std::mt19937_64 random(3);
  while (table.size() < 200'000) table.insert(draw(random));
  EXPECT_LE(table.bytes(), 17 * table.size());
}

TEST(Table, ThreadsShareTheStoreOfSegments) {
  std::vector<std::jthread> threads;
  threads.reserve(4);
  for (int seed = 0; seed < 4; ++seed) {
    threads.emplace_back([seed] {
      for (int job = 0; job < 4; ++job) {
        Arena arena(SIZE_MAX);
        Table table(arena);
        std::mt19937_64 random(seed);
        for (int count = 0; count < 30'000; ++count) ASSERT_EQ(table.insert(draw(random)), Insertion::kNew);
        Tally audit;
        for (const Fingerprint entry : entries_of(table)) audit += entry.tally(1);
        EXPECT_EQ(audit, table.tally(1));
      }
    });
  }
}

// States go to disk only between two batches.
TEST(Tables, OfOneSizeLeaveTimeToMakeRoom) {
  for (size_t budget = 12 << 20; budget < 20 << 20; budget += 1 << 20) {
    Arena arena(budget);
    arena.can_spill = true;
    std::deque<Table> tables;
    while (tables.size() < 16) tables.emplace_back(arena);
    std::mt19937_64 random(budget);
    size_t count = 0;
    const auto fill_to = [&](double fill) {
      while (arena.fill() < fill) tables[count++ % tables.size()].insert({random(), 1});
      return count;
    };
    const size_t when_crowded = fill_to(1);
    EXPECT_GT(fill_to(1.15), when_crowded + when_crowded / 20) << budget;
  }
}

}  // namespace
}  // namespace ringcheck::shard
