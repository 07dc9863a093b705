// A lack of room or time is no answer.
#include <gmock/gmock.h>

#include "job/plan.h"
#include "job/threads.h"
#include "language/frontend.h"
#include "report/result.h"

namespace ringcheck {
namespace {

using testing::HasSubstr;

JobPlan plan_of_text(const std::string& text, const SearchLimits& limits = {}) {
  return {std::make_shared<const Program>(build_program(Variant{{{"a.ring", text}}})),
          {.limits = limits, .exhaustive = true, .second_search = false}};
}

SearchOutcome searched(const JobPlan& plan) {
  return search_on_threads(compile(*plan.due().program, plan.due().compile), {.limits = plan.due().limits});
}

// The first assertion needs more `stores` than the default. The second is deeper, and does not.
JobPlan in_last_resort(Cause too_large, const SearchLimits& limits = {}) {
  JobPlan plan = plan_of_text(R"(fabric { } host m { mem word[6]: 0..1; mem seen: 0..1; mem late: 0..2; }
      process reader on m { seen = 1; mfence; if (word[0] == 0) { late = 1; } else { late = 2; } }
      process writer on m {
        for (i in 0..5) { word[i] = 1; }
        var saw: 0..1 = seen; mfence; await (late != 0);
        assert(saw != 0 || late != 1);
        for (i in 0..99) { choose { when (true) { } when (saw == 2) { } } mfence; late = 2; }
        assert(false);
      })",
                              limits);
  while (plan.due().raised.empty())
    plan = plan.after(std::get<NextSearch>(plan.next(searched(plan), Errands())));
  const SearchOutcome cut{.cause = too_large, .reason = "it is too large", .states = 7, .depth = 3};
  return plan.after(std::get<NextSearch>(plan.next(cut, Errands())));
}

JobVerdict verdict_after(const JobPlan& plan) {
  return std::get<JobVerdict>(plan.next(searched(plan), Errands()));
}

void expect_too_large(const JobVerdict& verdict, Cause cause) {
  EXPECT_TRUE(verdict.is(Verdict::kIncomplete));
  EXPECT_EQ(verdict.outcome.cause, cause);
  EXPECT_THAT(verdict.outcome.reason, HasSubstr("it is too large"));
  EXPECT_EQ(verdict.outcome.depth, 3);
}

TEST(LastResort, ItsLimitsDoNotHideThatOfTheLargerSearch) {
  for (const Cause cause : {Cause::kNoRoom, Cause::kStateLimit}) {
    expect_too_large(verdict_after(in_last_resort(cause, {.max_depth = 60})), cause);
    expect_too_large(verdict_after(in_last_resort(cause, {.max_states = 100})), cause);
  }
}

TEST(LastResort, NoOtherEndHidesALackOfRoom) {
  const JobPlan plan = in_last_resort(Cause::kNoRoom);
  for (const Cause cause : {Cause::kMaybeStuck, Cause::kBadVariant}) {
    JobPlan::Step step = plan.next(SearchOutcome{.cause = cause, .depth = 60}, Errands());
    if (const auto* next = std::get_if<NextSearch>(&step))
      step = plan.after(*next).next(SearchOutcome{.cause = cause, .depth = 60}, Errands());
    expect_too_large(std::get<JobVerdict>(step), Cause::kNoRoom);
  }
  expect_too_large(plan.stopped({.cause = Cause::kMaxTime, .depth = 60}), Cause::kNoRoom);
}

TEST(LastResort, ItsViolationIsNotFinalIfRoomRanOut) {
  for (const Cause cause : {Cause::kNoRoom, Cause::kStateLimit}) {
    const Gist gist = result_of(verdict_after(in_last_resort(cause)), 0).gist;
    EXPECT_EQ(gist.verdict, Verdict::kViolation);
    EXPECT_EQ(gist.was_cut_short, cause == Cause::kNoRoom);
  }
}

TEST(Replay, OneThatOutlastsTheLimitLeavesAnIncompleteThatNamesTheFind) {
  const JobPlan plan = plan_of_text("fabric { } host h { mem go: bool; } process p on h { await (go); }");
  const Errands late(ChildControl{.alone = true, .overtime = Overtime{-1, Cause::kMaxTime}});
  SearchOutcome outcome = searched(plan);
  for (const Cause cause : {Cause::kNone, Cause::kMaxTime}) {  // The search had ended, or was stopped too.
    outcome.cause = cause;
    const auto verdict = std::get<JobVerdict>(plan.next(outcome, late));
    EXPECT_TRUE(verdict.is(Verdict::kIncomplete));
    EXPECT_EQ(verdict.outcome.cause, Cause::kMaxTime);
    EXPECT_THAT(verdict.outcome.reason, HasSubstr("found a violation (stuck)"));
  }
}

TEST(Replay, ItMayPassTheLimitByAsMuchAgainWithinBounds) {
  const auto ms_of = [](const TimeLimits& limits, int64_t elapsed_ms) {
    return limits.for_replay(elapsed_ms, 0).value_or(Overtime{-1}).ms;
  };
  EXPECT_EQ(ms_of({}, 0), -1);
  EXPECT_EQ(ms_of({.max_ms = 10'000}, 4'000), 16'000);
  EXPECT_EQ(ms_of({.max_ms = 100}, 500), 3'000);
  EXPECT_EQ(ms_of({.max_ms = 3'600'000}, 3'600'000), 60'000);
  EXPECT_EQ(ms_of({.finish_by_ms = 5'000}, 0), 65'000);
}

TEST(LargerBounds, ASearchThatIsStoppedGivesNoVerdict) {
  const JobPlan plan = plan_of_text(R"(fabric { } host a { } host b { mem x[3]: bool; }
      qp q: a <-> b { unplaced = 1; }
      process p on a { for (i in 0..2) { write(q, b.x[i], true); poll(q); } })");
  EXPECT_THAT(verdict_after(plan).larger, testing::SizeIs(1));
  const std::stop_source stop;
  stop.request_stop();
  EXPECT_THROW(plan.next(searched(plan), Errands(ChildControl{stop.get_token(), true})), ChildFailed);
}

TEST(LookForProgress, OneThatIsStoppedGivesNoVerdict) {
  const JobPlan plan = plan_of_text(R"(fabric { crashes = 1; } host h crashes { }
      fn work() { loop { mfence; progress(served); } }
      service s on h { work(); } recover service on h { work(); })");
  const std::stop_source stop;
  stop.request_stop();
  const JobPlan alone = plan.after(std::get<NextSearch>(plan.next(searched(plan), Errands())));
  EXPECT_THROW(alone.search_alone(Errands(ChildControl{stop.get_token(), true})), ChildFailed);
}

}  // namespace
}  // namespace ringcheck
