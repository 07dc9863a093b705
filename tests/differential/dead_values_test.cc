#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <mutex>
#include <ranges>
#include <regex>
#include <set>
#include <thread>

#include "base/wire.h"
#include "compiler/compile.h"
#include "compiler/profile/counted_levels.h"
#include "differential/dead_rules.h"
#include "language/frontend.h"
#include "merge/dead/recent_prospects.h"
#include "merge/dead/thread_flow.h"
#include "merge/plan.h"
#include "random/dice.h"
#include "random/generator.h"
#include "reference/checker/checker.h"
#include "reference/merged/merged.h"

namespace ringcheck {
namespace {

uint64_t states_of(const Variant& variant) {
  const Program program = build_program(variant);
  const ReferenceResult result = check_reference(*merged_semantics(program));
  EXPECT_EQ(result.verdict, ReferenceResult::kSafe);
  return result.states;
}

TEST(DeadValues, AFailureLeavesNothingBehind) {
  for (const std::string name : {"srd-reorder", "faa-revoke"}) {
    const auto states = [&](int messages) {
      return states_of(
          load_variant(RINGCHECK_SOURCE_DIR "/bench/coupled-night/" + name + ".ring",
                       {{"SLOTS", "1"}, {"WINDOW", "1"}, {"MESSAGES", std::to_string(messages)}}));
    };
    EXPECT_EQ(states(12) - states(8), states(16) - states(12)) << name;
  }
}

// Each program is analysed right after one that differs from it in a single define.
TEST(DeadValues, RecentProspectsAreThoseOfAFreshAnalysis) {
  std::map<std::string, std::string> defines = {{"SLOTS", "2"}, {"MESSAGES", "4"}};
  std::set<std::string> answers;
  const std::vector<std::pair<std::string, std::string>> changes = {{"fabric.stores", "9"},
                                                                    {"fabric.unplaced", "7"},
                                                                    {"fabric.notices", "5"},
                                                                    {"MESSAGES", "6"},
                                                                    {"FAULTS", "0"}};
  for (const auto& [name, value] : changes) {
    defines[name] = value;
    const Program program =
        build_program(load_variant(RINGCHECK_SOURCE_DIR "/bench/coupled-night/faa-revoke.ring", defines));
    const Plan plan(program, {});
    const std::vector<Followed> arrays(program.arrays.size(), Followed::kPrivate);
    const std::vector<Prospects> recent =
        prospects_of_threads(plan, arrays, std::vector<std::vector<ValueSource>>(program.threads.size()));
    for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
      const Prospects fresh =
          find_prospects(program, plan.liveness, plan.usage, plan.can_fail, arrays, {}, thread);
      EXPECT_TRUE(wire::encode(recent.at(thread)) == wire::encode(fresh)) << name;
    }
    answers.insert(wire::encode(recent));
    inherit_prospects(wire::decode<RecentProspects>(wire::encode(recent_prospects())).value());
  }
  EXPECT_EQ(answers.size(), 3U);
}

// Random variants have no long arrays. This ring uses only the last two words of its own, so it must have
// just the states of a short one.
TEST(DeadValues, LongArraysForgetWhatShortOnesDo) {
  const auto states = [](int buffers, int slots) {
    Variant ring = load_variant(RINGCHECK_SOURCE_DIR "/bench/failover-ring.ring", {{"MESSAGES", "5"}});
    std::string& text = ring.files.at(0).text;
    for (const auto& [name, size] : {std::pair<std::string, int>("buf", buffers), {"slot", slots}}) {
      text = std::regex_replace(text, std::regex(fmt::format(R"({}\[SLOTS)", name)),
                                fmt::format("{}[{}", name, size));
      text = std::regex_replace(text, std::regex(fmt::format(R"({}\[\w+ % SLOTS)", name)),
                                fmt::format("$& + {}", size - 2));
    }
    return count_levels(*compile(build_program(ring)), {.work = UINT64_MAX}).states;
  };
  EXPECT_EQ(states(300, 300), states(2, 2));
  EXPECT_EQ(states(2, 1100), states(2, 2));
}

TEST(DeadValues, NarrowVariablesAreFollowedThoughAWantedOneIsTooWide) {
  const Program program = build_program(load_variant(
      RINGCHECK_SOURCE_DIR "/bench/coupled-night/faa-revoke.ring", {{"SLOTS", "6"}, {"MESSAGES", "2000"}}));
  const Plan plan(program, Reductions());
  std::vector<ExprId> signals;  // They depend on the count of messages.
  for (const Instruction& at : program.threads[0].code) signals.push_back(at.post.signaled);
  const ThreadFlow flow(program, plan.liveness, 0, std::span(&signals, 1), {});
  EXPECT_TRUE(flow.passed_budget());
  std::set<std::string> followed;
  for (const ThreadFlow::Point& point : flow.points()) {
    for (const Digit& digit : flow.digits(point.pc))
      followed.insert(program.threads[0].variables[digit.variable].name);
  }
  EXPECT_FALSE(followed.contains("sent"));
  EXPECT_TRUE(followed.contains("open"));
}

// `take` is how the consumer finds its next message.
uint64_t states_of_mailboxes(const std::string& take, int messages) {
  const std::string text = generator::fill(R"(
      fabric { link_failures = 1; } host tx { } host rx { mem data[2]: 0..$2; mem flag[2]: 0..$2; }
      qp rail[i in 2]: tx <-> rx { path = i; } qp credits: tx <-> rx { path = 2; reliable = true; }
      stream messages: $2;
      process producer on tx {
        var active: 0..1;
        for (n in 1..$2) {
          loop {
            write(rail[active], rx.data[active], n, signaled = false);
            write(rail[active], rx.flag[active], n);
            if (poll(rail[active]) == OK) { break; }
            active = 1;
          }
          recv(credits);
        }
      }
      service consumer on rx {
        var taken: 0..$2;
        var up: 0..1;
        loop { choose { $1 } taken += 1; send(credits, 0); poll(credits); }
      })",
                                           {take, std::to_string(messages)});
  return states_of({{{"t.ring", text}}, {}});
}

TEST(DeadValues, AMailboxForgetsWhenItsRailDied) {
  for (const std::string take :
       {"when (r in 0..1: flag[r] > taken) { deliver(messages, data[r]); }",
        "when (flag[up] == taken + 1) { assert(data[up] % 2 != taken % 2); deliver(messages, flag[up]); }"
        "when (up == 0 && flag[1] != 0) { up = 1; continue; }"}) {
    const auto states = [&](int messages) { return states_of_mailboxes(take, messages); };
    EXPECT_EQ(states(8) - states(6), states(10) - states(8)) << take;
  }
}

TEST(DeadValues, HeartbeatsDoNotPileUp) {
  const auto states = [](const std::string& unplaced) {
    return states_of({{{"t.ring", R"(
        fabric { link_failures = 1; } host tx { } host rx { mem beat: bool; } qp q: tx <-> rx;
        process p on tx { for (n in 1..8) { write(q, rx.beat, true); poll(q); } })"}},
                      {{"fabric.unplaced", unplaced}}});
  };
  EXPECT_EQ(states("1"), states("6"));
}

// At such sizes the analysis cannot follow every variable, and must not give up the statuses.
TEST(DeadValues, IdsAreDeadInLongStreamsToo) {
  for (const std::string messages : {"50", "150", "400", "1000", "3000"}) {
    const Program program = build_program(
        load_variant(RINGCHECK_SOURCE_DIR "/bench/coupled-night/srd-reorder.ring", {{"MESSAGES", messages}}));
    EXPECT_EQ(Plan(program, {}).dead().ends[0].ids, (std::set{Ending::kOk, Ending::kError})) << messages;
  }
}

TEST(DeadValues, ABufferForgetsTheMessagesThatAreGone) {
  const auto states = [](const std::string& more) {
    return states_of({{{"t.ring", R"(
        fabric { } host tx { mem buffer[4]: 0..3; } host rx { mem unread: 0..3; } qp q: tx <-> rx;
        process p on tx {
          for (i in 0..3) { buffer[i] = any(0, 3); write_from(q, rx.unread, buffer[i]); poll(q); }
        })" + more}},
                      {}});
  };
  EXPECT_LT(3 * states(""), states("invariant tx.buffer[0] < 4 + tx.buffer[1] - tx.buffer[1];"));
}

TEST(DeadValues, RandomVariantsReachEveryRule) {
  std::map<std::string_view, bool> reached;
  std::mutex mutex;
  uint64_t next = 0;
  const auto draw = [&] {
    std::unique_lock lock(mutex);
    while (next < 1000 &&
           (reached.empty() || !std::ranges::all_of(reached | std::views::values, std::identity()))) {
      const uint64_t seed = next++;
      lock.unlock();
      const auto rules = dead_rules_reached(build_program({{{"random.ring", random_leftovers(seed)}}, {}}));
      lock.lock();
      for (const auto& [rule, here] : rules) reached[rule] |= here;
    }
  };
  {
    std::vector<std::jthread> threads(std::clamp(std::thread::hardware_concurrency() / 4, 1U, 8U));
    for (std::jthread& thread : threads) thread = std::jthread(draw);
  }
  for (const auto& [rule, ever] : reached) {
    EXPECT_TRUE(ever) << rule;
  }
}

}  // namespace
}  // namespace ringcheck
