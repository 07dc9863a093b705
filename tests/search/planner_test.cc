#include "search/plan/planner.h"

#include <gtest/gtest.h>

namespace ringcheck::search {
namespace {

// Two searches of one level file its states under different partitions.
TEST(Planner, DoesNotMixTwoSearchesOfALevel) {
  Knowledge known{Ledger(1)};
  for (uint32_t level = 0; level < 10; ++level) {
    ASSERT_TRUE(known.ledger.record(level, {{1, level}, 0}));
  }
  const auto start = [&](uint64_t origin_in_memory) {
    const PartitionLayout layout{2};
    SurveyResult survey;
    survey.participants = {1, 2};
    survey.members = 2;
    survey.inventories = {
        {.layout = layout, .memory_level = 8, .memory_origin = origin_in_memory, .in_memory = {0}},
        {.log_layout = layout, .checkpoints = {{4, 77, {0, 1}}, {8, 77, {1}}}}};
    const EpochPlan plan = make_plan({}, known, survey, false);
    return Edition{plan.level, plan.origin};
  };
  EXPECT_EQ(start(77), (Edition{8, 77}));
  EXPECT_EQ(start(78), (Edition{4, 77}));
}

TEST(Planner, MovesNothingForSpeedInAGroupThatIsHarriedOrIsBeingSetAside) {
  const auto slower_share = [](bool harried, bool suspend) {
    SurveyResult survey{
        .participants = {1, 2}, .members = 2, .partitions = 12, .suspend = suspend, .harried = harried};
    survey.inventories.assign(2, {.layout = PartitionLayout{12}});
    for (uint32_t partition = 0; partition < 12; ++partition)
      survey.inventories[partition % 2].loads.push_back({partition});
    survey.inventories[0].work_per_second = 100;
    survey.inventories[1].work_per_second = 200;
    return std::ranges::count(make_plan({}, Knowledge{Ledger(1)}, survey, false).owners, 0);
  };
  EXPECT_EQ(slower_share(false, false), 4);
  EXPECT_EQ(slower_share(true, false), 6);
  EXPECT_EQ(slower_share(false, true), 6);
}

}  // namespace
}  // namespace ringcheck::search
