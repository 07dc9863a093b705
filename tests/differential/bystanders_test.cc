// Events that no step needs must add no states. Each variant has one or six of them.
#include <gtest/gtest.h>

#include <set>

#include "compiler/compile.h"
#include "language/frontend.h"

namespace ringcheck {
namespace {

size_t states_with_bystanders(const std::string& text, int bystanders, Reductions reductions = {}) {
  const std::string source = "const N = " + std::to_string(bystanders) + "; fabric { stores = 8; }" + text;
  const std::shared_ptr<const Model> model = compile(build_program({{{"t.ring", source}}, {}}), {reductions});
  const std::unique_ptr<Expander> expander = model->expander();
  std::vector<std::vector<uint64_t>> states = {
      {model->initial_state().begin(), model->initial_state().end()}};
  std::set<std::vector<uint64_t>> seen = {states[0]};
  for (size_t index = 0; index < states.size(); ++index) {
    const std::vector<uint64_t> state = states[index];
    finish_batch(*expander, expander->expand(state), [&](const Expansion& part) {
      EXPECT_TRUE(part.findings.empty());
      for (auto at = part.records.begin(); at != part.records.end(); at += std::ssize(state)) {
        const auto [next, is_new] = seen.emplace(at, at + std::ssize(state));
        if (is_new) states.push_back(*next);
      }
    });
  }
  return states.size();
}

TEST(Bystanders, ARevocationLeavesTheWritesToOtherRegionsAlone) {
  const std::string text = R"(host a { mem go: bool; } host b { mem x: bool; mem y[6]: 0..1; }
    region w on b { x } region v on b { y }
    qp q: a <-> b; qp side: a <-> b { depth = 8; unplaced = 8; }
    process p on a { write(q, b.x, true, key = 0); write(side, b.y[0], 1, key = 0); if (N > 1) { write(side, b.y[1], {1, 1, 1, 1, 1}, key = 0); } }
    process r on b { revoke(w); })";
  EXPECT_EQ(states_with_bystanders(text, 6), states_with_bystanders(text, 1));
}

TEST(Bystanders, AnExplicitQueuePairShowsNoStoreToAWordThatItIsNotReading) {
  const std::string text = R"(host a { mem got: 0..7; } host b { mem never: bool; mem x: bool; mem y: 0..7; }
    region w on b { x } qp q: a <-> b;
    service p on a { write(q, b.x, true, key = 1); assert(got < 7); }
    service t on b { await (never); write_from(q, a.got, y); }
    process s on b { y = 1; if (N > 1) { y = 2; y = 3; y = 4; y = 5; y = 6; } })";
  EXPECT_EQ(states_with_bystanders(text, 6), states_with_bystanders(text, 1));
}

TEST(Bystanders, AProofKeepsOneSuccessorOfALoadWhoseValuesAllDoTheSame) {
  const std::string text = R"(host h { mem x: 0..7; mem go: bool; }
    process s on h { x = 1; if (N > 1) { x = 2; x = 3; x = 4; x = 5; x = 6; } }
    service r on h { var most: 0..7 = max(x, 6); await (go); assert(x == most); } )";
  const Reductions proof = careful(for_proof({}));
  EXPECT_EQ(states_with_bystanders(text, 6, proof), states_with_bystanders(text, 1, proof));
  const Reductions without = proof.without(Reduction::kSubsumedSteps);
  EXPECT_GT(states_with_bystanders(text, 6, without), states_with_bystanders(text, 1, without));
}

}  // namespace
}  // namespace ringcheck
