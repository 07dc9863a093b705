#include "job/sizes/survey.h"

#include <gmock/gmock.h>

#include <cmath>

#include "job/rules/turn.h"
#include "job/sizes/estimate.h"
#include "reference/variants.h"

namespace ringcheck {
namespace {

// The work of the hunt that follows a survey, and of the long one if that is due next.
std::pair<uint64_t, uint64_t> hunts_after(Survey survey, uint64_t max_states = SearchLimits().max_states) {
  const auto job = std::make_shared<const Program>(program_in("examples/credit-ring.ring"));
  survey.runs = 1;
  const auto work_of = [&](uint32_t hunts, const auto& is_due, const auto& begin) -> uint64_t {
    const Stage stage(job, {.limits = {.max_states = max_states}}, {.survey = survey, .hunts = hunts});
    if (!is_due(stage)) return 0;
    const Errands errands;
    rules::Turn turn(stage, {}, errands);
    begin(turn);
    return stage.with(turn.next).due().limits.work_of_runs;
  };
  return {work_of(0, rules::needs_hunt, rules::begin_hunt),
          work_of(1, rules::needs_long_hunt, rules::begin_long_hunt)};
}

TEST(Survey, ALargeJobsShorteningIsPricedBeforeItBegins) {
  const auto job = std::make_shared<const Program>(program_in("examples/credit-ring.ring"));
  const auto stage_of = [&](uint64_t states) {
    return Stage(job, {}, {.survey = Survey{.states = states}, .kept = Kept{}});
  };
  EXPECT_FALSE(rules::needs_price(stage_of(1'000)));
  const Stage large = stage_of(1'000'000'000);
  ASSERT_TRUE(rules::needs_price(large));
  const Errands errands;
  rules::Turn turn(large, {}, errands);
  rules::price_states(turn);
  EXPECT_FALSE(rules::needs_price(large.with(turn.next)));
  EXPECT_GT(large.with(turn.next).due().limits.max_states, large.options.unpriced_states);
}

TEST(Growth, FollowsThePowerOfItsLastCopies) {
  Growth growth;
  growth.add(std::log(0.01), 900);
  EXPECT_EQ(growth.at(0, 2), 9'000'000);
  growth.add(std::log(0.05), 1'000);
  growth.add(std::log(0.1), 8'000);
  EXPECT_EQ(growth.at(0, 2), 8'000'000);
  EXPECT_EQ(growth.at(0, 2, 1.234), 9'900'000);
}

TEST(Survey, ShowsABugAtTheLeastSizesWithItsShortestTrace) {
  const Survey survey =
      survey_sizes(program_in("bench/deep-bugs/lost-wakeup.ring",
                              {{"SLOTS", "128"}, {"WINDOW", "127"}, {"MESSAGES", "400"}, {"BUG", "2"}}));
  const SmallerViolation found = survey.violation.value();
  EXPECT_EQ(found.sizes, (Sizes{{"MESSAGES", 7}, {"SLOTS", 3}, {"WINDOW", 2}}));
  EXPECT_EQ(found.kind, ViolationKind::kStuck);
  EXPECT_LT(found.depth, 20);
  EXPECT_THAT(survey.clean, testing::IsEmpty());
}

TEST(Survey, DropsAViolationThatOnlyTheLeastSizesHave) {
  const auto with = [](const std::string& least) {
    return survey_sizes(
        program_of("param SLOTS = 64; fabric { } host h { mem x[SLOTS]: bool; } "
                   "process p on h { x[0] = true; assert(SLOTS >= " +
                   least + "); }"));
  };
  EXPECT_FALSE(with("3").violation);
  EXPECT_TRUE(with("9").violation);
}

TEST(Survey, NamesALongLengthThatMayBeAny) {
  const auto with = [](const std::string& messages) {
    return survey_sizes(program_in("examples/credit-ring.ring", {{"MESSAGES", messages}})).length;
  };
  EXPECT_EQ(with("1000000"), "MESSAGES");
  EXPECT_EQ(with("12"), "");
}

// Its proof has 120,000 states or so.
TEST(Survey, EstimatesASafeJobAndAccusesNoCopy) {
  const Survey survey =
      survey_sizes(program_in("bench/wide-night/fetch-add-tail.ring",
                              {{"SLOTS", "18"}, {"WINDOW", "9"}, {"FAULTS", "3"}, {"MESSAGES", "54"}}));
  EXPECT_FALSE(survey.violation);
  EXPECT_THAT(survey.clean, testing::Not(testing::IsEmpty()));
  EXPECT_THAT(survey.states, testing::AllOf(testing::Gt(20'000), testing::Lt(600'000)));
  EXPECT_EQ(hunts_after(survey, UINT64_MAX).first, 0);
}

TEST(Survey, TheAllowanceGrowsWithTheEstimateAndKeepsToTheLimit) {
  const auto [large, after_large] = hunts_after({.states = 2'000'000'000});
  EXPECT_GT(large, 0);
  EXPECT_EQ(after_large, 0);
  const auto [hopeless, after_hopeless] =
      hunts_after({.states = UINT64_MAX, .clean = {Sizes()}, .is_out_of_reach = true});
  EXPECT_EQ(hunts_after({.states = UINT64_MAX, .is_out_of_reach = true}).second, 0);
  EXPECT_GT(hopeless, large);
  EXPECT_GT(after_hopeless, 10 * hopeless);
  const auto [broken, after_broken] = hunts_after({.states = 2'000'000'000, .violation = SmallerViolation()});
  EXPECT_GT(broken, large);
  EXPECT_GT(after_broken, broken);
  EXPECT_EQ(hunts_after({.states = UINT64_MAX, .is_out_of_reach = true}, 1'000'000), std::pair(0UL, 0UL));
}

}  // namespace
}  // namespace ringcheck
