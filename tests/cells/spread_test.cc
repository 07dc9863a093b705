// Seeds lead to nearly all states, or else the leader asks for a smaller group.
#include "cells/leader/spread.h"

#include "cells/proofs.h"
#include "compiler/compile.h"
#include "job/final_progress.h"
#include "language/frontend.h"
#include "search/proof/scout.h"
#include "support/meddled_model.h"

namespace ringcheck {
namespace {

// The share of a value that is found from the seeds of the dozen values up to it.
double share_from_seeds(const std::string& file, std::map<std::string, std::string> defines = {}) {
  const Program program = build_program(load_variant(RINGCHECK_SOURCE_DIR "/" + file, std::move(defines)));
  const search::MemberSetup setup{.model = compile(program)};
  search::Steps steps(setup);
  const auto found_from = [&](uint64_t low) {
    constexpr uint64_t kLast = 59;
    std::unordered_set<uint64_t> seen;
    std::vector<uint64_t> waiting;
    double found = 0;
    const auto file = [&](std::span<const uint64_t> states) {
      for (size_t at = 0; at < states.size(); at += steps.words) {
        const uint64_t progress = steps.fingerprinter.progress(&states[at]);
        if (progress > kLast || !seen.insert(steps.fingerprinter.fingerprint(&states[at]).high).second)
          continue;
        waiting.insert(waiting.end(), &states[at], &states[at] + steps.words);
        found += progress == kLast ? 1 : 0;
      }
    };
    search::Scout scout(*setup.model, steps);
    for (uint64_t value = low; value <= kLast; ++value) {
      for (scout.aim({.values = {value, value + 1}, .states = 500}); !scout.is_done();) file(scout.advance());
    }
    while (!waiting.empty()) {
      const std::vector state(waiting.end() - static_cast<ptrdiff_t>(steps.words), waiting.end());
      waiting.resize(waiting.size() - steps.words);
      do file(steps.successors_of(state));
      while (steps.is_midway());
    }
    return found;
  };
  return found_from(48) / found_from(0);
}

TEST(Seeds, ReachAShortStreamInTheSameThreadsAsALongOne) {
  EXPECT_GT(share_from_seeds("bench/coupled-night/duplex-credits.ring",
                             {{"MESSAGES", "200"}, {"REPLIES", "4"}, {"FAULTS", "0"}}),
            0.95);
}

TEST(Seeds, ReachAShortStreamInThreadsOfItsOwn) {
  EXPECT_GT(share_from_seeds("tests/cells/variants/side-channel.ring"), 0.95);
}

TEST(Seeds, ReachEveryMixOfTwoLongStreams) {
  EXPECT_GT(share_from_seeds("tests/cells/variants/side-channel.ring", {{"MESSAGES", "80"}, {"NOTES", "80"}}),
            0.95);
}

TEST(Seeds, ReachStreamsThatWaitForEachOther) {
  EXPECT_GT(share_from_seeds("tests/cells/variants/echo.ring"), 0.95);
}

// Of a group of eight, whose members search for so long in each tick.
uint32_t useful_members_midway(uint64_t busy_us) {
  const LanesOptions lanes{.lanes = 2, .length = 800, .progress_lanes = 1};
  TestGroup* working = nullptr;
  const auto expand = [&](Expander& real, std::span<const uint64_t> records) {
    working->spend(busy_us * records.size() / working->config.tuning.slice_states);
    return real.expand(records);
  };
  TestGroup group(std::make_shared<MeddledModel>(lanes_model(lanes), expand), proof_config(lanes));
  working = &group;
  begin_with(group, 8);
  group.run_to_level(200);
  return group.leader().status().useful_members;
}

TEST(Spread, OnlyAGroupThatMostlyWaitsIsToldToShrink) {
  EXPECT_GT(useful_members_midway(TestGroup::kTickUs), 100);
  EXPECT_LT(useful_members_midway(TestGroup::kTickUs / 8), 8);
}

// The size of a group that always has as many members as it may, and gains from `worth` of them at most.
uint32_t follow(cells::Spread& spread, double worth) {
  constexpr uint32_t kFleet = 100;
  const double members = std::min(spread.most_members(), kFleet);
  spread.add({1, members, std::min(0.9 * members, worth)}, 1);
  return std::min(spread.most_members(), kFleet);
}

TEST(Spread, AGroupThatGainsLittleIsCutOnceAndGrowsWhenItGainsAgain) {
  cells::Spread spread;
  EXPECT_EQ(follow(spread, 40), 100);
  for (int window = 0; window < 5; ++window) EXPECT_EQ(follow(spread, 3), 6);
  EXPECT_GT(follow(spread, 100), 18);
  follow(spread, 100);
  EXPECT_EQ(follow(spread, 100), 100);
}

}  // namespace
}  // namespace ringcheck
