// The shard on compiled variants.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cstdlib>

#include "compiler/compile.h"
#include "language/frontend.h"
#include "random/generator.h"
#include "shard/group.h"

namespace ringcheck::shard {
namespace {

TEST(CompiledShard, SharingAndRetiringLoseNoStateOfARing) {
  const Program program = build_program(load_variant(RINGCHECK_SOURCE_DIR "/examples/standby-replay.ring",
                                                     {{"MESSAGES", "6"}, {"SLOTS", "3"}, {"FAULTS", "2"}}));
  const auto model = compile(program, {kSmallSteps});
  EXPECT_EQ(Group(model, {32}, 4).finish(true), Group(model, {}, 1).finish());
}

// An expander remembers shapes, tapes and walks, so one that has seen other states must not reach other
// points.
void expect_same_coverage(const Group& lone, const Group& shared) {
  std::vector<uint8_t> all(lone.members[0]->expander().coverage().size());
  for (const auto& member : shared.members) {
    std::ranges::transform(member->expander().coverage(), all, all.begin(), std::bit_or{});
  }
  EXPECT_THAT(lone.members[0]->expander().coverage(), testing::ElementsAreArray(all));
}

// RINGCHECK_SEEDS sets how many.
TEST(CompiledShard, SharingAndRetiringChangeNoLevelOfRandomVariants) {
  const char* seeds = std::getenv("RINGCHECK_SEEDS");
  for (int seed = 0; seed < (seeds != nullptr ? std::stoi(seeds) : 12); ++seed) {
    const Program program = build_program(Variant{{{"draft.ring", random_draft(seed)}}, {}});
    const auto model = compile(program);
    if (model->initial_violation()) continue;
    Group lone(model, {}, 1);
    Group shared(model, {8}, 2 + seed % 7);
    for (uint64_t states = 0; states < 20'000;) {
      const LevelSummary expected = lone.close_level();
      const LevelSummary level = shared.close_level();
      SCOPED_TRACE(seed);
      ASSERT_EQ(level.least_finding, expected.least_finding);
      ASSERT_EQ(level.transitions, expected.transitions);
      expect_same_coverage(lone, shared);
      if (level.least_finding) break;
      ASSERT_EQ(level.found, expected.found);
      if (level.found.count == 0) break;
      shared.retire(level.min_progress);
      states += level.found.count;
    }
  }
}

}  // namespace
}  // namespace ringcheck::shard
