#include "scheduler/work_ahead.h"

#include <gmock/gmock.h>

namespace ringcheck::fleet {
namespace {

// Each proof had done 2% of its work, at that share of its messages.
TEST(WorkAhead, OfAYoungProofIsWithinThreeTimesHoweverWrongItsSmallerSizesAre) {
  for (const auto& [progress, error] : {std::pair(0.03, 180.0), {0.31, 30}, {0.15, 0.2}, {0.1, 0.26}}) {
    JobEntry job;
    job.note.activities[Activity::kSearching] = 100'000'000;
    job.note.expected_states = static_cast<uint64_t>(5e8 * error);
    job.progress = {.by = SearchBy::kCells, .states = 10'000'000, .ahead_s = 100 * (1 / progress - 1)};
    EXPECT_THAT(work_ahead_s(job), testing::AllOf(testing::Gt(4900 / 3), testing::Lt(4900 * 3))) << progress;
  }
}

}  // namespace
}  // namespace ringcheck::fleet
