#include <gmock/gmock.h>

#include "compiler/compile.h"
#include "hunt/group/seeds.h"
#include "reference/variants.h"
#include "search/test_group.h"

namespace ringcheck {
namespace {

hunt::Tally tally_of(uint64_t seed, bool fails = false) {
  return {.first = seed, .end = seed + 1, .work = 10, .runs = 1, .fails = fails};
}

TEST(Seeds, AFailingSeedWaitsForLowerOnesAndNoHigherOneIsDealt) {
  hunt::Seeds seeds(100, 10);
  for (const MemberId member : {1, 2, 3}) EXPECT_EQ(seeds.deal(member), member - 1);
  EXPECT_EQ(seeds.deal(2), 1);
  seeds.take(tally_of(2, true));
  EXPECT_EQ(seeds.deal(3), 0);
  seeds.take(tally_of(1, true));
  EXPECT_EQ(seeds.lowest_failing(), 1);
  EXPECT_EQ(seeds.closed().end, 0);
  seeds.take(tally_of(0));
  EXPECT_EQ(seeds.closed().end, 1);
  EXPECT_EQ(seeds.deal(1), std::nullopt);
}

TEST(Seeds, ALostMembersSeedIsNextAndOneBeyondTheAllowanceDoesNotCount) {
  hunt::Seeds seeds(20, 1);
  for (const MemberId member : {1, 2, 3}) seeds.deal(member);
  seeds.keep_only({1, 3});
  seeds.take(tally_of(2, true));
  seeds.take(tally_of(0));
  EXPECT_EQ(seeds.deal(1), 1);
  seeds.take(tally_of(1));
  EXPECT_TRUE(seeds.has_ended());
  EXPECT_EQ(seeds.closed().runs, 2);
}

// Members come and go, the leader among them, on links that lose, repeat and damage messages.
SearchOutcome hunt_in_a_storm(const std::shared_ptr<const Model>& model, size_t members, uint64_t seed) {
  MemberConfig config = small_config();
  config.limits.work_of_runs = 60'000'000;
  TestGroup group(model, config, seed);
  group.add_members(members);
  group.assign();
  group.mishap_percent = 10;
  group.max_delay_us = 2'000;
  for (int strikes = 0; members > 1 && strikes < 3; ++strikes) {
    group.run_for(3'000);
    group.kill(strikes == 1 ? group.assignment.leader : group.any_member());
    group.add_members(1);
    group.assign();
    group.pause(group.any_member(), 5'000);
  }
  return group.finish();
}

TEST(RunsMember, TheOutcomeDependsOnNeitherTheGroupNorItsFaults) {
  for (const char* settles : {"0", "1"}) {
    const auto model = compile(
        program_in("bench/failover-ring.ring", {{"SETTLE", settles}, {"SLOTS", "8"}, {"MESSAGES", "31"}}));
    const SearchOutcome alone = hunt_in_a_storm(model, 1, 1);
    ASSERT_EQ(alone.cause, Cause::kStopPoint);
    ASSERT_EQ(alone.violation.has_value(), *settles == '0');
    EXPECT_TRUE(alone.violation || alone.runs > 30);
    for (uint64_t seed = 2; seed <= 5; ++seed) {
      const SearchOutcome together = hunt_in_a_storm(model, seed, seed);
      EXPECT_EQ(together.runs, alone.runs);
      EXPECT_EQ(together.coverage, alone.coverage);
      EXPECT_EQ(together.violation.value_or(FoundViolation()).path,
                alone.violation.value_or(FoundViolation()).path);
    }
  }
}

TEST(RunsMember, AFindIsToldAndKeptWhileItIsShrunk) {
  MemberConfig config = small_config();
  config.limits.work_of_runs = 60'000'000;
  TestGroup group(
      compile(program_in("bench/failover-ring.ring", {{"SETTLE", "0"}, {"SLOTS", "8"}, {"MESSAGES", "31"}})),
      config);
  group.add_members(1);
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return !group.leader().status().finding.empty(); }));
  ASSERT_FALSE(group.leader().outcome());
  const FoundViolation found = group.leader().partial_outcome("it was cancelled").violation.value();
  EXPECT_GE(found.path.size(), group.finish().violation.value().path.size());
}

TEST(RunsMember, CheapRunsEndAHuntByTheirNumber) {
  MemberConfig config = small_config();
  config.limits.work_of_runs = 400'000'000;
  TestGroup group(
      compile(two_hosts("", "", "process p on tx { var n: 0..99999999 = any(0, 9999999); x = n % 2; }")),
      config);
  group.add_members(1);
  group.assign();
  EXPECT_GT(group.finish().runs, 8 * 64);
  EXPECT_EQ(group.leader().status().closed_levels, 2);
}

TEST(RunsMember, AHuntKeepsItsSeedsWhenItMoves) {
  MemberConfig config = small_config();
  config.limits.work_of_runs = 60'000'000;
  TestGroup group(
      compile(program_in("bench/failover-ring.ring", {{"SETTLE", "1"}, {"SLOTS", "8"}, {"MESSAGES", "31"}})),
      config);
  group.add_members(1);
  group.assign();
  group.run_to_level(3);
  ASSERT_FALSE(group.leader().outcome());
  group.assignment.walk = group.leader().status().walk;
  group.assignment.leaving = std::exchange(group.assignment.members, {});
  group.add_members(1);
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return !group.leader().status().released.empty(); }));
  EXPECT_GE(group.leader().status().level, 3);
}

}  // namespace
}  // namespace ringcheck
