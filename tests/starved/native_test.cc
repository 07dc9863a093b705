#include <gmock/gmock.h>

#include "language/frontend.h"
#include "starved/native_comparison.h"

namespace ringcheck {
namespace {

using cycles::Starvation;
using Defines = decltype(Variant::defines);

Variant starved_file(const std::string& name, const Defines& defines = {}) {
  return load_variant(RINGCHECK_SOURCE_DIR "/tests/starved/" + name + ".ring", defines);
}

// Queue pairs race for one word. With SPINS, only small steps can tell that the writer goes on.
Program writes(const Defines& defines) {
  return build_program({{{"test.ring", R"(param SPINS = true; param PAIRS = 2; param ROUNDS = 1;
    fabric { cpu = sc; } host tx { mem got[PAIRS]: mod 4; } host rx { mem x: mod 4; } qp q[PAIRS]: tx <-> rx { depth = 2; unplaced = 2; }
    service spinner on rx { var seen: mod 4; while (SPINS) { seen = x; } }
    service writer on tx { var round: mod ROUNDS; loop {
      for (i in 0..PAIRS - 1) { write(q[i], rx.x, round + i); read(q[i], rx.x, got[i]); }
      for (i in 0..PAIRS - 1) { poll(q[i]); poll(q[i]); }
      round += 1; fair progress; } })"}},
                        defines});
}

TEST(NativeCycles, AgreeWithLiteralStepsOnRandomVariants) {
  std::map<std::optional<bool>, int> counts;
  int by_moves = 0;
  for (uint64_t seed = 1; seed <= 60; ++seed) {
    const NativeComparison result = compare_native_cycles(contended_variant(seed), 2000);
    EXPECT_EQ(result.disagreement, "") << "seed " << seed;
    ++counts[result.starves];
    by_moves += result.is_proved_by_moves ? 1 : 0;
  }
  EXPECT_GT(counts[true], 4);
  EXPECT_GT(counts[false], 4);
  EXPECT_GT(by_moves, 2);
}

TEST(NativeCycles, KnowEachDutyAndDebtWithoutTheReferenceChecker) {
  for (const Variant& variant :
       {starved_file("remote-lock"), starved_file("remote-lock", {{"BARGE", "true"}}),
        starved_file("arm-sees-in-the-end"), starved_file("arm-always-loads-an-old-value"),
        starved_file("arms"), starved_file("atomic-block"), starved_file("timer"),
        starved_file("timer-holder-gets-its-turn"), starved_file("timer-holder-counts-on-no-optional-arm"),
        starved_file("watcher-of-a-pipeline"), starved_file("nothing-is-passed-for-ever"),
        starved_file("goal-ends-with-its-exemption"),
        starved_file("every-run-finishes", {{"PATIENCE", "0"}})}) {
    SCOPED_TRACE(variant.files[0].name);
    const NativeComparison result = compare_native_cycles(variant, 50'000);
    EXPECT_TRUE(result.starves.has_value());
    EXPECT_EQ(result.disagreement, "");
    EXPECT_FALSE(result.needs_reference);
  }
}

TEST(NativeCycles, ThreadsThatOnlyWaitNeedNoSmallSteps) {
  const Starvation waiting = cycles::find_starvation(writes({{"SPINS", "false"}}), {}, true, {});
  EXPECT_TRUE(waiting.outcome.saw_all && waiting.by == Starvation::kMoves);
  const Starvation spinning = cycles::find_starvation(writes({}), {}, true, {});
  EXPECT_TRUE(spinning.outcome.saw_all && spinning.by == Starvation::kDuties);
}

TEST(NativeCycles, WhatOutgrowsTheMemoryGoesToDisk) {
  const Program program = writes({{"ROUNDS", "1024"}});
  const Starvation roomy = cycles::find_starvation(program, {}, false, {});
  ASSERT_TRUE(roomy.outcome.saw_all);
  constexpr uint64_t kMemoryBytes = 2 << 20;
  EXPECT_TRUE(cycles::find_starvation(program, {}, false, {.memory_bytes = kMemoryBytes}).lacks_room);
  DiskQuota quota(uint64_t{1} << 30);
  const auto scratch = scratch_in(testing::TempDir(), quota);
  const Starvation tight =
      cycles::find_starvation(program, {}, false, {.memory_bytes = kMemoryBytes, .scratch = scratch.get()});
  EXPECT_TRUE(tight.outcome.saw_all);
  EXPECT_EQ(tight.outcome.states, roomy.outcome.states);
}

// The one goal comes only once in all those rounds, so nearly all states are one region.
TEST(NativeCycles, ARegionThatOutgrowsTheMemoryIsSearchedByDepth) {
  const Program program =
      build_program({{{"test.ring", R"(fabric { cpu = sc; } host h { mem x[3]: 0..16; mem done[3]: bool; }
    service counter[i in 3] on h { loop { while (x[i] < 16) { x[i] += 1; } done[i] = true; await (!done[i]); } }
    service closer on h { loop {
      while (!(done[0] && done[1] && done[2])) { }
      for (i in 0..2) { x[i] = 0; } for (i in 0..2) { done[i] = false; } fair progress; } })"}},
                     {}});
  const Starvation roomy = cycles::find_starvation(program, {}, false, {});
  ASSERT_TRUE(roomy.outcome.saw_all);
  DiskQuota quota(uint64_t{1} << 30);
  const auto scratch = scratch_in(testing::TempDir(), quota);
  const Starvation tight =
      cycles::find_starvation(program, {}, false, {.memory_bytes = 4 << 20, .scratch = scratch.get()});
  EXPECT_TRUE(tight.outcome.saw_all);
  EXPECT_EQ(tight.outcome.states, roomy.outcome.states);
  EXPECT_GT(roomy.outcome.states, (4 << 20) / 32);  // No region has fewer bytes for a state.
}

TEST(NativeCycles, ThePathToACycleHeedsTheMemoryAndTellsItsProgress) {
  const Program program = writes({{"ROUNDS", "1024"}});
  const compiler::NativeModel model(program, {for_duties({})}, {});
  uint64_t told = 0;
  const cycles::Limits limits{.memory_bytes = 2 << 20, .progress = [&](uint64_t states) { told = states; }};
  EXPECT_THROW(cycles::path_to(*cycles::steps_with_duties(model), {}, limits), std::bad_alloc);
  EXPECT_GT(told, 1000);
}

// The search forgets the states of each lap, so it is only the way back that could outgrow the memory.
TEST(NativeCycles, TheWayToALateCycleGoesToDisk) {
  const Program program =
      build_program({{{"test.ring", R"(fabric { cpu = sc; } host h { mem x: 0..299; } stream laps: 400;
    service p on h {
      for (n in 1..400) { var v: 0..299 = any(0, 299); x = v; deliver(laps, n); assert(x == v); x = 0; }
      loop { choose { when (true) { x = 1; } when (true) { fair progress; } } } })"}},
                     {}});
  constexpr uint64_t kMemoryBytes = 3 << 20;
  EXPECT_TRUE(cycles::find_starvation(program, {}, false, {.memory_bytes = kMemoryBytes}).lacks_path);
  DiskQuota quota(uint64_t{1} << 30);
  const auto scratch = scratch_in(testing::TempDir(), quota);
  const Starvation found =
      cycles::find_starvation(program, {}, false, {.memory_bytes = kMemoryBytes, .scratch = scratch.get()});
  EXPECT_TRUE(found.outcome.trace.has_value());
}

TEST(NativeCycles, TheLimitOnStatesEndsTheSearch) {
  uint64_t told = 0;
  const Starvation found =
      cycles::find_starvation(writes({{"ROUNDS", "1024"}}), {}, false,
                              {.max_states = 1000, .progress = [&](uint64_t states) { told = states; }});
  EXPECT_FALSE(found.outcome.saw_all || found.lacks_room);
  EXPECT_GT(told, 1000);
  EXPECT_EQ(told, found.outcome.states);
}

}  // namespace
}  // namespace ringcheck
