// The scheduler's answer to each Failed.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "scheduler/model_fleet.h"
#include "scheduler/scripted.h"

namespace ringcheck::fleet {
namespace {

using testing::HasSubstr;

class Blame : public Scripted {
 protected:
  // Gives the length of the job's pause.
  int64_t fail_and_await_next_try() {
    const size_t tries = placed.size();
    fail(Failed::kUnknown);
    const int64_t since_ms = clock_ms;
    while (placed.size() == tries && !saved.contains(job)) run_for(100);
    const int64_t paused_ms = clock_ms - since_ms;
    run_for(200);
    return paused_ms;
  }
};

TEST_F(Blame, AJobOutlastsAnyNumberOfSickWorkers) {
  add_workers({4, 4, 4, 4, 4});
  submit();
  for (int sick = 0; sick < 5; ++sick) fail(Failed::kSickWorker);
  run_for(3'600'000);
  EXPECT_EQ(placed.size(), 5);
  EXPECT_TRUE(saved.empty());
  EXPECT_EQ(worker(3).state, "sick");
  EXPECT_EQ(worker(3).reason, "it broke");
  reports[3].sickness.clear();
  run_for(300);
  EXPECT_EQ(placed.back().worker, 3);
}

TEST_F(Blame, AJobEndsOnceItHasFailedOnEveryWorker) {
  add_workers({4, 4, 4, 4});
  submit();
  std::set<LinkId> tried;
  while (saved.empty()) {
    ASSERT_TRUE(tried.insert(placed.back().worker).second);
    fail_and_await_next_try();
  }
  EXPECT_THAT(saved[job], HasSubstr("It failed 4 times, on 4 worker(s)"));
  for (const LinkId link : tried) EXPECT_EQ(worker(link).state, "idle");
}

TEST_F(Blame, WhileTheLastWorkerIsAwayAJobTriesTheOthersAgain) {
  add_workers({4, 4, 4, 4});
  reports.erase(4);
  run_for(20'000);
  submit();
  for (int tries = 0; tries < 3; ++tries) fail(Failed::kUnknown);
  const size_t before = placed.size();
  run_for(15'000);
  ASSERT_GT(placed.size(), before);
  finish();
  EXPECT_EQ(saved[job], "done");
}

TEST_F(Blame, InALargeFleetAJobThatAlwaysFailsEndsAtTheExpiryAndSparesMostWorkers) {
  constexpr int64_t kExpiryMs = 600'000;
  scheduler.emplace(StoredFleet{.token = 1}, *this, *this, SchedulerOptions{.roster_expiry_ms = kExpiryMs});
  add_workers(std::vector<uint64_t>(40, 4));
  submit();
  const int64_t since_ms = clock_ms;
  while (saved.empty()) fail_and_await_next_try();
  EXPECT_NEAR(clock_ms - since_ms, kExpiryMs + 1000, 1000);
  EXPECT_THAT(saved[job], HasSubstr("It failed 14 times, on 14 worker(s)"));
}

TEST_F(Blame, AJobThatFailedOnMostWorkersOrOnEightPausesAndThenFindsTheLastGoodOne) {
  for (const auto& [more, quick_tries] : {std::pair(9, 5), {7, 8}}) {
    add_workers(std::vector<uint64_t>(more, 4));
    submit();
    std::set<LinkId> tried;
    while (tried.size() + 1 < reports.size()) {
      ASSERT_TRUE(tried.insert(placed.back().worker).second);
      EXPECT_EQ(fail_and_await_next_try() == 0, std::ssize(tried) < quick_tries);
      ASSERT_FALSE(saved.contains(job));
    }
    finish();
    EXPECT_EQ(saved[job], "done");
  }
}

TEST_F(Blame, AWorkerThatPassesItsOwnTestIsRestedForWhatItsJobsShow) {
  add_workers({4, 4});
  for (int jobs = 0; jobs < 3; ++jobs) {
    submit();
    ASSERT_EQ(placed.back().worker, 1);
    fail(Failed::kUnknown);
    finish();
  }
  EXPECT_EQ(worker(1).state, "sick");
  EXPECT_THAT(worker(1).reason, HasSubstr("3 jobs in a row failed here"));
  run_for(61'000);
  EXPECT_EQ(worker(1).state, "idle");
}

TEST_F(Blame, AViolationIsKeptUntilAWorkerIsLargeEnoughToReplayIt) {
  add_workers({1, 1, 4});
  submit();
  find_violation();
  fail(Failed::kSmallWorker);
  EXPECT_EQ(placed.back().worker, 1);  // Without the search beside it.
  fail(Failed::kSmallWorker);
  EXPECT_EQ(placed.back().worker, 3);
  EXPECT_EQ(placed.back().start.found->violation->path, violation->violation->path);
  EXPECT_TRUE(saved.empty());
  fail(Failed::kSmallWorker);
  EXPECT_THAT(saved[job], HasSubstr("no worker has more (a violation"));
  EXPECT_THAT(saved[job], HasSubstr(R"("path":["4","5"])"));
}

TEST_F(Blame, AJobWithMuchAtStakeWaitsLongerForADisk) {
  add_workers({4, 4});
  submit();
  task().outgrown = true;
  reach({.phase = MemberPhase::kSearching, .redo_s = 100});
  const LinkId link = placed.back().worker;
  for (const uint32_t stalled_s : {20, 26}) {
    scheduler->receive(link, Pulse{stalled_s});
    clock_ms += 500;
    scheduler->tick();
    EXPECT_EQ(worker(link).state, stalled_s == 20 ? "busy" : "sick");
  }
}

TEST_F(Blame, AChildThatFitsOnNoWorkerLacksRoomAndIsNoRecovery) {
  add_workers({1});
  submit();
  fail(Failed::kSmallWorker);
  EXPECT_THAT(saved[job], HasSubstr(R"("cause":"no_room")"));
  EXPECT_THAT(saved[job], HasSubstr(R"("recoveries":0)"));
}

TEST_F(Blame, ANewSchedulerHearsOfAFailureThatTheLastOneMissed) {
  add_workers({1, 4});
  submit();
  ASSERT_EQ(placed.back().worker, 1);
  task().failure = Failed{Failed::kSmallWorker, "it broke"};
  change_scheduler();
  run_for(500);
  EXPECT_EQ(placed.back().worker, 2);
}

TEST_F(Blame, AReplayBesideItsSearchProvesNothingThoughItsFailureOvertakesTheOutcome) {
  add_workers({4});
  submit();
  const Searched searched{job, task().identity, *violation, "a violation was found"};
  task().searched = true;
  task().failure = Failed{Failed::kSmallWorker, "it broke"};
  say_hello(1);
  scheduler->receive(1, searched);
  run_for(300);
  EXPECT_TRUE(saved.empty());
  ASSERT_EQ(placed.size(), 2);
  EXPECT_TRUE(placed.back().start.found);
}

TEST_F(Blame, AMemberFromBeforeAWipeIsNotAdopted) {
  add_workers({4});
  submit();
  task().term = uint64_t{9} << 32;
  change_scheduler();
  run_for(2000);
  EXPECT_EQ(placed.size(), 2);
}

TEST_F(Blame, ALiveWorkerIsNotPutOutByAnotherOfItsNameAndAddress) {
  add_workers({4});
  submit();
  scheduler->receive(9, Hello{9, "1", "1", uint64_t{4} << 30});
  EXPECT_EQ(scheduler->status().recoveries_total, 0);
}

TEST_F(Blame, AnOutcomeFromOutsideTheGroupEndsItsSearch) {
  add_workers({4, 4});
  submit();
  ASSERT_EQ(placed.back().worker, 1);
  find_violation(2);
  run_for(300);
  ASSERT_EQ(placed.size(), 2);
  EXPECT_TRUE(placed.back().start.found);
}

class Room : public Blame {
 protected:
  // Gives how many members were started anew to search. The plan has no other search.
  size_t run_out_of_room() {
    const size_t starts = placed.size();
    for (int turns = 0; turns < 1000 && placed.size() == starts && saved.empty(); ++turns) {
      for (auto& [link, report] : reports) {
        for (TaskReport& each : report.tasks) {
          each.compiled = each.outgrown = true;
          each.status.phase = MemberPhase::kNeedsRoom;
        }
      }
      run_for(100);
    }
    const std::optional<SearchOutcome>& stopped = placed.back().start.found;
    if (!stopped) return placed.size() - starts;
    scheduler->receive(placed.back().worker, Finished{job, task().identity, {stopped->reason, ""}});
    return 0;
  }

  // The next scheduler and the next members know of it only by the job's note.
  void find_violation_and_lose_it(Fit fit) {
    reach({.phase = MemberPhase::kTracing, .finding = "a violation was found", .fit = fit, .walk = {7, 8}});
    run_for(2000);
    task().status = {};
    change_scheduler();
    run_for(2000);
  }
};

TEST_F(Room, AProofByCellsHasItsLastTryWithTheMembersThatHaveItsLaps) {
  add_workers({4});
  submit();
  task().outgrown = true;
  reach({.phase = MemberPhase::kSearching, .by = SearchBy::kCells});
  run_for(2000);
  const size_t starts = placed.size();
  task().status.phase = MemberPhase::kNeedsRoom;
  for (int turns = 0; turns < 100 && !assignment.last_try; ++turns) run_for(100);
  EXPECT_TRUE(assignment.last_try);
  EXPECT_EQ(placed.size(), starts);
}

TEST_F(Room, AJobThatHasFoundItsViolationTriesManyTimesAsItFitted) {
  add_workers({4});
  submit();
  find_violation_and_lose_it({.members = 1, .partitions = 14});
  int tries = 0;
  for (; run_out_of_room() > 0; ++tries)
    EXPECT_EQ(assignment.fitted_partitions, tries % 2 == 0 ? 14 : tries / 2 + 1);
  EXPECT_EQ(tries, 16);
  EXPECT_THAT(saved[job], HasSubstr("a violation was found"));
}

TEST_F(Room, TheLongestWalkOutlastsTheGroupAndTheSchedulerButNotAFailedReplay) {
  add_workers({4});
  submit();
  find_violation_and_lose_it({.members = 1, .partitions = 14});
  reach({.finding = "a violation was found", .walk = {9}});
  ASSERT_EQ(run_out_of_room(), 1);
  EXPECT_THAT(assignment.walk, testing::ElementsAre(7, 8));
  add_workers({4});
  reach({});
  fail(Failed::kUnsound);
  run_for(5000);
  EXPECT_THAT(assignment.walk, testing::IsEmpty());
}

TEST_F(Room, AHuntsNextGroupGetsItsLatestSeeds) {
  add_workers({4});
  submit();
  const auto close = [&](uint8_t seeds) {
    reach({.phase = MemberPhase::kSearching, .by = SearchBy::kRuns, .closed_levels = seeds, .walk = {seeds}});
  };
  close(3);
  close(5);
  close(4);
  add_workers({4});
  scheduler->closed(1);
  reports.erase(1);
  run_for(5000);
  EXPECT_THAT(assignment.walk, testing::ElementsAre(5));
}

TEST_F(Room, AJobThatHasFoundItsViolationWaitsForAsManyWorkersAsItHad) {
  add_workers({4});
  submit();
  find_violation_and_lose_it({.members = 2, .partitions = 16});
  EXPECT_EQ(run_out_of_room(), 1);
  EXPECT_EQ(run_out_of_room(), 0);
  EXPECT_TRUE(saved.empty());
  add_workers({4});
  run_for(10'000);
  EXPECT_EQ(scheduler->status(job)->workers, 2);
}

TEST_F(Room, AJobThatHasFoundItsViolationWaitsForItsWorkerThoughASmallerHasReplacedIt) {
  add_workers({16});
  submit();
  find_violation_and_lose_it({.members = 1, .partitions = 16});
  scheduler->receive(1, Goodbye{});
  scheduler->closed(1);
  reports.erase(1);
  sizes[2] = uint64_t{15} << 30;
  say_hello(2);
  for (int tries = 0; tries < 40; ++tries) run_out_of_room();
  ASSERT_TRUE(saved.empty());
  say_hello(1);
  run_for(10'000);
  EXPECT_THAT(worker(1).jobs, testing::ElementsAre(job));
}

TEST_F(Room, TheWorkerThatEndsAJobWithNoRoomForItsTraceGetsItsWalk) {
  add_workers({16});
  submit();
  const std::vector<uint8_t> walk = {1, 2, 3};
  reach({.phase = MemberPhase::kTracing, .finding = "a violation was found", .walk = walk});
  for (int tries = 0; tries < 400 && !placed.back().start.found; ++tries) run_out_of_room();
  ASSERT_TRUE(placed.back().start.found);
  EXPECT_EQ(placed.back().start.walk, walk);
}

TEST_F(Room, AProofIsTriedOnTheLargestWorkerAloneWhateverItHeldByLevels) {
  add_workers({4, 2});
  submit();
  reach({.by = SearchBy::kCells});
  reach({.group_memory_bytes = uint64_t{5} << 30});
  while (scheduler->status(job)->workers < 2) run_out_of_room();
  while (scheduler->status(job)->workers == 2) run_out_of_room();
  EXPECT_TRUE(saved.empty());
  EXPECT_THAT(worker(1).jobs, testing::ElementsAre(job));
}

TEST(Crowding, AProofThatHadNeighboursAmongItsCellsIsNotFoundTooLarge) {
  ModelFleet fleet(1);
  const JobId job = fleet.submit({.states = 1e9, .messages = 1000});
  ModelJob& proof = fleet.searches[job].job;
  for (int tries = 0; tries < 2; ++tries) {
    fleet.run_for(3);
    fleet.submit({.user = "bob"});
    fleet.run_for(20);
    const MemberId member = fleet.nodes[0].tasks.at(job).member;
    const bool was_crowded = fleet.searches.rbegin()->second.result.has_value();
    if (!was_crowded) break;
    proof.messages = 0;
    proof.lopsided = true;
    const auto& tasks = fleet.nodes[0].tasks;
    ASSERT_TRUE(fleet.run_until([&] { return !tasks.contains(job) || tasks.at(job).member != member; }, 60));
    proof.messages = 1000;
  }
  ASSERT_TRUE(fleet.finish(1000));
  EXPECT_EQ(fleet.searches[job].result, "safe");
}

TEST_F(Blame, JobsThatTakeLongOverTheirResultsShutOutNoTrial) {
  add_workers({4});
  for (int jobs = 0; jobs < 5; ++jobs) {
    const std::vector<TaskReport> earlier = reports[1].tasks;
    scheduler->add({.id = ++job, .variant = {{{"a.ring", ""}}}});
    scheduler->tick();
    ASSERT_EQ(placed.back().start.job->id, job);
    task().searched = true;
    scheduler->receive(1, Searched{job, task().identity, {.verdict = Verdict::kSafe}});
    reports[1].tasks.insert(reports[1].tasks.end(), earlier.begin(), earlier.end());
    run_for(6000);
  }
}

// An expected failure: journal/bugs/050-new-long-conclusions-shut-out-trials.md.
TEST_F(Blame, KnownIssueManyJobsThatTakeLongOverTheirResultsShutOutNoTrial) {
  add_workers({4});
  for (int jobs = 0; jobs < 20; ++jobs) {
    const std::vector<TaskReport> earlier = reports[1].tasks;
    scheduler->add({.id = ++job, .variant = {{{"a.ring", ""}}}});
    scheduler->tick();
    if (placed.back().start.job->id != job) break;
    task().searched = true;
    scheduler->receive(1, Searched{job, task().identity, {.verdict = Verdict::kSafe}});
    reports[1].tasks.insert(reports[1].tasks.end(), earlier.begin(), earlier.end());
    run_for(6000);
  }
  ASSERT_GT(job, 16);
  run_for(60'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(placed.back().start.job->id, job), "placed");
}

TEST_F(Blame, ALeaderThatReachesMostOfAFormingGroupIsNotTheOneToGo) {
  add_workers(std::vector<uint64_t>(8, 4));
  scheduler->add({.id = ++job, .variant = {{{"a.ring", ""}}}, .workers = 8});
  run_for(500);
  for (auto& [link, report] : reports) report.tasks.at(0).compiled = true;
  const auto leads = [&](const auto& entry) { return entry.second.tasks[0].member == assignment.leader; };
  const LinkId leader = std::ranges::find_if(reports, leads)->first;
  const std::set<LinkId> cut = {leader % 8 + 1, (leader + 2) % 8 + 1, (leader + 4) % 8 + 1};
  for (const LinkId link : cut)
    reports[leader].tasks[0].status.suspects.push_back(reports[link].tasks[0].member);
  run_for(5000);
  for (LinkId link = 1; link <= 8; ++link) EXPECT_EQ(worker(link).jobs.empty(), cut.contains(link));
}

TEST_F(Room, AGroupThatGrowsDuringItsSecondTryGetsAnother) {
  add_workers({4});
  submit();
  ASSERT_EQ(run_out_of_room(), 1);
  add_workers({4});
  run_for(300);
  ASSERT_EQ(scheduler->status(job)->workers, 2);
  EXPECT_EQ(run_out_of_room(), 2);
  EXPECT_EQ(run_out_of_room(), 0);
  EXPECT_THAT(saved[job], HasSubstr("It does not fit"));
}

using Chains = Blame;

TEST_F(Chains, AJobStaysOnADrainingWorkerUntilOthersCanHoldItsLargestSearch) {
  add_workers({4});
  submit();
  scheduler->drain("1", true);
  go_on();
  ASSERT_EQ(placed.size(), 2);
  reach({.group_memory_bytes = uint64_t{2} << 30});
  add_workers({1});
  for (const size_t searches : {3, 4}) {
    go_on();
    ASSERT_EQ(placed.size(), searches);
    EXPECT_EQ(placed.back().worker, 1);
    EXPECT_EQ(worker(1).state, "draining");
  }
  add_workers({4});
  go_on();
  EXPECT_NE(placed.back().worker, 1);
  EXPECT_EQ(worker(1).state, "drained");
}

TEST_F(Chains, AJobStaysOnAWorkerThatIsDrainedBetweenTwoOfItsSearches) {
  add_workers({4});
  submit();
  scheduler->receive(1, Finished{job, task().identity, {.next_stage = {1}}});
  scheduler->drain("1", true);
  EXPECT_EQ(worker(1).state, "draining");
  run_for(300);
  EXPECT_EQ(placed.size(), 2);
  EXPECT_EQ(scheduler->status(job)->workers, 1);
}

TEST_F(Chains, AJobLeavesAWorkerThatIsDrainedBetweenTwoOfItsSearchesIfAnotherWillDo) {
  add_workers({4, 4});
  submit();
  scheduler->receive(1, Finished{job, task().identity, {.next_stage = {1}}});
  scheduler->drain("1", true);
  run_for(300);
  EXPECT_EQ(placed.back().worker, 2);
  EXPECT_EQ(scheduler->status(job)->workers, 1);
  EXPECT_EQ(worker(1).state, "drained");
}

TEST_F(Chains, AJobStaysOnADrainingWorkerThoughTheNoteOfItsSearchIsLost) {
  add_workers({4});
  submit();
  scheduler->drain("1", true);
  const JobSpec submitted = *placed.back().start.job;
  const std::string earlier_note = note;
  go_on();
  const auto state_after_a_change = [&](const std::string& saved_note) {
    scheduler.emplace(StoredFleet{.token = ++token, .jobs = {{submitted, saved_note}}}, *this, *this);
    say_hello(1);
    scheduler->drain("1", true);
    run_for(60'000);
    return worker(1).state;
  };
  ASSERT_EQ(state_after_a_change(std::string(note)), "draining");
  ASSERT_EQ(placed.size(), 2);
  EXPECT_EQ(state_after_a_change(earlier_note), "draining");
  EXPECT_EQ(placed.size(), 3);
  EXPECT_EQ(scheduler->status(job)->workers, 1);
}

TEST_F(Chains, AJobStaysOnADrainingWorkerThoughTheOrderToStartItsSearchIsLost) {
  add_workers({4});
  submit();
  scheduler->drain("1", true);
  scheduler->receive(1, Finished{job, task().identity, {.next_stage = {1}}});
  change_scheduler();
  scheduler->drain("1", true);
  run_for(60'000);
  EXPECT_EQ(placed.size(), 2);
  EXPECT_EQ(scheduler->status(job)->workers, 1);
}

TEST_F(Chains, TheNextSearchKeepsOffAMachineThatFailedTheLast) {
  add_workers({4, 4});
  submit();
  fail(Failed::kMachine);
  ASSERT_EQ(placed.back().worker, 2);
  go_on();
  EXPECT_EQ(placed.back().worker, 2);
}

TEST_F(Chains, ACancelUnderANewSchedulerNeedsNoWorkerForATraceThatIsSaved) {
  add_workers({4});
  submit();
  find_violation();
  go_on({"{}", "a trace"});
  ASSERT_EQ(early_trace, "a trace");
  reports.clear();
  sizes.clear();
  change_scheduler();
  scheduler->cancel(job, "cancelled by ada");
  run_for(5000);
  EXPECT_TRUE(saved.contains(job));
}

TEST_F(Chains, AnEarlyTraceIsSavedThoughItsSearchEndsAndTheJobIsCancelledAtOnce) {
  add_workers({4});
  for (const bool with_the_end : {false, true}) {
    submit();
    const JobResult early{"{}", fmt::format("trace {}", job)};
    JobResult next = with_the_end ? early : JobResult();
    next.next_stage = {1};
    if (!with_the_end) scheduler->receive(1, Sighted{job, task().identity, early});
    scheduler->receive(1, Finished{job, task().identity, next});
    scheduler->cancel(job, "cancelled by ada");
    scheduler->tick();
    run_for(300);
    EXPECT_EQ(early_trace, early.trace);
    EXPECT_TRUE(saved.contains(job));
  }
}

TEST_F(Chains, ThePlanIsAskedAfterEachSearchThatDoesNotFit) {
  add_workers({4});
  submit();
  for (int search = 0; search < 3; ++search) {
    for (int turns = 0; turns < 1000 && !placed.back().start.found; ++turns) {
      for (TaskReport& each : reports[1].tasks) {
        each.compiled = each.outgrown = true;
        each.status.phase = MemberPhase::kNeedsRoom;
      }
      run_for(100);
    }
    ASSERT_EQ(placed.back().start.found.value_or(SearchOutcome()).cause, Cause::kNoRoom);
    go_on();
    ASSERT_FALSE(placed.back().start.found);
  }
  EXPECT_TRUE(saved.empty());
}

TEST_F(Chains, AJobThatIsCancelledInAProofGivesItsStatesAndTheDepthOfTheOpening) {
  add_workers({4});
  submit();
  go_on({.whole = {777, 7}});
  reach({.phase = MemberPhase::kSearching, .closed_levels = 100, .states = 9999});
  scheduler->cancel(job, "cancelled by ada");
  run_for(300);
  EXPECT_THAT(saved[job], testing::AllOf(HasSubstr(R"("depth":7,)"), HasSubstr(R"("states":9999,)")));
}

TEST_F(Chains, AJobThatIsCancelledInAPartGivesTheReachOfTheWhole) {
  add_workers({4});
  submit();
  go_on({.whole = {777, 7}, .of_part = true});
  run_for(1000);
  change_scheduler();
  run_for(2000);
  reach({.phase = MemberPhase::kSearching, .closed_levels = 100, .states = 9999});
  scheduler->cancel(job, "cancelled by ada");
  run_for(300);
  EXPECT_THAT(saved[job], testing::AllOf(HasSubstr(R"("depth":7,)"), HasSubstr(R"("states":777,)"),
                                         HasSubstr(R"("level_samples":[])")));
}

TEST_F(Blame, AJobThatIsCancelledOnceItsSearchHasEndedHasThatSearchsCounts) {
  add_workers({4});
  submit();
  reach({.phase = MemberPhase::kSearching, .closed_levels = 22, .states = 2024});
  task().searched = true;
  scheduler->receive(1, Searched{job, task().identity, {.states = 1771, .depth = 20}});
  run_for(100);
  scheduler->cancel(job, "cancelled by ada");
  run_for(300);
  EXPECT_THAT(saved[job], testing::AllOf(HasSubstr(R"("depth":20,)"), HasSubstr(R"("states":1771,)"),
                                         HasSubstr(R"("level_samples":[])")));
}

// This store confirms no result, so it sees only the first that are due.
TEST_F(Blame, OneUsersCancelledSweepHoldsUpNoOtherUsersResult) {
  for (const auto& [user, jobs] : {std::pair("ada", 5000), std::pair("bob", 1)}) {
    for (int count = 0; count < jobs; ++count) {
      scheduler->add({.id = ++job, .user = user, .variant = {{{"a.ring", ""}}}});
      scheduler->cancel(job, "cancelled");
    }
  }
  scheduler->tick();
  EXPECT_GT(saved.size(), 1000);
  EXPECT_LT(saved.size(), 5000);
  EXPECT_TRUE(saved.contains(job));
}

TEST_F(Blame, ACancelledSweepHoldsUpNoEarlyTrace) {
  add_workers({4});
  submit();
  for (JobId id = job + 1; id < job + 5000; ++id) {
    scheduler->add({.id = id, .user = "ada", .variant = {{{"a.ring", ""}}}});
    scheduler->cancel(id, "cancelled");
  }
  scheduler->receive(1, Sighted{job, task().identity, {"{}", "early"}});
  scheduler->tick();
  for (const Done& done : std::exchange(writes, {})) done(WriteFate::kSaved);
  EXPECT_EQ(early_trace, "early");
}

TEST_F(Blame, AMemberThatItsWorkerDoesNotHaveIsStartedAgain) {
  add_workers({4});
  submit();
  reports[1].tasks.clear();
  run_for(300);
  EXPECT_EQ(placed.size(), 2);
}

TEST_F(Blame, AFoundViolationOutlastsItsWorkerItsSchedulerAndACancel) {
  add_workers({4});
  submit();
  find_violation();
  reports[1].tasks.clear();
  change_scheduler();
  scheduler->cancel(job, "cancelled by ada");
  run_for(5000);
  ASSERT_TRUE(placed.back().start.found);
  EXPECT_EQ(placed.back().start.found->violation->path, violation->violation->path);
  EXPECT_THAT(scheduler->status(job)->waiting, HasSubstr("its trace, though it was cancelled by ada"));
  finish();
  EXPECT_EQ(saved[job], "done");
}

TEST_F(Blame, ACancelWaitsForTheWalkBackThatANewSchedulerHasYetToHearOf) {
  add_workers({4});
  submit();
  task().status.finding = "a violation was found";
  scheduler.emplace(StoredFleet{.token = 2, .jobs = {{*placed.back().start.job}}}, *this, *this);
  scheduler->cancel(job, "cancelled by ada");
  say_hello(1);
  run_for(5000);
  finish();
  EXPECT_EQ(saved[job], "done");
}

TEST_F(Blame, ACancelledJobSaysWhatItsTraceWaitsFor) {
  add_workers({4});
  submit();
  find_violation();
  fail(Failed::kSickWorker);
  scheduler->cancel(job, "cancelled by ada");
  run_for(3000);
  EXPECT_EQ(scheduler->status(job)->waiting,
            "its trace, though it was cancelled by ada: a violation was found; that waits for a worker to be "
            "in service");
}

TEST_F(Blame, AJobGoesBackToAMachineThatFailedItOnlyIfItMust) {
  add_workers({4, 4});
  submit();
  fail(Failed::kMachine);
  task().outgrown = true;
  reach({.phase = MemberPhase::kSearching, .needed_members = 2});
  run_for(600'000);
  ASSERT_EQ(placed.size(), 2);
  fail(Failed::kSickWorker);
  ASSERT_EQ(placed.size(), 3);
  EXPECT_EQ(placed.back().worker, 1);
}

TEST_F(Blame, AMachineThatFailedAJobOnceIsBetterThanOneThatKeepsDying) {
  add_workers({4, 4});
  submit();
  const auto fail_and_go_on_elsewhere = [&] {
    fail(Failed::kMachine);
    task().outgrown = true;
    task().compiled = true;
    task().status.term = task().term;
    task().status.closed_levels = placed.size();  // So the logs that it left behind are deleted.
    run_for(60'000);
  };
  fail_and_go_on_elsewhere();
  for (const WorkerId process : {12, 22}) {
    ASSERT_EQ(placed.back().worker, 2);
    scheduler->closed(2);
    reports[2] = {};
    scheduler->receive(2, Hello{process, "2", "2", sizes[2]});
    run_for(5000);
  }
  ASSERT_EQ(placed.back().worker, 1);
  fail_and_go_on_elsewhere();
  reach({.phase = MemberPhase::kSearching, .needed_members = 2});
  run_for(60'000);
  EXPECT_EQ(placed.back().worker, 2) << "two failures weigh as much as two deaths";
}

TEST_F(Blame, AReplayIsRepeatedOnADrainingWorkerIfThereIsNoOther) {
  add_workers({4});
  submit();
  scheduler->drain("1", true);
  find_violation();
  fail(Failed::kSmallWorker);
  ASSERT_EQ(placed.size(), 2);
  EXPECT_TRUE(task().describes);
  finish();
  EXPECT_EQ(saved[job], "done");
}

TEST_F(Blame, MachinesThatKillChildrenMakeAJobWaitForADay) {
  add_workers({4, 4, 4});
  submit();
  for (int failures = 0; failures < 3; ++failures) fail(Failed::kMachine);
  EXPECT_THAT(scheduler->status(job)->waiting, HasSubstr("a machine to be mended: on 3, it broke"));
  const int64_t began_ms = clock_ms;
  while (saved.empty() && clock_ms - began_ms < 90'000'000) {
    for (auto& [link, report] : reports) {
      for (TaskReport& each : report.tasks) each.failure = Failed{Failed::kMachine, "it broke"};
    }
    run_for(10'000);
  }
  EXPECT_GT(clock_ms - began_ms, 86'400'000);
  EXPECT_THAT(saved[job], HasSubstr("Machines kept failing it for 24 hours"));
}

TEST_F(Blame, AnUnsoundSearchStartsAfreshElsewhere) {
  add_workers({4, 4, 4});
  submit();
  for (const LinkId next : {2, 3}) {
    find_violation();
    fail(Failed::kUnsound, {"unreplayed", ""});
    EXPECT_EQ(placed.back().worker, next);
    EXPECT_FALSE(placed.back().start.found);
  }
  fail(Failed::kUnsound, {"unreplayed", ""});
  EXPECT_EQ(saved[job], "unreplayed");
}

TEST_F(Blame, AMemberThatMetAFailedCheckSharesTheLeadersCharge) {
  add_workers({4, 4, 4, 4, 4});
  scheduler->add({.id = ++job, .variant = {{{"a.ring", ""}}}, .workers = 3});
  run_for(300);
  reports[2].tasks.at(0).status.met_failed_check = true;
  run_for(100);
  reports[1].tasks.at(0).failure = Failed{Failed::kUnsound, "it broke"};
  run_for(500);
  for (const LinkId link : {1, 2, 3, 4, 5}) EXPECT_EQ(worker(link).state, link <= 2 ? "idle" : "busy");
}

TEST_F(Blame, EachFailedCheckThatASearchRepairsIsListedOnce) {
  add_workers({4, 4});
  scheduler->add({.id = ++job, .variant = {{{"a.ring", ""}}}, .workers = 2});
  run_for(300);
  EXPECT_TRUE(scheduler->status().failed_checks.empty());
  reports[2].tasks.at(0).leader = false;
  for (const uint32_t count : {1, 2}) {
    for (const LinkId link : {1, 2}) reports[link].tasks.at(0).status.failed_checks = count;
    run_for(500);
    const std::vector<Recovery> listed = scheduler->status().failed_checks;
    ASSERT_EQ(listed.size(), count);
    EXPECT_EQ(listed.front().job, job);
  }
}

TEST(FailingDisk, AJobOfFixedSizeLeavesItOrElseWaitsForIt) {
  for (const size_t workers : {4, 3}) {
    ModelFleet fleet(workers);
    const JobId job = fleet.submit({.states = 5e8, .workers = 3, .levels = 1});
    fleet.run_for(5);
    const size_t failing = fleet.group_of(job).at(0);
    fleet.nodes[failing].disk_failing = true;
    ModelFleet::Search& search = fleet.searches[job];
    fleet.run_until(
        [&] {
          search.job.lopsided = fleet.nodes[failing].tasks.contains(job);
          return search.result.has_value();
        },
        3600);
    EXPECT_EQ(search.result.has_value(), workers == 4);
    if (workers == 3) {
      EXPECT_THAT(fleet.scheduler->status(job)->waiting,
                  HasSubstr("on " + ModelFleet::name_of(failing) + ", the disk refuses writes"));
    }
    search.job.lopsided = fleet.nodes[failing].disk_failing = false;
    ASSERT_TRUE(fleet.finish(1200));
    EXPECT_EQ(search.result, "safe");
  }
}

}  // namespace
}  // namespace ringcheck::fleet
