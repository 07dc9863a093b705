// A try that fails leaves the job the verdict that it has without one.
#include <gmock/gmock.h>

#include "base/build_id.h"
#include "base/error.h"
#include "base/wire.h"
#include "job/final_progress.h"
#include "job/plan.h"
#include "job/sizes/survey.h"
#include "job/threads.h"
#include "language/frontend.h"
#include "reference/variants.h"
#include "report/never_seen.h"

namespace ringcheck {
namespace {

using testing::HasSubstr;
using FailTry = std::function<JobPlan::Step(const JobPlan&)>;

constexpr const char* kLongJob = R"(param N = 100000; fabric { cpu = sc; } host h { mem slot[100]: bool; }
    stream m: N; process p on h { for (n in 1..N) { deliver(m, n); } })";

// Its first search is the one that follows such a survey.
JobVerdict verdict_with_tries(const std::string& length, const std::optional<Survey>& survey,
                              uint64_t work_of_a_hunt, const FailTry& fail) {
  const std::string note = wire::encode(Facts{.build = std::string(build_id()), .survey = survey});
  JobPlan plan(std::make_shared<const Program>(build_program({{{"a.ring", kLongJob}}, {{"N", length}}})),
               {.second_search = false,
                .proofs = {.states_before = 1},
                .hunts = fail != nullptr,
                .work_of_a_hunt = work_of_a_hunt},
               {note.begin(), note.end()});
  for (;;) {
    const Search& due = plan.due();
    const ThreadOptions options{.limits = due.limits, .final_progress = final_progress(*due.program)};
    JobPlan::Step step =
        plan.is_try() ? fail(plan)
        : plan.is_alone()
            ? plan.search_alone(Errands())
            : plan.next(search_on_threads(compile(*due.program, due.compile), options), Errands());
    if (auto* verdict = std::get_if<JobVerdict>(&step)) return std::move(*verdict);
    plan = plan.after(std::get<NextSearch>(step));
  }
}

void expect_no_failure_counts(const std::string& length, const std::optional<Survey>& survey,
                              uint64_t work_of_a_hunt, const std::string& what) {
  const JobVerdict plain = verdict_with_tries(length, {}, 0, nullptr);
  ASSERT_TRUE(plain.is(Verdict::kSafe));
  const auto ending = [](Cause cause) -> FailTry {
    return [=](const JobPlan& plan) {
      return plan.is_alone() ? plan.without_try("it broke", Errands())
                             : plan.next(SearchOutcome{.cause = cause, .reason = "it broke"}, Errands());
    };
  };
  const FailTry uncompiled = [](const JobPlan& plan) { return plan.without_try("it broke", Errands()); };
  for (const FailTry& fail : {ending(Cause::kNoRoom), ending(Cause::kBadVariant), uncompiled}) {
    const JobVerdict verdict = verdict_with_tries(length, survey, work_of_a_hunt, fail);
    EXPECT_TRUE(verdict.is(Verdict::kSafe));
    EXPECT_EQ(verdict.outcome.states, plain.outcome.states);
    EXPECT_THAT(verdict.survey.value_or(Survey()).untried, testing::Contains(HasSubstr(what + ": it broke")));
  }
}

TEST(FailedTry, OfEveryLength) {
  expect_no_failure_counts("100000", Survey{.states = 50'000'000, .length = "N"}, 0, "every length");
}

TEST(FailedTry, OfAHunt) { expect_no_failure_counts("1000", Survey{.states = 1000}, 1000, "random runs"); }

TEST(FailedTry, OfAHuntAtOneLength) { expect_no_failure_counts("any", {}, 1000, "random runs"); }

template <class Failure>
void throw_failure() {
  throw Failure("it broke");
}

TEST(FailedTry, IsACrashALimitOrALackOfMemoryButNoStop) {
  const std::stop_source stop;
  const Errands errands(ChildControl{stop.get_token(), true});
  for (const auto fail :
       {throw_failure<ChildFailed>, throw_failure<ChildTooLarge>, throw_failure<InputError>})
    EXPECT_EQ(errands.failure_of(fail), "it broke");
  EXPECT_THROW(errands.failure_of(throw_failure<ChildKilled>), ChildKilled);
  EXPECT_THROW(Errands(ChildControl{}).failure_of(throw_failure<ChildTooLarge>), ChildTooLarge);
  stop.request_stop();
  EXPECT_THROW(errands.failure_of(throw_failure<ChildFailed>), ChildFailed);
}

// With fewer places than `need`, it hangs at once.
Survey survey_of_needy_ring(const std::string& need, const std::string& more = "") {
  return survey_sizes(
      program_of("param PLACES = 32; param N = 1000000; const NEED = " + need + ";" + more + R"(
      fabric { } host h { mem slot[PLACES]: bool; mem room: 0..PLACES = PLACES; } stream m: N;
      process p on h { await (room >= NEED); for (n in 1..N) { slot[n % PLACES] = true; deliver(m, n); } })"));
}

TEST(Survey, LiftsOnlyAHangThatTheJobHasToo) {
  EXPECT_FALSE(survey_of_needy_ring("20").violation.value().lifted);
  EXPECT_TRUE(survey_of_needy_ring("40").violation.value().lifted);
}

TEST(Survey, ACopyThatFailsOrIsRefusedKeepsNoLongJobFromAnyLength) {
  EXPECT_EQ(survey_of_needy_ring("20").length, "N");
  EXPECT_EQ(survey_of_needy_ring("20", "require PLACES >= 32 && N > 200;").length, "N");
  EXPECT_NE(survey_of_needy_ring("12", "require PLACES >= NEED;").states, 0);
}

TEST(Survey, AGuessThatTheSearchHasPassedIsNotTold) {
  const Stage stage(std::make_shared<const Program>(program_of(kLongJob)), {},
                    {.survey = Survey{.states = 50}});
  const auto guess_after = [&](uint64_t states) {
    return stage.concluded(stage.cut_short({.cause = Cause::kMaxTime, .states = states}, false))
        .survey.value()
        .states;
  };
  EXPECT_EQ(guess_after(40), 50);
  EXPECT_EQ(guess_after(60), 0);
}

TEST(NeverSeen, HasNoFullQueueThatNoStepCouldFeel) {
  const auto phrases = [](const std::string& when_full) {
    const Program program = program_of("fabric { depth = 2; when_full = " + when_full + R"(; }
        host a { } host b { } qp q: a <-> b; process p on a { send(q, 0); send(q, 0); })");
    return never_seen(program, std::vector<bool>(program.points.count));
  };
  EXPECT_THAT(phrases("wait"), testing::Contains(HasSubstr("send queue")));
  EXPECT_THAT(phrases("overflow"), testing::Each(testing::Not(HasSubstr("send queue"))));
}

}  // namespace
}  // namespace ringcheck
