// Drains, stops and deaths, in fleets whose workers differ in size.
#include <gmock/gmock.h>

#include "scheduler/model_fleet.h"

namespace ringcheck::fleet {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Unequal : public testing::Test {
 protected:
  Unequal() { fleet.logs_every_level = false; }

  void add(const std::vector<double>& sizes) {
    for (const double size : sizes) fleet.add_node(size);
    fleet.run_for(0.2);
  }
  std::string state_of(size_t node) const { return fleet.scheduler->status().workers.at(node).state; }
  void run_to(JobId job, double states) {
    ASSERT_TRUE(fleet.run_until([&] { return fleet.searches[job].states > states; }, 600));
  }
  void expect_safe(JobId job) {
    ASSERT_TRUE(fleet.finish(1200));
    EXPECT_EQ(fleet.searches[job].result, "safe");
  }

  ModelFleet fleet{0};
};

TEST_F(Unequal, AJobThatHasMovedToALargerWorkerStaysThereWhenThatIsDrained) {
  add({0.1});
  const JobId job = fleet.submit({.states = 1.5e8, .workers = 1});
  fleet.run_for(1);
  add({1});
  run_to(job, 4e7);
  ASSERT_THAT(fleet.group_of(job), ElementsAre(1));
  fleet.scheduler->drain("w1", true);
  expect_safe(job);
}

TEST_F(Unequal, ADrainMovesNoJobToAWorkerThatItWouldOutgrow) {
  for (const double drained_at : {1e7, 6e7}) {
    ModelFleet two(1);
    const JobId job = two.submit({.states = 1.2e8});
    ASSERT_TRUE(two.run_until([&] { return two.searches[job].states > drained_at; }, 60));
    two.add_node(0.02);
    two.scheduler->drain("w0", true);
    ASSERT_TRUE(two.finish(600));
    EXPECT_EQ(two.searches[job].result, "safe");
    EXPECT_NEAR(two.searches[job].searched, 1.2e8, 1);
  }
}

TEST_F(Unequal, WorkersWithNoticeLeaveAProofHoweverMuchItHolds) {
  add({1, 1, 1, 1});
  const JobId job = fleet.submit({.states = 2e10, .messages = 20, .by_cells = true, .bytes_per_state = 60});
  run_to(job, 1.2e9);
  add({1, 1, 1, 1});
  for (size_t node = 0; node < 4; ++node) fleet.give_notice(node);
  fleet.run_for(20);
  EXPECT_THAT(fleet.group_of(job), testing::Each(testing::Ge(4)));
  EXPECT_EQ(fleet.scheduler->status().recoveries_total, 0);
}

TEST_F(Unequal, ADrainMovesAJobToAsManySmallWorkersAsItNeeds) {
  add({1});
  const JobId job = fleet.submit({.states = 5e9, .live_share = 0.01});
  run_to(job, 1e8);
  add({0.2, 0.2, 0.2, 0.2, 0.2});
  fleet.scheduler->drain("w0", true);
  EXPECT_TRUE(fleet.run_until([&] { return state_of(0) == "drained"; }, 60));
  expect_safe(job);
  EXPECT_EQ(fleet.searches[job].rewinds, 0);
}

TEST_F(Unequal, AJobThatOutgrowsTheRestWaitsForAWorkerThatWasDrainedForAReboot) {
  add({1, 1});
  const JobId job = fleet.submit({.states = 3e8});
  run_to(job, 1e7);
  fleet.scheduler->drain("w1", true);
  ASSERT_TRUE(fleet.run_until([&] { return state_of(1) == "drained"; }, 60));
  fleet.stop(1);
  ASSERT_FALSE(fleet.finish(3600));
  fleet.restart(1);
  fleet.scheduler->drain("w1", false);
  expect_safe(job);
}

TEST_F(Unequal, AJobDoesNotWaitForAWorkerThatWasRetiredBeforeItCame) {
  add({1, 1});
  fleet.scheduler->drain("w1", true);
  fleet.stop(1);
  fleet.run_for(5);
  const JobId job = fleet.submit({.states = 3e8});
  ASSERT_TRUE(fleet.finish(200));
  EXPECT_THAT(*fleet.searches[job].result, HasSubstr("does not fit"));
}

TEST_F(Unequal, ButARungOrWeakeningThatWasAskedForBeforeDoes) {
  add({1, 1});
  const JobId first = fleet.submit({});
  fleet.scheduler->expect_up_to(first + 1);
  fleet.scheduler->drain("w1", true);
  fleet.stop(1);
  fleet.run_for(5);
  const JobId rung = fleet.submit({.states = 3e8});
  const JobId weakened = fleet.submit({.states = 3e8, .weakens = first});
  fleet.run_for(600);
  for (const JobId job : {rung, weakened}) EXPECT_EQ(fleet.searches[job].result, std::nullopt);
  fleet.restart(1);
  fleet.scheduler->drain("w1", false);
  ASSERT_TRUE(fleet.finish(600));
  for (const JobId job : {rung, weakened}) EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST_F(Unequal, AJobDoesNotWaitForADrainedWorkerThatWasReplaced) {
  add({1});
  const JobId job = fleet.submit({.states = 3e8});
  run_to(job, 1e7);
  fleet.scheduler->drain("w0", true);
  add({1});
  ASSERT_TRUE(fleet.finish(300));
  EXPECT_THAT(*fleet.searches[job].result, HasSubstr("does not fit"));
}

TEST_F(Unequal, ASearchThatHasGoneBackIsNotDrainedToWhereItDidNotFit) {
  add({1});
  const JobId job = fleet.submit({.states = 1.9e8});
  run_to(job, 1.8e8);
  add({0.3});
  fleet.scheduler->drain("w0", true);
  fleet.run_for(1);
  fleet.searches[job].states = 1;
  expect_safe(job);
}

TEST_F(Unequal, AJobOfFixedSizeKeepsItsSmallMembers) {
  add({1, 0.1, 0.1});
  const JobId job = fleet.submit({.states = 1e8, .workers = 3});
  fleet.submit({.states = 1e8, .workers = 2});
  expect_safe(job);
  EXPECT_LE(fleet.searches[job].moves, 1);
}

TEST_F(Unequal, AJobIsTriedOnALargerWorkerThatTakesTheSmallOnesPlace) {
  add({0.1, 1});
  fleet.kill(1);
  fleet.run_for(5);
  const JobId job = fleet.submit({.states = 1e8});
  ASSERT_FALSE(fleet.finish(60));
  fleet.kill(0);
  fleet.run_for(5);
  fleet.restart(1);
  expect_safe(job);
}

TEST_F(Unequal, AJobOfFixedSizeGetsTheLargestWorkersEvenFromOtherJobs) {
  add({0.1, 0.1});
  const JobId job = fleet.submit({.states = 2e8, .workers = 2});
  fleet.run_for(1);
  add({1, 0.1});
  const JobId other = fleet.submit({.states = 1e11, .user = "bob", .live_share = 1e-4, .workers = 2});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.searches[job].result.has_value(); }, 600));
  EXPECT_EQ(fleet.searches[job].result, "safe");
  EXPECT_FALSE(fleet.searches[other].result);
}

TEST_F(Unequal, AJobThatLeftItsTrialOnADrainedWorkerEndsWhenItIsTooLarge) {
  add({1});
  const JobId job = fleet.submit({.states = 2e9});
  fleet.run_for(0.1);
  fleet.scheduler->drain("w0", true);
  run_to(job, 1.5e8);
  add({1});
  ASSERT_TRUE(fleet.finish(600));
  EXPECT_THAT(*fleet.searches[job].result, HasSubstr("does not fit"));
  fleet.run_for(2);
  EXPECT_EQ(state_of(0), "drained");
}

TEST_F(Unequal, JobsThatAreSetAsideOnTheOnlyWorkerEndOneByOneWhileItDrains) {
  add({1});
  for (int i = 0; i < 3; ++i) fleet.submit({.states = 1e10, .live_share = 0.001});
  fleet.run_for(600);
  ASSERT_EQ(fleet.nodes[0].tasks.size(), 1);
  fleet.scheduler->drain("w0", true);
  ASSERT_TRUE(
      fleet.run_until([&] { return state_of(0) == "drained" || fleet.nodes[0].tasks.size() > 1; }, 36'000));
  for (const auto& [id, search] : fleet.searches) {
    EXPECT_EQ(search.result, "safe");
    EXPECT_NEAR(search.searched, 1e10, 1);
  }
}

TEST_F(Unequal, AJobThatHasJustBegunStaysOnADrainingWorkerThatRestarts) {
  add({1});
  const JobId job = fleet.submit({.states = 1e7});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.nodes[0].tasks.contains(job); }, 10));
  fleet.scheduler->drain("w0", true);
  fleet.kill(0);
  fleet.restart(0);
  expect_safe(job);
  fleet.run_for(2);
  EXPECT_EQ(state_of(0), "drained");
}

TEST_F(Unequal, AJobThatIsTooLargeForADrainingWorkerDoesNotKeepComingBackToIt) {
  add({1});
  const JobId job = fleet.submit({.states = 2e9});
  run_to(job, 1e7);
  fleet.scheduler->drain("w0", true);
  ASSERT_TRUE(fleet.finish(600));
  EXPECT_THAT(*fleet.searches[job].result, HasSubstr("does not fit"));
}

TEST_F(Unequal, AJobIsFoundTooLargeForADrainingWorkerOnlyOnceItHasHadItAlone) {
  add({1});
  const JobId neighbour = fleet.submit({.states = 1e10, .live_share = 0.001});
  fleet.run_for(10);
  const JobId job = fleet.submit({.states = 2e9});
  fleet.run_for(0.2);
  fleet.scheduler->drain("w0", true);
  ASSERT_TRUE(fleet.run_until([&] { return fleet.searches[job].result.has_value(); }, 36'000));
  EXPECT_EQ(fleet.searches[neighbour].result, "safe");
  EXPECT_THAT(*fleet.searches[job].result, HasSubstr("does not fit"));
}

TEST_F(Unequal, JobsThatCrowdEachOtherOnADrainingWorkerHaveItInTurn) {
  fleet.shares_room = true;
  add({1});
  for (int i = 0; i < 2; ++i) fleet.submit({.states = 2.02e8, .workers = 1});
  fleet.run_for(0.2);
  fleet.scheduler->drain("w0", true);
  run_to(1, 5e7);
  add({0.02, 0.02});
  ASSERT_TRUE(fleet.finish(7200));
  for (const auto& [id, search] : fleet.searches) EXPECT_EQ(search.result, "safe");
}

TEST_F(Unequal, AJobThatLosesItsGroupGoesOnWithTheDrainingWorkerThatItNeeds) {
  add({1, 0.25});
  const JobId job = fleet.submit({.states = 2.4e8});
  run_to(job, 1.5e8);
  fleet.scheduler->drain("w0", true);
  fleet.run_for(1);
  fleet.searches[job].job.deadlocked = true;
  expect_safe(job);
}

TEST_F(Unequal, ANewSchedulerCallsNoWorkerDrainedBeforeItHasHeardFromIt) {
  add({1});
  const JobId job = fleet.submit({.states = 1e8});
  run_to(job, 1e7);
  fleet.scheduler->drain("w0", true);
  fleet.run_for(1);
  fleet.nodes[0].paused = true;
  fleet.start_scheduler();
  EXPECT_FALSE(fleet.run_until([&] { return state_of(0) == "drained"; }, 7));
  fleet.nodes[0].paused = false;
  expect_safe(job);
}

TEST_F(Unequal, AWorkerOfAnotherBuildCanBeDrained) {
  add({1});
  fleet.run_for(2);
  fleet.kill(0);
  fleet.start_scheduler();
  fleet.scheduler->other_build("w0");
  EXPECT_EQ(state_of(0), "other build");
  fleet.scheduler->drain("w0", true);
  EXPECT_EQ(fleet.scheduler->status().workers.size(), 1);
  EXPECT_EQ(state_of(0), "drained");
}

TEST_F(Unequal, ADrainOutlastsDaysOfAbsence) {
  add({1});
  fleet.scheduler->drain("w0", true);
  fleet.stop(0);
  fleet.run_for(90'000);
  EXPECT_TRUE(fleet.scheduler->status().workers.empty());
  fleet.restart(0);
  fleet.run_for(1);
  EXPECT_EQ(state_of(0), "drained");
}

TEST(Drains, AJobThatWasSetAsideIsNotHandedToATinyWorker) {
  ModelFleet fleet(1, uint64_t{3} << 29);
  fleet.logs_every_level = false;
  fleet.submit({.states = 1e9, .live_share = 0.03});
  fleet.run_for(5);
  const JobId job = fleet.submit({.states = 1e8});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.searches[job].states > 1e7; }, 60));
  for (int i = 0; i < 2; ++i) fleet.submit({.states = 3e7, .live_share = 0.1});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.group_of(job).empty(); }, 60));
  fleet.scheduler->drain("w0", true);
  fleet.add_node(0.26);
  ASSERT_TRUE(fleet.finish(7200));
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST_F(Unequal, AJobOnADrainingWorkerDoesNotTakeBackAMachineThatFailedIt) {
  add({1});
  const JobId job = fleet.submit({.states = 1e10, .live_share = 0.015});
  run_to(job, 2e8);
  fleet.scheduler->drain("w0", true);
  add({0.5});
  fleet.nodes[1].disk_failing = true;
  fleet.run_for(1);
  ASSERT_THAT(fleet.group_of(job), ElementsAre(0, 1));
  fleet.searches[job].job.lopsided = true;
  fleet.run_for(400);
  EXPECT_THAT(fleet.group_of(job), ElementsAre(0));
  ASSERT_TRUE(fleet.finish(7200));
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

class Shrunk : public Unequal {
 protected:
  JobId submit_after_a_small_start(double most_size) {
    add({1});
    fleet.nodes[0].size = 0.1;
    fleet.nodes[0].most_size = most_size;
    fleet.restart(0);
    return fleet.submit({.states = 1e8});
  }
};

TEST_F(Shrunk, AJobWaitsForMemoryThatAnotherProgramHeldWhenItsWorkerRestarted) {
  const JobId job = submit_after_a_small_start(1);
  ASSERT_FALSE(fleet.finish(100));
  fleet.restart(0);
  fleet.start_scheduler();
  ASSERT_FALSE(fleet.finish(100));
  EXPECT_THAT(fleet.scheduler->status(job)->waiting, HasSubstr("give back the memory of w0"));
  fleet.nodes[0].size = 1;
  fleet.scheduler->receive(fleet.nodes[0].link, Grown{uint64_t{3} << 30, fleet.disk_bytes});
  expect_safe(job);
}

TEST_F(Shrunk, TheWaitEndsAfterADay) {
  const JobId job = submit_after_a_small_start(1);
  ASSERT_FALSE(fleet.finish(86'000));
  ASSERT_TRUE(fleet.finish(1000));
  EXPECT_THAT(*fleet.searches[job].result, HasSubstr("does not fit"));
}

TEST_F(Shrunk, NoJobWaitsForAWorkerThatWouldBeTooSmallAnyway) {
  add({0.5, 1});
  fleet.nodes[0].size = 0.1;
  fleet.nodes[0].most_size = 0.5;
  fleet.restart(0);
  const JobId job = fleet.submit({.states = 3e8, .workers = 1});
  ASSERT_TRUE(fleet.finish(300));
  EXPECT_THAT(*fleet.searches[job].result, HasSubstr("does not fit"));
}

TEST_F(Shrunk, NoJobWaitsForAWorkerThatWasGivenLess) {
  const JobId job = submit_after_a_small_start(0);
  ASSERT_TRUE(fleet.finish(100));
  EXPECT_THAT(*fleet.searches[job].result, HasSubstr("does not fit"));
}

TEST(Drains, AJobThatIsTooLargeForADrainingWorkerIsTriedThereWithOneThatComesBack) {
  for (const auto& [states, workers, ending] :
       {std::tuple(3e8, 0U, "safe"), std::tuple(3e8, 2U, "safe"), std::tuple(5e8, 0U, "does not fit"),
        std::tuple(3e8, 1U, "does not fit")}) {
    ModelFleet fleet(2);
    fleet.stop(1);
    fleet.run_for(5);
    const JobId job = fleet.submit({.states = states, .workers = workers});
    fleet.run_for(5);
    fleet.scheduler->drain("w0", true);
    fleet.run_for(300);
    fleet.restart(1);
    ASSERT_TRUE(fleet.finish(600));
    EXPECT_THAT(*fleet.searches[job].result, HasSubstr(ending));
  }
}

TEST(Drains, AJobGoesOnWithADrainingWorkerAndOneThatDiedUnderIt) {
  ModelFleet fleet(2);
  const JobId job = fleet.submit({.states = 3e8});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.searches[job].states > 2.2e8; }, 60));
  fleet.scheduler->drain("w0", true);
  fleet.kill(1);
  fleet.run_for(120);
  fleet.restart(1);
  ASSERT_TRUE(fleet.finish(120));
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST(Drains, AJobComesBackToADrainingWorkerThoughItsLogsThereHadToGo) {
  ModelFleet fleet(1, uint64_t{1} << 30);
  fleet.shares_room = true;
  const JobId job = fleet.submit({.states = 1.9e8});
  fleet.submit({.states = 2e9});
  fleet.run_for(0.2);
  fleet.scheduler->drain("w0", true);
  ASSERT_TRUE(fleet.finish(7200));
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST(Stops, OrderlyOnesEndNoJobEvenIfTheyFollowIt) {
  ModelFleet fleet(30);
  const JobId job = fleet.submit({.states = 5e8, .live_share = 0.1, .workers = 1, .levels = 1});
  for (int stops = 0; stops < 20; ++stops) {
    fleet.run_for(2.5);
    fleet.stop(fleet.group_of(job).at(0));
  }
  ASSERT_TRUE(fleet.finish(300));
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST(Stops, AJobDoesNotFollowPowerCutsInTheOrderOfNames) {
  ModelFleet fleet(60);
  const JobId job = fleet.submit({.states = 5e8, .live_share = 0.1, .workers = 1, .levels = 1});
  const std::vector<WorkerStatus> by_name = fleet.scheduler->status().workers;
  for (const WorkerStatus& worker : std::span(by_name).first(20)) {
    fleet.run_for(2.5);
    fleet.kill(std::stoul(worker.name.substr(1)));
  }
  ASSERT_TRUE(fleet.finish(300));
  EXPECT_EQ(fleet.searches[job].result, "safe");
  EXPECT_LT(fleet.scheduler->status().recoveries_total, 5);
}

TEST(CrashLoops, AJobLeavesAWorkerThatKeepsDyingUnderIt) {
  ModelFleet fleet(4);
  const JobId job = fleet.submit({.states = 1e8, .workers = 1});
  fleet.run_for(1);
  const size_t frail = fleet.group_of(job).at(0);
  fleet.logs_every_level = false;
  for (int turns = 0; turns < 20 && !fleet.searches[job].result; ++turns) {
    fleet.run_for(3);
    if (fleet.nodes[frail].tasks.contains(job)) fleet.restart(frail);
  }
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST(CrashLoops, OneThatHoldsAJobsLogsDoesNotProlongTheWaitForTheRest) {
  ModelFleet fleet(6);
  const JobId job = fleet.submit({.states = 1e8, .workers = 2});
  fleet.run_for(3);
  const std::vector<size_t> group = fleet.group_of(job);
  fleet.stop_scheduler();
  fleet.kill(group.at(0));
  fleet.restart(group.at(1));
  fleet.start_scheduler();
  for (int turns = 0; turns < 100 && !fleet.searches[job].result; ++turns) {
    fleet.run_for(2.5);
    fleet.restart(group.at(1));
  }
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST(CrashLoops, OneKeepsNoJobQueuedHoweverManyWorkersAreAway) {
  ModelFleet fleet(8);
  for (const size_t node : {5, 6, 7}) fleet.kill(node);
  fleet.run_for(3);
  fleet.stop_scheduler();
  const JobId job = fleet.submit({.states = 1e7, .workers = 1});
  fleet.start_scheduler();
  for (int turns = 0; turns < 10; ++turns) {
    fleet.run_for(2.5);
    fleet.restart(4);
  }
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

}  // namespace
}  // namespace ringcheck::fleet
