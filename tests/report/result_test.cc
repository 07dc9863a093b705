#include "report/result.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "job/plan.h"
#include "language/frontend.h"
#include "reference/checker/checker.h"
#include "reference/merged/merged.h"
#include "report/stored_result.h"
#include "report/verdict_text.h"
#include "search/outcome.h"

namespace ringcheck {
namespace {

using nlohmann::json;
using testing::Contains;
using testing::HasSubstr;
using testing::Not;

Program program_of(const std::string& text) { return build_program(Variant{{{"t.ring", text}}, {}}); }

json checked(const std::string& text) {
  const auto program = std::make_shared<const Program>(program_of(text));
  const JobPlan::Step step = JobPlan(program, {.chosen = {{Engine::kReference}}})
                                 .next(check_reference(*merged_semantics(*program)), Errands());
  const auto* next = std::get_if<NextSearch>(&step);
  const Result result = result_of(next != nullptr ? next->chosen.value() : std::get<JobVerdict>(step), 0);
  json object = json::parse(result.json);
  // The store goes by the gist, and users by the JSON.
  EXPECT_EQ(object.at("verdict"), verdict_name(result.gist.verdict));
  EXPECT_EQ(object.at("states"), result.gist.states);
  EXPECT_EQ(object.at("violation").is_null() ? json(0) : object["violation"].at("depth"),
            result.gist.violation_depth);
  return object;
}

Result result_after(const Program& program, const SearchOutcome& outcome) {
  return result_of(JobPlan(std::make_shared<const Program>(program), {}).only(outcome, Errands()), 1);
}

std::vector<std::string> caveats_of(const std::string& text) {
  const json result = checked(text);
  EXPECT_EQ(result.at("verdict"), "safe");
  return result.at("caveats");
}

constexpr const char* kDeliversTwice = R"(
  fabric { } host h { } stream s: 2;
  process p on h { for (i in 1..2) { deliver(s, 1); } })";

TEST(ResultText, KeepsItsLevelsAsTextAndWritesThemAsAList) {
  for (const std::string levels : {"", "1", "1,20,300"}) {
    const std::string text = R"({"file":",\"levels\":[7]","levels":[)" + levels + R"(],"states":1})";
    EXPECT_EQ(parse_result(text).at("levels"), levels.empty() ? json::array() : json(levels));
    EXPECT_EQ(json_line(parse_result(text)), text);
  }
  EXPECT_EQ(json_line({{"levels", levels_json({})}}), R"({"levels":[]})");
}

// Follows the only run of a program to its violation.
SearchOutcome outcome_of_only_run(const Program& program) {
  const auto semantics = merged_semantics(program);
  FoundViolation found;
  State state;
  semantics->start(nullptr, [&](const Transition& start) { state = start.state; });
  for (bool ok = true; ok; ++found.depth) {
    semantics->expand(State(state), nullptr, [&](const Transition& step) {
      found.path.push_back(step.id);
      found.kind = step.outcome.violation.kind;
      state = step.state;
      ok = step.outcome.ok();
    });
  }
  return {.verdict = Verdict::kViolation, .violation = found};
}

TEST(Result, AViolationComesWithATraceThatReplays) {
  const Program program = program_of(kDeliversTwice);
  const Result result = result_after(program, outcome_of_only_run(program));
  EXPECT_EQ(json::parse(result.json).at("violation").at("kind"), "duplicate");
  EXPECT_EQ(replay(program, read_trace(result.trace)).kind, ViolationKind::kDuplicate);
}

TEST(Result, APathThatDoesNotReplayIsIncompleteAndKept) {
  const Program program = program_of(kDeliversTwice);
  const std::vector<void (*)(FoundViolation&)> damages = {
      [](FoundViolation& found) { found.kind = ViolationKind::kCorrupt; },
      [](FoundViolation& found) { found.path.pop_back(); },
      [](FoundViolation& found) { found.path[0] = UINT64_MAX; },
      [](FoundViolation& found) { ++found.depth; }};
  for (const auto damage : damages) {
    SearchOutcome outcome = outcome_of_only_run(program);
    damage(*outcome.violation);
    const json result = json::parse(result_after(program, outcome).json);
    EXPECT_EQ(result.at("verdict"), "incomplete");
    EXPECT_THAT(result.at("reason").get<std::string>(), HasSubstr("does not replay"));
    EXPECT_EQ(result.at("unreplayed").at("path").size(), outcome.violation->path.size());
  }
}

TEST(Result, ShowsTheCompilersErrorAsItIsAndWithoutItsExcerpt) {
  json result = result_json({.program = std::make_shared<const Program>(program_of(kDeliversTwice))}, 0);
  result["reason"] = "a.ring:7:1: error: too many threads\nprocess p\n^";
  EXPECT_THAT(verdict_text(result, {}), HasSubstr(" a.ring:7:1: error: too many threads\n"));
}

TEST(Result, DoesNotClaimItsDepthForTheProofThatWasStopped) {
  const json result = result_json({.program = std::make_shared<const Program>(program_of(kDeliversTwice)),
                                   .is_tallied = false,
                                   .reductions = for_proof({})},
                                  0);
  EXPECT_EQ(result.at("method"), "proof");
  EXPECT_THAT(verdict_text(result, {}), HasSubstr("It ended during a proof"));
}

TEST(Result, SaysWhenAViolationMayNotBeTheShortest) {
  const Program program = program_of(kDeliversTwice);
  SearchOutcome outcome = outcome_of_only_run(program);
  outcome.violation->minimal = false;
  json result = json::parse(result_after(program, outcome).json);
  EXPECT_EQ(result.at("verdict"), "violation");
  EXPECT_THAT(verdict_text(result, {}), HasSubstr("may not be the shortest violation: no search has"));
  result.at("violation").erase("minimal");  // As 0.1.0 wrote it.
  EXPECT_THAT(verdict_text(result, {}), testing::Not(HasSubstr("shortest")));
}

TEST(Result, AStoppedJobHasEveryKey) {
  const json whole = checked("fabric { }");
  for (const char* text : {kDeliversTwice, "not a variant"}) {
    const json stopped = json::parse(make_result(Variant{{{"t.ring", text}}, {}}, Stopped{"cancelled"}).json);
    for (const auto& item : whole.items()) EXPECT_TRUE(stopped.contains(item.key())) << item.key();
    EXPECT_THAT(verdict_text(stopped, {}) + grounds_text(stopped, {}), HasSubstr("Cancelled."));
  }
}

TEST(Caveats, AVariantWithoutAFabricEarnsNone) {
  EXPECT_THAT(caveats_of("fabric { } host h { mem x: 0..1; } process p on h { x = 1; }"), testing::IsEmpty());
}

TEST(Result, IsBehindAShorterEarlyTrace) {
  EXPECT_FALSE((Gist{Verdict::kViolation, 9, 4}.is_behind(4)));
  EXPECT_TRUE((Gist{Verdict::kViolation, 9, 5}.is_behind(4)));
  EXPECT_FALSE((Gist{Verdict::kViolation, 9, 5, true}.is_behind(4)));
  EXPECT_TRUE((Gist{Verdict::kSafe, 9}.is_behind(4)));
}

TEST(StoredResult, TakesTheCauseOfAnOldResultFromItsSentence) {
  json result = {{"verdict", "incomplete"}, {"reason", "the search passed its limit of 10 states"}};
  EXPECT_EQ(StoredResult(result).cause, Cause::kStateLimit);
  result["cause"] = "no_room";
  EXPECT_EQ(StoredResult(result).cause, Cause::kNoRoom);
  EXPECT_EQ(StoredResult(json{{"verdict", "incomplete"}, {"reason", "cancelled by ann"}}).cause,
            Cause::kStopped);
}

TEST(Caveats, EveryRunAborts) {
  const auto caveats = caveats_of(
      "fabric { loss = 1; } host a { } host b { } qp q: a <-> b;"
      "process p on a { send(q, 0); assume(poll(q) != OK); abort; } may_abort loss > 0;");
  EXPECT_THAT(caveats, Contains(HasSubstr("No run finished")));
  EXPECT_THAT(caveats, Contains(HasSubstr("`abort`")));
}

TEST(Caveats, NoFaultIsAllowed) {
  EXPECT_THAT(caveats_of("fabric { } host a { } host b { } qp q: a <-> b; process p on a { send(q, 0); }"),
              Contains(HasSubstr("are all 0")));
}

TEST(Caveats, ARewrittenTailDoesNotHideFreshSlots) {
  const std::string text = R"(
    fabric { } host a { } host b { mem slot[2]: 0..9; mem tail: 0..9; } qp q: a <-> b;
    invariant b.slot[0] + b.tail < 9;
    process p on a { for (i in 1..N) { write(q, b.slot[i % 2], i); write(q, b.tail, i); poll(q); poll(q); } })";
  EXPECT_THAT(caveats_of("param N = 2;" + text), Contains(HasSubstr("No slot of b.slot was reused")));
  EXPECT_THAT(caveats_of("param N = 3;" + text), Not(Contains(HasSubstr("No slot"))));
}

TEST(Caveats, ASlotThatIsClearedBetweenUsesIsReused) {
  EXPECT_THAT(caveats_of(R"(
    fabric { } host a { } host b { mem slot[1]: 0..1; } qp q: a <-> b;
    process p on a { for (i in 1..2) { write(q, b.slot[0], 1); poll(q); recv(q); } }
    process c on b { for (i in 1..2) { await (slot[0] == 1); slot[0] = 0; send(q, 0); poll(q); } })"),
              Not(Contains(HasSubstr("No slot"))));
}

// The producer sends N messages through 4 slots, with these statements for each, and waits for its credit.
bool reuses_a_slot(int messages, const std::string& send, const std::string& after_use = "") {
  const json result = checked(fmt::format(R"(
    const N = {}; fabric {{ loss = 1; }} host a {{ }} host b {{ mem slot[4]: 0..9; }} stream s: N;
    qp q: a <-> b; qp r: a <-> b {{ path = 1; reliable = true; }}
    process p on a {{ for (n in 1..N) {{ {} recv(r); }} }}
    process c on b {{ for (n in 1..N) {{
      await (slot[n % 4] == n); deliver(s, n); {} send(r, 0); poll(r); }} }})",
                                          messages, send, after_use));
  EXPECT_EQ(result.at("verdict"), "safe");
  const bool has_caveat = result.at("caveats").dump().find("No slot") != std::string::npos;
  EXPECT_EQ(verdict_text(result, {}).find("reuse of b.slot") == std::string::npos, has_caveat);
  return !has_caveat;
}

TEST(Caveats, OnlyASecondMessageReusesASlot) {
  const std::string once = "write(r, b.slot[n % 4], n); poll(r);";
  const std::string retried = "write(q, b.slot[n % 4], n); if (poll(q) != OK) { " + once + " }";
  for (const std::string& send : {retried, once + once, "write(r, b.slot[n % 4], 9); poll(r);" + once}) {
    for (const char* after_use : {"", "slot[n % 4] = 0; mfence;"}) {
      EXPECT_FALSE(reuses_a_slot(4, send, after_use)) << send << after_use;
    }
  }
  EXPECT_TRUE(reuses_a_slot(5, once));
  EXPECT_TRUE(reuses_a_slot(5, once + once, "slot[n % 4] = 0; mfence;"));
}

TEST(Caveats, DrainedIsAnAssumption) {
  const json result = checked(
      "fabric { } host a { } host b { } qp q: a <-> b; process p on a { close(q); await (drained(q)); }");
  for (const char* key : {"caveats", "assumptions"})
    EXPECT_THAT(result.at(key).dump(), HasSubstr("`drained`"));
}

}  // namespace
}  // namespace ringcheck
