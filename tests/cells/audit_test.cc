#include <gtest/gtest.h>

#include "base/failed_check.h"
#include "cells/common/books.h"
#include "cells/tree/tree.h"

namespace ringcheck::cells {
namespace {

constexpr Tally kFirst{1, 100};
constexpr Tally kSecond{1, 20'000};
constexpr Tally kThird{1, 3'000'000};

// Each state leads to the next. Member 1 expanded the first and gave its cell to 2. It sent the second to 3,
// which was lost after it had given 2 the third as done.
struct Story {
  Books one{.initial = kFirst,
            .made = kSecond,
            .refiled = kSecond,
            .probed = kFirst + kSecond,
            .inserted = kFirst + kSecond,
            .expanded = kFirst + kSecond};
  Books two{.probed = kThird, .expanded_again = kThird};
  Tally first_tables = kSecond;
  Tally second_tables = kFirst + kThird;
  uint64_t second_territory = Tree::kWholeTerritory - 5;
  std::vector<MemberId> present{1, 2};

  Story() {
    one.made += kThird;
    one.accounts[3].out.successors = kSecond;
    one.accounts[2].out = two.accounts[1].in = {kThird, kFirst, kFirst};
    two.accounts[3].in = {{}, kThird, kThird};
  }

  Tally audited() const {
    std::vector statements{one.close(1, present, first_tables), two.close(2, present, second_tables)};
    statements[0].territory = 5;
    statements[1].territory = second_territory;
    return audit(statements, kFirst).tables;
  }
};

void expect_refused(const auto& change) {
  Story story;
  change(story);
  EXPECT_THROW(story.audited(), FailedCheck);
}

TEST(CellAudit, BooksThatAddUpGiveTheStates) { EXPECT_EQ(Story().audited(), kFirst + kSecond + kThird); }

// Each change breaks one rule, and keeps all the others.
TEST(CellAudit, EachRuleIsNeeded) {
  expect_refused([](Story& story) { story.two.made += kSecond; });
  expect_refused([](Story& story) { story.two.inserted += kSecond; });
  expect_refused([](Story& story) { story.one.expanded -= kSecond; });
  expect_refused([](Story& story) {
    story.one.refiled = {};
    story.one.probed -= kSecond;
  });
  expect_refused([](Story& story) { story.two.expanded_again = {}; });
  expect_refused([](Story& story) { story.two.probed = story.two.accounts[1].in.successors = {}; });
  expect_refused([](Story& story) { story.one.made += std::exchange(story.one.initial, {}); });
  expect_refused([](Story& story) { ++story.second_territory; });
}

TEST(CellAudit, AStateThatComesBackDoesNotHideOneThatIsOnItsWay) {
  expect_refused([](Story& story) {
    story.two.accounts[1].in.successors = {};
    story.two.probed = {};
    story.one.accounts[2].in.successors = kThird;
    story.one.probed += kThird;
  });
}

TEST(CellAudit, AMemberThatIsTakenToBePresentMustHaveAnswered) {
  expect_refused([](Story& story) { story.present = {1, 2, 3}; });
}

}  // namespace
}  // namespace ringcheck::cells
