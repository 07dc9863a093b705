#include <gmock/gmock.h>

#include <fstream>
#include <nlohmann/json.hpp>

#include "report/night.h"

namespace ringcheck {
namespace {

using nlohmann::json;

json rung_job(int id, const std::string& ladder, uint64_t size, const json& changes = json::object()) {
  json job = json::parse(std::ifstream(RINGCHECK_SOURCE_DIR "/tests/report/golden/safe.json"));
  job.update({{"job", std::to_string(id)},
              {"user", "ada"},
              {"tags", {{kEntryTag, std::to_string(size)}}},
              {"rung", {{"ladder", ladder}, {"parameter", "N"}, {"size", size}, {"asked", 3}}}});
  job.update(changes);
  return job;
}

TEST(Ladders, ARowTellsWhatEachRungLeavesOpenWithItsSize) {
  const auto on_arm = [](const char* verdict, const std::vector<std::string>& caveats) -> json {
    const json item = {{"setting", "cpu"},
                       {"value", "arm"},
                       {"job", nullptr},
                       {"verdict", verdict},
                       {"reason", "refused\n  its source"}};
    return {{"weakenings", json::array({item})}, {"caveats", caveats}};
  };
  Night night;
  judge_night(night,
              {rung_job(1, "l", 1, on_arm("incomplete", {"Small."})),
               rung_job(2, "l", 2, on_arm("incomplete", {})), rung_job(3, "l", 3, on_arm("safe", {}))},
              {}, false, {});
  EXPECT_THAT(night.rows.at(0).findings, testing::Contains("with N=1: Small."));
  EXPECT_THAT(night.rows.at(0).weakenings,
              testing::ElementsAre("with N=1 and 2: It is unknown with `cpu = arm`: refused.",
                                   "with N=3: It stays safe with `cpu = arm`."));
}

TEST(Ladders, ARowIsComparedWithTheWholeLadderOfTheNightBefore) {
  const json broken = {{"verdict", "violation"},
                       {"violation", {{"kind", "assertion"}, {"depth", 1}, {"summary", {"It fails."}}}}};
  const json open = {{"verdict", "incomplete"}, {"reason", "too large"}};
  Night night;
  judge_night(night, {rung_job(4, "new", 1), rung_job(5, "new", 2), rung_job(6, "new", 3, open)},
              {rung_job(1, "old", 1), rung_job(2, "old", 2, broken), rung_job(3, "old", 3, open)}, false, {});
  EXPECT_TRUE(night.rows.at(0).changed);
  EXPECT_EQ(night.rows.at(0).verdict_before, "violation (assertion)");
  EXPECT_EQ(night.rows.at(0).job_before, "2");
}

TEST(Ladders, OnlyItsMethodSaysThatARungIsByInduction) {
  const auto night_of = [](const char* method) {
    Night night;
    judge_night(night, {rung_job(1, "l", 3, {{"method", method}, {"states", 0}})}, {}, false, {});
    return night;
  };
  const auto text = [](const Night& night) { return night_text(night, {}, true); };
  for (const auto& shown :
       std::vector<std::function<std::string(const Night&)>>{text, night_html, night_junit}) {
    EXPECT_THAT(shown(night_of("induction")), testing::HasSubstr("by induction"));
    EXPECT_THAT(shown(night_of("proof")), testing::Not(testing::HasSubstr("by induction")));
  }
  const Night night = night_of("induction");
  EXPECT_EQ(row_json(night, night.rows.at(0)).at("ladder").at("rungs").at(0).at("method"), "induction");
}

}  // namespace
}  // namespace ringcheck
