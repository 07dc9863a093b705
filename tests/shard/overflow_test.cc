// A shard with far too little memory must find just what one with plenty does.
#include <gtest/gtest.h>

#include "shard/group.h"
#include "shard/store/page_file.h"
#include "support/lanes_model.h"
#include "support/memory_scratch.h"

namespace ringcheck::shard {
namespace {

// Its back edges lead to states of earlier levels, which are on disk by then.
const LanesOptions kOverflowLanes = {
    .lanes = 5, .length = 11, .progress_lanes = 1, .back_edges = true, .padding_words = 3};
constexpr size_t kSmallBudgetBytes = 900 << 10;

class Overflowing : public testing::Test {
 protected:
  ShardOptions tight(MemoryScratch& scratch) const {
    return {.memory_budget_bytes = kSmallBudgetBytes,
            .table_bytes = 32 << 10,
            .candidate_bytes = 16 << 10,
            .scratch = &scratch};
  }

  static std::vector<Tally> run(Group& group, size_t levels) {
    std::vector<Tally> found;
    while (found.size() < levels) found.push_back(group.close_level().found);
    return found;
  }

  void expect_right_ending(Group& group, size_t levels_done) {
    EXPECT_EQ(group.finish(), std::vector(levels_.begin() + levels_done, levels_.end()));
    EXPECT_EQ(group.audit(), roomy_.audit());
  }

  std::shared_ptr<const Model> model_ = lanes_model(kOverflowLanes);
  Group roomy_{model_, {}, 1};
  std::vector<Tally> levels_ = roomy_.finish();
  MemoryScratch scratch_;
};

TEST_F(Overflowing, FindsTheSameLevelsWithinItsBudget) {
  ASSERT_GT(roomy_.members[0]->memory_bytes(), 4 * kSmallBudgetBytes);
  for (const bool sweep : {false, true}) {
    Group group(model_, {3}, 1, tight(scratch_));
    for (const Tally& expected : levels_) {
      const LevelSummary level = group.close_level();
      ASSERT_EQ(level.found, expected);
      ASSERT_LE(group.members[0]->memory_bytes(), kSmallBudgetBytes);
      if (sweep) group.retire(level.min_progress);
    }
    EXPECT_EQ(group.audit(), roomy_.audit());
    EXPECT_TRUE(sweep || group.members[0]->disk_bytes() > kSmallBudgetBytes);
  }
  EXPECT_EQ(scratch_.quota.used_bytes(), 0);
}

TEST(WideStates, SpanBlocksInMemoryAndOnDisk) {
  for (const uint32_t padding : {511, 512, 4000, 32767}) {
    const LanesOptions lanes = {.lanes = 3, .length = 7, .padding_words = padding};
    MemoryScratch scratch;
    Group group(lanes_model(lanes), {3}, 2, {.memory_budget_bytes = 4 << 20, .scratch = &scratch});
    group.finish();
    EXPECT_EQ(group.audit().count, lanes_state_count(lanes));
    EXPECT_TRUE(padding < 32767 || scratch.written_bytes > 0);
  }
}

TEST_F(Overflowing, GoesOnWithLessThanAByteOfMemoryForEachState) {
  const LanesOptions lanes = {.lanes = 5, .length = 15, .back_edges = true};
  Group group(
      lanes_model(lanes), {}, 1,
      {.memory_budget_bytes = lanes_state_count(lanes) - 1, .table_bytes = 256 << 10, .scratch = &scratch_});
  group.finish();
  EXPECT_EQ(group.audit().count, lanes_state_count(lanes));
}

TEST_F(Overflowing, AnswersClaimsToStatesThatAreOnDisk) {
  Group group(model_, {4}, 2, tight(scratch_));
  group.close_level();
  group.claims = true;
  expect_right_ending(group, 1);
  EXPECT_GT(group.members[0]->disk_bytes(), kSmallBudgetBytes / 2);
}

TEST_F(Overflowing, SplitsLargeTablesWithNoDiskAtAll) {
  Group group(model_, {}, 1, {.table_bytes = 32 << 10});
  expect_right_ending(group, 0);
}

TEST_F(Overflowing, AbandonsALevelThatIsPartlyOnDisk) {
  Group group(model_, {}, 1, tight(scratch_));
  Tally total = group.close_level().found;
  for (size_t level = 1; level < levels_.size(); ++level) {
    group.expand();
    group.members[0]->abandon_level();
    ASSERT_EQ(group.audit(), total);
    ASSERT_EQ(group.close_level().found, levels_[level]);
    total += levels_[level];
  }
}

TEST_F(Overflowing, MovesAPartitionThatIsLargerThanMemory) {
  Group group(model_, {}, 2, tight(scratch_));
  run(group, 35);
  const std::vector<std::string> visited = visited_of(*group.members[0], 0);
  const std::vector<std::string> frontier = frontier_of(*group.members[0], 0);
  EXPECT_GT(visited.size(), 1);
  EXPECT_FALSE(group.members[0]->unsaved_states(0));
  group.owners[0] = 1;
  group.set_routes();
  for (const std::string& piece : visited) ASSERT_TRUE(group.members[1]->import_visited(0, piece));
  for (const std::string& piece : frontier) ASSERT_TRUE(group.members[1]->import_frontier(0, piece));
  expect_right_ending(group, 35);
}

TEST_F(Overflowing, RefusesStatesOnceTheDiskIsFullToo) {
  MemoryScratch small(300 << 10);
  Group group(model_, {}, 1, tight(small));
  Tally total;
  for (group.expand(); !group.members[0]->out_of_memory(); group.expand()) {
    const Tally found = group.close_level().found;
    ASSERT_GT(found.count, 0);
    total += found;
  }
  group.members[0]->abandon_level();
  EXPECT_EQ(group.audit(), total);
  EXPECT_GT(small.quota.used_bytes(), 250 << 10);
}

TEST_F(Overflowing, AsksAFullDiskOnlyOnceForEachSizeOfPageAtATime) {
  MemoryScratch full(0);
  ShardOptions options = tight(full);
  options.memory_budget_bytes = SIZE_MAX;
  Group group(model_, {.partitions = 8}, 1, options);
  run(group, 25);
  Shard& shard = *group.members[0];
  shard.set_memory_budget(shard.memory_bytes());
  EXPECT_FALSE(shard.make_room());
  EXPECT_GT(full.refusals, 0);
  EXPECT_LE(full.refusals, std::bit_width(kSegmentBytes / kLeastPageBytes));
}

TEST_F(Overflowing, BelievesNoDamagedPage) {
  Group(model_, {}, 1, tight(scratch_)).finish();
  for (uint64_t tenth = 0; tenth < 10; ++tenth) {
    MemoryScratch faulty;
    faulty.damaged_read = 1 + scratch_.reads * tenth * tenth / 100;
    EXPECT_THROW(Group(model_, {}, 1, tight(faulty)).finish(), ScratchError);
  }
}

}  // namespace
}  // namespace ringcheck::shard
