#include "report/night.h"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

namespace ringcheck {
namespace {

nlohmann::json safe_job(int id, const std::string& entry) {
  auto job = nlohmann::json::parse(std::ifstream(RINGCHECK_SOURCE_DIR "/tests/report/golden/safe.json"));
  job.update({{"job", std::to_string(id)},
              {"user", "ada"},
              {"tags", {{kManifestTag, "rings"}, {kRunTag, "rings/2027-01-01"}, {kEntryTag, entry}}}});
  return job;
}

TEST(Night, OneThatWasSubmittedOnlyInPartDoesNotPass) {
  Night night;
  judge_night(night, {safe_job(1, "a"), safe_job(2, "b")}, {}, false, {});
  add_unfinished_runs(night, {{.user = "bo", .run = "rings/2027-01-01"},
                              {.user = "ada", .run = "rings/2027-01-01", .missing = 1}});
  EXPECT_EQ(night.tally(), "3 variants: 2 as expected, 1 not submitted.");
  EXPECT_THAT(night.rows.back().problem, testing::HasSubstr("1 more to submit"));
}

TEST(Night, APartialComparisonDoesNotSayThatNothingChanged) {
  Night night{.date = "2027-01-02", .date_before = "2027-01-01", .unread_before = 5};
  judge_night(night, {safe_job(2, "a")}, {safe_job(1, "b")}, false, {});
  for (const std::string& text : {night_text(night, {}, false), night_html(night)}) {
    EXPECT_THAT(text, testing::Not(testing::HasSubstr("No verdict changed")));
  }
}

TEST(Night, ALimitOnTimeThatAFaultMayHaveUsedUpIsNotAsExpected) {
  for (const auto& [states, recoveries] : {std::pair(900, 0), {900, 1}, {0, 0}}) {
    nlohmann::json job = safe_job(1, "a");
    job.update(
        {{"verdict", "incomplete"}, {"cause", "max_time"}, {"states", states}, {"recoveries", recoveries}});
    job["tags"][kExpectTag] = "incomplete";
    Night night;
    judge_night(night, {job}, {}, false, {});
    EXPECT_EQ(night.rows.at(0).standing,
              states > 0 && recoveries == 0 ? NightRow::kAsExpected : NightRow::kUndecided);
  }
}

TEST(Night, TwoUsersOfAManifestGetCasesOfTheirOwn) {
  std::vector<nlohmann::json> jobs = {safe_job(1, "a"), safe_job(2, "a")};
  jobs[1]["user"] = "bo";
  Night night{.manifest = "rings"};
  judge_night(night, jobs, {}, false, {});
  EXPECT_THAT(night_junit(night),
              testing::AllOf(testing::HasSubstr("(by ada)"), testing::HasSubstr("(by bo)")));
}

}  // namespace
}  // namespace ringcheck
