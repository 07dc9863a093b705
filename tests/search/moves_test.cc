// Changes to a healthy group: none may rewind the search.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "search/answers.h"
#include "search/test_group.h"

namespace ringcheck {
namespace {

using testing::ElementsAre;

class Moves : public testing::Test {
 protected:
  void start(size_t members, uint32_t level) {
    group.max_delay_us = 1'000;
    group.config.tuning.partitions = 32;
    group.add_members(members);
    group.assign();
    ASSERT_TRUE(group.run_to_level(level));
  }

  void expect_to_finish_without_rewinding() {
    uint32_t reached = 0;
    ASSERT_TRUE(group.run_until([&] {
      const MemberStatus status = group.leader().status();
      EXPECT_GE(status.level, reached);
      reached = status.level;
      return HasFailure();
    }));
    const SearchOutcome outcome = group.finish();
    expect_same_answer(outcome, on_one_thread(deep_lanes()));
    EXPECT_EQ(outcome.recoveries, 0);
  }

  TestGroup group{lanes_model(deep_lanes()), small_config()};
};

TEST_F(Moves, GrowingTwiceInQuickSuccession) {
  start(2, 20);
  for (int times = 0; times < 4; ++times) {
    group.add_members(1);
    group.assign();
    group.run_for(3'000);
  }
  expect_to_finish_without_rewinding();
  EXPECT_EQ(group.finish().workers, 6);
}

TEST_F(Moves, ANewLeaderInTheMiddleOfAMoveIsNoRecovery) {
  start(3, 20);
  for (size_t times = 1; times <= 6; ++times) {
    group.add_members(1);
    group.assign();
    ASSERT_TRUE(group.run_until([&] { return !group.leader().take_note().empty(); }));
    group.run_for(2'000);
    group.assignment.leader = group.assignment.members[times % 3];
    group.assign();
    ASSERT_TRUE(group.run_until([&] { return group.leader().status().term == group.assignment.term; }));
    group.leader().take_note();
  }
  EXPECT_EQ(group.finish().recoveries, 0);
}

TEST(LastTry, AGroupThatHasOutgrownItsPartitionsStartsAgainWithMore) {
  TestGroup group(lanes_model(overflowing_lanes()), small_config());
  group.config.tuning.partitions = 8;
  group.config.memory_bytes = 128 << 10;
  group.add_members(1);
  group.assign();
  ASSERT_TRUE(group.run_to_level(2));
  group.add_members(15);
  group.assign();
  const auto lacks_room = [&] { return group.leader().status().phase == MemberPhase::kNeedsRoom; };
  ASSERT_TRUE(group.run_until(lacks_room) && lacks_room());
  group.assignment.last_try = true;
  group.assign();
  std::string notes;
  group.run_until(
      [&] { return (notes += group.leader().take_note()).find("of 128 partitions") != notes.npos; });
  EXPECT_THAT(notes, testing::HasSubstr("of 128 partitions"));
}

TEST(LastTry, AGroupWhosePartitionsTakeItsRoomStartsAgainWithFewer) {
  TestGroup group(lanes_model({.lanes = 4, .length = 6}), small_config());
  group.config.tuning.partitions = 512;
  group.config.memory_bytes = 48 << 10;
  group.add_members(2);
  group.assignment.last_try = true;
  group.assign();
  const auto lacks_room = [&] { return group.leader().status().phase == MemberPhase::kNeedsRoom; };
  group.run_until(lacks_room);
  ASSERT_FALSE(lacks_room());
  EXPECT_EQ(group.finish().verdict, Verdict::kSafe);
}

TEST_F(Moves, OneThatIsRedirectedToANewLeaderIsNoRecovery) {
  start(1, 20);
  for (int moves = 0; moves < 2; ++moves) {
    group.assignment.leaving.push_back(group.assignment.members.at(0));
    group.assignment.members.clear();
    group.add_members(1);
    group.assignment.leader = group.assignment.members.at(0);
    group.assign();
    group.run_until([&] { return !group.leader().take_note().empty(); });
    group.run_for(1'000);
  }
  EXPECT_EQ(group.finish().recoveries, 0);
}

TEST_F(Moves, TheLeaderTellsOfEachEpoch) {
  const auto next_note = [&] {
    std::string note;
    group.run_until([&] { return !(note = group.leader().take_note()).empty(); });
    return note;
  };
  group.config = calm_config();
  group.config.tuning.balance_gap_us = 1'000'000'000;
  start(2, 20);
  EXPECT_EQ(next_note(),
            "begins an epoch on 2 member(s) from level 0 (last closed: none), moving 0 of 32 partitions: the "
            "job starts");
  group.add_members(1);
  group.assign();
  const std::string grown = next_note();
  EXPECT_THAT(grown, testing::StartsWith(
                         fmt::format("begins an epoch on 3 member(s) from level {0} (last closed: {0})",
                                     group.leader().status().closed_levels - 1)));
  EXPECT_THAT(grown, testing::EndsWith("its group has changed"));
  ASSERT_TRUE(group.run_to_level(30));
  group.kill(group.assignment.members.back());
  group.assign();
  EXPECT_THAT(next_note(), testing::EndsWith("a member was lost"));
}

TEST_F(Moves, ASmallJobGrowsWithoutBeginningAgain) {
  group.config.tuning.large_states = 1'000'000;
  start(1, 25);
  EXPECT_FALSE(group.leader().status().large);
  group.add_members(3);
  group.assign();
  expect_to_finish_without_rewinding();
}

TEST_F(Moves, AJobOfCostlyStatesIsLargeEarly) {
  group.config.tuning.large_states = 1'000'000;
  group.config.tuning.large_us = 10'000;
  start(1, 25);
  EXPECT_TRUE(group.leader().status().large);
}

TEST_F(Moves, TheLeaderIsDrainedAndReplacedByANewcomer) {
  start(3, 20);
  const MemberId old_leader = group.assignment.leader;
  group.unlist(old_leader);
  group.assignment.leaving = {old_leader};
  group.add_members(1);
  group.assignment.leader = group.assignment.members.back();
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return !group.leader().status().released.empty(); }));
  EXPECT_THAT(group.leader().status().released, ElementsAre(old_leader));
  EXPECT_LT(group.leader().status().level, 30);
  EXPECT_EQ(group.member(old_leader).status().memory_bytes, 0);
  group.kill(old_leader);
  group.assign();
  expect_to_finish_without_rewinding();
  EXPECT_EQ(group.leader().status().term, group.assignment.term);
}

TEST_F(Moves, ANewLeaderInTheMiddleOfAMoveLosesNoPartition) {
  for (uint64_t delay_us = 0; delay_us < 15'000; delay_us += 500) {
    SCOPED_TRACE(delay_us);
    TestGroup calm(lanes_model(deep_lanes()), calm_config());
    calm.max_delay_us = 1'000;
    calm.add_members(2);
    calm.assign();
    ASSERT_TRUE(calm.run_to_level(30));
    calm.add_members(2);
    calm.assign();
    calm.run_for(delay_us);
    calm.assignment.leader = calm.assignment.members.back();
    calm.assign();
    ASSERT_TRUE(calm.run_until([&] { return calm.leader().status().term == calm.assignment.term; }));
    EXPECT_GE(calm.leader().status().level, 30);
  }
}

TEST_F(Moves, AGroupThatGrowsTwentyfoldGoesOnFromWhereItWas) {
  start(2, 20);
  group.add_members(38);
  group.assign();
  expect_to_finish_without_rewinding();
}

uint64_t time_with_slow_member(uint64_t balance_gap_us, std::vector<MemberId>& reported) {
  MemberConfig config = small_config();
  config.tuning.balance_gap_us = balance_gap_us;
  config.tuning.partitions = 64;
  config.tuning.slice_states = 4;
  TestGroup group(lanes_model({.lanes = 3, .length = 40, .is_tree = true}), config);
  group.add_members(4);
  group.assign();
  group.slow_down(group.assignment.members[2], 10);
  EXPECT_EQ(group.finish().states, 64'000);
  reported = group.leader().status().slow;
  std::ranges::replace(reported, group.assignment.members[2], 2);
  return group.now_us;
}

TEST(Balance, ASlowMemberDoesNotSetThePace) {
  std::vector<MemberId> slow;
  const uint64_t unbalanced_us = time_with_slow_member(1'000'000'000, slow);
  EXPECT_LT(time_with_slow_member(500'000, slow), unbalanced_us / 3);
  EXPECT_THAT(slow, ElementsAre(2));
}

uint64_t time_with_loans_after(uint64_t lend_after_us, uint32_t claim_states = 1'000'000) {
  const LanesOptions lanes{.lanes = 4, .length = 12, .violation_at = {{9, 10, 9, 10}}};
  MemberConfig config = calm_config();
  config.tuning.balance_gap_us = 1'000'000'000;
  config.tuning.lend_after_us = lend_after_us;
  config.tuning.claim_states = claim_states;
  config.tuning.slice_states = 2;
  TestGroup group(lanes_model(lanes), config);
  group.add_members(4);
  group.assign();
  group.slow_down(group.assignment.members[2], 10);
  group.run_until([&] { return group.leader().status().phase == MemberPhase::kTracing; });
  const uint64_t time_us = group.now_us;
  expect_same_answer(group.finish(), on_one_thread(lanes));
  return time_us;
}

TEST(Balance, OthersExpandTheStatesOfAMemberThatIsSlow) {
  EXPECT_LT(time_with_loans_after(1'000), time_with_loans_after(1'000'000'000) / 2);
}

TEST(Balance, LoansReachTheMiddleOfALongRowOfSlowMembers) {
  const auto time_with = [](uint64_t lend_after_us) {
    MemberConfig config = calm_config();
    config.tuning.balance_gap_us = 1'000'000'000;
    config.tuning.lend_after_us = lend_after_us;
    config.tuning.claim_states = 1'000'000;
    config.tuning.slice_states = 1;
    TestGroup group(lanes_model({.lanes = 7, .length = 4, .is_tree = true}), config);
    group.add_members(30);
    std::ranges::sort(group.assignment.members);
    group.assign();
    for (const MemberId member : std::span(group.assignment.members).first(12)) group.slow_down(member, 10);
    EXPECT_EQ(group.finish().states, 16'384);
    return group.now_us;
  };
  EXPECT_LT(time_with(1'000), time_with(1'000'000'000) / 2);
}

TEST(Balance, AMemberThatIsSlowKeepsFewOfItsSuccessors) {
  EXPECT_LT(time_with_loans_after(1'000'000'000, 1), time_with_loans_after(1'000'000'000) / 2);
}

TEST(Balance, ASlowNewcomerIsFoundOutBeforeItIsSentAShare) {
  MemberConfig config = calm_config();
  config.tuning.partitions = 64;
  config.tuning.checkpoint_us_per_byte = 10;
  TestGroup group(lanes_model({.lanes = 3, .length = 40, .progress_lanes = 0}), config);
  group.add_members(2);
  group.assign();
  ASSERT_TRUE(group.run_to_level(60));
  group.add_members(2);
  const MemberId fast = group.assignment.members[2];
  const MemberId slow = group.assignment.members[3];
  group.slow_down(slow, 10);
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().term == group.assignment.term; }));
  EXPECT_THAT(group.leader().status().slow, ElementsAre(slow));
  EXPECT_LT(group.member(slow).status().memory_bytes, group.member(fast).status().memory_bytes / 4);
  EXPECT_EQ(group.finish().states, 64'000);
}

TEST(Balance, AGroupThatWasSlowToLoadSearchesForLongerBeforeItMoves) {
  MemberConfig config = calm_config();
  config.tuning.slice_states = 4;
  TestGroup group(lanes_model({.lanes = 3, .length = 40, .is_tree = true}), config);
  group.add_members(4);
  group.assign();
  const auto planned = [&] { return !group.leader().take_note().empty(); };
  ASSERT_TRUE(group.run_until(planned));
  std::vector<MemberId> others = group.assignment.members;
  std::erase(others, group.assignment.leader);
  group.pause(others[0], 500'000);
  group.slow_down(others[1], 10);
  ASSERT_TRUE(group.run_until(planned));
  EXPECT_FALSE(group.leader().outcome());
  EXPECT_GT(group.now_us, 3 * 500'000);
}

TEST(Room, AFullGroupWaitsForMoreMembersAndRepeatsNoLevel) {
  MemberConfig config = small_config();
  config.memory_bytes = 3 << 20;
  config.tuning = {.large_states = 1'000, .partitions = 16};
  TestGroup group(lanes_model({.lanes = 4, .length = 30}), config);
  group.add_members(1);
  group.assign();
  while (group.run_until([&] { return group.leader().status().phase == MemberPhase::kNeedsRoom; }) &&
         !group.leader().outcome()) {
    const uint32_t needed = group.leader().status().needed_members;
    ASSERT_GT(needed, group.assignment.members.size());
    group.add_members(needed - group.assignment.members.size());
    group.assign();
    group.tick();
    group.run_until([&] { return group.leader().status().phase != MemberPhase::kForming; });
    EXPECT_GE(group.leader().status().level + 1, group.leader().status().closed_levels);
  }
  const SearchOutcome outcome = group.finish();
  EXPECT_EQ(outcome.verdict, Verdict::kSafe);
  EXPECT_EQ(outcome.states, 810'000);
  EXPECT_GT(outcome.workers, 2);
}

TEST(Room, TheStatusTellsOfAViolationBeforeItHasATrace) {
  TestGroup group(lanes_model(violating_lanes()), small_config());
  group.add_members(2);
  group.assign();
  ASSERT_TRUE(group.run_to_level(20));
  EXPECT_EQ(group.leader().status().finding, "");
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().phase == MemberPhase::kTracing; }));
  EXPECT_EQ(group.leader().status().finding, "a violation (invariant) had been found at depth 22");
}

TEST(LargeGroup, RoutesInTwoHopsWithFewMessagesALevel) {
  MemberConfig config = calm_config();
  config.tuning.probe_after_us = 100'000;
  TestGroup group(lanes_model(violating_lanes()), config);
  group.add_members(150);
  group.assign();
  ASSERT_TRUE(group.run_to_level(2));
  const uint64_t before = group.messages;
  ASSERT_TRUE(group.run_to_level(4));
  EXPECT_LT((group.messages - before) / 2 / 150, 30);
  expect_same_answer(group.finish(), on_one_thread(violating_lanes()));
}

uint64_t bytes_after_growth(uint32_t direct_states) {
  const LanesOptions lanes{.lanes = 4, .length = 12, .progress_lanes = 0, .padding_words = 8};
  MemberConfig config = calm_config();
  config.tuning.direct_members = 3;
  config.tuning.direct_states = direct_states;
  config.tuning.claim_states = 1'000'000;
  config.tuning.batch_bytes = 10'000;
  TestGroup group(lanes_model(lanes), config);
  group.add_members(3);
  group.assign();
  group.run_to_level(12);
  group.add_members(6);
  group.assign();
  group.run_to_level(16);
  group.sent_bytes = 0;
  group.run_to_level(28);
  const uint64_t bytes = group.sent_bytes;
  expect_same_answer(group.finish(), on_one_thread(lanes));
  return bytes;
}

TEST(LargeGroup, SavesTheSecondHopWhereLevelsAreWide) {
  EXPECT_LT(bytes_after_growth(1), bytes_after_growth(1'000'000) * 9 / 10);
}

uint64_t bytes_with_claims_from(uint32_t claim_states) {
  const LanesOptions lanes{.lanes = 5, .length = 8, .padding_words = 8};
  MemberConfig config = calm_config();
  config.tuning.claim_states = claim_states;
  config.tuning.batch_bytes = 10'000;
  TestGroup group(lanes_model(lanes), config);
  group.add_members(4);
  group.assign();
  expect_same_answer(group.finish(), on_one_thread(lanes));
  return group.sent_bytes;
}

TEST(WideLevels, SendClaimsInPlaceOfStates) {
  EXPECT_LT(bytes_with_claims_from(4), bytes_with_claims_from(1'000'000) * 2 / 3);
}

std::string trouble_of_small_member(uint64_t memory_bytes, uint32_t claim_states) {
  TestGroup group(lanes_model(safe_lanes()), small_config());
  group.config.tuning.claim_states = claim_states;
  group.add_members(2);
  group.config.memory_bytes = memory_bytes;
  group.add_members(1);
  group.assign();
  expect_same_answer(group.finish(), on_one_thread(safe_lanes()));
  return group.member(group.assignment.members.back()).status().last_trouble;
}

TEST(Room, OneFullMemberDoesNotStopAGroupThatHasRoom) {
  for (uint64_t memory_bytes = 6'000; memory_bytes <= 20'000; memory_bytes += 1'400) {
    SCOPED_TRACE(memory_bytes);
    EXPECT_EQ(trouble_of_small_member(memory_bytes, 1'000'000), "out of memory");
    // With claims, a member's part of a level varies, so the largest of these need not run out.
    EXPECT_THAT(trouble_of_small_member(memory_bytes, 1), testing::AnyOf("out of memory", ""));
  }
}

}  // namespace
}  // namespace ringcheck
