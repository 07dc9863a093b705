#include "job/second_search.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "language/frontend.h"
#include "reference/trace/trace.h"
#include "report/result.h"

namespace ringcheck {
namespace {

// What becomes of a `safe` that the first search has given to this text, rightly or not.
Result second_opinion(const std::string& text, const std::map<std::string, std::string>& defines = {}) {
  JobVerdict safe{.program = std::make_shared<const Program>(build_program({{{"test.ring", text}}, defines})),
                  .outcome = {.verdict = Verdict::kSafe}};
  if (!defines.empty()) safe.length = {.parameter = defines.begin()->first};
  return result_of(after_second_search(safe), 0);
}

void expect_overturned(const Result& result, const std::string& kind) {
  const nlohmann::json object = nlohmann::json::parse(result.json);
  ASSERT_EQ(object.at("verdict"), "violation");
  EXPECT_EQ(object.at("violation").at("kind"), kind);
  EXPECT_THAT(object.at("reason").get<std::string>(), testing::HasSubstr("a bug in ringcheck"));
  const Trace trace = read_trace(result.trace);
  EXPECT_EQ(name_of(replay(build_program(trace.variant), trace).kind), kind);
}

// Its levels are too wide for the breadth-first search to get to the end.
constexpr auto kBusyCounters = R"(
  fabric { stores = 1; } host h { mem count[6]: 0..30; }
  process p[i in 6] on h { for (n in 1..30) { count[i] = n; } }
)";

TEST(SecondSearch, FindsANearHang) {
  expect_overturned(second_opinion("fabric { } host h { mem x: bool; } process p on h { await (x); }"),
                    "stuck");
}

TEST(SecondSearch, FindsADeepViolationInRandomRuns) {
  expect_overturned(second_opinion(kBusyCounters + std::string("final h.count[5] == 0;")), "final");
}

TEST(SecondSearch, FindsADeepHangInRandomRuns) {
  const std::string waiter = "process q on h { await (count[0] < 30 && count[1] == 30 && count[2] == 30); }";
  expect_overturned(second_opinion(kBusyCounters + waiter), "stuck");
}

// Literal steps drown in the orders of the threads, and few random runs guess all picks.
TEST(SecondSearch, FindsANeedleInMergedSteps) {
  expect_overturned(second_opinion(R"(fabric { } host h { } host g { mem x[4]: bool; } qp q[i in 4]: h <-> g;
    service busy[i in 4] on h { write(q[i], g.x[i], true); poll(q[i]); }
    process p on h { for (n in 1..24) { var pick: 0..1 = any(0, 1); if (pick != n % 2) { return; } } assert(false); })"),
                    "assertion");
}

TEST(SecondSearch, HasLateReceivesThoughTheJobHadNone) {
  const Variant variant =
      load_variant(RINGCHECK_SOURCE_DIR "/tests/litmus/late-receive-hides-a-poll.ring", {});
  const Result result = second_opinion(variant.files[0].text);
  expect_overturned(result, "final");
  EXPECT_THAT(nlohmann::json::parse(result.json).at("violation").at("with").get<std::string>(),
              testing::HasSubstr("late_receives.inbox=1"));
}

TEST(SecondSearch, TriesTheEndsOfAWideChoice) {
  expect_overturned(second_opinion(R"(fabric { } host h { }
    process p on h { var x: 0..9999999 = any(0, 9999999); assert(x != 9999999); })"),
                    "assertion");
}

TEST(SecondSearch, TriesLengthsOfAProof) {
  const Result result = second_opinion(R"(param MESSAGES = 1; fabric { } host h { } stream m: MESSAGES;
    process p on h { for (n in 1..MESSAGES) { deliver(m, n); } assert(false); })",
                                       {{"MESSAGES", "any"}});
  expect_overturned(result, "assertion");
  EXPECT_THAT(nlohmann::json::parse(result.json).at("violation").at("with").get<std::string>(),
              testing::StartsWith("MESSAGES="));
}

// Taken to its end, either loop would fail the assertion.
TEST(SecondSearch, StopsWithinALongStep) {
  for (const std::string first_step : {"", "x = true;"}) {
    const std::string text = "fabric { } host h { mem x: bool; } process p on h { " + first_step +
                             " var n: 0..9000000; while (n < 9000000) { n += 1; } assert(n == 0); }";
    EXPECT_EQ(second_opinion(text).trace, "");
  }
}

TEST(SecondSearch, LeavesATrueSafeAlone) {
  const Result result = second_opinion(kBusyCounters);
  EXPECT_EQ(nlohmann::json::parse(result.json).at("verdict"), "safe");
  EXPECT_EQ(result.trace, "");
}

}  // namespace
}  // namespace ringcheck
