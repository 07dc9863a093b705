#include "merge/parts.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <cstdlib>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "compiler/compile.h"
#include "job/parts/parts_round.h"
#include "job/threads.h"
#include "language/frontend.h"
#include "random/mutants.h"
#include "report/result.h"
#include "shard/shard.h"

namespace ringcheck {
namespace {

constexpr SearchLimits kPartsTestLimits{.max_states = 300'000};

// Two writers that share a queue pair, each with its own words and reader. `{0}` goes in the queue pair,
// `{1}` ends each writer, and `{2}` stands at the top level.
constexpr auto kTwoWriters = R"(
  fabric {{ frees = ack; }}
  host a {{ mem mine[2]: 0..2; mem both: 0..2; }}
  host b {{ mem data[4]: 0..2; }}
  qp link: a <-> b {{ depth = 2; signaled = false; {0} }}
  stream out[2]: 1;
  process writer[i in 2] on a {{
    write(link, b.data[2 * i], 1);
    write(link, b.data[2 * i + 1], 1);
    {1}
  }}
  process reader[i in 2] on b {{ await (data[2 * i + 1] == 1); deliver(out[i], data[2 * i]); }}
  {2})";

Program two_writers(const char* settings, const char* ending, const char* more) {
  return build_program({{{"test.ring", fmt::format(kTwoWriters, settings, ending, more)}}, {}});
}

// The result that the parts give. Nothing, if the round goes back to the whole.
std::optional<nlohmann::json> prove_by_parts(const Program& program, const SearchLimits& limits = {}) {
  const auto shared = std::make_shared<const Program>(program);
  const auto round_at = [&](const std::string& note) {
    return parts_round({.written = shared, .program = shared, .limits = limits}, note, 0);
  };
  Round::Step step = round_at("")->next({.cause = Cause::kStateLimit, .states = 1}, Errands());
  while (const auto* goes_on = std::get_if<Round::GoesOn>(&step)) {
    const std::unique_ptr<Round> round = round_at(goes_on->note);
    const Search& due = round->due();
    if (due.part == kNone) return {};
    step = round->next(search_on_threads(compile(*due.program), {.limits = due.limits}), Errands());
  }
  return std::make_optional(result_json(std::get<Round::Ends>(step).verdict, 0));
}

struct PartsComparison {
  bool proved = false;
  bool judged = false;
};

// The parts must be safe only if the whole is, and then say nothing false of its coverage.
PartsComparison compare_with_whole(const Program& program) {
  if (independent_parts(program).programs.empty()) return {};
  const std::optional<nlohmann::json> proof = prove_by_parts(program, kPartsTestLimits);
  const SearchOutcome whole = search_on_threads(compile(program), {.limits = kPartsTestLimits});
  if (whole.verdict == Verdict::kIncomplete) return {proof.has_value(), false};
  EXPECT_EQ(proof.has_value(), whole.verdict == Verdict::kSafe);
  if (!proof || whole.verdict != Verdict::kSafe) return {proof.has_value(), true};
  const nlohmann::json expected = result_json(verdict_of(std::make_shared<const Program>(program), whole), 0);
  for (const char* key :
       {"/done_reached", "/aborts_reached", "/coverage/unreached_statements", "/coverage/covers"}) {
    const nlohmann::json::json_pointer path(key);
    EXPECT_EQ(proof->at(path), expected.at(path)) << key;
  }
  return {true, true};
}

TEST(Parts, ThreadsThatOnlyShareAPlainQueuePairAreSearchedAlone) {
  const Program program = two_writers("", "mine[i] = 1;", "cover \"first\": b.data[1] == 1;");
  const Parts parts = independent_parts(program);
  EXPECT_EQ(parts.programs.size(), 2);
  EXPECT_THAT(parts.shared_pairs, testing::ElementsAre(0));
  EXPECT_TRUE(compare_with_whole(program).proved);

  const nlohmann::json proof = prove_by_parts(program).value_or(nullptr);
  EXPECT_EQ(proof.at("parts"), 2);
  EXPECT_EQ(proof.at("collision_probability"), collision_probability(proof.at("states")));
  EXPECT_EQ(std::ranges::count(proof.at("coverage").at("unknown"), "waited"), 1);
}

TEST(Parts, WhateverThreadsShareJoinsThem) {
  const std::vector<std::array<const char*, 3>> couplings = {
      {"when_full = overflow;", "", ""},
      {"frees = poll; when_full = wait;", "", ""},
      {"placement = any;", "", ""},
      {"", "write(link, b.data[2 * i], 1, signaled = true);", ""},
      {"", "write(link, b.data[2 * i], 1, imm = 1);", ""},
      {"", "read(link, b.data[2 * i], mine[i]);", ""},
      {"", "await (has_room(link));", ""},
      {"", "if (i == 0) { close(link); }", ""},
      {"", "both = i;", ""},
      {"", "if (i == 0) { write_from(link, b.data[0], mine[0], words = 2); } else { mine[1] = 1; }", ""},
      {"", "var k: 0..1 = any(0, 1); mine[k] = 1;", ""},
      {"", "deliver(out[1 - i], 1);", ""},
      {"", "progress;", ""},
      {"", "", "invariant b.data[0] + b.data[2] < 2;"},
      {"", "", "final b.data[0] != b.data[2];"},
      {"", "", "cover \"both\": b.data[0] + b.data[2] == 2;"}};
  for (const auto& [settings, ending, more] : couplings) {
    EXPECT_TRUE(independent_parts(two_writers(settings, ending, more)).programs.empty())
        << settings << ending << more;
  }
  Variant lossy = two_writers("", "", "").variant;
  lossy.defines["fabric.loss"] = "1";
  EXPECT_TRUE(independent_parts(build_program(lossy)).programs.empty());
}

TEST(Parts, WhatIsWrongInAnyPartOrInNoneIsNotProved) {
  const std::vector<std::array<const char*, 2>> mistakes = {
      {"assert(i == 0);", ""},       {"await (mine[i] == i);", ""},  {"", "invariant b.data[3] == 0;"},
      {"", "final b.data[3] == 0;"}, {"", "invariant a.both == 1;"}, {"", "stream never: 1;"}};
  for (const auto& [ending, more] : mistakes) {
    const PartsComparison result = compare_with_whole(two_writers("", ending, more));
    EXPECT_TRUE(result.judged && !result.proved) << ending << more;
  }
}

Program two_links(const char* faults, const char* threads) {
  constexpr auto kText = R"(
    fabric {{ {}; dead_adapter = flushes; }}
    host a {{ }}
    host b {{ mem data[2]: bool; }}
    qp link[2]: a <-> b;
    {})";
  return build_program({{{"test.ring", fmt::format(kText, faults, threads)}}, {}});
}

// In the whole, the other part's fault can cut the quitter off, or add to its own.
TEST(Parts, AnAbortIsProvedOnlyIfTheWholePermitsIt) {
  constexpr auto kThreads = R"(
    process quitter on a {{ send(link[0], 0); if (poll(link[0]) != OK) {{ abort; }} }}
    process other on a {{ write(link[1], b.data[1], 1); poll(link[1]); close(link[1]); }}
    may_abort {};)";
  for (const std::string kind : {"loss", "link_failures", "nic_failures"}) {
    SCOPED_TRACE(kind);
    const auto is_proved = [&](const char* test) {
      const Program program = two_links((kind + " = 2").c_str(), fmt::format(kThreads, kind + test).c_str());
      EXPECT_EQ(independent_parts(program).programs.size(), 2);
      return compare_with_whole(program).proved;
    };
    EXPECT_TRUE(is_proved(" > 0"));
    EXPECT_FALSE(is_proved(" > 1"));
  }
}

TEST(Parts, TwoPartsThatEachNeedTheOneFaultToFinishDoNotFinishTogether) {
  constexpr auto kSenders = R"(may_abort loss > 0;
    process sender[i in 2] on a {{
      write(link[i], b.data[i], 1);
      if (poll(link[i]) {} OK) {{ close(link[i]); abort; }}
    }})";
  const Program program = two_links("loss = 1", fmt::format(kSenders, "==").c_str());
  ASSERT_EQ(independent_parts(program).programs.size(), 2);
  EXPECT_FALSE(prove_by_parts(program));
  EXPECT_TRUE(compare_with_whole(two_links("loss = 1", fmt::format(kSenders, "!=").c_str())).proved);
}

// Alone, a sender that idles still has its path, and one that has lost it must abort.
TEST(Parts, AnAbortThatCanBePutOffIsJudgedInTheWhole) {
  const Program program = two_links("link_failures = 1", R"(may_abort link_failures > 0;
    stream sent: 1;
    service prober on a { write(link[0], b.data[0], 1); poll(link[0]); }
    service sender on a {
      loop { choose { when (true) { } when (true) { break; } } }
      write(link[1], b.data[1], 1);
      if (poll(link[1]) != OK) { abort; }
    }
    service receiver on b { await (data[1]); deliver(sent, 1); })");
  ASSERT_EQ(independent_parts(program).programs.size(), 2);
  ASSERT_EQ(search_on_threads(compile(program), {}).verdict, Verdict::kViolation);
  EXPECT_FALSE(prove_by_parts(program));
}

TEST(Parts, ServicesThatAbortAndNeverIdleAreProvedAloneThoughTheyShareAPath) {
  const Program program = two_links("link_failures = 1", R"(may_abort link_failures > 0;
    stream got[2]: 1;
    service sender[i in 2] on a { write(link[i], b.data[i], 1); if (poll(link[i]) != OK) { abort; } }
    service receiver[i in 2] on b { await (data[i]); deliver(got[i], 1); })");
  ASSERT_EQ(independent_parts(program).programs.size(), 2);
  EXPECT_TRUE(compare_with_whole(program).proved);
  EXPECT_EQ(prove_by_parts(program).value_or(nullptr).at("parts"), 2);
}

TEST(Parts, ServicesThatAbortAreProvedAloneIfNoLinkCanFail) {
  const Program program = two_links("loss = 1", R"(may_abort loss > 0;
    stream sent[2]: 1;
    service sender[i in 2] on a { write(link[i], b.data[i], 1); if (poll(link[i]) != OK) { abort; } }
    service receiver[i in 2] on b { await (data[i]); deliver(sent[i], 1); })");
  EXPECT_TRUE(compare_with_whole(program).proved);
}

TEST(Parts, LimitsHoldForAllPartsTogether) {
  const Program program = two_writers("", "", "");
  const uint64_t states = prove_by_parts(program).value_or(nullptr).at("states");
  EXPECT_EQ(prove_by_parts(program, {.max_states = states}).value_or(nullptr).at("verdict"), "safe");
  EXPECT_EQ(prove_by_parts(program, {.max_states = states - 1}).value_or(nullptr).at("cause"), "max_states");
}

Program mutant_of(const Variant& original, uint64_t seed) {
  for (std::mt19937_64 dice(seed);;) {
    try {
      return build_program(mutated(original, dice));
    } catch (const InputError&) {
      continue;  // The change broke the variant.
    }
  }
}

// RINGCHECK_SEEDS asks for a longer run.
TEST(Parts, AgreeWithTheWholeOnMutantsWithTwoRings) {
  constexpr std::array kRings = {"credit-ring", "cursor-rewind",  "fetch-add-tail", "pull-credits",
                                 "rendezvous",  "standby-replay", "striped-flush"};
  const char* wanted = std::getenv("RINGCHECK_SEEDS");
  const uint64_t seeds = wanted != nullptr ? std::stoull(wanted) : 60;
  uint64_t judged = 0;
  uint64_t proved = 0;
  for (uint64_t seed = 0; seed < seeds; ++seed) {
    SCOPED_TRACE(seed);
    const std::string file =
        fmt::format(RINGCHECK_SOURCE_DIR "/bench/wide-night/{}.ring", kRings[seed % kRings.size()]);
    const Variant original =
        load_variant(file, {{"RINGS", "2"}, {"SLOTS", "1"}, {"MESSAGES", seed % 3 == 0 ? "2" : "1"}});
    const PartsComparison result = compare_with_whole(mutant_of(original, seed));
    judged += result.judged ? 1 : 0;
    proved += result.judged && result.proved ? 1 : 0;
  }
  fmt::print("{} judged, {} of them proved\n", judged, proved);
  EXPECT_GE(proved, seeds / 20);
  EXPECT_GE(judged - proved, seeds / 20);
}

}  // namespace
}  // namespace ringcheck
