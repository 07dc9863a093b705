#include <gmock/gmock.h>

#include "reference/variants.h"

namespace ringcheck {
namespace {

using testing::ElementsAre;

// Two lanes of three states each.
constexpr const char* kLanes = R"(fabric { } host h { } stream s[2]: 2;
  process p[i in 2] on h { deliver(s[i], 1); deliver(s[i], 2); })";

TEST(Checker, CountsEachLevel) {
  const Program program = program_of(kLanes);
  const ReferenceResult result = check_literally(program);
  EXPECT_EQ(result.verdict, ReferenceResult::kSafe);
  EXPECT_THAT(result.levels, ElementsAre(1, 2, 3, 2, 1));
  EXPECT_EQ(result.states, 9);
  EXPECT_EQ(result.depth, 4);
  EXPECT_EQ(result.transitions, 12);
  EXPECT_TRUE(result.coverage[Points::kDone]);
  EXPECT_EQ(result.digest, check_literally(program).digest);
}

TEST(Checker, TheLimitIsTestedWhenALevelCloses) {
  const Program program = program_of(kLanes);
  const ReferenceResult cut = check_literally(program, {.max_states = 4});
  EXPECT_EQ(cut.verdict, ReferenceResult::kIncomplete);
  EXPECT_THAT(cut.levels, ElementsAre(1, 2, 3));
  EXPECT_THAT(cut.reason, testing::HasSubstr("4 states"));
  EXPECT_NE(cut.digest, check_literally(program).digest);
  EXPECT_EQ(check_literally(program, {.max_states = 9}).verdict, ReferenceResult::kSafe);
}

TEST(Checker, AFailingStepIsOneLevelDeeperThanItsState) {
  const Program program = two_hosts("cpu = sc;", "", R"(process a on tx { x = 1; assert(false); }
    process b on tx { y = 1; })");
  const ReferenceResult result = check_literally(program, {.max_states = 1});
  EXPECT_EQ(result.verdict, ReferenceResult::kViolation);
  EXPECT_EQ(result.depth, 1);
  EXPECT_THAT(result.levels, ElementsAre(1, 1));
}

TEST(Checker, AStatesViolationComesBeforeAStepOutOfItsLevel) {
  const Program program = two_hosts("cpu = sc;", "", R"(process a on tx { x = 1; x = 2; assert(false); }
    process b on tx { y = 1; }
    invariant tx.y == 0;)");
  const ReferenceResult result = check_literally(program);
  EXPECT_EQ(result.traces.at(0).violation.message, "`invariant tx.y == 0` is false, with tx.y = 1");
  EXPECT_THAT(result.levels, ElementsAre(1, 2));
  const ReferenceResult all = check_literally(program, {.all_kinds = true});
  ASSERT_EQ(all.traces.size(), 2);
  EXPECT_EQ(all.traces[1].violation.kind, ViolationKind::kAssertion);
  EXPECT_EQ(all.traces[1].depth(), 2);
}

TEST(Checker, APropertyThatCannotBeEvaluatedIsARangeViolationOfItsState) {
  const ReferenceResult result =
      check_literally(two_hosts("cpu = sc;", "", "process a on tx { x = 2; } invariant tx.cell[tx.x] == 0;"));
  EXPECT_EQ(result.traces.at(0).violation.kind, ViolationKind::kRange);
  EXPECT_EQ(result.depth, 1);
}

TEST(Checker, AViolationBeforeTheFirstStepHasDepthZero) {
  const ReferenceResult result = check_literally(two_hosts("", "", "process a on tx { assert(false); }"));
  EXPECT_EQ(result.traces.at(0).depth(), 0);
  EXPECT_EQ(result.states, 0);
}

TEST(Checker, AStateThatLeadsToAnotherViolationIsNotStuck) {
  const Program program = two_hosts("", "", R"(process a on tx { await (y == 1); }
    service b on tx { x = 1; x = 2; x = 1; } invariant tx.x < 2;)");
  EXPECT_EQ(shortest_trace(program).violation.kind, ViolationKind::kInvariant);
}

TEST(Checker, AnUndecidedSearchForProgressIsNeverSafe) {
  const Program program = two_hosts("", "", "process a on tx { for (i in 1..50) { mfence; } }");
  const ReferenceResult result = check_literally(program, {.max_states = 10});
  EXPECT_EQ(result.verdict, ReferenceResult::kIncomplete);
  EXPECT_THAT(result.reason, testing::HasSubstr("search for progress"));
}

// The literal steps, but with each fetch joined to its transmit, and each `choose` to its guard's first step.
class JoinedSteps final : public Semantics {
 public:
  explicit JoinedSteps(const Program& program) : literal_(literal_semantics(program)) {}
  const Fabric& fabric() const override { return literal_->fabric(); }
  bool quiet(const State& /*state*/) const override { return false; }
  void start(Observer* observer, const TransitionVisitor& visit) const override {
    literal_->start(observer, visit);
  }
  void expand(const State& state, Observer* /*observer*/, const TransitionVisitor& visit) const override {
    literal_->expand(state, nullptr, [&](const Transition& transition) {
      const Step step = transition.steps.front();
      const bool enters_guard = step.kind == StepKind::kThread && !transition.outcome.retried &&
                                fabric().instruction(state, step.actor).code == Code::kChoose &&
                                fabric().instruction(transition.state, step.actor).in_guard;
      if (!enters_guard && step.kind != StepKind::kFetch) {
        return visit(transition);
      }
      State next = transition.state;
      visit({0,
             {},
             fabric().apply(next, {enters_guard ? StepKind::kThread : StepKind::kTransmit, step.actor}),
             next});
    });
  }

 private:
  std::unique_ptr<Semantics> literal_;
};

// The figure comes from a separate implementation of the fabric model, which was made along with it.
TEST(Checker, TheBenchmarkHasAsManyStatesAsAnIndependentCountGave) {
#ifdef RINGCHECK_SANITIZED
  GTEST_SKIP() << "Only the count matters here, and the optimised build checks it.";
#endif
  Program program = program_in("bench/failover-ring.ring");
  program.old.post_is_fence = program.old.errors_complete_at_once = true;  // As in that count.
  EXPECT_EQ(check_reference(JoinedSteps(program)).states, 769'180);
}

}  // namespace
}  // namespace ringcheck
