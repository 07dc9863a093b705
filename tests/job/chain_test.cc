#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <nlohmann/json.hpp>

#include "base/interruption.h"
#include "compiler/compile.h"
#include "job/plan.h"
#include "job/threads.h"
#include "language/frontend.h"
#include "reference/checker/reuse.h"
#include "report/result.h"

namespace ringcheck {
namespace {

using ChainDefines = std::map<std::string, std::string>;

std::shared_ptr<const Program> frozen(const std::string& name, const ChainDefines& defines,
                                      const std::string& more = "") {
  Variant variant = load_variant(RINGCHECK_SOURCE_DIR "/bench/wide-night/" + name + ".ring", defines);
  variant.files[0].text += more;
  variant.defines.insert({{"fabric.unplaced", "5"}, {"fabric.stores", "2"}});  // So that it has one round.
  return std::make_shared<const Program>(build_program(variant));
}

struct Chain {
  std::vector<std::string> searches;  // Their names, with "short" or "whole" for the program itself.
  std::vector<uint64_t> states;
  nlohmann::json result;
};

// Each search gets a new plan, which knows only its note, as on a worker that has just taken the job over.
Chain run_chain(const std::shared_ptr<const Program>& program, uint32_t threads, bool exhaustive = false) {
  constexpr uint64_t kShortStates = 100;
  const PlanOptions options{
      .exhaustive = exhaustive, .second_search = false, .states_before_parts = kShortStates};
  Chain chain;
  for (PlanNote note;;) {
    const JobPlan plan(program, options, note);
    const Search& due = plan.due();
    chain.searches.push_back(!due.name.empty()                       ? due.name
                             : due.limits.max_states == kShortStates ? "short"
                                                                     : "whole");
    if (plan.is_alone()) chain.searches.back() = plan.name();
    const SearchOutcome outcome =
        search_on_threads(compile(*due.program, due.compile),
                          {.threads = threads, .limits = due.limits, .spread_after_states = 0});
    chain.states.push_back(outcome.states);
    const JobPlan::Step step = plan.is_alone() ? plan.search_alone(Errands()) : plan.next(outcome, Errands());
    if (const auto* verdict = std::get_if<JobVerdict>(&step)) {
      chain.result = result_json(*verdict, 0);
      return chain;
    }
    note = std::get<NextSearch>(step).note;
  }
}

using testing::ElementsAre;

TEST(Chain, AVariantOfOnePartHasOneSearch) {
  EXPECT_THAT(run_chain(frozen("credit-ring", {}), 2).searches, ElementsAre("whole"));
}

TEST(Chain, AnExhaustiveJobHasOneSearch) {
  const auto program = frozen("credit-ring", {{"RINGS", "2"}, {"MESSAGES", "2"}});
  EXPECT_THAT(run_chain(program, 2, true).searches, ElementsAre("whole"));
}

TEST(Chain, ASmallVariantIsDecidedWhole) {
  const Chain chain =
      run_chain(frozen("credit-ring", {{"RINGS", "2"}, {"MESSAGES", "1"}, {"WORDS", "1"}}), 2);
  EXPECT_THAT(chain.searches, ElementsAre("short"));
  EXPECT_EQ(chain.result.at("verdict"), "safe");
  EXPECT_EQ(chain.result.at("method"), "breadth-first");
}

TEST(Chain, PartsGoOnOnceTheirReceivesAreLate) {
  const Chain chain =
      run_chain(frozen("cursor-rewind", {{"RINGS", "3"}, {"SLOTS", "1"}, {"WINDOW", "1"}}), 1);
  EXPECT_THAT(chain.searches.back(), testing::StartsWith("part 3 of 3"));
  EXPECT_EQ(chain.result.at("verdict"), "safe");
  EXPECT_EQ(chain.result.at("raised").size(), 3U) << chain.result.at("raised");
}

TEST(Chain, PartsAreSearchedAloneWithAnyNumberOfThreads) {
  const auto program = frozen("cursor-rewind", {{"RINGS", "3"},
                                                {"SLOTS", "1"},
                                                {"WINDOW", "1"},
                                                {"fabric.notices", "2"},
                                                {"fabric.late_receives.link[1]", "1"},
                                                {"fabric.late_receives.link[3]", "1"},
                                                {"fabric.late_receives.link[5]", "1"}});
  const Chain chain = run_chain(program, 1);
  EXPECT_THAT(chain.searches, ElementsAre("short", "part 1 of 3", "part 2 of 3", "part 3 of 3"));
  EXPECT_EQ(chain.result.at("verdict"), "safe");
  const nlohmann::json shared = run_chain(program, 3).result;
  for (const char* key : {"verdict", "method", "parts", "states", "digest", "levels"})
    EXPECT_EQ(shared.at(key), chain.result.at(key)) << key;
}

TEST(Chain, CoversStayExactInParts) {
  const Chain chain =
      run_chain(frozen("credit-ring", {{"RINGS", "2"}, {"SLOTS", "4"}, {"WINDOW", "2"}, {"MESSAGES", "12"}},
                       "cover \"never\": rx.tail[0] == 3 && tx.head[0] == 4;"),
                1);
  ASSERT_EQ(chain.result.at("parts"), 2);
  const nlohmann::json& coverage = chain.result.at("coverage");
  ASSERT_EQ(coverage.at("covers").size(), 2);
  for (const nlohmann::json& cover : coverage.at("covers"))
    EXPECT_EQ(cover.at("reached"), cover.at("name") != "never");
  EXPECT_EQ(std::ranges::count(coverage.at("unknown"), "covers"), 0);
}

TEST(Chain, TheWholeDecidesOnceAPartIsNotSafe) {
  const Chain chain = run_chain(frozen("credit-ring", {{"RINGS", "2"}, {"BUG", "EARLY_CREDIT"}}), 2);
  EXPECT_THAT(chain.searches, ElementsAre("short", "part 1 of 2", "whole"));
  EXPECT_EQ(chain.result.at("verdict"), "violation");
}

// Each thread is a part, whose states are one line. `ending` follows the second's last step.
std::shared_ptr<const Program> two_counters(int long_steps, int other_steps, const char* ending) {
  const std::string text = fmt::format(R"(fabric {{ }} host h {{ }} stream first: {0}; stream second: {1};
    process a on h {{ for (n in 1..{0}) {{ deliver(first, n); }} }}
    process b on h {{ for (n in 1..{1}) {{ deliver(second, n); }} {2} }})",
                                       long_steps, other_steps, ending);
  return std::make_shared<const Program>(build_program({{{"test.ring", text}}, {}}));
}

TEST(Chain, ALargePartDoesNotKeepAnotherFromItsViolation) {
  const auto program = two_counters(50'000, 200, "assert(false);");
  const Chain chain = run_chain(program, 1);
  ASSERT_THAT(chain.searches, ElementsAre("short", "part 1 of 2", "part 2 of 2", "whole"));
  EXPECT_LT(chain.states[1], 5000);
}

TEST(Chain, PartsThatUseUpTheirTurnsAreSearchedAgainAndCountedOnce) {
  const Chain chain = run_chain(two_counters(9000, 5000, ""), 1);
  ASSERT_THAT(chain.searches,
              ElementsAre("short", "part 1 of 2", "part 2 of 2", "part 1 of 2", "part 2 of 2"));
  EXPECT_EQ(chain.result.at("verdict"), "safe");
  EXPECT_EQ(chain.result.at("states"), chain.states[3] + chain.states[4]);
}

// An expected failure: journal/bugs/jobs-new-part-is-searched-again.md.
TEST(Chain, KnownIssueNoPartIsSearchedTwice) {
  const Chain chain = run_chain(two_counters(9000, 5000, ""), 1);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(std::ranges::count(chain.searches, "part 1 of 2"), 1), "part 1 of 2");
}

TEST(Chain, ASearchThatIsStoppedInAPartGivesTheReachOfTheWhole) {
  const auto program = two_counters(9000, 5000, "");
  const JobPlan plan(program, {});
  const auto ending = std::get<NextSearch>(plan.next(
      SearchOutcome{
          .cause = Cause::kStateLimit, .reason = "cut", .states = kStatesBeforeParts + 1, .depth = 7},
      Errands()));
  const nlohmann::json stopped =
      result_json(plan.after(ending).stopped({.reason = "interrupted", .states = 9, .depth = 8}), 0);
  EXPECT_EQ(stopped.at("depth"), 7);
  EXPECT_EQ(stopped.at("states"), ending.whole.states);
  EXPECT_EQ(stopped.at("reason"), "interrupted");
}

TEST(Chain, NoPartIsSearchedOnceRandomRunsHaveFoundAViolation) {
  const JobPlan plan(two_counters(9000, 5, "assert(false);"), {});
  SearchOutcome hunted = search_on_threads(compile(*plan.due().program, plan.due().compile), {});
  hunted.cause = Cause::kStateLimit;
  hunted.violation.value().minimal = false;
  const auto next = std::get<NextSearch>(plan.next(hunted, Errands()));
  EXPECT_TRUE(next.early.has_value());
  EXPECT_EQ(plan.after(next).due().part, kNone);
  EXPECT_EQ(plan.after(next).due().limits.max_states, PlanOptions().unpriced_states);
}

// Whoever runs a search takes its violation for one that must get its trace, and so heeds no cancel.
TEST(Chain, NoFindingIsHeldWhileSequenceNumbersAreSearched) {
  const std::string text = R"(fabric { cpu = sc; } host a { } host b { mem x: 0..2; } qp q: a <-> b;
    process writer on a { write(q, b.x, 1); reset(q); write(q, b.x, 2); }
    process reader on b { if (x == 2) { assert(x == 2); } })";
  const Chain chain =
      run_chain(std::make_shared<const Program>(build_program({{{"test.ring", text}}, {}})), 1);
  EXPECT_EQ(chain.result.at("verdict"), "safe");
  EXPECT_EQ(chain.states.back(), 1);
}

// The analysis would take a minute, so it is enough that it begins.
TEST(Compiling, ManyShortThreadsAreNotRefused) {
  const std::string text =
      fmt::format("fabric {{ }} host h {{ mem x: bool; mem y: bool; }} process p[i in 130] on h {{ {} }}",
                  fmt::join(std::vector<std::string>(100, "x = y;"), ""));
  std::stop_source stop;
  stop.request_stop();
  EXPECT_THROW(
      compile_search({.program = std::make_shared<const Program>(build_program({{{"t.ring", text}}, {}}))},
                     {.stop = stop.get_token()}),
      ChildFailed);
}

TEST(Compiling, AStopEndsTheAnalysisThatPrecedesTheChild) {
  std::stop_source stop;
  stop.request_stop();
  EXPECT_THAT([&] { compile_search({.program = frozen("standby-replay", {})}, {.stop = stop.get_token()}); },
              testing::ThrowsMessage<ChildFailed>(testing::StrEq("analysing the variant was stopped")));
}

TEST(Caveats, AStopEndsTheLookForAReusedSlot) {
  const std::shared_ptr<const Program> program = frozen("standby-replay", {});
  std::stop_source stop;
  stop.request_stop();
  const Interruptible scope(stop.get_token());
  EXPECT_THROW(reused_arrays(*program, {0}), Interrupted);
}

}  // namespace
}  // namespace ringcheck
