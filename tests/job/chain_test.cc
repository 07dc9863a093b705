#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "compiler/compile.h"
#include "job/parts/parts_round.h"
#include "job/threads.h"
#include "language/frontend.h"

namespace ringcheck {
namespace {

using ChainDefines = std::map<std::string, std::string>;

std::shared_ptr<const Program> frozen(const std::string& name, const ChainDefines& defines,
                                      const std::string& more = "") {
  Variant variant = load_variant(RINGCHECK_SOURCE_DIR "/bench/wide-night/" + name + ".ring", defines);
  variant.files[0].text += more;
  return std::make_shared<const Program>(build_program(variant));
}

struct Chain {
  std::vector<std::string> searches;  // Their names, with "short" or "whole" for the program itself.
  nlohmann::json result;  // Null if the last search found a violation, which a child would replay.
};

// Each search gets a new Round, which knows only its note, as on a worker that has just taken the job over.
Chain run_chain(const std::shared_ptr<const Program>& program, uint32_t threads,
                const ChainOptions& options = {}) {
  constexpr uint64_t kShortStates = 100;
  Chain chain;
  Round::Ending ending;
  do {
    const std::unique_ptr<Round> round = parts_round(program, options, ending.next, kShortStates);
    const DueSearch& due = round->due();
    chain.searches.push_back(!due.name.empty()                       ? due.name
                             : due.limits.max_states == kShortStates ? "short"
                                                                     : "whole");
    const SearchOutcome outcome = search_on_threads(
        compile(*due.program), {.threads = threads, .limits = due.limits, .spread_after_states = 0});
    if (outcome.violation && due.limits.traces) return chain;
    ending = round->finish(outcome, 0, {});
  } while (!ending.next.empty());
  chain.result = nlohmann::json::parse(ending.result.json);
  return chain;
}

using testing::ElementsAre;

TEST(Chain, AVariantOfOnePartHasOneSearch) {
  EXPECT_THAT(run_chain(frozen("credit-ring", {}), 2).searches, ElementsAre("whole"));
}

TEST(Chain, AnExhaustiveJobHasOneSearch) {
  const auto program = frozen("credit-ring", {{"RINGS", "2"}, {"MESSAGES", "2"}});
  EXPECT_THAT(run_chain(program, 2, {.exhaustive = true}).searches, ElementsAre("whole"));
}

TEST(Chain, ASmallVariantIsDecidedWhole) {
  const Chain chain =
      run_chain(frozen("credit-ring", {{"RINGS", "2"}, {"MESSAGES", "1"}, {"WORDS", "1"}}), 2);
  EXPECT_THAT(chain.searches, ElementsAre("short"));
  EXPECT_EQ(chain.result.at("verdict"), "safe");
  EXPECT_EQ(chain.result.at("method"), "breadth-first");
}

TEST(Chain, PartsAreSearchedAloneWithAnyNumberOfThreads) {
  const auto program = frozen("cursor-rewind", {{"RINGS", "3"}, {"SLOTS", "1"}, {"WINDOW", "1"}});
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
  EXPECT_TRUE(chain.result.is_null());
}

TEST(Chain, NoPartIsSearchedOnceRandomRunsHaveFoundAViolation) {
  const auto program = frozen("credit-ring", {{"RINGS", "2"}});
  const SearchOutcome hunted{.verdict = Verdict::kViolation,
                             .reason = "the search passed its limit",
                             .states = kStatesBeforeParts + 1,
                             .violation = FoundViolation()};
  const std::unique_ptr<Round> next =
      parts_round(program, {}, parts_round(program, {}, "")->finish(hunted, 0, {}).next);
  EXPECT_EQ(next->due().program, program);
  EXPECT_EQ(next->due().limits.max_states, SearchLimits().max_states);
}

}  // namespace
}  // namespace ringcheck
