#include <gmock/gmock.h>

#include "cells/common/books.h"

namespace ringcheck::cells {
namespace {

constexpr Tally kFirst{1, 100};
constexpr Tally kSecond{1, 20'000};
constexpr Tally kThird{1, 3'000'000};

Sums low(const Tally& tally) { return {{tally}}; }

// Each state leads to the next. Member 1 expanded the first and gave its cell to 2. It sent the second to 3,
// which was lost after it had given 2 the third as done.
struct Story {
  Books one{.initial = low(kFirst),
            .made = low(kSecond + kThird),
            .refiled = low(kSecond),
            .probed = low(kFirst + kSecond),
            .inserted = low(kFirst + kSecond),
            .expanded = low(kFirst + kSecond),
            .pieces = {{{}, kFirst}}};
  Books two{.probed = low(kThird), .expanded_again = low(kThird)};
  uint64_t second_territory = 7;
  std::vector<MemberId> present{1, 2};

  Story() {
    one.accounts[3].out.successors = low(kSecond);
    one.accounts[2].out = two.accounts[1].in = {low(kThird), low(kFirst), low(kFirst)};
    two.accounts[3].in = {{}, low(kThird), low(kThird)};
  }

  Statement audited(uint32_t line = kMostBands) const {
    std::vector statements{one.close(1, present, line, kSecond),
                           two.close(2, present, line, kFirst + kThird)};
    statements[0].territory = 5;
    statements[1].territory = second_territory;
    return audit(statements, kFirst, 12);
  }
};

void expect_flaw(const char* words, const auto& change) {
  Story story;
  change(story);
  EXPECT_THAT(story.audited().flaw, testing::HasSubstr(words));
}

TEST(CellAudit, BooksThatAddUpGiveTheStates) {
  EXPECT_EQ(Story().audited().flaw, "");
  EXPECT_EQ(Story().audited().tables, kFirst + kSecond + kThird);
}

// Each change breaks one rule, and keeps all the others.
TEST(CellAudit, EachRuleIsNeeded) {
  expect_flaw("not filed or sent", [](Story& story) { story.two.made += low(kSecond); });
  expect_flaw("put there", [](Story& story) { story.two.inserted += low(kSecond); });
  expect_flaw("not expanded the", [](Story& story) { story.one.expanded = low(kFirst); });
  expect_flaw("not filed again", [](Story& story) {
    story.one.refiled = {};
    story.one.probed = low(kFirst);
  });
  expect_flaw("not expanded again", [](Story& story) { story.two.expanded_again = {}; });
  expect_flaw("that they got",
              [](Story& story) { story.two.probed = story.two.accounts[1].in.successors = {}; });
  expect_flaw("initial", [](Story& story) {
    story.one.made += std::exchange(story.one.initial, {});
    story.one.pieces.clear();
  });
  expect_flaw("fit together", [](Story& story) { ++story.second_territory; });
}

TEST(CellAudit, AStateThatComesBackDoesNotHideOneThatIsOnItsWay) {
  expect_flaw("that they got", [](Story& story) {
    story.two.probed = story.two.accounts[1].in.successors = {};
    story.one.accounts[2].in.successors = low(kThird);
    story.one.probed += low(kThird);
  });
}

TEST(CellAudit, AMemberThatIsTakenToBePresentMustHaveAnswered) {
  expect_flaw("not filed again", [](Story& story) { story.present = {1, 2, 3}; });
}

TEST(CellAudit, WhatIsOpenAboveALineDoesNotMatterBelowIt) {
  Story story;
  story.one.made.of_band[1] = story.one.accounts[2].out.successors.of_band[1] = kFirst;
  EXPECT_EQ(story.audited(1).flaw, "");
  EXPECT_NE(story.audited(2).flaw, "");
}

}  // namespace
}  // namespace ringcheck::cells
