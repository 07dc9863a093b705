// Fleets whose machines come and go, alone or by the rack.
#include <gmock/gmock.h>

#include "scheduler/model_fleet.h"

namespace ringcheck::fleet {
namespace {

using testing::HasSubstr;

std::set<std::string> racks_of(const ModelFleet& fleet, JobId job) {
  std::set<std::string> racks;
  for (const size_t node : fleet.group_of(job)) racks.insert(fleet.nodes[node].domain);
  return racks;
}

void add_rack(ModelFleet& fleet, const std::string& name, int workers) {
  for (; workers > 0; --workers) {
    fleet.add_node();
    fleet.nodes.back().domain = name;
  }
  fleet.run_for(10);
}

TEST(Domains, AGroupIsDrawnFromSeveral) {
  ModelFleet fleet(0);
  add_rack(fleet, "a", 4);
  add_rack(fleet, "b", 4);
  const JobId job = fleet.submit({.states = 2e9, .live_share = 0.01, .levels = 1e6, .is_long = true});
  fleet.run_for(10);
  EXPECT_EQ(fleet.group_of(job).size(), 3) << "one would do for its speed and its memory";
  EXPECT_EQ(racks_of(fleet, job).size(), 2);
}

TEST(Domains, ALongJobTradesMembersForThoseOfAnother) {
  ModelFleet fleet(0);
  add_rack(fleet, "a", 4);
  const JobId job = fleet.submit({.states = 2e9, .live_share = 0.1, .workers = 4, .is_long = true});
  fleet.run_for(10);
  add_rack(fleet, "b", 4);
  EXPECT_EQ(fleet.group_of(job).size(), 4);
  EXPECT_EQ(racks_of(fleet, job).size(), 2);
  const uint32_t moves = fleet.searches[job].moves;
  ASSERT_TRUE(fleet.finish(300));
  EXPECT_EQ(fleet.searches[job].moves, moves);
  EXPECT_EQ(fleet.searches[job].rewinds, 0);
}

TEST(Spot, WorkersThatGetNoticeHandOverAndTheirReplacementsAreUsed) {
  ModelFleet fleet(9);
  fleet.logs_every_level = false;
  const JobId job = fleet.submit({.states = 3e9, .live_share = 0.01});
  fleet.run_for(10);
  for (size_t node = 0; node < 12; ++node) {
    fleet.give_notice(node);
    fleet.add_node();
    fleet.run_for(3);
    EXPECT_FALSE(fleet.nodes[node].alive);
    EXPECT_EQ(fleet.group_of(job).size(), 9);
    EXPECT_EQ(fleet.scheduler->status().workers.size(), 9);
  }
  ASSERT_TRUE(fleet.finish(300));
  EXPECT_EQ(fleet.scheduler->status().recoveries_total, 0);
  EXPECT_NEAR(fleet.searches[job].searched, 3e9, 1);
}

TEST(Spot, WorkersWithNobodyToHandOverToStopAtOnce) {
  ModelFleet fleet(2);
  fleet.submit({.states = 3e9, .live_share = 0.01});
  fleet.run_for(10);
  fleet.give_notice(0);
  fleet.give_notice(1);
  fleet.run_for(0.5);
  EXPECT_FALSE(fleet.nodes[0].alive || fleet.nodes[1].alive);
}

TEST(Spot, ATooLargeJobWaitsForAReplacedSpotMachineOnlyAsLongAsARebootTakes) {
  for (const bool newcomer_is_first : {false, true}) {
    ModelFleet fleet(3);
    fleet.nodes[0].is_spot = true;
    fleet.reset_link(0);
    fleet.run_for(100);
    if (newcomer_is_first) add_rack(fleet, "", 1);
    fleet.kill(0);
    fleet.run_for(10);
    if (!newcomer_is_first) add_rack(fleet, "", 1);
    fleet.start_scheduler();
    const JobId job = fleet.submit({.states = 2e9});
    ASSERT_FALSE(fleet.finish(800));
    ASSERT_TRUE(fleet.finish(200));
    EXPECT_THAT(*fleet.searches[job].result, HasSubstr("the 3 registered worker(s)"));
  }
}

TEST(Spot, AnAddedWorkerEndsNoJobThatWaitsForAnAbsentOne) {
  for (const bool was_told : {false, true}) {
    ModelFleet fleet(2);
    fleet.run_for(100);
    was_told ? fleet.stop(0) : fleet.kill(0);
    const JobId job = fleet.submit({.states = 5.5e8});
    fleet.run_for(100);
    add_rack(fleet, "", 1);
    fleet.start_scheduler();
    ASSERT_FALSE(fleet.finish(7200));
    EXPECT_THAT(fleet.scheduler->status(job)->waiting, HasSubstr("w0"));
    fleet.restart(0);
    ASSERT_TRUE(fleet.finish(900));
    EXPECT_EQ(fleet.searches[job].result, "safe");
  }
}

TEST(Spot, ATooLargeJobEndsThoughSpotMachinesKeepBeingReplaced) {
  ModelFleet fleet(3);
  const JobId job = fleet.submit({.states = 2e9});
  bool ended = false;
  for (size_t node = 0; node < 12 && !ended; ++node) {
    fleet.nodes[node].is_spot = true;
    fleet.reset_link(node);
    fleet.run_for(10);
    fleet.kill(node);
    fleet.run_for(10);
    fleet.add_node();
    ended = fleet.finish(300);
    if (node == 1) fleet.start_scheduler();
  }
  ASSERT_TRUE(ended);
  EXPECT_THAT(*fleet.searches[job].result, HasSubstr("does not fit"));
}

TEST(Spot, AJobWaitsForAMemberThatLeftJustBeforeTheAbsentOneReturned) {
  ModelFleet fleet(2);
  fleet.run_for(100);
  fleet.kill(0);
  const JobId job = fleet.submit({.states = 5.5e8});
  fleet.run_for(100);
  add_rack(fleet, "", 1);
  ASSERT_FALSE(fleet.finish(900));
  fleet.kill(2);
  fleet.run_for(20);
  fleet.restart(0);
  ASSERT_FALSE(fleet.finish(900));
  fleet.restart(2);
  ASSERT_TRUE(fleet.finish(900));
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST(Spot, AJobStillWaitsForOneThatNobodyAsLargeHasReplaced) {
  ModelFleet fleet(3);
  fleet.run_for(10);
  fleet.kill(0);
  fleet.add_node(0.3);
  const JobId job = fleet.submit({.states = 5.5e8});
  ASSERT_FALSE(fleet.finish(900));
  fleet.restart(0);
  ASSERT_TRUE(fleet.finish(900));
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST(Spot, AWorkerThatWasTakenToBeReplacedTakesThePlaceOfTheOneThatWas) {
  ModelFleet fleet(3);
  for (const size_t node : {0, 1}) {
    fleet.kill(node);
    fleet.run_for(10);
  }
  add_rack(fleet, "", 1);
  fleet.restart(0);
  fleet.run_for(2);
  EXPECT_THAT(
      fleet.scheduler->status().workers,
      testing::AllOf(testing::SizeIs(3), testing::Each(testing::Field(&WorkerStatus::state, "idle"))));
}

TEST(Spot, AWorkerThatItsPeersMissIsLostAtOnceOnlyAfterOtherLosses) {
  ModelFleet fleet(4);
  fleet.submit({.states = 3e9, .live_share = 0.01});
  fleet.run_for(10);
  for (const size_t node : {0, 1}) {
    fleet.kill(node);
    fleet.scheduler->receive(fleet.nodes[3].link, Report{.unreached = {fleet.nodes[node].id}});
    fleet.run_for(0.3);
    EXPECT_EQ(fleet.scheduler->status().recoveries_total, 2 * node);
    fleet.run_for(10);
  }
}

TEST(Spot, TheWantedWorkersFollowTheJobs) {
  ModelFleet fleet(2);
  fleet.submit({.states = 3e8, .live_share = 0.1, .workers = 7});
  fleet.run_for(5);
  EXPECT_EQ(fleet.scheduler->status().workers_wanted, 7);
  fleet.submit({.states = 3e9, .live_share = 0.01});
  fleet.run_for(10);
  EXPECT_GT(fleet.scheduler->status().workers_wanted, 12);
  ASSERT_TRUE(fleet.finish(900));
  EXPECT_EQ(fleet.scheduler->status().workers_wanted, 0);
}

TEST(StalledDisk, AJobLeavesOnlyIfItHasSomewhereToGo) {
  ModelFleet fleet(1);
  const JobId job = fleet.submit({.states = 1e8, .workers = 1});
  fleet.run_for(5);
  fleet.nodes[0].paused = true;
  for (uint32_t seconds = 1; seconds <= 32; ++seconds) {
    if (seconds == 30) {
      EXPECT_EQ(fleet.scheduler->status().recoveries_total, 0);
      fleet.add_node();
    }
    fleet.scheduler->receive(fleet.nodes[0].link, Pulse{seconds});
    fleet.run_for(1);
  }
  EXPECT_THAT(fleet.group_of(job), testing::Contains(1));
  EXPECT_EQ(fleet.scheduler->status().workers[0].reason, "its disk does not answer");
  fleet.nodes[0].paused = false;
  fleet.run_for(2);
  EXPECT_NE(fleet.scheduler->status().workers[0].state, "sick");
}

}  // namespace
}  // namespace ringcheck::fleet
