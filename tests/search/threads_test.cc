#include "job/threads.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <numeric>

#include "search/answers.h"

namespace ringcheck {
namespace {

using testing::HasSubstr;

// The lane counters that a path leads to.
std::vector<uint32_t> counters_after(std::span<const StepId> path, uint32_t lanes) {
  std::vector<uint32_t> counters(lanes);
  for (const StepId step : path) {
    counters.at(step / 2) += step % 2 == 0 ? 1 : -1;
  }
  return counters;
}

TEST(Threads, CountsEveryStateAtItsLevel) {
  const SearchOutcome outcome = on_one_thread(safe_lanes());
  EXPECT_EQ(outcome.verdict, Verdict::kSafe);
  EXPECT_EQ(outcome.states, 4096);
  EXPECT_EQ(outcome.depth, 28);
  EXPECT_EQ(outcome.level_widths, lanes_level_widths(safe_lanes()));
  EXPECT_THAT(outcome.coverage, testing::ElementsAre(1, 1, 1, 1, 1));
  EXPECT_GE(outcome.transitions, 4095);
  EXPECT_EQ(outcome.recoveries, 0);
}

TEST(Threads, AViolationOfAStateHasItsLevelAsDepth) {
  const SearchOutcome outcome = on_one_thread(violating_lanes());
  ASSERT_EQ(outcome.verdict, Verdict::kViolation);
  EXPECT_EQ(outcome.violation->depth, 22);
  EXPECT_EQ(outcome.level_widths.size(), 23);
  EXPECT_EQ(outcome.violation->path.size(), 22);
  EXPECT_EQ(counters_after(outcome.violation->path, 4), violating_lanes().violation_at);
}

TEST(Threads, AFailingStepIsOneDeeperAndComesLast) {
  const SearchOutcome outcome = on_one_thread(violating_lanes(ViolationKind::kDuplicate));
  ASSERT_EQ(outcome.verdict, Verdict::kViolation);
  const std::vector<uint64_t> widths = lanes_level_widths(safe_lanes());
  EXPECT_EQ(outcome.states, std::accumulate(widths.begin(), widths.begin() + 24, uint64_t{0}));
  ASSERT_EQ(outcome.violation->path.size(), 23);
  EXPECT_EQ(outcome.violation->path.back(), kLanesFailingStep);
  EXPECT_EQ(counters_after(std::span(outcome.violation->path).first(22), 4), violating_lanes().violation_at);
}

TEST(Threads, FindsViolationsOfTheFirstAndTheLastState) {
  LanesOptions lanes{.lanes = 2, .length = 3, .violation_at = {{0, 0}}};
  EXPECT_EQ(on_one_thread(lanes).violation->depth, 0);
  lanes.violation_at = {2, 2};
  lanes.violation_kind = ViolationKind::kAssertion;
  EXPECT_THAT(on_one_thread(lanes).level_widths, testing::ElementsAre(1, 2, 3, 2, 1, 0));
}

TEST(Threads, AnUndecidedSearchIsNeverSafe) {
  LanesOptions lanes = safe_lanes();
  for (const uint32_t counter : {0, 3, 7}) {
    lanes.undecided_at = std::vector<uint32_t>(4, counter);
    const SearchOutcome outcome = on_one_thread(lanes);
    EXPECT_EQ(outcome.verdict, Verdict::kIncomplete);
    EXPECT_THAT(outcome.reason, HasSubstr("depth " + std::to_string(4 * counter) + " "));
  }
}

TEST(Threads, OnlyAShallowerDoubtMakesAViolationNotMinimal) {
  LanesOptions lanes = violating_lanes();
  lanes.undecided_at = {7, 7, 7, 1};
  EXPECT_TRUE(on_one_thread(lanes).violation->minimal);
  lanes.undecided_at = {7, 7, 7, 0};
  const SearchOutcome outcome = on_one_thread(lanes);
  ASSERT_EQ(outcome.verdict, Verdict::kViolation);
  EXPECT_FALSE(outcome.violation->minimal);
  EXPECT_EQ(outcome.violation->path, on_one_thread(violating_lanes()).violation->path);
}

TEST(Threads, LimitsAreTestedWhenALevelCloses) {
  const SearchOutcome few = on_one_thread(safe_lanes(), {.max_states = 20});
  EXPECT_THAT(few.reason, HasSubstr("20 states"));
  EXPECT_EQ(few.states, 1 + 4 + 10 + 20);
  const SearchOutcome shallow = on_one_thread(safe_lanes(), {.max_depth = 2});
  EXPECT_EQ(shallow.verdict, Verdict::kIncomplete);
  EXPECT_EQ(shallow.depth, 2);
  EXPECT_EQ(on_one_thread(safe_lanes(), {.max_states = 4096, .max_depth = 28}).verdict, Verdict::kSafe);
  EXPECT_EQ(on_one_thread(violating_lanes(), {.max_depth = 22}).verdict, Verdict::kViolation);
}

TEST(Threads, AnyNumberOfThreadsGivesTheSameAnswer) {
  for (const LanesOptions& lanes :
       {safe_lanes(), violating_lanes(), violating_lanes(ViolationKind::kCorrupt)}) {
    const SearchOutcome wanted = on_one_thread(lanes);
    for (const uint32_t threads : {1, 3, 16}) {
      const ThreadOptions options{.threads = threads,
                                  .memory_bytes = uint64_t{threads} << 26,
                                  .spread_after_states = threads == 3 ? 500U : 0U,
                                  .tuning = {.large_states = 1000, .batch_bytes = 200}};
      const SearchOutcome outcome = search_on_threads(lanes_model(lanes), options);
      expect_same_answer(outcome, wanted);
      EXPECT_EQ(outcome.workers, threads);
      EXPECT_EQ(outcome.recoveries, 0);
    }
  }
}

TEST(Threads, EveryKindOfViolationPassesBetweenThem) {
  for (size_t kind = 0; kind < kViolationNames.size(); ++kind) {
    SCOPED_TRACE(kViolationNames[kind]);
    const LanesOptions lanes = violating_lanes(static_cast<ViolationKind>(kind));
    const SearchOutcome outcome = search_on_threads(
        lanes_model(lanes), {.threads = 3, .memory_bytes = 256 << 20, .spread_after_states = 0});
    EXPECT_EQ(outcome.verdict, Verdict::kViolation);
    expect_same_answer(outcome, on_one_thread(lanes));
  }
}

TEST(Threads, RunningOutOfMemoryIsIncomplete) {
  for (const uint32_t threads : {1, 2}) {
    const SearchOutcome outcome = search_on_threads(lanes_model({.lanes = 8, .length = 10}),
                                                    {.threads = threads, .memory_bytes = 8 << 20});
    EXPECT_EQ(outcome.verdict, Verdict::kIncomplete);
    EXPECT_THAT(outcome.reason, HasSubstr("8 MiB of memory"));
    EXPECT_GT(outcome.states, 10'000);
  }
}

TEST(Threads, ReportsProgressAndCanBeCancelled) {
  std::atomic<bool> cancel = false;
  const ThreadOptions options{.threads = 2,
                              .progress = [&](const MemberStatus& status) { cancel = status.states > 0; },
                              .cancel = &cancel};
  const SearchOutcome outcome = search_on_threads(lanes_model({.lanes = 10, .length = 10}), options);
  EXPECT_EQ(outcome.verdict, Verdict::kIncomplete);
  EXPECT_THAT(outcome.reason, HasSubstr("cancelled"));
}

}  // namespace
}  // namespace ringcheck
