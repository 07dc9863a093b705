// Seeds lead to nearly all states, or else the dealer asks for a smaller group.
#include "stretch/dealer/spread.h"

#include "compiler/compile.h"
#include "job/final_progress.h"
#include "language/frontend.h"
#include "stretch/proofs.h"
#include "stretch/seed_reach.h"
#include "support/meddled_model.h"

namespace ringcheck {
namespace {

// The share of a value that is found from the seeds of the dozen values up to it.
double share_from_seeds(const std::string& file, std::map<std::string, std::string> defines = {}) {
  const Program program = build_program(load_variant(RINGCHECK_SOURCE_DIR "/" + file, std::move(defines)));
  const search::MemberSetup setup{.model = compile(program)};
  const auto found_from = [&](uint64_t low) {
    return static_cast<double>(stretch::measure_seeds(setup, {low, 60}, 500).found.back());
  };
  return found_from(48) / found_from(0);
}

TEST(Seeds, ReachAShortStreamInTheSameThreadsAsALongOne) {
  EXPECT_GT(share_from_seeds("bench/coupled-night/duplex-credits.ring",
                             {{"MESSAGES", "200"}, {"REPLIES", "4"}, {"FAULTS", "0"}}),
            0.95);
}

TEST(Seeds, ReachAShortStreamInThreadsOfItsOwn) {
  EXPECT_GT(share_from_seeds("tests/stretch/variants/side-channel.ring"), 0.95);
}

TEST(Seeds, ReachEveryMixOfTwoLongStreams) {
  EXPECT_GT(
      share_from_seeds("tests/stretch/variants/side-channel.ring", {{"MESSAGES", "80"}, {"NOTES", "80"}}),
      0.95);
}

TEST(Seeds, ReachStreamsThatWaitForEachOther) {
  EXPECT_GT(share_from_seeds("tests/stretch/variants/echo.ring"), 0.95);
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
uint32_t follow(stretch::Spread& spread, double worth) {
  constexpr uint32_t kFleet = 100;
  const double members = std::min(spread.most_members(), kFleet);
  spread.add({1, members, std::min(0.9 * members, worth)}, 1);
  return std::min(spread.most_members(), kFleet);
}

TEST(Spread, AGroupThatGainsLittleIsCutOnceAndGrowsWhenItGainsAgain) {
  stretch::Spread spread;
  EXPECT_EQ(follow(spread, 40), 100);
  for (int window = 0; window < 5; ++window) EXPECT_EQ(follow(spread, 3), 6);
  EXPECT_GT(follow(spread, 100), 18);
  follow(spread, 100);
  EXPECT_EQ(follow(spread, 100), 100);
}

}  // namespace
}  // namespace ringcheck
