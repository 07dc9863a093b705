#include <gtest/gtest.h>

#include "job/plan.h"
#include "job/threads.h"
#include "language/frontend.h"

namespace ringcheck {
namespace {

// The sender posts BURST writes before it polls any. With a GATE, only one choice of 4,000 lets it.
constexpr std::string_view kBurst = R"(
param BURST = 10; param GATE = 0; param LIMIT = 1000; param DEPTH = 1024;
fabric { }
host a { }
host b { mem word: 0..BURST; }
qp q: a <-> b { depth = DEPTH; unplaced = DEPTH; reliable = true; }
process sender on a {
  var draw: 1..4000 = 77;
  if (GATE) { draw = any(1, 4000); }
  if (draw == 77) { for (i in 1..BURST) { write(q, b.word, i); } }
  if (draw == 77) { for (i in 1..BURST) { poll(q); } }
}
process reader on b { assert(word < LIMIT); }
)";

struct Burst {
  JobVerdict verdict;
  size_t words = 0;  // Of the last search's states.
  int void_searches = 0;
};

Burst check_widths(const Variant& variant) {
  JobPlan plan(std::make_shared<const Program>(build_program(variant)),
               {.second_search = false, .hunts = false});
  for (int void_searches = 0;;) {
    const std::shared_ptr<const Model> model = compile(*plan.due().program, plan.due().compile);
    const SearchOutcome outcome = search_on_threads(model, {.limits = plan.due().limits});
    void_searches += outcome.coverage.at(Points::kTooNarrow);
    JobPlan::Step step = plan.next(outcome, Errands());
    if (auto* verdict = std::get_if<JobVerdict>(&step))
      return {std::move(*verdict), model->state_words(), void_searches};
    plan = plan.after(std::get<NextSearch>(step));
  }
}

Burst check_burst(const std::map<std::string, std::string>& defines) {
  return check_widths({.files = {{"burst.ring", std::string(kBurst)}}, .defines = defines});
}

TEST(Widths, AProofWithMarksIsNarrowAndIsNotRepeated) {
  const Burst ring = check_widths(load_variant(RINGCHECK_SOURCE_DIR "/bench/failover-ring.ring",
                                               {{"SLOTS", "48"}, {"MESSAGES", "60"}, {"DEPTH", "8"}}));
  EXPECT_TRUE(ring.verdict.is(Verdict::kSafe));
  EXPECT_EQ(ring.void_searches, 0);
  EXPECT_LT(ring.verdict.reductions.widths.of(0) - 1U, ring.verdict.raised.at("unplaced.link[0]") / 2);
}

TEST(Widths, AStatedDepthThatIsNotUsedTakesFewBits) {
  const Burst deep = check_burst({});
  const Burst shallow = check_burst({{"DEPTH", "32"}});
  EXPECT_TRUE(deep.verdict.is(Verdict::kSafe));
  EXPECT_EQ(deep.void_searches, 0);
  EXPECT_LE(deep.words, 2 * shallow.words);
}

// Its runs begin with room for 192 entries, and only a write that comes after those fills the other queue.
TEST(Widths, ThePilotFollowsADeepQueuePastItsFirstWidth) {
  const Program burst =
      build_program({{{"t.ring", R"(fabric { } host a { } host b { mem x: 0..220; mem y: 0..30; }
    qp deep: a <-> b { depth = 1024; } qp late: a <-> b;
    process writer on a {
      for (i in 1..220) { write(deep, b.x, i); }
      for (i in 1..30) { write(late, b.y, i); poll(late); }
      for (i in 1..220) { poll(deep); }
    }
    process reader on b { await (y == 30); await (x == 220); })"}}});
  EXPECT_GT(fly_pilot(burst, {}).needed.at("unplaced.late"), 30);
}

TEST(Widths, MarksAreScoutedPastTheFirstWidth) {
  const Program ring = build_program(load_variant(
      RINGCHECK_SOURCE_DIR "/bench/wide-night/credit-ring.ring",
      {{"SLOTS", "40"}, {"WINDOW", "40"}, {"WORDS", "2"}, {"MESSAGES", "60"}, {"fabric.unplaced", "200"}}));
  const compiler::Scouted scouted = weigh_marks(ring, for_proof(kHasty)).scouted.value();
  EXPECT_FALSE(scouted.is_void);
  EXPECT_GT(std::ranges::max(scouted.held), 70);
}

TEST(Widths, AViolationPastTheFirstWidthIsFound) {
  const Burst burst = check_burst({{"BURST", "70"}, {"LIMIT", "70"}});
  EXPECT_TRUE(burst.verdict.is(Verdict::kViolation));
  EXPECT_FALSE(burst.verdict.trace.empty());
}

TEST(Widths, ASearchIsRepeatedWhereRunsMissWhatFillsTheQueue) {
  const Burst broken = check_burst({{"BURST", "70"}, {"LIMIT", "70"}, {"GATE", "1"}});
  EXPECT_TRUE(broken.verdict.is(Verdict::kViolation));
  EXPECT_GE(broken.void_searches, 2);
  const Burst sound = check_burst({{"BURST", "70"}, {"GATE", "1"}});
  EXPECT_TRUE(sound.verdict.is(Verdict::kSafe));
  EXPECT_EQ(sound.verdict.outcome.coverage.at(Points::kTooNarrow), 0);
}

}  // namespace
}  // namespace ringcheck
