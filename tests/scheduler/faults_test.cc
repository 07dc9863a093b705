#include <gmock/gmock.h>

#include <random>

#include "scheduler/model_fleet.h"

namespace ringcheck::fleet {
namespace {

// One large job on four of six workers, ten seconds in.
class Faults : public testing::Test {
 protected:
  Faults() {
    fleet.run_for(10);
    group = fleet.group_of(job);
  }

  bool advances_within(double seconds) {
    const double before = search().states;
    return fleet.run_until([&] { return search().states > before; }, seconds);
  }
  ModelFleet::Search& search() { return fleet.searches[job]; }
  void expect_safe_with_no_work_repeated() {
    ASSERT_TRUE(fleet.finish(300));
    EXPECT_EQ(search().result, "safe");
    EXPECT_NEAR(search().searched, search().job.states, 1);
  }

  ModelFleet fleet{6};
  JobId job = fleet.submit({.states = 7e8, .workers = 4});
  std::vector<size_t> group;
};

TEST_F(Faults, ACrashedMemberIsReplacedWithinFiveSeconds) {
  for (size_t i = 0; i < 2; ++i) {
    fleet.kill(group[i]);
    EXPECT_TRUE(advances_within(5));
    EXPECT_EQ(fleet.group_of(job).size(), 4);
  }
  EXPECT_EQ(fleet.scheduler->status().recoveries_total, 2);
}

TEST_F(Faults, ARestartedMemberGetsItsPlaceBack) {
  fleet.restart(group[1]);
  EXPECT_TRUE(advances_within(5));
  EXPECT_EQ(fleet.group_of(job), group);
}

TEST_F(Faults, ASilentMemberIsReplacedWithinFifteenSeconds) {
  for (int losses = 0; losses < 2; ++losses) {
    const size_t node = fleet.group_of(job).at(0);
    fleet.nodes[node].audible = false;
    fleet.kill(node);
    EXPECT_TRUE(advances_within(15));
  }
}

TEST_F(Faults, ASilentLeaderIsReplacedWithinFifteenSeconds) {
  const size_t node = fleet.searches[job].members.at(search().assignment.leader);
  fleet.nodes[node].audible = false;
  fleet.kill(node);
  EXPECT_TRUE(advances_within(15));
}

TEST_F(Faults, HalfOfAGroupPausedForTwelveSecondsCostsNoSearch) {
  fleet.nodes[group[0]].paused = fleet.nodes[group[2]].paused = true;
  fleet.cuts = {{group[1], group[0]}, {group[1], group[2]}, {group[3], group[0]}, {group[3], group[2]}};
  fleet.run_for(12);
  EXPECT_THAT(fleet.scheduler->status(job)->waiting, testing::HasSubstr("has gone silent"));
  fleet.nodes[group[0]].paused = fleet.nodes[group[2]].paused = false;
  fleet.cuts.clear();
  expect_safe_with_no_work_repeated();
  EXPECT_EQ(search().rewinds, 0);
  EXPECT_EQ(search().assignment.losses_per_worker_s, 0);
}

TEST_F(Faults, APauseOfTwelveSecondsCostsNoSearchWheneverItBegins) {
  for (int round = 0; round < 20; ++round) {
    const size_t node = group[round % 2];
    fleet.nodes[node].paused = true;
    fleet.run_for(12);
    fleet.nodes[node].paused = false;
    fleet.run_for(1 + round * 0.05);
  }
  EXPECT_FALSE(search().result);
  EXPECT_EQ(fleet.scheduler->status().recoveries_total, 0);
}

TEST_F(Faults, MembersThatWerePausedForTooLongHandOverTheirLogsOnceTheyAreBack) {
  fleet.nodes[group[0]].paused = fleet.nodes[group[2]].paused = fleet.nodes[group[3]].paused = true;
  fleet.cuts = {{group[1], group[0]}, {group[1], group[2]}, {group[1], group[3]}};
  fleet.run_for(20);
  EXPECT_EQ(fleet.scheduler->status().recoveries_total, 3);
  for (auto& node : fleet.nodes) node.paused = false;
  fleet.cuts.clear();
  fleet.run_for(3);
  const auto took_part = [&](size_t node) {
    return fleet.nodes[node].tasks.contains(job) || !fleet.nodes[node].logs.contains(job);
  };
  EXPECT_TRUE(std::ranges::all_of(group, took_part));
}

TEST_F(Faults, ALeaderThatComesBackIsStopped) {
  fleet.nodes[group[0]].audible = false;
  fleet.run_for(14);
  fleet.nodes[group[0]].audible = true;
  fleet.run_for(4);
  EXPECT_TRUE(fleet.nodes[group[0]].tasks.empty());
  EXPECT_TRUE(fleet.nodes[group[0]].logs.empty());
  expect_safe_with_no_work_repeated();
  EXPECT_EQ(search().assignment.losses_per_worker_s, 0);
}

TEST(Losses, EveryJobHearsTheirRateUntilTheyHaveLongStopped) {
  ModelFleet fleet(10);
  const JobId job = fleet.submit({.states = 2e10, .live_share = 0.001, .workers = 2});
  fleet.run_for(10);
  ASSERT_THAT(fleet.group_of(job), testing::Not(testing::Contains(9)));
  for (int minutes = 0; minutes < 5; ++minutes) {
    fleet.restart(9);
    fleet.run_for(60);
  }
  const double& rate = fleet.searches[job].assignment.losses_per_worker_s;
  EXPECT_THAT(rate, testing::AllOf(testing::Gt(0.5 / 600), testing::Lt(2.0 / 600)));
  fleet.run_for(600);
  EXPECT_EQ(rate, 0);
  EXPECT_EQ(fleet.searches[job].rewinds, 0);
}

TEST(Losses, AJobsOwnRateOutlastsTheScheduler) {
  ModelFleet fleet(2);
  const JobId job = fleet.submit({.states = 2e10, .live_share = 0.001, .workers = 2});
  for (int losses = 0; losses < 3; ++losses) {
    fleet.run_for(10);
    fleet.restart(1);
  }
  fleet.run_for(5);
  fleet.stop_scheduler();
  fleet.start_scheduler();
  fleet.run_for(5);
  EXPECT_NEAR(fleet.searches[job].assignment.losses_per_worker_s, 3.0 / 70, 0.015);
}

TEST(Losses, AJobSaysSoWhileItRepeatsLevels) {
  ModelFleet fleet(3);
  fleet.logs_every_level = false;
  const JobId job = fleet.submit({.states = 3e8, .live_share = 0.1, .workers = 2});
  fleet.run_for(20);
  EXPECT_EQ(fleet.scheduler->status(job)->waiting, "");
  fleet.restart(fleet.group_of(job).back());
  fleet.run_for(3);
  EXPECT_THAT(fleet.scheduler->status(job)->waiting, testing::HasSubstr("to be searched again"));
  fleet.run_for(25);
  EXPECT_EQ(fleet.scheduler->status(job)->waiting, "");
}

TEST(Losses, AJobThatKeepsBeingSetBackTakesNoSpareWorkersUntilItGetsOn) {
  ModelFleet fleet(4);
  fleet.logs_every_level = false;
  const JobId job = fleet.submit({.states = 2e10, .live_share = 0.001});
  fleet.run_for(20);
  for (int losses = 0; losses < 3; ++losses) {
    fleet.restart(fleet.group_of(job).back());
    fleet.run_for(1);
  }
  fleet.add_node();
  fleet.run_for(5);
  EXPECT_EQ(fleet.group_of(job).size(), 3);
  fleet.run_for(60);
  EXPECT_EQ(fleet.group_of(job).size(), 5);
}

TEST(Losses, AJobThatKeepsLosingItsOnlyWorkerGetsASecond) {
  ModelFleet fleet(1);
  const JobId job = fleet.submit({.states = 2e10, .live_share = 0.001, .levels = 1});
  for (int losses = 0; losses < 3; ++losses) {
    fleet.run_for(10);
    ASSERT_EQ(fleet.group_of(job).size(), 1);
    fleet.restart(0);
  }
  fleet.add_node();
  fleet.run_for(5);
  EXPECT_EQ(fleet.group_of(job).size(), 2);
}

TEST(Findings, AJobThatDoesNotFitStillTellsOfItsViolation) {
  ModelFleet fleet{2};
  const JobId job = fleet.submit({.states = 1e9, .workers = 2});
  fleet.run_for(10);
  fleet.searches[job].status.finding = "a violation (stuck) had been found at depth 9";
  fleet.run_for(3);
  fleet.searches[job].status.finding.clear();
  ASSERT_TRUE(fleet.finish(600));
  EXPECT_THAT(fleet.searches[job].result.value_or(""),
              testing::AllOf(testing::HasSubstr("It does not fit"),
                             testing::HasSubstr("a violation (stuck) had been found at depth 9")));
}

TEST_F(Faults, AResetLinkCostsNothing) {
  for (const size_t node : group) fleet.reset_link(node);
  expect_safe_with_no_work_repeated();
  EXPECT_EQ(search().rewinds, 0);
}

TEST_F(Faults, AMemberThatIsCutOffFromTheOthersIsTheOneToGo) {
  fleet.cuts = {{group[0], group[1]}, {group[0], group[2]}, {group[0], group[3]}};
  EXPECT_TRUE(advances_within(15));
  EXPECT_THAT(fleet.group_of(job), testing::IsSupersetOf({group[1], group[2], group[3]}));
}

TEST_F(Faults, AGroupThatStandsStillFormsAgainOnItsLogs) {
  search().job.deadlocked = true;
  EXPECT_TRUE(advances_within(30));
  expect_safe_with_no_work_repeated();
}

TEST(Holders, OneThatReturnsLateHandsOverItsLogs) {
  ModelFleet fleet(2);
  const JobId job = fleet.submit({.states = 1.9e8, .workers = 1});
  fleet.run_for(30);
  const size_t node = fleet.group_of(job).at(0);
  fleet.kill(node);
  fleet.run_for(6);
  ASSERT_THAT(fleet.group_of(job), testing::ElementsAre(1 - node));
  fleet.restart(node);
  EXPECT_TRUE(fleet.run_until([&] { return fleet.group_of(job).size() == 2; }, 1));
  fleet.run_for(3);
  EXPECT_THAT(fleet.group_of(job), testing::ElementsAre(1 - node));
}

TEST_F(Faults, ANewSchedulerAdoptsTheSearch) {
  fleet.stop_scheduler();
  EXPECT_TRUE(advances_within(1));
  fleet.start_scheduler();
  fleet.run_for(1);
  EXPECT_EQ(fleet.group_of(job), group);
  expect_safe_with_no_work_repeated();
  EXPECT_EQ(search().rewinds, 0);
}

TEST_F(Faults, APauseCostsNoSearchEvenIfTheSchedulerChangesMeanwhile) {
  for (const size_t paused : {size_t{1}, group.size()}) {
    for (size_t place = 0; place < paused; ++place) fleet.nodes[group[place]].paused = true;
    fleet.start_scheduler();
    fleet.run_for(12);
    for (auto& node : fleet.nodes) node.paused = false;
    fleet.run_for(3);
  }
  expect_safe_with_no_work_repeated();
  EXPECT_EQ(search().rewinds, 0);
}

TEST_F(Faults, ASchedulerThatWasCutOffAdoptsTheSearchAgain) {
  for (auto& node : fleet.nodes) node.audible = false;
  fleet.run_for(20);
  for (auto& node : fleet.nodes) {
    node.audible = true;
    fleet.run_for(0.5);
  }
  expect_safe_with_no_work_repeated();
  EXPECT_EQ(search().rewinds, 0);
}

TEST_F(Faults, AfterAPowerCutTheGroupFormsOnItsLogs) {
  fleet.stop_scheduler();
  for (size_t node = 0; node < fleet.nodes.size(); ++node) fleet.kill(node);
  fleet.start_scheduler();
  fleet.run_for(30);
  for (size_t node = fleet.nodes.size(); node-- > 0;) {
    fleet.restart(node);
    fleet.run_for(2);
  }
  EXPECT_EQ(fleet.group_of(job), group);
  expect_safe_with_no_work_repeated();
}

TEST(Holders, NoNumberOfPowerCutsCostsAJobThatGetsOnItsLogs) {
  ModelFleet fleet(6);
  const JobId job = fleet.submit({.states = 5e9, .live_share = 0.01});
  for (int cuts = 0; cuts < 6; ++cuts) {
    fleet.run_for(20);
    EXPECT_EQ(fleet.group_of(job).size(), 6);
    for (size_t node = 0; node < 6; ++node) fleet.kill(node);
    fleet.run_for(5);
    for (size_t node = 0; node < 6; ++node) fleet.restart(node);
  }
  ASSERT_TRUE(fleet.finish(3000));
  EXPECT_NEAR(fleet.searches[job].searched, 5e9, 1);
}

TEST(Holders, PowerCutsOfOneRackDoNotLeaveAJobOnlyTheWorkerOutsideIt) {
  ModelFleet fleet(7);
  const JobId job = fleet.submit({.states = 5e9, .live_share = 0.01});
  for (int cuts = 0; cuts < 6; ++cuts) {
    fleet.run_for(20);
    EXPECT_GE(fleet.group_of(job).size(), 5);
    for (size_t node = 0; node < 6; ++node) fleet.kill(node);
    fleet.run_for(5);
    for (size_t node = 0; node < 6; ++node) fleet.restart(node);
  }
}

TEST(Notes, OneOfTheFirstReleaseIsRead) {
  ModelFleet fleet(4);
  fleet.stop_scheduler();
  const JobId job = fleet.submit({.states = 1e8});
  fleet.searches[job].note =
      R"({"best_levels":9,"best_traced":0,"crashes":0,"elapsed_ms":70000,"format":1,"group_size":2,)"
      R"("large":true,"losses":[5],"peak_need":2,"recoveries":3,"too_few":0})";
  fleet.start_scheduler();
  EXPECT_EQ(fleet.scheduler->status(job)->recoveries, 3);
  EXPECT_EQ(fleet.scheduler->status(job)->seconds, 70);
  ASSERT_TRUE(fleet.finish(60));
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST_F(Faults, AResultIsHeldUntilItIsSaved) {
  fleet.fate = WriteFate::kUnknown;
  EXPECT_FALSE(fleet.finish(120));
  fleet.start_scheduler();
  fleet.fate = WriteFate::kSaved;
  expect_safe_with_no_work_repeated();
}

TEST_F(Faults, ANewerTokenDeposesTheScheduler) {
  fleet.fate = WriteFate::kDeposed;
  fleet.submit({});
  EXPECT_TRUE(fleet.run_until([&] { return fleet.scheduler->deposed(); }, 2));
}

TEST(Budget, APowerCutIsCountedAndSoIsTheRecoveryJustBeforeIt) {
  ModelFleet fleet(3);
  const JobId job = fleet.submit({.states = 5e9, .live_share = 0.01, .workers = 3});
  const auto& search = fleet.searches[job];
  for (uint32_t round = 1; round <= 3; ++round) {
    fleet.run_for(20 + 0.3 * round);
    const uint32_t rewinds = search.rewinds;
    fleet.kill(0);
    ASSERT_TRUE(fleet.run_until([&] { return search.rewinds > rewinds; }, 20));
    fleet.stop_scheduler();
    for (size_t node = 0; node < 3; ++node) fleet.restart(node);
    fleet.start_scheduler();
    fleet.run_for(10);
    EXPECT_EQ(fleet.scheduler->status(job)->recoveries, 2 * round);
  }
}

TEST(Budget, AJobThatCrashesItsWorkersEndsAndHarmsNoOther) {
  ModelFleet fleet(2);
  const JobId good = fleet.submit({.states = 1e8});
  fleet.run_for(3);
  const JobId bad = fleet.submit({.states = 1e9, .poison = true});
  ASSERT_TRUE(fleet.finish(100));
  EXPECT_THAT(*fleet.searches[bad].result, testing::HasSubstr("It failed 3 times, on 2 worker(s)"));
  EXPECT_EQ(fleet.searches[good].result, "safe");
}

TEST(Budget, AJobThatCrashesEveryWorkerOfALargeFleetEndsAndSparesMost) {
  ModelFleet fleet(30);
  const JobId bad = fleet.submit({.states = 1e9, .poison = true});
  ASSERT_TRUE(fleet.finish(7200));
  EXPECT_THAT(*fleet.searches[bad].result, testing::HasSubstr("13 workers in a row died"));
}

TEST(Budget, AJobThatKillsItsWorkersEndsBeforeTheFleetDoes) {
  ModelFleet fleet(40);
  fleet.crashes_restart = false;
  const JobId bad = fleet.submit({.states = 1e9, .poison = true});
  ASSERT_TRUE(fleet.finish(200));
  EXPECT_THAT(*fleet.searches[bad].result, testing::HasSubstr("13 workers in a row died"));
}

TEST(Budget, LossesWithNewLevelsBetweenThemDoNotAddUp) {
  ModelFleet fleet(20);
  const JobId job = fleet.submit({.states = 5e9, .live_share = 0.01, .workers = 4});
  for (int losses = 0; losses < 30; ++losses) {
    fleet.run_for(12);
    ASSERT_EQ(fleet.searches[job].result, std::nullopt);
    fleet.restart(fleet.group_of(job).back());
  }
  ASSERT_TRUE(fleet.finish(3'000));
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST(Budget, SteadyAttritionEndsNoJobHoweverLongItsLevels) {
  for (const uint32_t workers : {4U, 40U}) {
    ModelFleet fleet(40);
    const JobId job = fleet.submit({.states = 5e10, .live_share = 0.001, .workers = workers, .levels = 1});
    std::mt19937 random(1);
    for (int deaths = 0; deaths < 400; ++deaths) {
      fleet.run_for(2);
      fleet.restart(random() % 40);
    }
    ASSERT_TRUE(fleet.finish(20'000));
    EXPECT_EQ(fleet.searches[job].result, "safe");
  }
}

TEST(Budget, OneFailingMachineEndsNoJob) {
  ModelFleet fleet(8);
  const JobId job = fleet.submit({.states = 5e8, .live_share = 0.1, .workers = 1, .levels = 1});
  for (int deaths = 0; deaths < 30; ++deaths) {
    fleet.run_for(2);
    fleet.restart(fleet.group_of(job).at(0));
  }
  ASSERT_TRUE(fleet.finish(300));
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

// Three workers of `fleet` are in reach, and the job needs four.
JobId submit_beyond_reach(ModelFleet& fleet) {
  for (size_t node = 3; node < fleet.nodes.size(); ++node) fleet.nodes[node].audible = false;
  fleet.run_for(10);
  return fleet.submit({.states = 7e8});
}

TEST(Fit, AJobWaitsOutAPartitionLosesNoWorkAndLetsOthersRun) {
  ModelFleet fleet(40);
  const JobId big = submit_beyond_reach(fleet);
  fleet.run_for(200);
  const JobId other = fleet.submit({.states = 3e8});
  fleet.run_for(3600);
  EXPECT_EQ(fleet.searches[other].result, "safe");
  EXPECT_THAT(fleet.scheduler->status(big)->waiting, testing::HasSubstr("more than 3 workers"));
  fleet.nodes[3].audible = true;
  ASSERT_TRUE(fleet.finish(200));
  EXPECT_EQ(fleet.searches[big].result, "safe");
  EXPECT_NEAR(fleet.searches[big].searched, 7e8, 1);
}

TEST(Fit, ATooLargeJobWaitsForADeadWorkerWhileThatIsRegistered) {
  ModelFleet fleet(4);
  const JobId big = submit_beyond_reach(fleet);
  for (int hours = 0; hours < 23; ++hours) {
    ASSERT_FALSE(fleet.finish(3600));
    fleet.start_scheduler();
  }
  ASSERT_TRUE(fleet.finish(2 * 3600));
  EXPECT_THAT(*fleet.searches[big].result,
              testing::HasSubstr("does not fit in the memory of the 3 registered"));
}

TEST(Fit, ATooLargeJobEndsOnceTheDeadWorkerIsDrained) {
  ModelFleet fleet(4);
  const JobId big = submit_beyond_reach(fleet);
  ASSERT_FALSE(fleet.finish(600));
  EXPECT_THAT(fleet.scheduler->status(big)->waiting, testing::HasSubstr("away, sick or drained: w3"));
  fleet.scheduler->drain("w3", true);
  EXPECT_TRUE(fleet.finish(1));
}

TEST(Fit, AJobThatNeedsEveryWorkerGetsTheOneThatItOnceCrashed) {
  ModelFleet fleet(3);
  const JobId job = fleet.submit({.states = 5e8, .levels = 1});
  fleet.run_for(20);
  fleet.restart(0);
  fleet.nodes[0].crashed_in = {job};
  ASSERT_TRUE(fleet.finish(600));
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST(Fit, RunningOutOfRoomOnceDoesNotEndAJob) {
  ModelFleet fleet(3);
  const JobId job = fleet.submit({.states = 5e8});
  for (int times = 0; times < 3; ++times) {
    fleet.run_for(10);
    fleet.searches[job].job.lopsided = true;
  }
  ASSERT_TRUE(fleet.finish(200));
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST(Fit, AGroupThatRunsOutOfRoomAsItShrinksKeepsThoseThatWereToLeave) {
  ModelFleet fleet(8);
  const JobId job = fleet.submit({.states = 2e10, .live_share = 0.001});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.searches[job].active == 8; }, 100));
  fleet.submit({.states = 2e10, .user = "bob", .live_share = 0.001});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.searches[job].active < 8; }, 100));
  fleet.searches[job].job.lopsided = true;
  const size_t too_few = fleet.searches[job].active;
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[job].active > too_few; }, 30));
  EXPECT_EQ(fleet.searches[job].rewinds, 0);
}

TEST(Fit, AJobThatIsOutOfRoomKeepsItsStatesWhileItWaitsForAnEarlierJobToEnd) {
  ModelFleet fleet(3);
  fleet.logs_every_level = false;
  fleet.submit({.states = 5e8, .live_share = 0.01, .workers = 2});
  fleet.run_for(2);
  const JobId job = fleet.submit({.states = 5e8, .live_share = 0.01});
  fleet.run_for(20);
  fleet.searches[job].job.lopsided = true;
  const std::vector<size_t> group = fleet.group_of(job);
  fleet.run_for(20);
  EXPECT_EQ(fleet.group_of(job), group);
  EXPECT_THAT(fleet.scheduler->status(job)->waiting, testing::HasSubstr("out of room"));
  ASSERT_TRUE(fleet.finish(200));
  EXPECT_EQ(fleet.searches[job].rewinds, 0);
}

TEST(Fit, AJobThatRunsOutOfRoomBesideOthersGetsItsWorkersToItself) {
  ModelFleet fleet(1);
  const JobId job = fleet.submit({.states = 1e8, .levels = 1});
  fleet.run_for(3);
  for (int turns = 0; turns < 1000 && !fleet.searches[job].result; ++turns) {
    if (turns % 10 == 0) fleet.submit({.states = 3e6, .user = "bob"});
    fleet.searches[job].job.lopsided = fleet.nodes[0].tasks.size() > 1;
    fleet.run_for(0.05);
  }
  ASSERT_TRUE(fleet.finish(300));
  for (const auto& [id, search] : fleet.searches) EXPECT_EQ(search.result, "safe") << id;
}

TEST(Trials, OneThatCannotHaveAllItsWorkersHoldsUpNoOtherForLong) {
  ModelFleet fleet(2);
  fleet.nodes[0].speed = 1e-6;  // Its trials stay trials.
  for (int jobs = 0; jobs < 8; ++jobs) fleet.submit({});
  fleet.run_for(3);
  const JobId wide = fleet.submit({.user = "bob", .workers = 2});
  const JobId narrow = fleet.submit({.user = "eve"});
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[narrow].result.has_value(); }, 15));
  EXPECT_FALSE(fleet.scheduler->status(wide)->running);
}

void inject_fault(ModelFleet& fleet, std::mt19937& random) {
  const size_t node = random() % fleet.nodes.size();
  switch (random() % 8) {
    case 0:
      return fleet.kill(node);
    case 1:
    case 2:
      return fleet.restart(node);
    case 3:
      fleet.nodes[node].audible = !fleet.nodes[node].audible;
      return;
    case 4:
      return fleet.reset_link(node);
    case 5:
      fleet.cuts = {{node, (node + 1) % fleet.nodes.size()}};
      return;
    case 6:
      fleet.scheduler->drain(ModelFleet::name_of(node), random() % 2 == 0);
      return;
    default:
      fleet.fate = random() % 2 == 0 ? WriteFate::kSaved : WriteFate::kUnknown;
      if (random() % 2 == 0) fleet.start_scheduler();
  }
}

TEST(Chaos, EveryJobEndsSafeOnceTheFaultsStop) {
  for (uint32_t seed = 1; seed <= 60; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    ModelFleet fleet(4 + seed % 9);
    for (int round = 0; round < 60; ++round) {
      if (round % 5 == 0) {
        fleet.submit({.states = 1e5 * (1 << random() % 12),
                      .user = random() % 4 == 0 ? "bob" : "ada",
                      .workers = random() % 4 == 0 ? 3U : 0U});
      }
      inject_fault(fleet, random);
      fleet.run_for(static_cast<double>(random() % 60) / 20);
    }
    fleet.cuts.clear();
    fleet.fate = WriteFate::kSaved;
    for (size_t node = 0; node < fleet.nodes.size(); ++node) {
      fleet.nodes[node].audible = true;
      if (!fleet.nodes[node].alive) fleet.restart(node);
      fleet.scheduler->drain(ModelFleet::name_of(node), false);
    }
    ASSERT_TRUE(fleet.finish(600));
    fleet.run_for(2);
    for (const auto& [id, search] : fleet.searches) EXPECT_EQ(search.result, "safe");
    for (const auto& node : fleet.nodes) EXPECT_TRUE(node.tasks.empty() && node.logs.empty());
  }
}

}  // namespace
}  // namespace ringcheck::fleet
