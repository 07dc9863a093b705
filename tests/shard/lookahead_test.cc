// Expanding the next level ahead must change nothing that a search reports.
#include <gtest/gtest.h>

#include <functional>
#include <random>

#include "shard/group.h"
#include "support/lanes_model.h"

namespace ringcheck::shard {
namespace {

const LanesOptions kAheadLanes = {
    .lanes = 5, .length = 7, .progress_lanes = 2, .back_edges = true, .padding_words = 8};

// Works ahead by random amounts, both before and after the other members' batches arrive.
LevelSummary close_with_lookahead(Group& group, std::mt19937& random) {
  for (const auto& member : group.members) {
    while (member->unexpanded() > 0) member->expand(1 + random() % 300);
    member->expand_ahead(random() % 100);
  }
  group.expand();
  for (const auto& member : group.members) {
    while (random() % 4 != 0) member->expand_ahead(random() % 400);
  }
  return group.close_level();
}

// `meddle` is called between levels.
void expect_plain_levels(const LanesOptions& options, const std::function<void(Group&)>& meddle) {
  std::mt19937 random(options.lanes);
  Group plain(lanes_model(options), {}, 1);
  Group group(lanes_model(options), {{}, 12}, 3);
  for (LevelSummary expected = plain.close_level(); expected.found.count > 0;
       expected = plain.close_level()) {
    const LevelSummary level = close_with_lookahead(group, random);
    ASSERT_EQ(level.found, expected.found);
    EXPECT_EQ(level.expanded, expected.expanded);
    EXPECT_EQ(level.least_finding, expected.least_finding);
    EXPECT_EQ(level.stuck_undecided, expected.stuck_undecided);
    uint64_t probes = 0;
    for (const PartitionSummary& part : level.partitions) probes += part.probes;
    EXPECT_EQ(probes, level.expanded > 0 ? level.transitions : 1);
    group.retire(level.min_progress);
    meddle(group);
  }
  EXPECT_EQ(group.audit(), plain.audit());
}

TEST(Lookahead, FindingsAndDoubtsStayInTheirOwnLevel) {
  for (uint32_t counter = 0; counter < 7; ++counter) {
    LanesOptions options = kAheadLanes;
    options.violation_at = {counter, 0, 1, 0, 0};
    options.undecided_at = {0, 2, 0, counter, 0};
    expect_plain_levels(options, [](Group&) {});
  }
}

TEST(Lookahead, GivesWayToAnyChangeOfTheFrontier) {
  expect_plain_levels(kAheadLanes, [](Group& group) { group.set_routes(); });
  expect_plain_levels(kAheadLanes, [](Group& group) { group.members[1]->clear_skip_masks(); });
  expect_plain_levels(kAheadLanes, [](Group& group) {
    std::string frontier;
    group.owner_of(4).encode_frontier(4, frontier);
    ASSERT_TRUE(group.owner_of(4).import_frontier(4, frontier));
  });
}

TEST(Lookahead, GoesWithAnAbandonedLevel) {
  expect_plain_levels(kAheadLanes, [](Group& group) {
    group.members[0]->expand(1);
    group.members[0]->abandon_level();
    group.expand();
    for (const auto& member : group.members) {
      member->expand_ahead(100);
      member->abandon_level();
    }
  });
}

TEST(Lookahead, WaitsForTheFrontierAndIsBounded) {
  const auto slices_ahead = [](size_t budget_bytes) {
    Group group(lanes_model({.lanes = 6, .length = 9, .pruning = false}), {}, 1);
    for (int level = 0; level < 20; ++level) group.close_level();
    Shard& shard = *group.members[0];
    EXPECT_FALSE(shard.expand_ahead(100));
    group.expand();
    shard.set_memory_budget(budget_bytes);
    int slices = 0;
    while (shard.expand_ahead(100)) ++slices;
    return slices;
  };
  EXPECT_GT(slices_ahead(1 << 30), 200);
  EXPECT_LT(slices_ahead(1 << 20), 10);
}

}  // namespace
}  // namespace ringcheck::shard
