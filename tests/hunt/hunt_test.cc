#include "hunt/hunt.h"

#include <gmock/gmock.h>

#include <deque>

#include "base/memory_limit.h"
#include "compiler/compile.h"
#include "hunt/simulate.h"
#include "reference/merged/merged.h"
#include "reference/variants.h"
#include "support/expectations.h"

namespace ringcheck {
namespace {

Trace replayed(const Program& program, const FoundViolation& found) {
  return make_trace(*merged_semantics(program), found.path, found.kind);
}

Program late_write() {
  return program_in("bench/failover-ring.ring", {{"SETTLE", "0"}, {"SLOTS", "16"}, {"MESSAGES", "63"}});
}

class TickingClock final : public MemberClock {
 public:
  explicit TickingClock(uint64_t tick_us) : tick_us_(tick_us) {}
  uint64_t now_us() override { return now_us_ += tick_us_; }

 private:
  uint64_t tick_us_;
  uint64_t now_us_ = 0;
};

SearchOutcome finished(Hunt& hunt, SearchOutcome outcome) {
  while (!hunt.finish(outcome)) {
  }
  return outcome;
}

TEST(Hunt, AFindWhoseReplayFailedIsNewsAgain) {
  TickingClock clock(1000);
  Hunt hunt(compile(late_write()), {}, clock);
  finished(hunt, {.cause = Cause::kStateLimit, .states = 1'000'000});
  const auto news = [&] {
    std::optional<FoundViolation> found;
    for (int turns = 0; turns < 2000 && !found; ++turns) found = hunt.take_news();
    return found.has_value();
  };
  ASSERT_TRUE(news());
  ASSERT_FALSE(news());
  hunt.offer_again();
  EXPECT_TRUE(news());
}

TEST(Hunt, AFindIsAtHandBeforeItIsNews) {
  TickingClock clock(0);
  Hunt hunt(compile(late_write()), {}, clock);
  EXPECT_FALSE(hunt.found());
  for (SearchOutcome outcome{.cause = Cause::kStateLimit, .states = 1'000'000}; !hunt.found();)
    ASSERT_FALSE(hunt.finish(outcome));
  EXPECT_FALSE(hunt.take_news());
  EXPECT_EQ(replayed(late_write(), hunt.found().value()).violation.kind, hunt.found().value().kind);
}

#ifndef RINGCHECK_SANITIZED
// Exits with 0 if the runs take no memory while there is none, and then come to the same.
[[noreturn]] void hunt_in_a_full_process() {
  const SearchOutcome cut{.cause = Cause::kStateLimit, .states = 1'000'000};
  const auto model = compile(late_write());
  TickingClock clock(1000);
  Hunt free(model, {}, clock);
  const std::vector<StepId> path = finished(free, cut).violation.value().path;
  Hunt cramped(model, {}, clock);
  limit_memory(4 * kLeastMemoryLimitBytes);
  std::deque<MemoryClaim> taken;
  while (taken.emplace_back(1 << 20, 0)) {
  }
  for (int turn = 0; turn < 5000; ++turn) cramped.work(cut.states);
  if (cramped.found()) std::_Exit(1);
  taken.clear();
  std::_Exit(finished(cramped, cut).violation.value().path == path ? 0 : 2);
}

TEST(Hunt, RunsThatAreRefusedMemoryWaitForIt) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(hunt_in_a_full_process(), testing::ExitedWithCode(0), "");
}
#endif

// The way out of each of its quiet states is the whole rest of the run.
TEST(RandomRuns, JudgingHangsLeavesThemTheirShareOfTheWork) {
  const auto model = compile(program_of(R"(fabric { } host a { } host b { mem x: bool; } qp q: a <-> b;
      process p on a { for (n in 1..3000) { write(q, b.x, n % 2); poll(q); } })"));
  EXPECT_GT(simulate(*model, {.work = 200'000'000}).runs.steps, 500'000);
}

class Litmus : public testing::TestWithParam<Expectation> {};

TEST_P(Litmus, RandomRunsFindItsViolation) {
  const Program program = build_program(load_variant(GetParam().file, GetParam().defines));
  const Simulation simulation = simulate(*compile(program), {.runs = 20'000});
  ASSERT_TRUE(simulation.outcome.violation);
  EXPECT_TRUE(GetParam().allows(replayed(program, *simulation.outcome.violation).violation.kind));
}

std::vector<Expectation> violations() {
  std::vector<Expectation> all = all_expectations();
  std::erase_if(all, [](const Expectation& expectation) { return expectation.safe; });
  return all;
}

INSTANTIATE_TEST_SUITE_P(Files, Litmus, testing::ValuesIn(violations()),
                         [](const auto& test) { return test.param.name(); });

TEST(Simulate, FindsNothingInASafeVariant) {
  for (const Expectation& expected : all_expectations()) {
    if (!expected.safe) continue;
    const Program program = build_program(load_variant(expected.file, expected.defines));
    EXPECT_FALSE(simulate(*compile(program), {.runs = 50}).outcome.violation) << expected.name();
  }
}

TEST(Simulate, FindsALateWriteAndRepeatsItself) {
  const Program program = late_write();
  const auto model = compile(program);
  const FoundViolation first = simulate(*model, {.seed = 7}).outcome.violation.value();
  EXPECT_FALSE(first.minimal);
  EXPECT_EQ(replayed(program, first).depth(), first.depth);
  model->optimise();
  EXPECT_EQ(simulate(*model, {.seed = 7}).outcome.violation->path, first.path);
}

TEST(Simulate, CountsRunsAndStopsWhenAsked) {
  const auto model = compile(program_in("bench/failover-ring.ring"));
  const Simulation counted = simulate(*model, {.runs = 40});
  EXPECT_EQ(counted.outcome.verdict, Verdict::kIncomplete);
  EXPECT_EQ(counted.runs.started, 40);
  EXPECT_EQ(counted.runs.done, 40);
  EXPECT_EQ(counted.outcome.coverage[Points::kLinkFailure], 1);
  const Simulation stopped =
      simulate(*model, {}, [](const hunt::RunCounts& runs, bool) { return runs.started > 100; });
  EXPECT_THAT(stopped.runs.started, testing::AllOf(testing::Gt(100), testing::Le(132)));
}

TEST(Simulate, SamplesAllOfAWideChoice) {
  const Program program = two_hosts("", "",
                                    "process p on tx { var n: 0..99999 = any(0, 99999); assert(n != 99000); "
                                    "x = n / 90000; } invariant tx.x == 0;");
  EXPECT_TRUE(simulate(*compile(program), {.runs = 20}).outcome.violation);
}

TEST(Shrinker, DropsWhatTheViolationDoesNotNeed) {
  const Program program = two_hosts("", "", R"(
      service noise on tx { var n: mod 1000; loop { n += 1; write(q, rx.y, n % 4); poll(q); } }
      process counter on rx { for (i in 1..20) { x = y; mfence; } assert(false); })");
  const auto model = compile(program);
  const size_t least = check_reference(*merged_semantics(program)).traces.at(0).depth();
  size_t longest = 0;
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    hunt::Runner runner(*model);
    hunt::RandomRuns runs(runner, {.seed = seed, .runs = 1});
    std::optional<hunt::Bug> bug;
    while (!bug && !runs.ended()) bug = runs.work();
    if (!bug) continue;
    longest = std::max(longest, bug->path.size());
    hunt::Shrinker shrinker(runner, *bug);
    while (!shrinker.ended()) shrinker.work();
    EXPECT_EQ(replayed(program, shrinker.violation()).depth(), least);
  }
  EXPECT_GT(longest, least);
}

TEST(Hunt, ALimitGivesTheSameViolationHoweverTheWorkWasPaced) {
  const auto model = compile(late_write());
  const SearchOutcome limit{.reason = "a limit", .states = 1'000'000};
  TickingClock stopped(0);
  Hunt late(model, {}, stopped);
  EXPECT_FALSE(late.work(limit.states));
  const SearchOutcome expected = finished(late, limit);
  EXPECT_EQ(expected.verdict, Verdict::kViolation);
  EXPECT_EQ(expected.reason, "a limit");
  EXPECT_FALSE(expected.violation.value().minimal);

  TickingClock clock(10'000);
  Hunt early(model, {}, clock);
  std::vector<uint32_t> shown;
  for (uint64_t states = 0; states <= limit.states; states += 100) {
    early.work(states);
    if (const std::optional<FoundViolation> news = early.take_news()) shown.push_back(news->depth);
  }
  EXPECT_EQ(finished(early, limit).violation->path, expected.violation->path);
  EXPECT_THAT(shown, testing::AllOf(testing::Not(testing::IsEmpty()),
                                    testing::Each(testing::Ge(expected.violation->depth))));
}

TEST(Hunt, AShallowerRunReplacesAViolationThoughNoTimeHasPassed) {
  TickingClock stopped(0);
  Hunt hunt(compile(late_write()), {}, stopped);
  const SearchOutcome outcome =
      finished(hunt, {.verdict = Verdict::kViolation, .states = 1'000'000, .violation = {{.depth = 10'000}}});
  EXPECT_LT(outcome.violation.value().depth, 10'000);
  EXPECT_FALSE(outcome.violation.value().minimal);
}

TEST(Hunt, ASafeWaitsForNothingAndAShallowViolationKeepsItsTrace) {
  TickingClock clock(1);
  Hunt hunt(compile(late_write()), {}, clock);
  SearchOutcome safe{.verdict = Verdict::kSafe, .states = 1'000'000};
  EXPECT_TRUE(hunt.finish(safe));
  EXPECT_EQ(safe.verdict, Verdict::kSafe);
  ASSERT_TRUE(finished(hunt, {}).violation);
  SearchOutcome found{.verdict = Verdict::kViolation, .violation = {{.depth = 3}}};
  EXPECT_TRUE(hunt.finish(found));
  EXPECT_EQ(found.violation->depth, 3);
  EXPECT_EQ(finished(hunt, safe).verdict, Verdict::kViolation);  // A run is better evidence than a proof.
}

TEST(Hunt, ASafeVariantCostsABoundedShare) {
  TickingClock clock(1'000);
  Hunt hunt(compile(program_in("bench/failover-ring.ring")), {}, clock);
  int slices = 0;
  for (int call = 0; call < 100'000; ++call) slices += hunt.work(1'000) ? 1 : 0;
  EXPECT_THAT(slices, testing::AllOf(testing::Gt(10), testing::Lt(150)));
  EXPECT_EQ(finished(hunt, {.states = 1'000}).verdict, Verdict::kIncomplete);
}

}  // namespace
}  // namespace ringcheck
