// No step of a member grows with the search: not in time, and not in memory.
#include <gtest/gtest.h>

#include "search/answers.h"
#include "search/test_group.h"

namespace ringcheck {
namespace {

TEST(LongSteps, ALevelThatHasOverflowedIsTakenBackALittleAtATime) {
  const LanesOptions lanes{.lanes = 6, .length = 9, .back_edges = true};
  TestGroup group(lanes_model(lanes), calm_config());
  group.scratch = std::make_unique<MemoryScratch>();
  group.config.memory_bytes = 640 << 10;
  group.add_members(2);
  group.assign();
  ASSERT_TRUE(group.run_to_level(21));
  const uint64_t began_us = group.now_us;
  ASSERT_TRUE(group.run_to_level(22));
  group.run_for((group.now_us - began_us) * 3 / 4);
  group.kill(group.assignment.members[group.assignment.members[0] == group.assignment.leader ? 1 : 0]);
  group.add_members(1);
  group.assign();
  const uint64_t usual_reads = std::exchange(group.most_reads_in_a_step, 0);
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().level < 21; }));
  EXPECT_LE(group.most_reads_in_a_step, usual_reads);
  EXPECT_EQ(group.finish().states, lanes_state_count(lanes));
}

class DeepLedger : public testing::Test {
 protected:
  DeepLedger() {
    group.config.memory_bytes = 8 << 20;
    group.config.tuning.partitions = 32;
    group.add_members(1);
    group.assign();
    group.run_to_level(kLevels);
    group.add_members(8);
    group.most_bytes_in_a_step = 0;
  }
  void expect_right_answer_in_small_steps() {
    group.assign();
    ASSERT_TRUE(group.run_until([&] { return group.leader().status().term == group.assignment.term; }));
    EXPECT_LT(group.most_bytes_in_a_step, 200'000);
    expect_same_answer(group.finish(), on_one_thread(lanes));
  }

  static constexpr uint32_t kLevels = 12'000;
  const LanesOptions lanes{.lanes = 1, .length = kLevels + 100, .progress_lanes = 1};
  TestGroup group{lanes_model(lanes), calm_config()};
};

TEST_F(DeepLedger, ReachesNewcomersInPieces) { expect_right_answer_in_small_steps(); }

TEST_F(DeepLedger, ReachesANewLeaderInPieces) {
  group.assignment.leader = group.assignment.members.back();
  expect_right_answer_in_small_steps();
}

}  // namespace
}  // namespace ringcheck
