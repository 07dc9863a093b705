#include "report/night.h"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "language/program.h"
#include "report/signoff.h"
#include "report/weakenings.h"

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

std::string page_of(const std::vector<nlohmann::json>& jobs) {
  Night night;
  judge_night(night, jobs, {}, false, {});
  const auto sources_of = [](const std::string&) { return std::vector<SourceHash>{{"a.ring", "00"}}; };
  return signoff_pages(night, jobs, sources_of).begin()->second;
}

nlohmann::json on_fabric(nlohmann::json job, uint32_t version) {
  job.update({{"state", "finished"}, {"fabric_version", version}});
  return job;
}

TEST(Night, NoPageIsGreenForAnOlderFabric) {
  using testing::HasSubstr;
  const nlohmann::json newest = on_fabric(safe_job(1, "a"), kFabricVersion);
  EXPECT_THAT(page_of({newest}), HasSubstr("summary whole"));
  for (uint32_t version = kFirstFabric; version < kFabricVersion; ++version) {
    EXPECT_THAT(page_of({newest, on_fabric(safe_job(2, "b"), version)}),
                testing::AllOf(HasSubstr("summary open"), HasSubstr("Run the night again. [row 2]"),
                               HasSubstr("may end differently. [row 2]")));
  }
}

TEST(Night, ASafeVouchesForNoWeakeningOfAnotherFabric) {
  using testing::HasSubstr;
  const auto with_weakening = [](uint32_t own, uint32_t weakened) {
    nlohmann::json job = on_fabric(safe_job(1, "a"), own);
    job["weakenings"] = nlohmann::json::array({weakening_json("fabric.loss", "2", "2")});
    add_outcome(job["weakenings"][0], on_fabric(safe_job(2, "a"), weakened));
    return job;
  };
  const auto told = [&](uint32_t own, uint32_t weakened) {
    return judge_job(with_weakening(own, weakened), false).weakenings;
  };
  EXPECT_THAT(told(kFabricVersion, kFabricVersion), testing::ElementsAre(HasSubstr("It stays safe")));
  EXPECT_THAT(told(kFabricVersion, kFabricVersion - 1), testing::ElementsAre(HasSubstr("the older version")));
  EXPECT_THAT(told(kFabricVersion - 1, kFabricVersion), testing::ElementsAre(HasSubstr("the newer version")));
  EXPECT_THAT(page_of({with_weakening(kFabricVersion, kFabricVersion - 1)}), HasSubstr("summary open"));
}

TEST(Night, AViolationStandsThoughItsTextNoLongerCompiles) {
  nlohmann::json job = on_fabric(safe_job(1, "a"), kFabricVersion - 1);
  job.update({{"verdict", "violation"},
              {"violation", {{"kind", "final"}, {"summary", {"A word is wrong."}}}},
              {"error", "a.ring:1: error: no such setting\nits line"}});
  const NightRow row = judge_job(job, false);
  EXPECT_EQ(row.standing, NightRow::kUnexpected);
  EXPECT_EQ(row.verdict, "violation (final)");
  EXPECT_THAT(row.findings, testing::ElementsAre("A word is wrong.", testing::HasSubstr("of the fabric"),
                                                 testing::EndsWith("no such setting")));
  EXPECT_THAT(page_of({job}), testing::HasSubstr("A word is wrong."));
}

TEST(Night, ALadderHasTheTimeOfAllItsRungs) {
  std::vector<nlohmann::json> jobs;
  for (const int size : {1, 2}) {
    const WorkerTime time = {{{"opening", {{"searching", 10 * size}}}}, 1};
    jobs.push_back(
        nlohmann::json::parse(with_worker_time(safe_job(size, std::to_string(size)).dump(), time)));
    jobs.back()["rung"] = {{"ladder", "l"}, {"parameter", "N"}, {"size", size}, {"asked", 2}};
  }
  Night night;
  judge_night(night, jobs, {}, false, {});
  EXPECT_EQ(night.rows.at(0).worker_seconds, 30);
}

TEST(Night, ACaveatIsNotGivenAsTheReasonOfAnUnexpectedSafe) {
  nlohmann::json job = on_fabric(safe_job(1, "a"), kFabricVersion);
  job["tags"][kExpectTag] = "violation";
  job["caveats"] = {"A caveat."};
  EXPECT_THAT(judge_pair({&job, nullptr}, false, {}).findings,
              testing::ElementsAre(testing::StartsWith("No run has a violation."), "A caveat."));
}

TEST(Night, AJobThatRanAgainIsMarkedAmongTheLastToEnd) {
  auto job = nlohmann::json::parse(
      with_worker_time(safe_job(1, "a").dump(), {{{"opening", {{"searching", 10}}}}, 1}));
  job.update({{"submitted_at", 100}, {"finished_at", 900}, {"voided_by", "w"}});
  NightTime time;
  time.add(job);
  EXPECT_THAT(time.parts().back().lines, testing::ElementsAre(testing::HasSubstr("run again")));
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
