// Expected failures. Each names its entry in journal/bugs.
#include <gtest/gtest-spi.h>

#include "scheduler/model_fleet.h"
#include "scheduler/scripted.h"

namespace ringcheck::fleet {
namespace {

// 050-new-faults-end-a-job-before-24-hours.md. The job fits on all three workers, and on no two.
TEST(KnownIssue, AJobWaitsForASpotMachineThatIsAwayForAnHour) {
  ModelFleet fleet(2);
  fleet.nodes[0].is_spot = true;
  fleet.reset_link(0);
  fleet.run_for(100);
  fleet.kill(0);
  const JobId job = fleet.submit({.states = 5.5e8});
  fleet.run_for(100);
  fleet.add_node();
  fleet.finish(3600);
  fleet.restart(0);
  ASSERT_TRUE(fleet.finish(900));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(fleet.searches[job].result, "safe"), "does not fit");
}

// 070-new-sigterm-of-all-saves-nothing.md
TEST(KnownIssue, TheLastWorkersSaveAProofBeforeTheyEnd) {
  ModelFleet fleet(4);
  fleet.logs_every_level = false;
  const JobId job = fleet.submit({.states = 2e10, .messages = 20, .by_cells = true, .bytes_per_state = 1});
  const ModelFleet::Search& search = fleet.searches[job];
  ASSERT_TRUE(fleet.run_until([&] { return search.states > search.saved + 2e8; }, 60));
  const double states = search.states;
  for (size_t node = 0; node < 4; ++node) fleet.give_notice(node);
  fleet.run_for(25);
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(search.saved, states), "saved");
}

class KnownIssueOfAJob : public Scripted {};

// The same entry.
TEST_F(KnownIssueOfAJob, ItOutwaitsThreeBadMachines) {
  add_workers({4, 4, 4});
  submit();
  for (int machines = 0; machines < 3; ++machines) fail(Failed::kUnsound);
  run_for(60'000);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(saved.contains(job)) << "it has ended", "it has ended");
}

// 050-k22-waits-that-are-left.md. The scheduler dies between the writes of the trace and of the note.
TEST_F(KnownIssueOfAJob, ItsCancelNeedsNoWorkerOnceItsTraceIsSaved) {
  add_workers({4});
  submit();
  find_violation();
  const std::string before_the_trace = note;
  go_on({"{}", "a trace"});
  ASSERT_EQ(early_trace, "a trace");
  note = before_the_trace;
  reports.clear();
  sizes.clear();
  change_scheduler();
  scheduler->cancel(job, "cancelled by ada");
  run_for(5000);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(saved.contains(job)) << "it waits", "it waits");
}

}  // namespace
}  // namespace ringcheck::fleet
