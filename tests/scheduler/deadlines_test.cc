// Limits on time, and jobs that have no end.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <random>

#include "base/service_limits.h"
#include "scheduler/model_fleet.h"
#include "scheduler/scripted.h"

namespace ringcheck::fleet {
namespace {

using testing::HasSubstr;

class Deadlines : public Scripted {
 protected:
  // The cause that a worker has been asked to explain.
  Cause explained() const { return placed.back().start.found.value_or(SearchOutcome()).cause; }
  void add_weakening(const SharedLimit& shared) {
    scheduler->add({.id = ++job,
                    .variant = {{{"a.ring", ""}}},
                    .time = {.max_ms = 20'000},
                    .weakens = shared.owner,
                    .shared = shared});
  }
  int64_t stopped() const {
    return std::ranges::count_if(placed, [](const Placed& one) { return one.start.found.has_value(); });
  }
  void sight() { scheduler->receive(placed.back().worker, Sighted{job, task().identity, {"", "a trace"}}); }
};

TEST_F(Deadlines, OnlyTheTimeWithWorkersCountsAndAWorkerSaysWhatMadeItLarge) {
  submit({.max_ms = 60'000});
  run_for(500'000);
  add_workers({4});
  run_for(300);
  reach({.phase = MemberPhase::kSearching, .states = 5000});
  run_for(59'000);
  EXPECT_EQ(explained(), Cause::kNone);
  run_for(1000);
  ASSERT_EQ(explained(), Cause::kMaxTime);
  EXPECT_EQ(placed.back().start.found.value().states, 5000);
  finish();
  EXPECT_EQ(saved[job], "done");
}

TEST_F(Deadlines, TheTimeOutlastsTheSchedulerAndAllWorkers) {
  add_workers({4});
  submit({.max_ms = 60'000});
  for (int life = 0; life < 3; ++life) {
    run_for(16'000);
    reports[1] = {};
    change_scheduler();
    run_for(200);  // For the note that counts the loss.
  }
  run_for(10'000);
  EXPECT_EQ(explained(), Cause::kNone);
  run_for(8000);
  EXPECT_EQ(explained(), Cause::kMaxTime);
}

TEST_F(Deadlines, TheTimeOfASearchThatAnUpgradeDiscardsIsGivenBack) {
  add_workers({4});
  submit({.max_ms = 60'000});
  run_for(50'000);
  nlohmann::json of_another_build = nlohmann::json::parse(note);
  of_another_build.at("identity") = "other";
  note = of_another_build.dump();
  reports[1] = {};
  change_scheduler();
  run_for(55'000);
  EXPECT_EQ(explained(), Cause::kNone);
  run_for(10'000);
  EXPECT_EQ(explained(), Cause::kMaxTime);
}

// A night takes a `max_time` for the variant's own only if the job has had no recovery.
TEST_F(Deadlines, AMemberThatIsLostWithTheSchedulerCountsAsARecovery) {
  add_workers({4});
  submit({.max_ms = 60'000});
  for (const bool is_lost : {false, true}) {
    run_for(16'000);
    if (is_lost) reports[1] = {};
    change_scheduler();
  }
  run_for(40'000);
  ASSERT_EQ(explained(), Cause::kMaxTime);
  EXPECT_EQ(placed.back().start.found.value().recoveries, 1);
}

TEST_F(Deadlines, TheSilenceOfAMemberIsNotTheJobsTime) {
  add_workers({4});
  submit({.max_ms = 1000});
  const auto paused = std::exchange(reports, {});
  run_for(6000);
  reports = paused;
  run_for(500);
  EXPECT_EQ(explained(), Cause::kNone);
  run_for(700);
  EXPECT_EQ(explained(), Cause::kMaxTime);
}

TEST_F(Deadlines, NorIsAPauseThatOnlyTheWorkerNotices) {
  add_workers({4});
  submit({.max_ms = 1000});
  const auto paused = std::exchange(reports, {});
  run_for(1500);
  reports = paused;
  run_for(500);
  EXPECT_EQ(explained(), Cause::kNone);
}

TEST_F(Deadlines, NorIsTheTimeInWhichAllMembersWait) {
  add_workers({4});
  submit({.max_ms = 1000});
  percent_of_core = [](LinkId) { return 0; };
  run_for(4000);
  EXPECT_EQ(explained(), Cause::kNone);
}

TEST_F(Deadlines, NorIsTheTimeInWhichOthersHaveItsCore) {
  add_workers({4});
  submit({.max_ms = 10'000});
  percent_of_core = [](LinkId) { return 25; };
  run_for(38'000);
  EXPECT_EQ(explained(), Cause::kNone);
  run_for(3000);
  EXPECT_EQ(explained(), Cause::kMaxTime);
}

TEST_F(Deadlines, AGroupSpendsTheMeanOfItsMembersUntilOneMakesTheResult) {
  add_workers({4, 4});
  submit({.max_ms = 10'000}, 2);
  task().outgrown = true;
  reach({.phase = MemberPhase::kSearching});
  for (auto& [link, report] : reports) report.tasks.at(0).compiled = true;
  run_for(300);
  ASSERT_EQ(assignment.members.size(), 2);
  percent_of_core = [&](LinkId link) { return static_cast<LinkId>(clock_ms / 400 % 2) == link % 2 ? 20 : 0; };
  run_for(60'000);
  EXPECT_EQ(explained(), Cause::kNone);
  percent_of_core = [](LinkId link) { return link == 1 ? 100 : 0; };
  reports[1].tasks.at(0).status.phase = MemberPhase::kFinished;
  run_for(2500);
  EXPECT_EQ(explained(), Cause::kNone);
  run_for(2000);
  EXPECT_EQ(explained(), Cause::kMaxTime);
}

TEST_F(Deadlines, WorkersThatAreAwayCountAsIdleMembers) {
  add_workers({4, 4, 4});
  for (const LinkId link : {2, 3}) {
    scheduler->closed(link);
    reports.erase(link);
  }
  run_for(10'000);
  for (const uint32_t stated : {3, 0}) {
    submit({.max_ms = 10'000}, stated);
    task().outgrown = true;
    reach({.phase = MemberPhase::kSearching, .level_work_s = 100, .useful_members = 50});
    run_for(28'000);
    EXPECT_EQ(explained(), Cause::kNone);
    run_for(3000);
    ASSERT_EQ(explained(), Cause::kMaxTime);
    finish();
    confirm_result(WriteFate::kSaved);
  }
}

TEST_F(Deadlines, WorkersThatHaveRetiredDoNot) {
  add_workers({4, 4, 4});
  for (const LinkId link : {2, 3}) {
    scheduler->drain(std::to_string(link), true);
    scheduler->closed(link);
    reports.erase(link);
  }
  submit({.max_ms = 10'000}, 3);
  task().outgrown = true;
  reach({.phase = MemberPhase::kSearching, .level_work_s = 100, .useful_members = 50});
  run_for(12'000);
  EXPECT_EQ(explained(), Cause::kMaxTime);
}

TEST_F(Deadlines, NorDoThoseThatAreDrainedAndStillRun) {
  add_workers({4, 4, 4});
  scheduler->drain("2", true);
  scheduler->drain("3", true);
  submit({.max_ms = 10'000}, 3);
  run_for(12'000);
  EXPECT_EQ(explained(), Cause::kMaxTime);
}

TEST_F(Deadlines, WorkThatALossTakesAwayCountsOnce) {
  add_workers({4, 4});
  submit({.max_ms = 60'000});
  run_for(30'000);
  reach({.phase = MemberPhase::kSearching, .closed_levels = 50, .level = 50});
  run_for(20'000);
  fail(Failed::kSickWorker);
  reach({.phase = MemberPhase::kSearching, .closed_levels = 5, .level = 5});
  run_for(30'000);
  reach({.phase = MemberPhase::kSearching, .closed_levels = 50, .level = 50});
  run_for(28'000);
  EXPECT_EQ(explained(), Cause::kNone);
  run_for(3000);
  EXPECT_EQ(explained(), Cause::kMaxTime);
}

TEST_F(Deadlines, WorkThatIsLostWhileTheJobHasNoGroupCountsOnce) {
  ModelFleet fleet(1);
  const JobId first = fleet.submit({.states = 1.5e10, .live_share = 0.001, .max_ms = 3'600'000});
  fleet.run_for(10);
  fleet.submit({.states = 1e9, .user = "bo", .live_share = 0.001});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.group_of(first).empty(); }, 3000));
  fleet.nodes[0].logs.clear();
  fleet.restart(0);
  ASSERT_TRUE(fleet.finish(9000));
  EXPECT_GT(fleet.searches[first].searched, 2e10);
  EXPECT_EQ(fleet.searches[first].result, "safe");
}

TEST_F(Deadlines, AJobThatARevocationBeginsAgainHasAllItsTime) {
  add_workers({4, 4});
  submit({.max_ms = 60'000});
  run_for(50'000);
  reach({.phase = MemberPhase::kSearching, .closed_levels = 50, .level = 50});
  scheduler->revoke({.ids = {worker(placed.back().worker).id}});
  run_for(55'000);
  EXPECT_EQ(explained(), Cause::kNone);
  run_for(20'000);
  EXPECT_EQ(explained(), Cause::kMaxTime);
}

TEST_F(Deadlines, TheWeakeningsOfAJobShareOneLimit) {
  add_workers({4, 4, 4});
  job = 10;
  for (const JobId owner : {1, 1, 2}) add_weakening({.owner = owner, .sharers = 2});
  run_for(9000);
  EXPECT_EQ(stopped(), 0);
  run_for(9000);
  EXPECT_EQ(stopped(), 2);
}

TEST_F(Deadlines, AWeakeningGetsALittleThoughOthersHaveSpentAll) {
  add_workers({4});
  job = 10;
  add_weakening({.owner = 1, .sharers = 2, .spent_ms = {{2, 20'000}}});
  run_for(2400);
  EXPECT_EQ(stopped(), 0);
  EXPECT_TRUE(saved.empty());
  run_for(600);
  EXPECT_EQ(stopped(), 1);
}

TEST_F(Deadlines, OneOnALadderLeavesHalfOfWhatIsLeft) {
  add_workers({4});
  job = 10;
  add_weakening({.owner = 1, .sharers = 8, .is_of_ladder = true, .spent_ms = {{2, 10'000}}});
  run_for(4900);
  EXPECT_EQ(stopped(), 0);
  run_for(600);
  EXPECT_EQ(stopped(), 1);
}

TEST_F(Deadlines, WorkThatOneWeakeningLosesIsGivenBackToAll) {
  add_workers({4, 4, 4});
  job = 10;
  for (int added = 0; added < 2; ++added) add_weakening({.owner = 1, .sharers = 2});
  run_for(8000);
  fail(Failed::kSickWorker);
  run_for(4500);
  EXPECT_EQ(stopped(), 0);
  run_for(3000);
  EXPECT_EQ(stopped(), 2);
}

TEST_F(Deadlines, AProofIsStoppedWithItsOwnCount) {
  add_workers({4});
  submit({.max_ms = 2000});
  go_on({.whole = {777, 7}});
  reach({.phase = MemberPhase::kSearching, .states = 5000});
  run_for(2000);
  EXPECT_EQ(placed.back().start.found.value().states, 5000);
}

TEST_F(Deadlines, AnExplanationIsNotAwaitedForLong) {
  add_workers({4});
  submit({.max_ms = 1000});
  run_for(kExplainingMs + 1500);
  EXPECT_THAT(saved[job], HasSubstr(R"("cause":"max_time")"));
}

TEST_F(Deadlines, AJobWhoseResultIsBeingMadeIsNotSaidToHaveEnded) {
  add_workers({4});
  submit();
  find_violation();
  EXPECT_THAT(scheduler->status().jobs.at(0).outlook,
              HasSubstr("can take a search on the reference checker"));
}

TEST_F(Deadlines, TheClockEndsAJobThatNeverRan) {
  submit({.finish_by_ms = clock_ms + 10'000});
  run_for(9000);
  EXPECT_TRUE(saved.empty());
  run_for(1000);
  EXPECT_THAT(saved[job], HasSubstr("`finish_by` before it had a worker"));
}

TEST_F(Deadlines, AViolationThatIsFoundStillGetsItsTrace) {
  add_workers({4});
  submit({.max_ms = 1000});
  reach({.phase = MemberPhase::kTracing, .finding = "a violation was found"});
  run_for(3 * kExplainingMs);
  EXPECT_EQ(placed.size(), 1);
  EXPECT_TRUE(saved.empty());
  go_on({"", "a trace"});
  EXPECT_EQ(early_trace, "a trace");
  EXPECT_THAT(saved[job], HasSubstr(R"("cause":"max_time")"));
}

TEST_F(Deadlines, ALimitOrACancelFirstReplaysWhatRandomRunsHaveFound) {
  add_workers({4});
  for (const Cause cause : {Cause::kMaxTime, Cause::kStopped}) {
    submit({.max_ms = 2000});
    scheduler->receive(1, Sighted{job, task().identity, {}, violation.value().violation});
    if (cause == Cause::kStopped) scheduler->cancel(job, "cancelled");
    run_for(3 * kExplainingMs);
    ASSERT_EQ(explained(), cause);
    EXPECT_EQ(placed.back().start.found.value().violation.value().depth, 2);
    finish();
    EXPECT_EQ(saved[job], "done");
    confirm_result(WriteFate::kSaved);
  }
}

TEST_F(Deadlines, ACancelDoesNotWaitForAFindThatDidNotStand) {
  add_workers({4});
  submit();
  scheduler->receive(1, Sighted{job, task().identity, {}, violation.value().violation});
  scheduler->receive(1, Sighted{job, task().identity});
  scheduler->cancel(job, "cancelled");
  run_for(200);
  EXPECT_THAT(saved[job], HasSubstr("cancelled"));
}

TEST_F(Deadlines, TheTimeAndTheNamesOutlastAStageThatIsTooLargeToSave) {
  add_workers({4});
  submit({.max_ms = 60'000});
  run_for(10'000);
  JobResult next;
  next.next_stage.resize(kMaxTransactionBytes + 1000);
  std::ranges::generate(next.next_stage, std::mt19937());
  scheduler->receive(1, Finished{job, task().identity, std::move(next)});
  run_for(1100);
  EXPECT_LT(note.size(), kMaxTransactionBytes);
  change_scheduler();
  run_for(55'000);
  EXPECT_EQ(explained(), Cause::kMaxTime);
  finish();
  EXPECT_EQ(last_result.searched_by.size(), 1);
}

TEST_F(Deadlines, TheFirstTraceEndsOnlyAJobThatAskedForIt) {
  add_workers({4, 4});
  for (const bool first : {false, true}) {
    submit({.first_trace = first});
    sight();
    run_for(1000);
    EXPECT_EQ(std::exchange(early_trace, ""), "a trace");
    EXPECT_EQ(saved.contains(job), first);
  }
}

TEST(HopelessJobs, DoNotKeepAShortOneWaiting) {
  ModelFleet fleet(3);
  const ModelJob hopeless{.states = 1e8, .levels = 1e5, .states_per_second = 2000};
  for (int i = 0; i < 3; ++i) fleet.submit(hopeless);
  fleet.run_for(20);
  const JobId small = fleet.submit({.states = 4e7});
  for (int i = 0; i < 6; ++i) fleet.submit(hopeless);
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[small].result == "safe"; }, 150));
}

TEST(HopelessJobs, NoLoanSlowsALineThatMoves) {
  ModelFleet fleet(1);
  std::vector<JobId> jobs(20);
  for (JobId& job : jobs) job = fleet.submit({.states = 2.5e7, .states_per_second = 1e6});
  ASSERT_TRUE(fleet.run_until([&] { return fleet.searches[jobs[4]].result.has_value(); }, 1000));
  EXPECT_LT(fleet.searches[jobs[5]].searched + fleet.searches[jobs[6]].searched, 8e6);
}

TEST(HopelessJobs, TakeTurnsWithLongOnesAndLoseNoWork) {
  ModelFleet fleet(1);
  const JobId hopeless = fleet.submit({.states = 1e7, .levels = 1e4, .states_per_second = 2000});
  fleet.run_for(20);
  const JobId longer = fleet.submit({.states = 3e7, .states_per_second = 1e5});
  EXPECT_TRUE(fleet.run_until([&] { return fleet.searches[longer].result == "safe"; }, 2400));
  EXPECT_FALSE(fleet.searches[hopeless].result);
  ASSERT_TRUE(fleet.finish(10'000));
  EXPECT_EQ(fleet.searches[hopeless].result, "safe");
  EXPECT_LT(fleet.searches[hopeless].searched, 1.01e7);
}

}  // namespace
}  // namespace ringcheck::fleet
