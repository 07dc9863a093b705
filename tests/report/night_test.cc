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

TEST(Night, ALimitOnTimeIsNeverAsExpected) {
  for (const auto& [states, recoveries] : {std::pair(900, 0), {900, 1}, {0, 0}}) {
    nlohmann::json job = safe_job(1, "a");
    job.update(
        {{"verdict", "incomplete"}, {"cause", "max_time"}, {"states", states}, {"recoveries", recoveries}});
    job["tags"][kExpectTag] = "incomplete";
    Night night;
    judge_night(night, {job}, {}, false, {});
    EXPECT_EQ(night.rows.at(0).standing, NightRow::kUndecided);
  }
}

TEST(Night, ItSaysWhereTheWorkersTimeWent) {
  const auto costly = [](int id, const char* user, const WorkerTime& time, double finished_at) {
    auto job = nlohmann::json::parse(with_worker_time(safe_job(id, std::to_string(id)).dump(), time));
    job.update({{"user", user}, {"submitted_at", 100}, {"finished_at", finished_at}});
    return job;
  };
  std::vector<nlohmann::json> jobs = {
      costly(1, "ada",
             {{{"opening", {{"compiling", 10}}}, {"proof", {{"searching", 50}, {"waiting", 15}}}}, 5}, 130),
      costly(2, "<bo>", {{{"opening", {{"searching", 25}}}}, 20}, 140),
      costly(3, "cy", {{{"opening", {{"searching", 900}}}}, 1}, 150)};
  drop_worker_time(jobs[2]);
  Night night;
  judge_night(night, jobs, {}, false, {});
  const std::string text = night_text(night, {.columns = 500}, true);
  for (const char* line : {"idle for 20% of", "By activity: searching 75%, waiting 15% and compiling 10%.",
                           "By search: proof 65% and opening 35%.", "By user: ada 75% and <bo> 25%.",
                           "(job 1, ada): 75%", "(job 2, <bo>): after 40"})
    EXPECT_THAT(text, testing::HasSubstr(line));
  EXPECT_THAT(night_html(night), testing::HasSubstr("ada 75% and &#60;bo&#62; 25%"));
  EXPECT_EQ(night.time.json().at("last").at(0).at("job"), "2");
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
