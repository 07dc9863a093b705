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

}  // namespace
}  // namespace ringcheck::fleet
