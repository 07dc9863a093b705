// The search leaves out the two repaired losses. These tests are its licence to.
#include <gtest/gtest.h>

#include <utility>

#include "random/generator.h"
#include "reference/stuck/state_set.h"
#include "reference/variants.h"
#include "support/expectations.h"

namespace ringcheck {
namespace {

// Every state that the steps reach. `visit` may change its copy.
template <typename Visit>
void for_each_state(const Semantics& semantics, const Visit& visit) {
  StateSet seen;
  std::string bytes;
  const TransitionVisitor add = [&](const Transition& transition) {
    if (transition.outcome.ok()) {
      encode(transition.state, bytes);
      seen.insert(bytes);
    }
  };
  semantics.start(nullptr, add);
  State state;
  for (uint32_t index = 0; index < seen.size(); ++index) {
    decode(seen[index], state);
    semantics.expand(state, nullptr, add);
    visit(state);
  }
}

// Those that no run without one reaches with at least as much budget left.
size_t states_that_need_a_repaired_loss(const Program& program) {
  std::map<std::string, uint32_t> most_loss_left;
  std::string bytes;
  const auto loss_left = [&](State& state) {
    const uint32_t loss = std::exchange(state.loss, 0);
    encode(state, bytes);
    return loss;
  };
  for_each_state(*literal_semantics(program), [&](State& state) {
    const uint32_t loss = loss_left(state);
    most_loss_left[bytes] = std::max(most_loss_left[bytes], loss);
  });
  size_t strangers = 0;
  for_each_state(*literal_semantics(program, {.repaired_losses = true}), [&](State& state) {
    const uint32_t loss = loss_left(state);
    const auto found = most_loss_left.find(bytes);
    strangers += found == most_loss_left.end() || found->second < loss ? 1 : 0;
  });
  return strangers;
}

TEST(RepairedLosses, AddNoStateToAnyTestFile) {
  uint64_t with_repairs = 0;
  uint64_t without = 0;
  for (const Expectation& expectation : all_expectations()) {
    const Program program = build_program(load_variant(expectation.file, expectation.defines));
    if (program.loss > 0) {
      EXPECT_EQ(states_that_need_a_repaired_loss(program), 0) << expectation.name();
      with_repairs += check_reference(*literal_semantics(program, {.repaired_losses = true})).states;
      without += check_literally(program).states;
    }
  }
  EXPECT_GT(with_repairs, without);  // So the steps were taken.
}

TEST(RepairedLosses, AddNoStateToRandomVariants) {
  for (uint64_t seed = 0, tried = 0; tried < 40; ++seed) {
    const Program program = program_of(random_draft(seed));
    if (program.loss > 0 &&
        check_literally(program, {.max_states = 3000, .all_kinds = true}).reason.empty()) {
      EXPECT_EQ(states_that_need_a_repaired_loss(program), 0) << program.variant.files[0].text;
      ++tried;
    }
  }
}

}  // namespace
}  // namespace ringcheck
