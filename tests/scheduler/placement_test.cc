#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "scheduler/model_fleet.h"
#include "shard/shard.h"

namespace ringcheck::fleet {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(Placement, ASmallJobRunsOnOneWorkerAndLeavesNoLogs) {
  ModelFleet fleet(8);
  const JobId job = fleet.submit({});
  ASSERT_TRUE(fleet.finish(1));
  fleet.run_for(0.2);
  EXPECT_EQ(fleet.searches[job].result, "safe");
  EXPECT_EQ(fleet.searches[job].peak_members, 1);
  for (const auto& node : fleet.nodes) EXPECT_TRUE(node.tasks.empty() && node.logs.empty());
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

ModelJob ring_of(double states) {
  return {.states = states, .live_share = 0.001, .levels = 500, .states_per_second = 1e6, .ring = true};
}

TEST(Placement, WorkersGoByTheWorkThatIsAheadSoJobsEndTogether) {
  ModelFleet fleet(24);
  for (const double states : {1e8, 2e8, 2e9}) {
    ModelJob job = ring_of(states);
    job.levels = states / 1e6;
    fleet.submit(job);
  }
  fleet.run_for(50);
  EXPECT_GE(fleet.group_of(3).size(), 18);
  EXPECT_TRUE(fleet.finish(120));
}

ModelJob wide_job_of(double states) {
  return {.states = states, .live_share = 0.01, .levels = 200, .states_per_second = 1e5, .is_wide = true};
}

ModelJob proof_of(double states) { return {.states = states, .states_per_second = 1e5, .messages = 300}; }

TEST(Placement, AJobThatShowsNoSizeYetIsNotStarvedByOneThatDoes) {
  ModelFleet fleet(64);
  fleet.submit(proof_of(2e9));
  const JobId wide = fleet.submit(wide_job_of(2e9));
  fleet.run_for(60);
  EXPECT_GE(fleet.group_of(wide).size(), 16);
}

TEST(Placement, AnEstimateSharesOutTheWorkersFromTheStart) {
  ModelFleet fleet(64);
  for (const double states : {2e9, 2e8}) {
    ModelJob job = wide_job_of(states);
    job.expected_states = states;
    fleet.submit(job);
  }
  fleet.start_scheduler();
  fleet.run_for(30);
  EXPECT_GE(fleet.group_of(1).size(), 52);
  EXPECT_THAT(fleet.scheduler->status(1)->outlook,
              HasSubstr("suggest about 2,000,000,000 states, which would take"));
}

TEST(Placement, NewcomersDoNotCostAHuntWithLongRunsItsGroup) {
  ModelFleet fleet(32);
  ModelJob slow = proof_of(1e9);
  slow.linger_s = 1000;
  fleet.submit(slow);
  fleet.submit(proof_of(1e9));
  fleet.run_for(20);
  fleet.submit(proof_of(1e10));
  const MemberId leader = fleet.searches[1].assignment.leader;
  for (int visit = 0; visit < 8; ++visit) {
    fleet.run_for(30);
    const JobId job = fleet.submit({.states = 5e5, .user = "bob", .states_per_second = 1e5});
    EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[job].result.has_value(); }, 15));
  }
  EXPECT_FALSE(fleet.searches[1].assignment.leaving.empty());
  EXPECT_EQ(fleet.searches[1].assignment.leader, leader);
}

TEST(Placement, LeaversThatLingerMakeNoMoreLeave) {
  ModelFleet fleet(64);
  ModelJob slow = proof_of(1e9);
  slow.linger_s = 1000;
  fleet.submit(slow);
  fleet.run_for(20);
  fleet.submit(proof_of(2e9));
  fleet.run_for(100);
  EXPECT_GE(fleet.searches[1].active, 16);
}

TEST(Placement, AProofByCellsGivesUpOnlyTheWorkersThatAnotherNeeds) {
  ModelFleet fleet(32);
  ModelJob cells = proof_of(1e9);
  cells.by_cells = true;
  fleet.submit(cells);
  fleet.run_for(100);
  fleet.submit(proof_of(1e10));
  fleet.run_for(60);
  EXPECT_EQ(fleet.group_of(1).size(), 31);
}

TEST(Placement, ALongProofByCellsMakesRoomForALatecomerInTheEnd) {
  ModelFleet fleet(32);
  ModelJob cells = proof_of(5e9);
  cells.by_cells = true;
  fleet.submit(cells);
  fleet.run_for(100);
  cells.states = 1e10;
  fleet.submit(cells);
  fleet.run_for(60);
  EXPECT_EQ(fleet.group_of(1).size(), 31);
  fleet.run_for(200);
  EXPECT_EQ(fleet.group_of(1).size(), 16);
}

TEST(Placement, AProofByCellsLosesNoMemberToAJobOfAFewSeconds) {
  ModelFleet fleet(8);
  ModelJob cells = proof_of(1e9);
  cells.by_cells = true;
  fleet.submit(cells);
  fleet.run_for(400);
  const uint32_t moves = fleet.searches[1].moves;
  const JobId brief = fleet.submit({.states = 5e5, .states_per_second = 1e5});
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[brief].result.has_value(); }, 8));
  EXPECT_EQ(fleet.searches[1].moves, moves);
}

ModelJob cells_of(double states, double us_a_state) {
  return {.states = states,
          .live_share = 0.5,
          .states_per_second = 1e6 / us_a_state,
          .messages = 40,
          .by_cells = true,
          .bytes_per_state = 70,
          .lead_in_s = 2,
          .progress_power = 1.8};
}

TEST(Placement, AProofByCellsLosesNoMemberToAJobOfHalfAMinute) {
  ModelFleet fleet(8);
  fleet.submit(cells_of(1e9, 30));
  fleet.run_for(400);
  const JobId brief = fleet.submit({.states = 3e6, .states_per_second = 1e5});
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[brief].result.has_value(); }, 42));
  EXPECT_EQ(fleet.searches[1].rewinds, 0);
}

TEST(Placement, ProofsThatComeTogetherHandNothingOverHoweverWrongTheirEstimates) {
  ModelFleet fleet(128);
  for (int index = 0; index < 8; ++index) {
    ModelJob job = cells_of(2e8, 10);
    job.lead_in_s += index;
    job.expected_states = index % 3 == 2 ? 1e10 : 2e7;
    fleet.submit(job);
  }
  fleet.start_scheduler();
  ASSERT_TRUE(fleet.finish(175));
  for (const auto& [id, search] : fleet.searches) EXPECT_EQ(search.rewinds, 0) << id;
}

TEST(Placement, CheapStatesGetTheirWorkersBeforeTheyFillTheirMemory) {
  ModelFleet fleet(128);
  fleet.submit(cells_of(1e9, 100));
  fleet.submit(cells_of(1e9, 100));
  const JobId cheap = fleet.submit(cells_of(3e9, 2.5));
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[cheap].result.has_value(); }, 130));
  EXPECT_GT(fleet.searches[1].states, 0);
  EXPECT_TRUE(fleet.finish(2000));
}

TEST(Placement, ALatecomerGetsItsShareFromManyEqualProofs) {
  ModelFleet fleet(128);
  for (int index = 0; index < 8; ++index) fleet.submit(cells_of(1e9, 30));
  fleet.run_for(200);
  const JobId late = fleet.submit(cells_of(1e9, 30));
  fleet.run_for(200);
  EXPECT_GE(fleet.group_of(late).size(), 7);
}

TEST(Placement, FewWorkersWaitForALongLevelWhileAProofCanUseThem) {
  ModelFleet fleet(128);
  fleet.submit(cells_of(2e9, 2.5));
  const JobId proof = fleet.submit(cells_of(1e9, 30));
  fleet.run_for(16);
  const JobId levels = fleet.submit(
      {.states = 1e9, .live_share = 0.01, .levels = 14, .states_per_second = 2e4, .widens = true});
  fleet.run_for(5);
  for (int index = 0; index < 4; ++index) fleet.add_node();
  size_t before = 0;
  ASSERT_TRUE(fleet.run_until(
      [&] {
        if (fleet.group_of(1).size() > 64) before = fleet.group_of(levels).size();
        return fleet.searches[1].result.has_value();
      },
      200));
  fleet.run_for(1);
  EXPECT_LE(fleet.group_of(levels).size(), 2 * before);
  EXPECT_EQ(fleet.group_of(levels).size() + fleet.group_of(proof).size(), 132);
}

TEST(Placement, TheDearStartOfALapCostsAProofNoMember) {
  ModelFleet fleet(128);
  fleet.submit(cells_of(1e9, 100));
  fleet.submit(cells_of(1e9, 100));
  ModelJob job = cells_of(1e10, 2.5);
  job.live_share = 0.1;
  const JobId cheap = fleet.submit(job);
  fleet.run_for(120);
  fleet.searches[cheap].cost_error = 10;
  fleet.run_for(10);
  EXPECT_EQ(fleet.searches[cheap].rewinds, 0);
}

TEST(Placement, ACheapProofTakesFewWorkersBeyondALargeGroupWhileOthersCanUseThem) {
  ModelFleet fleet(200);
  for (int index = 0; index < 3; ++index) fleet.submit(cells_of(1e9, 30));
  const JobId cheap = fleet.submit(cells_of(1e10, 3.5));
  fleet.run_for(20);
  for (int index = 0; index < 600; ++index) fleet.add_node();
  fleet.run_for(5);
  EXPECT_THAT(fleet.group_of(cheap).size(), testing::AllOf(testing::Gt(250), testing::Lt(400)));
}

TEST(Placement, ADeepNarrowJobGetsNoMoreWorkersThanShortenItsLevels) {
  ModelFleet fleet(128);
  ModelJob job = ring_of(1e9);
  job.levels = 3000;
  fleet.submit(job);
  ASSERT_TRUE(fleet.finish(200));
  EXPECT_THAT(fleet.searches[1].peak_members, testing::AllOf(testing::Ge(40), testing::Le(56)));
  EXPECT_LE(fleet.searches[1].moves, 8);
}

TEST(Placement, TheLongestOfAUsersWaitingJobsIsAdmittedFirst) {
  ModelFleet fleet(1);
  fleet.submit(ring_of(3e8));
  fleet.run_for(5);
  fleet.submit(ring_of(3e8));
  const JobId longest = fleet.submit(ring_of(3e10));
  fleet.submit(ring_of(3e8));
  ASSERT_TRUE(fleet.run_until([&] { return fleet.searches[1].result.has_value(); }, 1000));
  const double before = fleet.searches[longest].states;
  fleet.run_for(100);
  EXPECT_GT(fleet.searches[longest].states, before + 9e7);
}

TEST(Placement, TheFirstJobOutOfItsTrialLeavesWorkersForTheOthers) {
  ModelFleet fleet(16);
  const JobId quick = fleet.submit({.states = 5e9, .live_share = 0.01});
  for (int i = 0; i < 7; ++i) fleet.submit({.states = 5e9, .live_share = 0.01, .states_per_second = 1e6});
  fleet.run_for(20);
  EXPECT_LE(fleet.searches[quick].peak_members, 3);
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

TEST(Placement, MoreUsersThanPlacesStillTakeTurns) {
  for (const double states : {5e5, 6e8}) {  // Trials, and jobs that are too long to borrow.
    ModelFleet fleet(2);
    for (int i = 0; i < 80; ++i)
      fleet.submit({.states = states, .user = "user" + std::to_string(i % 10), .live_share = 0.2});
    const JobId late = fleet.submit({.states = states, .user = "late", .live_share = 0.2});
    ASSERT_TRUE(fleet.run_until([&] { return fleet.searches[late].result.has_value(); }, 10'000));
    EXPECT_LE(
        std::ranges::count_if(fleet.searches, [](const auto& entry) { return entry.second.saved_ms > 0; }),
        16)
        << states;
  }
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
  fleet.searches[job].status.slow = {fleet.nodes[node].tasks[job].member};
  fleet.run_for(5);
  EXPECT_THAT(fleet.group_of(job), testing::AllOf(testing::SizeIs(3), testing::Not(testing::Contains(node))));
  EXPECT_EQ(fleet.searches[job].rewinds, 0);
}

TEST(Placement, AStragglerOfAProofByCellsIsReplaced) {
  ModelFleet fleet(4);
  ModelJob cells = proof_of(1e9);
  cells.by_cells = true;
  cells.workers = 3;
  const JobId job = fleet.submit(cells);
  fleet.run_for(5);
  const size_t node = fleet.group_of(job).at(0);
  fleet.searches[job].status.slow = {fleet.nodes[node].tasks[job].member};
  fleet.run_for(10);
  EXPECT_THAT(fleet.group_of(job), testing::AllOf(testing::SizeIs(3), testing::Not(testing::Contains(node))));
}

TEST(Placement, ALargeProofDoesNotSoonTakeAStragglerBack) {
  ModelFleet fleet(128);
  ModelJob cells = proof_of(1e12);
  cells.by_cells = true;
  const JobId job = fleet.submit(cells);
  ASSERT_TRUE(fleet.run_until([&] { return fleet.group_of(job).size() == 128; }, 60));
  const size_t node = fleet.group_of(job).back();
  const auto is_member = [&] { return std::ranges::count(fleet.group_of(job), node) > 0; };
  fleet.nodes[node].speed = 0.1;  // Its own reports show that first.
  fleet.run_for(2);
  fleet.searches[job].status.slow = {fleet.nodes[node].tasks[job].member};
  ASSERT_TRUE(fleet.run_until(std::not_fn(is_member), 30));
  EXPECT_FALSE(fleet.run_until(is_member, 100));
  EXPECT_TRUE(fleet.run_until(is_member, 100));
}

TEST(Placement, AGroupThatCallsManyMembersSlowKeepsThem) {
  ModelFleet fleet(16);
  const JobId job = fleet.submit({.states = 5e9, .live_share = 0.01, .levels = 2000});
  fleet.run_for(30);
  ModelFleet::Search& search = fleet.searches[job];
  ASSERT_EQ(search.active, 16);
  search.status.slow = {search.assignment.members.begin(), search.assignment.members.begin() + 6};
  EXPECT_FALSE(fleet.run_until([&] { return search.active < 16; }, 5));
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

TEST(Placement, ALightUserRunsAtOnceAndGroupsStaySmall) {
  for (const size_t workers : {3, 9, 42}) {
    ModelFleet fleet(workers);
    for (int i = 0; i < 6; ++i) fleet.submit({.states = 2e10, .user = "ada", .live_share = 0.001});
    const JobId light = fleet.submit({.states = 2e10, .user = "bob", .live_share = 0.001});
    fleet.run_for(300);
    EXPECT_THAT(
        fleet.group_of(light).size(),
        testing::AllOf(testing::Ge(std::max<size_t>(workers / 7 * 2 / 3, 1)), testing::Le(workers / 7 + 2)))
        << workers;
  }
}

TEST(Placement, UsersGetEqualPartsOfScarceWorkersWhateverTheirNumberOfJobs) {
  ModelFleet fleet(6);
  for (int i = 0; i < 12; ++i) {
    fleet.submit({.states = 2e10, .user = i < 9 ? "ada" : "bob", .live_share = 0.001});
  }
  fleet.run_for(600);
  std::map<std::string, size_t> workers;
  for (const auto& [id, search] : fleet.searches) workers[search.job.user] += fleet.group_of(id).size();
  EXPECT_THAT(workers, ElementsAre(std::pair("ada", 3), std::pair("bob", 3)));
}

TEST(Placement, AShortJobPassesTheSameUsersLongOnesAndNoWorkIsLost) {
  for (const size_t workers : {1, 2, 8}) {
    for (const double seconds : {13, 60}) {
      ModelFleet fleet(workers);
      for (size_t i = 0; i < 3 * workers; ++i) fleet.submit({.states = 2e9, .live_share = 0.04});
      fleet.run_for(10);
      const JobId job = fleet.submit({.states = seconds * 4.5e6, .live_share = 0.1});
      EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[job].result.has_value(); }, 3 * seconds + 5))
          << workers << " workers, " << seconds << " s";
      ASSERT_TRUE(fleet.finish(3000));
      for (const auto& [id, search] : fleet.searches) EXPECT_NEAR(search.searched, search.job.states, 1);
    }
  }
}

TEST(Placement, ShortJobsThatNeverStopComingStarveNoLongOne) {
  ModelFleet fleet(2);
  for (int i = 0; i < 3; ++i) fleet.submit({.states = 1e9, .live_share = 0.01});
  for (int i = 0; i < 100; ++i) {
    fleet.submit({.states = 7e7, .user = "bob"});
    fleet.run_for(10);
  }
  for (const JobId job : {1, 2, 3}) EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST(Placement, AWaitingJobSaysWhatItWaitsFor) {
  ModelFleet fleet(2);
  for (int i = 0; i < 3; ++i) {
    fleet.submit({.states = 1e10, .live_share = 0.001});
    fleet.run_for(1);
  }
  fleet.run_for(300);
  EXPECT_THAT(fleet.scheduler->status(3)->waiting,
              testing::StartsWith("1 worker, behind 2 jobs; it is set aside at depth "));
}

TEST(Placement, ShortJobsNeverStopALongOne) {
  for (const size_t workers : {1, 4}) {
    ModelFleet fleet(workers, uint64_t{7} << 30);
    fleet.logs_every_level = false;
    const JobId job = fleet.submit({.states = 2e9, .live_share = 0.06 * static_cast<double>(workers)});
    fleet.run_for(120);
    for (int visits = 0; visits < 1000 && !fleet.searches[job].result; ++visits) {
      const JobId visitor = fleet.submit({.states = 20 * 4.5e6, .live_share = 0.1});
      EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[visitor].result.has_value(); }, 3 * 20 + 5));
    }
    EXPECT_EQ(fleet.searches[job].result, "safe");
    EXPECT_EQ(fleet.searches[job].rewinds, 0);
  }
}

TEST(Placement, AJobThatIsSetAsideLosesItsLogsOnlyToAFullDiskAndAJobWithMoreToLose) {
  for (const uint64_t disk_gib : {1, 28}) {
    ModelFleet fleet(1, disk_gib << 30);
    const JobId first = fleet.submit({.states = 1e9, .live_share = 0.1});
    fleet.run_for(100);
    const JobId second = fleet.submit({.states = 5e8, .live_share = 0.1});
    ASSERT_TRUE(fleet.finish(600));
    EXPECT_NEAR(fleet.searches[first].searched, 1e9, 1);
    EXPECT_EQ(fleet.searches[second].searched > 5e8 + 1, disk_gib == 1) << disk_gib;
  }
}

TEST(Placement, AJobWhoseCheckpointDoesNotFitGoesOnInPlaceOfAnother) {
  ModelFleet fleet(3);
  fleet.logs_every_level = false;
  for (int i = 0; i < 3; ++i) {
    fleet.submit({.states = 1e9, .live_share = i == 0 ? 0.3 : 0.05, .unsavable = i == 2});
    fleet.run_for(1);
  }
  ASSERT_TRUE(fleet.finish(1000));
  EXPECT_EQ(fleet.searches[3].rewinds, 0);
  for (const auto& [id, search] : fleet.searches) EXPECT_NEAR(search.searched, 1e9, 1);
}

TEST(Placement, OfTwoJobsThatCannotBeSavedTheOneThatHasDoneMoreGoesOn) {
  ModelFleet fleet(2);
  fleet.logs_every_level = false;
  fleet.nodes[0].speed = 0.4;
  for (const double live_share : {0.39, 0.38}) {
    fleet.submit({.states = 1e9, .live_share = live_share, .unsavable = true});
    fleet.run_for(1);
  }
  ASSERT_TRUE(fleet.finish(3000));
  EXPECT_LT(fleet.searches[2].saved_ms, fleet.searches[1].saved_ms);
}

TEST(Placement, OneUsersBacklogDoesNotHoldUpAnothersLongJob) {
  ModelFleet fleet(8);
  for (int i = 0; i < 200; ++i) fleet.submit({.states = 1e9, .user = "ada", .live_share = 0.3});
  fleet.run_for(100);
  const JobId late = fleet.submit({.states = 1e9, .user = "bob", .live_share = 0.3});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.searches[late].result.has_value(); }, 1000));
  EXPECT_LE(std::ranges::count_if(fleet.searches, [](const auto& e) { return e.second.result.has_value(); }),
            12);
}

TEST(Placement, AGroupGoesOnSearchingWhileItsRecruitsCompile) {
  ModelFleet fleet(2);
  const JobId job = fleet.submit({.states = 5e9, .live_share = 0.001});
  fleet.run_for(10);
  fleet.compile_ms = 1000;
  fleet.add_node();
  for (int seconds = 0; seconds < 8; ++seconds) {
    const double before = fleet.searches[job].states;
    fleet.run_for(1);
    EXPECT_GT(fleet.searches[job].states, before + 4.5e6);
  }
  EXPECT_EQ(fleet.searches[job].active, 3);
}

TEST(Placement, ShortJobsKeepOffASlowWorker) {
  for (const size_t slow : {0, 1, 2, 3}) {
    ModelFleet fleet(4);
    fleet.nodes[slow].speed = 0.1;
    for (int i = 0; i < 4; ++i) fleet.submit({.states = 1e10, .live_share = 0.001});
    fleet.run_for(100);
    const JobId job = fleet.submit({.states = 10 * 4.5e6, .live_share = 0.1});
    EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[job].result.has_value(); }, 3 * 10 + 5)) << slow;
  }
}

TEST(Placement, ASlowWorkerIsLeftOutOfAGroupAndLaterTriedAgain) {
  ModelFleet fleet(8);
  fleet.nodes[5].speed = 0.1;
  const JobId job = fleet.submit({.states = 2e10, .live_share = 0.001});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.searches[job].active == 8; }, 10));
  fleet.run_for(3);
  EXPECT_THAT(fleet.group_of(job), ElementsAre(0, 1, 2, 3, 4, 6, 7));
  fleet.nodes[5].speed = 1;
  fleet.run_for(10);
  EXPECT_EQ(fleet.group_of(job).size(), 8);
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

TEST(Placement, AShortJobOfAFixedSizeThatLostItsGroupDoesNotWaitForLongOnes) {
  ModelFleet fleet(6);
  for (int i = 0; i < 8; ++i) fleet.submit({.states = 1e10, .live_share = 0.001});
  fleet.run_for(30);
  const JobId job = fleet.submit({.states = 1e8, .live_share = 0.1, .workers = 4});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.searches[job].states > 5e7; }, 30));
  const std::vector<size_t> group = fleet.group_of(job);
  for (const size_t node : group) fleet.kill(node);
  for (const size_t node : group) fleet.restart(node);
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[job].result.has_value(); }, 60));
  EXPECT_EQ(fleet.searches[job].peak_members, 4);
}

TEST(Placement, ALevelOfTwoDearStatesGetsTwoWorkers) {
  ModelFleet fleet(8);
  const JobId job = fleet.submit({.states = 40, .levels = 20, .states_per_second = 0.5});
  ASSERT_TRUE(fleet.finish(200));
  EXPECT_LE(fleet.searches[job].peak_members, 2);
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
  const JobId job = fleet.submit({.states = 5e9, .live_share = 0.002});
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

TEST(Placement, ADrainMovesTheLogsOfAJobThatIsSetAside) {
  ModelFleet fleet(3);
  for (int i = 0; i < 6; ++i) fleet.submit({.states = 1e10, .live_share = 0.001});
  fleet.run_for(600);
  fleet.scheduler->drain(ModelFleet::name_of(1), true);
  EXPECT_TRUE(fleet.run_until([&] { return fleet.scheduler->status().workers[1].state == "drained"; }, 60));
  for (const auto& [id, search] : fleet.searches) EXPECT_NEAR(search.searched, search.states, 1);
}

TEST(Placement, ACancelledJobFreesItsWorkers) {
  ModelFleet fleet(4);
  const JobId job = fleet.submit({.states = 5e9});
  fleet.run_for(5);
  fleet.scheduler->cancel(job, "Cancelled by ada.");
  fleet.run_for(0.5);
  EXPECT_THAT(fleet.searches[job].result.value_or(""), HasSubstr("Cancelled by ada."));
  const auto result = nlohmann::json::parse(fleet.searches[job].result.value_or(""));
  EXPECT_GT(result["states"], 1e7);
  EXPECT_EQ(result["collision_probability"], collision_probability(result["states"]));
  for (const auto& node : fleet.nodes) EXPECT_TRUE(node.tasks.empty() && node.logs.empty());
}

}  // namespace
}  // namespace ringcheck::fleet
