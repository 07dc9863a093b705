#include "search/common/ledger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <malloc.h>

#include "search/rounds/round_report.h"

namespace ringcheck {
namespace {

// Of a search that ran to its end, with a doubt in row 2 if `undecided`.
search::Knowledge knowledge_of(const std::vector<uint64_t>& widths, bool undecided = false) {
  search::Knowledge knowledge{search::Ledger(1)};
  for (uint32_t level = 0; level < widths.size(); ++level) {
    knowledge.ledger.record(level,
                            {.states = {widths[level], widths[level]}, .undecided = undecided && level == 2});
  }
  return knowledge;
}

TEST(Ledger, MembersThatDifferInADoubtRefuseEachOthersRows) {
  for (const bool undecided : {false, true}) {
    search::Knowledge behind = knowledge_of({1, 2, 3}, undecided);
    EXPECT_FALSE(behind.learn(knowledge_of({1, 2, 3, 4, 0}, !undecided).news_from(3), 1));
  }
}

TEST(Ledger, ADoubtTravelsWithItsRowAndOutlastsARewind) {
  search::Knowledge newcomer = knowledge_of({});
  ASSERT_TRUE(newcomer.learn(knowledge_of({1, 2, 3, 0}, true).news_from(0), 1));
  EXPECT_FALSE(newcomer.ledger.record(2, {.states = {3, 3}}));
  EXPECT_EQ(newcomer.outcome_of({3}).verdict, Verdict::kIncomplete);
  EXPECT_EQ(newcomer.outcome_of({3}).cause, Cause::kMaybeStuck);
  EXPECT_EQ(newcomer.outcome_of({3, "a limit", {}, Cause::kStateLimit}).cause, Cause::kStateLimit);
}

TEST(Ledger, OnlyLevelsFromOneInitialStateToAnEmptyOneAreSafe) {
  EXPECT_EQ(knowledge_of({1, 0}).outcome_of({1}).verdict, Verdict::kSafe);
  for (const std::vector<uint64_t>& widths :
       std::vector<std::vector<uint64_t>>{{0}, {0, 0}, {2, 3, 0}, {1, 0, 3, 0}, {1, 2, 3}}) {
    const SearchOutcome outcome = knowledge_of(widths).outcome_of({static_cast<uint32_t>(widths.size() - 1)});
    EXPECT_EQ(outcome.verdict, Verdict::kIncomplete);
    EXPECT_THAT(outcome.reason, testing::HasSubstr("failed its own checks"));
    EXPECT_EQ(outcome.cause, Cause::kUnsound);
  }
}

TEST(Ledger, PackedRowsAreThoseThatWereRecorded) {
  constexpr uint32_t kLevels = 10'000;
  const auto row_of = [](uint64_t level) {
    return search::Row{
        {level * level + 1, level * 0x9e3779b97f4a7c15}, level / 3 % 1000, level % 7 == 0, 5 * level};
  };
  search::Ledger ledger(1);
  search::Ledger copy(1);
  for (uint32_t level = 0; level < kLevels; ++level) {
    ASSERT_TRUE(ledger.record(level, row_of(level)));
  }
  Tally before;
  for (uint32_t level = 0; level < kLevels; before += row_of(level++).states) {
    search::Row expected = row_of(level);
    expected.chain = ledger[level].chain;
    ASSERT_EQ(search::encode(ledger[level]), search::encode(expected)) << level;
    ASSERT_EQ(ledger.states_before(level), before) << level;
  }
  for (uint32_t level = 0; level < kLevels; level += 101) {
    ASSERT_TRUE(copy.extend(level, ledger.rows_from(level, 150))) << level;
  }
  EXPECT_EQ(search::encode(copy.rows_from(0)), search::encode(ledger.rows_from(0)));
  EXPECT_EQ(copy.states_before(kLevels), before);
  EXPECT_FALSE(copy.record(70, row_of(71)));
  EXPECT_FALSE(copy.extend(71, ledger.rows_from(70, 1)));
  EXPECT_FALSE(search::Ledger(2).extend(0, ledger.rows_from(0, 1)));
}

TEST(Ledger, ANarrowLevelTakesFewBytes) {
  constexpr uint32_t kLevels = 200'000;
  const auto bytes_in_use = [] { return mallinfo2().uordblks + mallinfo2().hblkhd; };
  const size_t before = bytes_in_use();
  search::Ledger ledger(1);
  for (uint32_t level = 0; level < kLevels; ++level) {
    ledger.record(level, {{3, level * 0x9e3779b97f4a7c15}, level / 3, false, 5});
  }
  EXPECT_LE(bytes_in_use(), before + size_t{16} * kLevels);
}

TEST(Roll, AReportThatIsMissingOrCountedTwiceShows) {
  const auto merged = [](const std::vector<uint32_t>& members) {
    search::RoundReport all;
    for (const uint32_t member : members) {
      all.merge({.members = search::mark_of(member)});
    }
    return all.members;
  };
  EXPECT_EQ(merged({2, 0, 3, 1}), search::marks_below(4));
  EXPECT_NE(merged({0, 1, 2}), search::marks_below(4));
  EXPECT_NE(merged({0, 0, 3, 3}), search::marks_below(4));
}

}  // namespace
}  // namespace ringcheck
