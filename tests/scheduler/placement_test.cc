#include <gmock/gmock.h>

#include "scheduler/model_fleet.h"
#include "scheduler/shares.h"

namespace ringcheck::fleet {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(Shares, UsersGetEqualPartsWhateverTheirNumberOfJobs) {
  const std::vector<Claim> claims = {{"ada", 1, 99}, {"ada", 1, 99}, {"ada", 1, 99}, {"bob", 1, 99}};
  EXPECT_THAT(divide(claims, 12), ElementsAre(2, 2, 2, 6));
}

TEST(Shares, NeedsComeFirstAndWhatOneCannotUseGoesToOthers) {
  const std::vector<Claim> claims = {{"ada", 7, 7}, {"bob", 1, 2}, {"cy", 1, 99}};
  EXPECT_THAT(divide(claims, 4), ElementsAre(7, 1, 1));
  EXPECT_THAT(divide(claims, 20), ElementsAre(7, 2, 11));
}

TEST(Shares, ForecastLooksOnlyAtJobsThatCameAsFar) {
  const Forecast forecast({{1, true}, {1, true}, {10, true}, {20, true}});
  EXPECT_EQ(forecast.peak_from(1), 8);
  EXPECT_EQ(forecast.peak_from(2), 15);
  EXPECT_EQ(forecast.peak_from(30), 30);
}

TEST(Shares, YoungJobsDoNotLowerTheForecast) {
  EXPECT_EQ(Forecast({{1, false}, {1, false}, {2, false}, {9, false}}).peak_from(1), 9);
}

TEST(Placement, ASmallJobRunsOnOneWorkerAndLeavesNoLogs) {
  ModelFleet fleet(8);
  const JobId job = fleet.submit({});
  ASSERT_TRUE(fleet.finish(1));
  fleet.run_for(0.2);
  EXPECT_EQ(fleet.searches[job].result, "safe");
  EXPECT_EQ(fleet.searches[job].peak_members, 1);
  for (const auto& node : fleet.nodes) EXPECT_TRUE(node.runs.empty() && node.logs.empty());
  fleet.scheduler->add(fleet.searches[job].spec);
  EXPECT_TRUE(fleet.scheduler->status().jobs.empty());
}

TEST(Placement, ALoneWideJobTakesAllWorkersInFewMoves) {
  ModelFleet fleet(32);
  const JobId job = fleet.submit({.states = 5e9, .live_share = 0.05});
  ASSERT_TRUE(fleet.finish(70));
  EXPECT_EQ(fleet.searches[job].peak_members, 32);
  EXPECT_LE(fleet.searches[job].moves, 5);
  EXPECT_EQ(fleet.searches[job].rewinds, 0);
}

TEST(Placement, SmallJobsDoNotWaitForLargeOnes) {
  for (const size_t workers : {1, 2, 4, 40}) {
    ModelFleet fleet(workers);
    for (size_t i = 0; i < 3 * workers; ++i) fleet.submit({.states = 3e9, .live_share = 0.02});
    fleet.run_for(1);
    for (int i = 0; i < 10; ++i) {
      const JobId job = fleet.submit({.states = 9e5});
      EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[job].result.has_value(); }, 3)) << workers;
    }
  }
}

TEST(Placement, ALateUserIsAdmittedBeforeAnotherUsersBacklog) {
  ModelFleet fleet(2);
  for (int i = 0; i < 20; ++i) fleet.submit({.states = 1e8, .user = "ada"});
  fleet.run_for(10);
  const JobId late = fleet.submit({.states = 1e8, .user = "bob"});
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[late].result.has_value(); }, 60));
}

TEST(Placement, ALongJobGivesWayToAnotherUserAndLosesNoWork) {
  ModelFleet fleet(2);
  for (int i = 0; i < 3; ++i) fleet.submit({.states = 2e9, .user = "ada", .live_share = 0.01});
  fleet.run_for(60);
  const JobId late = fleet.submit({.states = 2e7, .user = "bob"});
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[late].result.has_value(); }, 10));
  ASSERT_TRUE(fleet.finish(1000));
  for (const auto& [id, search] : fleet.searches) EXPECT_LT(search.searched, search.job.states + 1e7);
}

TEST(Placement, ASlowMemberIsReplacedWithoutARewind) {
  ModelFleet fleet(4);
  const JobId job = fleet.submit({.states = 3e8, .workers = 3});
  fleet.run_for(5);
  const size_t node = fleet.group_of(job).at(0);
  fleet.searches[job].status.slow = {fleet.nodes[node].runs[job].member};
  fleet.run_for(5);
  EXPECT_THAT(fleet.group_of(job), testing::AllOf(testing::SizeIs(3), testing::Not(testing::Contains(node))));
  EXPECT_EQ(fleet.searches[job].rewinds, 0);
}

TEST(Placement, AWideGroupShrinksForANewcomer) {
  ModelFleet fleet(16);
  const JobId first = fleet.submit({.states = 1e10, .user = "ada", .live_share = 0.02});
  fleet.run_for(10);
  ASSERT_EQ(fleet.group_of(first).size(), 16);
  const JobId second = fleet.submit({.states = 1e10, .user = "bob", .live_share = 0.02});
  fleet.run_for(20);
  EXPECT_GE(fleet.group_of(second).size(), 5);
  EXPECT_EQ(fleet.searches[first].rewinds, 0);
}

TEST(Placement, ALightUserGetsAFairShareButNoWastefulGroup) {
  for (const auto& [workers, share] : {std::pair{9, 3}, std::pair{42, 6}}) {
    ModelFleet fleet(workers);
    for (int i = 0; i < 6; ++i) fleet.submit({.states = 2e9, .user = "ada", .live_share = 0.01});
    const JobId light = fleet.submit({.states = 2e9, .user = "bob", .live_share = 0.01});
    fleet.run_for(30);
    EXPECT_NEAR(fleet.group_of(light).size(), share, 1) << workers;
  }
}

TEST(Placement, JobsThatCannotFitTogetherAllFinish) {
  ModelFleet fleet(8);
  for (int i = 0; i < 12; ++i) fleet.submit({.states = 1.2e9});
  ASSERT_TRUE(fleet.finish(900));
  for (const auto& [id, search] : fleet.searches) EXPECT_EQ(search.result, "safe");
}

TEST(Placement, AFixedSizeIsKeptOrElseAllWorkersAreUsed) {
  ModelFleet fleet(8);
  const JobId small = fleet.submit({.workers = 5});
  const JobId large = fleet.submit({.states = 5e8, .workers = 3});
  const JobId greedy = fleet.submit({.workers = 20});
  ASSERT_TRUE(fleet.finish(100));
  EXPECT_EQ(fleet.searches[small].peak_members, 5);
  EXPECT_EQ(fleet.searches[large].peak_members, 3);
  EXPECT_EQ(fleet.searches[greedy].peak_members, 8);
}

TEST(Placement, AJobTooBigForItsWorkersIsIncomplete) {
  ModelFleet fleet(3);
  const JobId fixed = fleet.submit({.states = 5e8, .workers = 2});
  const JobId huge = fleet.submit({.states = 1e9});
  ASSERT_TRUE(fleet.finish(400));
  EXPECT_THAT(*fleet.searches[fixed].result, HasSubstr("--workers"));
  EXPECT_THAT(*fleet.searches[huge].result, HasSubstr("the 3 registered"));
}

TEST(Placement, ANewWorkerJoinsARunningJob) {
  ModelFleet fleet(2);
  const JobId job = fleet.submit({.states = 5e9, .live_share = 0.01});
  fleet.run_for(10);
  fleet.add_node();
  fleet.run_for(2);
  EXPECT_EQ(fleet.group_of(job).size(), 3);
}

TEST(Placement, DrainingMovesWorkWithoutARewindAndOutlivesTheScheduler) {
  ModelFleet fleet(2);
  const JobId job = fleet.submit({.states = 1e8, .workers = 1});
  fleet.run_for(3);
  const size_t node = fleet.group_of(job).at(0);
  EXPECT_FALSE(fleet.scheduler->drain("nobody", true));
  ASSERT_TRUE(fleet.scheduler->drain(ModelFleet::name_of(node), true));
  fleet.run_for(5);
  fleet.start_scheduler();
  fleet.run_for(1);
  EXPECT_THAT(fleet.group_of(job), ElementsAre(1 - node));
  EXPECT_EQ(fleet.scheduler->status().workers[node].state, "drained");
  ASSERT_TRUE(fleet.finish(30));
  EXPECT_EQ(fleet.searches[job].rewinds, 0);
}

TEST(Placement, ACancelledJobFreesItsWorkers) {
  ModelFleet fleet(4);
  const JobId job = fleet.submit({.states = 5e9});
  fleet.run_for(5);
  fleet.scheduler->cancel(job, "Cancelled by ada.");
  fleet.run_for(0.5);
  EXPECT_THAT(fleet.searches[job].result.value_or(""), HasSubstr("Cancelled by ada."));
  for (const auto& node : fleet.nodes) EXPECT_TRUE(node.runs.empty() && node.logs.empty());
}

}  // namespace
}  // namespace ringcheck::fleet
