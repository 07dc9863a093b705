#include "report/night.h"

#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

namespace ringcheck {
namespace {

nlohmann::json safe_job(int id, const std::string& entry, const std::string& to_follow) {
  auto job = nlohmann::json::parse(std::ifstream(RINGCHECK_SOURCE_DIR "/tests/report/golden/safe.json"));
  job.update({{"job", std::to_string(id)},
              {"user", "ada"},
              {"tags", {{kManifestTag, "rings"}, {kRunTag, "rings/2027-01-01"}, {kEntryTag, entry}}}});
  if (!to_follow.empty()) job["tags"][kToFollowTag] = to_follow;
  return job;
}

TEST(Night, OneThatWasSubmittedOnlyInPartDoesNotPass) {
  std::vector<nlohmann::json> jobs = {safe_job(1, "a", "2"), safe_job(2, "b", "1")};
  Night cut_short;
  judge_night(cut_short, jobs, {}, false, {});
  EXPECT_EQ(cut_short.tally(), "3 variants: 2 as expected, 1 not submitted.");
  EXPECT_THAT(cut_short.rows.back().problem, testing::HasSubstr("1 more to submit"));

  jobs.push_back(safe_job(3, "c", ""));
  Night resumed;
  judge_night(resumed, jobs, {}, false, {});
  EXPECT_EQ(resumed.tally(), "3 variants: 3 as expected.");
}

}  // namespace
}  // namespace ringcheck
