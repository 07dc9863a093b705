// Expected failures. Each names its entry in journal/bugs.
#include <gtest/gtest-spi.h>

#include "scheduler/model_fleet.h"

namespace ringcheck::fleet {
namespace {

// 050-65-added-worker-ends-a-waiting-job.md
TEST(KnownIssue, AJobWaitsForAWorkerThatWasStoppedForAnHourThoughAnotherHasJoined) {
  ModelFleet fleet(2);
  fleet.run_for(100);
  fleet.stop(0);
  const JobId job = fleet.submit({.states = 5.5e8});
  fleet.run_for(100);
  fleet.add_node();
  fleet.run_for(3600);
  fleet.restart(0);
  ASSERT_TRUE(fleet.finish(900));
  const std::string result = fleet.searches[job].result.value();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(result, "safe"), "does not fit");
}

// 050-new-churn-keeps-a-too-large-job-waiting.md
TEST(KnownIssue, ATooLargeJobEndsThoughSpotMachinesKeepBeingReplaced) {
  ModelFleet fleet(3);
  fleet.submit({.states = 2e9});
  bool ended = false;
  for (size_t node = 0; node < 12 && !ended; ++node) {
    fleet.nodes[node].is_spot = true;
    fleet.reset_link(node);
    fleet.run_for(10);
    fleet.kill(node);
    fleet.run_for(10);
    fleet.add_node();
    ended = fleet.finish(300);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(ended) << "it still waits", "it still waits");
  EXPECT_TRUE(fleet.finish(1200)) << "once the churn has stopped";
}

}  // namespace
}  // namespace ringcheck::fleet
