#include "job/sizes/survey.h"

#include <gmock/gmock.h>

#include <cmath>

#include "job/sizes/estimate.h"
#include "reference/variants.h"

namespace ringcheck {
namespace {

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
  EXPECT_EQ(hunting_allowance(survey, UINT64_MAX), 0);
}

TEST(Survey, TheAllowanceGrowsWithTheEstimateAndKeepsToTheLimit) {
  constexpr uint64_t kUsual = 12'000'000'000;
  const uint64_t large = hunting_allowance({.states = 2'000'000'000}, kUsual);
  EXPECT_GT(large, 0);
  EXPECT_GT(hunting_allowance({.states = UINT64_MAX}, kUsual), large);
  EXPECT_GT(hunting_allowance({.states = 2'000'000'000, .violation = SmallerViolation()}, kUsual), large);
  EXPECT_EQ(hunting_allowance({.states = UINT64_MAX}, 1'000'000), 0);
}

}  // namespace
}  // namespace ringcheck
