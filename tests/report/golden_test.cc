// The files in golden/ are results and traces of format 1, as a cluster stored them. Every later release must
// open them, so add to them and never make them again.
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <sstream>

#include "language/frontend.h"
#include "report/night.h"
#include "report/trace_html.h"
#include "report/trace_text.h"
#include "report/verdict_text.h"

namespace ringcheck {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

std::string golden(const std::string& name) {
  std::ostringstream text;
  text << std::ifstream(std::filesystem::path(RINGCHECK_SOURCE_DIR) / "tests/report/golden" / name).rdbuf();
  return text.str();
}

TEST(Golden, ResultsOpen) {
  std::vector<nlohmann::json> jobs;
  for (const std::string verdict : {"safe", "violation", "incomplete"}) {
    const nlohmann::json& job = jobs.emplace_back(nlohmann::json::parse(golden(verdict + ".json")));
    EXPECT_EQ(job.at("format"), 1);
    EXPECT_THAT(verdict_text(job, {}), StartsWith(verdict));
    EXPECT_THAT(grounds_text(job, {}), HasSubstr("cpu=tso"));
  }
  EXPECT_THAT(job_table(jobs, {}, true), HasSubstr("third slot"));
  Night night{.date = "2027-01-04", .date_before = "2027-01-03"};
  judge_night(night, jobs, jobs, false, {});
  EXPECT_EQ(night.tally(), "3 variants: 1 as expected, 1 unexpected, 1 undecided.");
  EXPECT_THAT(night_text(night, {}, true), HasSubstr("No verdict changed"));
  EXPECT_THAT(night_junit(night), HasSubstr(R"(tests="3" failures="1" errors="1")"));
  EXPECT_THAT(night_html(night), HasSubstr("acknowledgement was lost"));
}

TEST(Golden, TracesReplay) {
  for (const std::string kind : {"corrupt", "stuck", "final"}) {
    const std::string file = golden(kind + ".trace");
    const Trace trace = read_trace(file);
    EXPECT_EQ(trace.variant.fabric, kFirstFabric);
    const Program program = build_program(trace.variant);
    EXPECT_THAT(trace_text(program, narrate(program, trace), {}, false), HasSubstr("=> " + kind));
    EXPECT_THAT(trace_html(file), HasSubstr("\"kind\":\"" + kind));
  }
}

// 0.2.0 wrote these. The first three end in states that the newest rules do not call stuck.
TEST(Golden, TracesOfTheSecondFabricReplayUnderItsRules) {
  for (const std::string name : {"failed-path", "full-queue", "fresh-number", "dead-adapter"}) {
    Trace trace = read_trace(golden("fabric-2-" + name + ".trace"));
    EXPECT_EQ(trace.variant.fabric, 2);
    const Program program = build_program(trace.variant);
    const std::string text = trace_text(program, narrate(program, trace), {}, false);
    EXPECT_THAT(text, HasSubstr("=> stuck"));
    EXPECT_THAT(trace_html(golden("fabric-2-" + name + ".trace")), HasSubstr("version 2 of the fabric"));
    trace.variant.fabric = kFabricVersion;
    if (name == "fresh-number") {
      EXPECT_NO_THROW(replay(build_program(trace.variant), trace)) << name;
    } else if (name != "dead-adapter") {
      EXPECT_THROW(replay(build_program(trace.variant), trace), ReplayError) << name;
    }
  }
}

// Another thread's longer write, whose index cannot select this queue pair, made room for a second word
// there.
TEST(Golden, ATraceOfTheSecondFabricKeepsItsPlacementQueues) {
  const Trace trace = read_trace(golden("fabric-2-wide-pick.trace"));
  EXPECT_NO_THROW(replay(build_program(trace.variant), trace));
}

}  // namespace
}  // namespace ringcheck
