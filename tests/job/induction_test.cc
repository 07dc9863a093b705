// What a job holds against a proof by induction. Here the prover is taken to have proved anything.
#include <gmock/gmock.h>

#include "job/induction/confirmation.h"
#include "job/induction/copies.h"
#include "language/frontend.h"

namespace ringcheck {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

// It fails where it has BAD_SLOTS, or BAD_LENGTH messages.
Program ring_to_confirm(std::map<std::string, std::string> defines) {
  return build_program({{{"ring.ring", R"(
param SLOTS = 16; param MESSAGES = 64; param BAD_SLOTS: 0..3 = 0; param BAD_LENGTH: 0..3 = 0; param BIG: bool = false;
const IS_BAD = SLOTS == BAD_SLOTS || (BAD_LENGTH > 0 && MESSAGES == BAD_LENGTH) || (BIG && SLOTS > 8);
fabric { }
host a { mem slot[1][SLOTS]: 0..MESSAGES; }
stream messages: MESSAGES;
process count on a {
  for (i in 1..MESSAGES) { slot[0][i % SLOTS] = i; deliver(messages, slot[0][i % SLOTS]); }
  assert(!IS_BAD);
  cover("the end");
  if (slot[0][0] == MESSAGES && slot[0][1] + 1 == MESSAGES) { cover("two slots"); }
})"}},
                        std::move(defines)});
}

Confirmed confirmed_with(std::map<std::string, std::string> defines) {
  return confirm_induction(ring_to_confirm(std::move(defines)), {.smaller = {{"SLOTS", 2}, {"MESSAGES", 8}}});
}

TEST(Confirmation, TakesItsCoverageFromSearchesAndRuns) {
  const Confirmed confirmed = confirmed_with({});
  EXPECT_EQ(confirmed.induction.why_not, "");
  EXPECT_GT(confirmed.induction.smaller_states, 0);
  EXPECT_GT(confirmed.induction.runs, 0);
  EXPECT_TRUE(confirmed.outcome.coverage[Points::kDone]);
  EXPECT_TRUE(confirmed.outcome.coverage[ring_to_confirm({}).points.goals[0].point]);
}

TEST(Confirmation, CountsNoCoverThatOnlySmallerSizesReach) {
  const Confirmed confirmed = confirmed_with({});
  EXPECT_FALSE(confirmed.outcome.coverage[ring_to_confirm({}).points.goals[1].point]);
  EXPECT_THAT(confirmed.induction.possible_covers, ElementsAre(1));
}

TEST(Confirmation, NeedsTheSmallerCopyToBeSafe) {
  EXPECT_THAT(confirmed_with({{"BAD_SLOTS", "2"}}).induction.why_not,
              HasSubstr("with `-D MESSAGES=8 -D SLOTS=2` the search finds a violation"));
}

TEST(Confirmation, NeedsTheRunsAtFullSizeToMeetNothing) {
  EXPECT_THAT(confirmed_with({{"BIG", "true"}}).induction.why_not,
              HasSubstr("a random run meets a violation"));
}

TEST(Confirmation, SearchesEachLengthThatAnInvariantLeavesOut) {
  EXPECT_THAT(confirmed_with({{"MESSAGES", "any"}, {"BAD_LENGTH", "3"}}).induction.why_not,
              HasSubstr("with `-D MESSAGES=3` the search finds a violation"));
}

TEST(CopiesForInduction, AProofForEveryLengthServesOnlyALengthThatItCovers) {
  const auto lengths = [](const std::string& messages) {
    std::vector<std::string> all;
    for (const Variant& variant :
         variants_to_prove(ring_to_confirm({{"MESSAGES", messages}, {"BAD_LENGTH", "3"}})))
      all.push_back(variant.defines.at("MESSAGES"));
    return all;
  };
  EXPECT_THAT(lengths("4"), ElementsAre("any", "4"));
  EXPECT_THAT(lengths("3"), ElementsAre("3"));
  EXPECT_THAT(lengths("any"), ElementsAre("any"));
}

TEST(CopiesForInduction, RunForLapsOfTheReceivesIfThereAreNoSlots) {
  const Program job =
      build_program(load_variant(RINGCHECK_SOURCE_DIR "/bench/outsider/03-sends-without-retry.ring",
                                 {{"SLOTS", "128"}, {"MESSAGES", "any"}}));
  EXPECT_EQ(with_fixed_length(job).value().streams[0].messages, 4 * 128);
}

TEST(CopiesForInduction, HaveAFixedLength) {
  EXPECT_THAT(sizes_of_copies(ring_to_confirm({{"MESSAGES", "any"}}), 6).back(),
              ElementsAre(Pair("MESSAGES", 24), Pair("SLOTS", 6)));
  EXPECT_THAT(least_sizes(ring_to_confirm({}), {{"MESSAGES", 24}, {"SLOTS", 6}}),
              ElementsAre(Pair("MESSAGES", 6), Pair("SLOTS", 2)));
}

}  // namespace
}  // namespace ringcheck
