#include "coordinator/leader/worker_census.h"

#include <gtest/gtest.h>

namespace ringcheck::coordinator {
namespace {

// The second in which another takes over from a scheduler, or -1. Three workers lack one until it gathers
// them.
int takeover_s(int loaded_s, int gathered_s) {
  WorkerCensus census;
  for (int now_s = 0; now_s < 60; ++now_s) {
    const size_t reached = now_s < gathered_s ? 0 : 3;
    const WorkerCensus::Counts counts{
        [&] { return 3 - reached; },
        [&] { return now_s < loaded_s ? std::nullopt : std::optional(reached); }};
    if (census.favours_takeover(Clock::time_point(std::chrono::seconds(now_s)), counts)) return now_s;
  }
  return -1;
}

TEST(WorkerCensus, GivesASchedulerTimeToGatherWorkersOnceItHasLoadedItsQueue) {
  EXPECT_EQ(takeover_s(15, 19), -1);
  EXPECT_EQ(takeover_s(15, 60), 20);
  EXPECT_EQ(takeover_s(0, 60), 5);
}

}  // namespace
}  // namespace ringcheck::coordinator
