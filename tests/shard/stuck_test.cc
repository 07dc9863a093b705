// The fast engine's search for `stuck`: its answers owe nothing to history, and it does little work.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <map>
#include <set>

#include "compiler/compile.h"
#include "language/frontend.h"

namespace ringcheck::shard {
namespace {

using Record = std::vector<uint64_t>;

std::shared_ptr<const Model> model_of(const std::string& text) {
  auto model = compile(build_program(Variant{{{"t.ring", "fabric { cpu = sc; }\n" + text}}, {}}));
  model->optimise();
  return model;
}

Record first_record(const Model& model) {
  return {model.initial_state().begin(), model.initial_state().end()};
}

std::vector<Record> level_after(const Model& model, const std::vector<Record>& level) {
  const std::unique_ptr<Expander> expander = model.expander();
  std::set<Record> next;
  for (const Record& record : level) {
    finish_batch(*expander, expander->take_steps(record), [&](const Expansion& part) {
      for (auto at = part.records.begin(); at != part.records.end(); at += std::ssize(record)) {
        next.emplace(at, at + std::ssize(record));
      }
    });
  }
  return {next.begin(), next.end()};
}

struct Judged {
  std::set<Record> stuck;
  uint64_t work = 0;
  uint64_t longest_call = 0;
};

void judge(Expander& expander, const Record& record, Judged& judged) {
  finish_batch(expander, expander.expand(record), [&](const Expansion& part) {
    if (!part.findings.empty()) judged.stuck.insert(record);
    judged.work += part.work;
    judged.longest_call = std::max(judged.longest_call, part.work);
  });
}

// Each walk is a hundred steps long, and either ends or falls into a cycle.
TEST(Stuck, AWalkThatMeetsAnEarlierOneEndsAsThatDid) {
  for (const bool hangs : {false, true}) {
    const auto model = model_of(std::string(R"(
      host h { mem x: 0..100; }
      process p on h {
        var first: 0..3 = any(0, 3);
        for (i in first..100) { x = i; })") +
                                (hangs ? "while (true) { x = 0; x = 1; }" : "") + R"(}
      invariant h.x <= 100;)");
    const std::unique_ptr<Expander> expander = model->expander();
    std::vector<uint64_t> works;
    for (const Record& record : level_after(*model, {first_record(*model)})) {
      Judged judged;
      judge(*expander, record, judged);
      EXPECT_EQ(judged.stuck.size(), hangs ? 1 : 0);
      works.push_back(judged.work);
    }
    ASSERT_GT(works.size(), 1);
    EXPECT_TRUE(hangs || works.back() < works.front() / 4) << testing::PrintToString(works);
  }
}

// States are so wide that a link holds some 40,000 of them, and the ways are up to 200,000 steps long.
TEST(Stuck, WhatWasSearchedBeforeChangesNoAnswer) {
  const auto model = model_of(R"(
    host h { mem wide[400]: 0..0x100000000; mem x: 0..200000; }
    process p on h { var first: 0..7 = any(0, 7); for (i in first * 28000..200000) { x = i; } }
    invariant h.wide[h.x % 400] == 0;)");
  std::vector<Record> level = level_after(*model, {first_record(*model)});
  Judged judged;
  const auto is_undecided = [&](Expander& expander, const Record& record) {
    expander.begin_levels(false);
    judge(expander, record, judged);
    return expander.suspect().has_value();
  };
  std::map<Record, bool> alone;
  for (const Record& record : level) alone[record] = is_undecided(*model->expander(), record);
  const auto undecided = std::ranges::count_if(alone, [](const auto& each) { return each.second; });
  EXPECT_GT(undecided, 0);
  EXPECT_LT(undecided, std::ssize(level));
  for (int order = 0; order < 2; ++order) {
    std::ranges::reverse(level);
    const std::unique_ptr<Expander> expander = model->expander();
    for (const Record& record : level) EXPECT_EQ(is_undecided(*expander, record), alone[record]);
  }
  EXPECT_TRUE(judged.stuck.empty());
  EXPECT_LT(judged.longest_call, 2'000'000);
}

// Of the level's 300 states, a third are dead ends, a third large hangs, and a third undecided.
TEST(Stuck, ALevelGivesTheSameHoweverItIsSharedOut) {
  const auto model = model_of(R"(
    host h { mem wide[400]: 0..0x100000000; mem x: mod 1000000000; }
    process p on h {
      var way: 0..299 = any(0, 299);
      loop { await (way % 3 != 0); x = (x + 1) % (way % 3 == 1 ? 1000 : 1000000000); }
    }
    invariant h.wide[h.x % 400] == 0;)");
  const std::vector<Record> level = level_after(*model, {first_record(*model)});
  std::set<std::pair<Suspect, std::set<Record>>> answers;
  for (const size_t members : {1, 2}) {
    Judged judged;
    std::set<Suspect> suspects;
    for (size_t member = 0; member < members; ++member) {
      const std::unique_ptr<Expander> expander = model->expander();
      for (size_t index = member; index < level.size(); index += members) {
        judge(*expander, level[members == 1 ? index : level.size() - 1 - index], judged);
      }
      suspects.insert(expander->suspect().value());
    }
    EXPECT_GT(judged.stuck.size(), 0);
    answers.emplace(*suspects.begin(), judged.stuck);
  }
  EXPECT_EQ(answers.size(), 1);
}

uint64_t mean_work(const std::string& text, int depth, bool undecided) {
  const auto model = model_of(text);
  const std::unique_ptr<Expander> expander = model->expander();
  expander->begin_levels(undecided);
  Judged judged;
  uint64_t states = 0;
  for (std::vector<Record> level = {first_record(*model)}; depth-- > 0; level = level_after(*model, level)) {
    for (const Record& record : level) judge(*expander, record, judged);
    states += level.size();
  }
  EXPECT_FALSE(expander->suspect());
  return judged.work / states;
}

// The first state of each reaches as many states, and only the second can get out at their end.
TEST(Stuck, ALargeHangIsNotSearchedAgainForEachLinkOfItsChain) {
  const auto work = [](const std::string& end) {
    Judged judged;
    for (const std::string last : {"20000", "21000", "22000", "23000"}) {
      const auto model =
          model_of(fmt::format("host h {{ mem x: 0..30000; }}\n"
                               "process p on h {{ for (i in 1..{0}) {{ x = {0} - i; mfence; }} {1} }}",
                               last, end));
      judge(*model->expander(), first_record(*model), judged);
    }
    return judged.work;
  };
  EXPECT_LT(work("await (x == 1);"), 5 * work(""));
}

// A search of its own for each state would take over 50 times as much.
TEST(Stuck, ALongWayIsNotSearchedAgainFromEachState) {
  constexpr uint64_t kMostWork = 200'000;
  const std::string host = "host h { mem x: 0..100000; mem y: mod 4; }\n";
  const std::string counter = "process p on h { for (i in 1..100000) { x = i; } }";
  EXPECT_LT(mean_work(host + counter, 2000, false), kMostWork);
  EXPECT_LT(mean_work(host + counter, 2000, true), kMostWork);
  EXPECT_LT(mean_work(host + counter + "service beat on h { loop { y += 1; } }", 150, false), kMostWork);
  EXPECT_LT(mean_work(host + R"(process p on h {
      while (x < 100000) { choose { when (true) { y = 1; } when (true) { x += 1; } } } })",
                      150, false),
            kMostWork);
}

}  // namespace
}  // namespace ringcheck::shard
