// A proof by cells while its group changes and its network fails.
#include <fmt/format.h>

#include "cells/storms.h"

namespace ringcheck {
namespace {

TEST(CellFaults, ALossCostsLittleMoreThanThatMembersShare) {
  const SearchOutcome by_levels = on_one_thread(long_lanes());
  TestGroup group(lanes_model(long_lanes()), cells_config());
  begin_with(group, 8);
  run_to_states(group, 10'000);
  group.kill(any_follower(group));
  group.assign();
  uint64_t least = UINT64_MAX;
  group.run_until([&] { return least = std::min(least, group.leader().status().states), false; });
  EXPECT_GT(least, 6'000);
  expect_same_proof(group.finish(), by_levels);
  EXPECT_EQ(group.finish().recoveries, 1);
}

TEST(CellFaults, ANewLeaderGoesOnWhetherOrNotTheOldOneIsLost) {
  for (const bool is_lost : {false, true}) {
    TestGroup group(lanes_model(long_lanes()), cells_config());
    begin_with(group, 8);
    run_to_states(group, 10'000);
    const MemberId old = std::exchange(group.assignment.leader, any_follower(group));
    if (is_lost) group.kill(old);
    group.assign();
    group.run_for(5'000);
    EXPECT_GT(group.leader().status().states, 6'000);
    expect_same_proof(group.finish(), on_one_thread(long_lanes()));
  }
}

TEST(CellFaults, OnlyALeaderThatIsLostCountsAsARecovery) {
  for (const bool is_lost : {false, true}) {
    TestGroup group(lanes_model(long_lanes()), cells_config());
    begin_with(group, 4);
    run_to_states(group, 5'000);
    const MemberId old = std::exchange(group.assignment.leader, any_follower(group));
    if (is_lost) group.kill(old);
    group.assign();
    group.run_until([&] {
      const MemberStatus status = group.leader().status();
      EXPECT_TRUE(status.term < 2 || status.phase != MemberPhase::kSearching || status.states > 2'000);
      return false;
    });
    EXPECT_EQ(group.finish().recoveries, is_lost ? 1 : 0);
  }
}

// The first member gives cells to the others, which then have states that it alone had counted.
TEST(CellFaults, TheCountComesBackAfterALoss) {
  TestGroup group(lanes_model(long_lanes()), cells_config());
  group.config.final_progress = 0;
  group.config.tuning.cell_states = 2'000;
  begin_with(group, 1);
  run_to_states(group, 4'000);
  const MemberId first = group.assignment.leader;
  begin_with(group, 2);
  run_to_states(group, 9'000);
  group.kill(first);
  group.assign();
  uint64_t states = 0;
  group.run_until([&] { return states = group.leader().status().states, false; });
  EXPECT_EQ(states, group.finish().states);
}

// The second leader is named while the first still leads, and the third before the second has taken stock.
TEST(CellFaults, NothingIsLostIfAllLeaveOneByOneAsOthersCome) {
  for (uint64_t gap_us = 0; gap_us < 8'000 && !HasFailure(); gap_us += 1'000) {
    SCOPED_TRACE(gap_us);
    TestGroup group(lanes_model(long_lanes()), cells_config());
    group.config.tuning.checkpoint_us_per_byte = 0;
    group.config.tuning.checkpoint_us = 100;
    group.config.tuning.most_lost_us = SearchTuning().most_lost_us;
    group.max_delay_us = 2'000;
    begin_with(group, 4);
    run_to_states(group, 8'000);
    Assignment& assignment = group.assignment;
    assignment.leaving = {assignment.leader};
    std::erase(assignment.members, assignment.leader);
    group.assign();
    group.run_for(gap_us);
    std::ranges::copy(std::exchange(assignment.members, {}), std::back_inserter(assignment.leaving));
    begin_with(group, 4);
    ASSERT_TRUE(group.run_until([&] { return group.leader().status().released.size() == 4; }));
    EXPECT_GE(group.leader().status().states, 8'000);
    expect_same_proof(group.finish(), on_one_thread(long_lanes()));
  }
}

TEST(CellFaults, OnlyAStragglerIsNamedAsSlow) {
  TestGroup group(lanes_model(long_lanes()), cells_config());
  group.config.tuning.suspect_after_us = 20'000;
  begin_with(group, 5);
  const MemberId straggler = any_follower(group);
  group.slow_down(straggler, 20);
  std::set<MemberId> named;
  group.run_until([&] {
    for (const MemberId member : group.leader().status().slow) named.insert(member);
    return false;
  });
  EXPECT_EQ(named, std::set{straggler});
}

TEST(CellFaults, AMemberBehindASlowLinkIsNamedAsSlowAndAPausedOneIsNot) {
  for (const bool is_paused : {false, true}) {
    const LanesOptions lanes{.lanes = 5, .length = 9, .back_edges = true, .padding_words = 4};
    TestGroup group(lanes_model(lanes), cells_config(lanes));
    group.config.tuning.suspect_after_us = 20'000;
    begin_with(group, 6);
    run_to_states(group, 5'000);
    const MemberId member = any_follower(group);
    is_paused ? group.pause(member, 50'000) : group.throttle(member, 4);
    std::set<MemberId> named;
    group.run_until([&] {
      for (const MemberId slow : group.leader().status().slow) named.insert(slow);
      return !named.empty();
    });
    EXPECT_EQ(named, is_paused ? std::set<MemberId>() : std::set{member});
  }
}

TEST(CellFaults, NewcomersGetWorkAndNobodyStartsAgain) {
  TestGroup group(lanes_model(long_lanes()), cells_config());
  begin_with(group, 3);
  run_to_states(group, 3'000);
  group.add_members(2);
  group.assign();
  EXPECT_TRUE(group.run_until([&] { return group.leader().status().states < 3'000; }));
  ASSERT_TRUE(group.leader().outcome());
  expect_same_proof(group.finish(), on_one_thread(long_lanes()));
  for (const MemberId member : group.assignment.members)
    EXPECT_GT(searching_us(group.member(member)), searching_us(group.leader()) / 10);
}

TEST(CellFaults, NobodyWaitsForAMemberThatHasNeverAnswered) {
  TestGroup group(lanes_model(long_lanes()), cells_config());
  begin_with(group, 4);
  group.pause(any_follower(group), 3'600'000'000);
  expect_same_proof(group.finish(), on_one_thread(long_lanes()));
}

TEST(CellFaults, ASilentMemberIsSuspectedAndNeverGivesSafe) {
  TestGroup group(lanes_model(long_lanes()), cells_config());
  begin_with(group, 4);
  run_to_states(group, 5'000);
  const MemberId silent = any_follower(group);
  group.kill(silent);
  group.run_for(2'000'000);
  EXPECT_FALSE(group.leader().outcome());
  EXPECT_EQ(group.leader().status().suspects, std::vector{silent});
  group.assign();
  expect_same_proof(group.finish(), on_one_thread(long_lanes()));
}

TEST(CellFaults, TheLogSaysWhomALargeGroupWaitsFor) {
  TestGroup group(lanes_model(long_lanes()), cells_config());
  begin_with(group, 16);
  run_to_states(group, 5'000);
  const MemberId silent = any_follower(group);
  group.pause(silent, 1'000'000);
  group.run_for(500'000);
  group.leader().take_note();
  std::string note;
  group.run_until([&] { return !(note = group.leader().take_note()).empty(); });
  EXPECT_NE(note.find(fmt::format("the most silent is {:04x}", silent & UINT16_MAX)), note.npos) << note;
}

// In a tree each state is made once, so one that is dropped is missed.
std::vector<LanesOptions> stormy_lanes() {
  return {safe_lanes(), {.lanes = 4, .length = 8, .progress_lanes = 1, .is_tree = true}};
}

// The first three meet a loss while a gift is on its way, as some planted bugs need. In the fourth, a new
// leader has nobody to fence off. In the fifth, a newcomer that only the old leader knew of answers late.
// In the sixth, a member saves late at a cut that is then restored. In the last, an old leader with no cells
// sends the initial state after the takeover.
std::vector<uint64_t> storm_seeds() {
  std::vector<uint64_t> seeds{296, 677, 1058, 1223, 3477, kSavingSeeds + 120, kSavingSeeds + 699};
  for (uint64_t seed = 1; seed <= chaos_seeds(60); ++seed)
    seeds.insert(seeds.end(), {seed, kSavingSeeds + seed});
  return seeds;
}

TEST(CellStorms, NoCheckFailsAndTheAnswerIsThatOfLevels) {
  for (const LanesOptions& lanes : stormy_lanes()) {
    const SearchOutcome by_levels = on_one_thread(lanes);
    for (const uint64_t seed : storm_seeds()) {
      if (HasFailure()) return;
      SCOPED_TRACE(seed);
      const Ending ending = prove_in_a_storm(lanes, cells_config(lanes), seed);
      expect_same_proof(ending.outcome, by_levels);
      EXPECT_EQ(ending.failed_checks, 0);
    }
  }
}

// This one must still pass when a rule of termination or recovery is removed: see tests/mutants.
TEST(CellStorms, NoSafeIsWrong) {
  for (const LanesOptions& lanes : stormy_lanes()) {
    const SearchOutcome by_levels = on_one_thread(lanes);
    for (const uint64_t seed : storm_seeds()) {
      SCOPED_TRACE(seed);
      expect_no_wrong_safe(prove_in_a_storm(lanes, cells_config(lanes), seed).outcome, by_levels);
    }
  }
}

}  // namespace
}  // namespace ringcheck
