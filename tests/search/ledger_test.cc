#include "search/ledger.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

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

TEST(Ledger, MembersThatDifferInADoubtStillShareRows) {
  for (const bool undecided : {false, true}) {
    search::Knowledge behind = knowledge_of({1, 2, 3}, undecided);
    ASSERT_TRUE(behind.learn(knowledge_of({1, 2, 3, 4, 0}, !undecided).news_from(3), 1));
    EXPECT_EQ(behind.outcome_of({4}).verdict, undecided ? Verdict::kIncomplete : Verdict::kSafe);
  }
}

TEST(Ledger, ADoubtTravelsWithItsRowAndOutlastsARewind) {
  search::Knowledge newcomer = knowledge_of({});
  ASSERT_TRUE(newcomer.learn(knowledge_of({1, 2, 3, 0}, true).news_from(0), 1));
  ASSERT_TRUE(newcomer.ledger.record(2, {.states = {3, 3}}));
  EXPECT_EQ(newcomer.outcome_of({3}).verdict, Verdict::kIncomplete);
}

}  // namespace
}  // namespace ringcheck
