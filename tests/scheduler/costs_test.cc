#include <gmock/gmock.h>

#include "scheduler/scripted.h"

namespace ringcheck::fleet {
namespace {

using testing::ElementsAre;
using testing::Key;

class Costs : public Scripted {
 protected:
  void spend(Activity activity, int64_t ms) {
    task().activities[activity] += 1000 * ms;
    run_for(ms);
  }
};

TEST_F(Costs, AResultHasTheTimeOfEachSearchAndActivity) {
  add_workers({4, 4, 4});
  submit();
  spend(Activity::kSearching, 10'000);
  go_on({.next_name = "proof"});
  spend(Activity::kSearching, 5000);
  spend(Activity::kWaiting, 15'000);
  finish();
  WorkerTime& cost = last_result.cost;
  EXPECT_THAT(cost.seconds, ElementsAre(Key("opening"), Key("proof")));
  EXPECT_NEAR(cost.seconds["opening"]["searching"], 10, 0.5);
  EXPECT_NEAR(cost.seconds["proof"]["searching"], 5, 0.5);
  EXPECT_NEAR(cost.seconds["proof"]["waiting"], 15, 0.5);
  EXPECT_NEAR(cost.idle_s, 2 * cost.total_s(), 0.01);
}

TEST_F(Costs, WorkThatWasLostDoesNotMakeAStateSeemDearer) {
  add_workers({4});
  submit();
  go_on({.expected_states = 1'001'000});
  task().outgrown = true;
  reach({.phase = MemberPhase::kSearching, .states = 600'000});
  spend(Activity::kSearching, 600'000);
  reach({.phase = MemberPhase::kSearching, .states = 1000});
  EXPECT_THAT(scheduler->status(job)->outlook, testing::HasSubstr("at least 16 min"));
}

TEST_F(Costs, TheSearchForFairCyclesShowsItsStates) {
  add_workers({4});
  submit();
  task().cycle_states = 12'345;
  reach({.phase = MemberPhase::kSearching});
  EXPECT_THAT(scheduler->status(job)->outlook, testing::HasSubstr("12,345 states for a fair cycle"));
}

TEST_F(Costs, ARunningJobSaysWhereItsStatesComeFrom) {
  add_workers({4});
  submit();
  task().sources = "tail (memory, 2.5 times)";
  reach({.phase = MemberPhase::kSearching});
  EXPECT_THAT(scheduler->status(job)->outlook,
              testing::EndsWith(". Its first states come most from tail (memory, 2.5 times)."));
}

TEST_F(Costs, TheProgressOfCellsCorrectsAnEstimateOfEitherKind) {
  add_workers({4});
  for (const auto& [expected, time] : {std::pair(2'000'000, "17 min 11 s"), {900'000'000, "51 min 40 s"}}) {
    submit();
    go_on({.expected_states = static_cast<uint64_t>(expected)});
    task().outgrown = true;
    spend(Activity::kSearching, 100'000);
    MemberStatus status{.phase = MemberPhase::kSearching, .level = 9, .states = 1'000'000, .width = 1};
    status.by = SearchBy::kCells;
    status.ahead_s = 300;
    reach(status);
    EXPECT_THAT(
        scheduler->status(job)->outlook,
        testing::HasSubstr(std::string("message 9, and the rest would take its workers roughly ") + time));
    finish();
  }
}

TEST_F(Costs, ANewSchedulerGoesOnFromTheLastMinute) {
  add_workers({4});
  submit();
  spend(Activity::kSearching, 130'000);
  change_scheduler();
  spend(Activity::kSearching, 10'000);
  finish();
  EXPECT_NEAR(last_result.cost.total_s(), 130, 2);
}

}  // namespace
}  // namespace ringcheck::fleet
