// A proof by cells with one message, whose level never rises.
#include "scheduler/scripted.h"

namespace ringcheck::fleet {
namespace {

class Headway : public Scripted {
 protected:
  void have(uint64_t states) {
    reach({.phase = MemberPhase::kSearching, .by = SearchBy::kCells, .states = states});
  }
  bool is_stopped() const { return placed.back().start.found.has_value(); }
};

TEST_F(Headway, ALossGivesBackOnlyTheTimeOfTheStatesThatItTakes) {
  add_workers({4, 4});
  submit({.max_ms = 60'000});
  have(1);
  run_for(40'000);
  have(4000);
  fail(Failed::kSickWorker);
  have(3000);
  run_for(10'000);
  have(4000);
  run_for(18'000);
  EXPECT_FALSE(is_stopped());
  run_for(3000);
  EXPECT_TRUE(is_stopped());
}

TEST_F(Headway, AWorkerThatComesBackIsAskedForItsCheckpointEvenByTheNextScheduler) {
  add_workers({4, 4});
  submit();
  task().outgrown = true;
  have(1);
  run_for(2000);
  have(9'000'000);
  run_for(2000);
  const LinkId first = placed.back().worker;
  reports[first].sickness = "it broke";
  fail(Failed::kSickWorker);
  have(1000);
  change_scheduler();
  run_for(20'000);
  ASSERT_TRUE(assignment.leaving.empty());
  reports[first].sickness.clear();
  reports[first].logs = {job};
  run_for(1000);
  EXPECT_EQ(assignment.members.size() + assignment.leaving.size(), 2);
}

TEST_F(Headway, TheOutlookStandsUntilANewLeaderHasOneOfItsOwn) {
  add_workers({4});
  submit();
  task().outgrown = true;
  task().activities.us[static_cast<size_t>(Activity::kSearching)] = 60'000'000;
  reach({.phase = MemberPhase::kSearching,
         .by = SearchBy::kCells,
         .level = 9,
         .states = 5000,
         .width = 1,
         .ahead_s = 90});
  run_for(2000);
  const std::string outlook = scheduler->status().jobs.at(0).outlook;
  ASSERT_NE(outlook.find("message 9"), std::string::npos) << outlook;
  reach({.phase = MemberPhase::kSearching, .by = SearchBy::kCells, .states = 5000, .width = 1});
  EXPECT_EQ(scheduler->status().jobs.at(0).outlook, outlook);
  reach({.phase = MemberPhase::kForming, .by = SearchBy::kCells, .states = 5000, .ahead_s = 90});
  EXPECT_EQ(scheduler->status().jobs.at(0).outlook, outlook);
}

TEST_F(Headway, NewStatesAcquitItOfEarlierFailures) {
  add_workers({4, 4, 4, 4});
  submit();
  for (uint64_t states = 1000; states < 1'000'000; states *= 2) {
    have(states);
    const size_t starts = placed.size();
    fail(Failed::kUnknown);
    run_for(1000);
    ASSERT_GT(placed.size(), starts) << "it pauses at " << states << " states";
  }
}

}  // namespace
}  // namespace ringcheck::fleet
