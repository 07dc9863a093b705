#include <gtest/gtest.h>

#include "compiler/compile.h"
#include "differential/comparison.h"
#include "language/frontend.h"
#include "random/event_loops.h"
#include "random/ticket_draws.h"

namespace ringcheck {
namespace {

void expect_agreement(std::string (*text_of)(uint64_t), bool PulledRules::* rule) {
  constexpr int kSeeds = 60;
  int reached = 0;
  for (int seed = 0; seed < kSeeds; ++seed) {
    const std::string text = text_of(seed);
    const Comparison result =
        compare_pulled_steps(build_program(Variant{{{"random.ring", text}}, {}}), 10'000);
    EXPECT_EQ(result.disagreement, "") << text;
    reached += result.reached.*rule ? 1 : 0;
  }
  EXPECT_GT(reached, kSeeds / 10);
}

TEST(PulledRules, DeferredPollsAgreeWithSmallSteps) {
  expect_agreement(random_event_loop, &PulledRules::deferred_polls);
}

TEST(PulledRules, OutrunValuesAgreeWithSmallSteps) {
  expect_agreement(random_ticket_draws, &PulledRules::outrun_values);
}

// After the `close`, the writer times out for free. Nothing else pulls its time-out, and a thread that can
// always go on leaves no rests to judge.
TEST(PulledRules, ALinkCanFailBeforeItsResponderCloses) {
  const Program program = build_program(Variant{{{"a.ring", R"(
      fabric { link_failures = 1; }
      host a { } host b { mem x: bool; } qp q: a <-> b;
      process writer on a { write(q, b.x, true); }
      process closer on b { close(q); })"}},
                                                {}});
  const std::shared_ptr<const Model> model = compile(program);
  const std::unique_ptr<Expander> expander = model->expander();
  std::vector<uint64_t> record(model->initial_state().begin(), model->initial_state().end());
  record.push_back(0);
  finish_batch(*expander, expander->expand(record), [](const Expansion&) {});
  EXPECT_NE(expander->coverage()[Points::kLinkFailure], 0);
}

}  // namespace
}  // namespace ringcheck
