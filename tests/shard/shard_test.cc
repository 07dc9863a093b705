#include "shard/shard.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

#include "shard/group.h"
#include "shard/store/level_states.h"
#include "support/lanes_model.h"

namespace ringcheck::shard {
namespace {

const LanesOptions kLanes = {
    .lanes = 5, .length = 7, .progress_lanes = 2, .back_edges = true, .padding_words = 8};

std::vector<uint64_t> widths_of(const std::vector<Tally>& levels) {
  std::vector<uint64_t> widths;
  widths.reserve(levels.size());
  for (const Tally& level : levels) widths.push_back(level.count);
  return widths;
}

Tally sum_of(const std::vector<Tally>& levels) {
  return std::accumulate(levels.begin(), levels.end(), Tally{});
}

std::vector<Tally> lone_search(const LanesOptions& options) {
  return Group(lanes_model(options), {}, 1).finish();
}

TEST(Shard, FindsEveryStateAtItsDepth) {
  for (const uint32_t padding : {0, 1, 6, 7, 30, 510}) {
    const LanesOptions options = {.lanes = 5, .length = 4, .back_edges = true, .padding_words = padding};
    Group group(lanes_model(options), {7}, 3);
    const std::vector<Tally> levels = group.finish();
    EXPECT_EQ(widths_of(levels), lanes_level_widths(options)) << padding;
    EXPECT_EQ(group.audit(), sum_of(levels));
  }
}

TEST(Shard, DigestsDoNotDependOnLayoutGroupOrRetiring) {
  const auto model = lanes_model(kLanes);
  const std::vector<Tally> expected = lone_search(kLanes);
  for (const PartitionLayout& layout : {PartitionLayout{64}, PartitionLayout{1000}}) {
    for (const uint32_t size : {1, 3, 16}) {
      Group group(model, layout, size, {.batch_bytes = 300});
      EXPECT_EQ(group.finish(true), expected);
      EXPECT_EQ(group.audit(), sum_of(expected));
    }
  }
}

TEST(Shard, RoutesInTwoHops) {
  Group direct(lanes_model(kLanes), {64}, 12);
  Group grid(lanes_model(kLanes), {64}, 12, {}, 4);
  EXPECT_EQ(grid.finish(), direct.finish());
  EXPECT_GT(grid.records_sent, direct.records_sent * 5 / 4);
}

TEST(Shard, SummarisesALevel) {
  Group group(lanes_model({.lanes = 3, .length = 3, .progress_lanes = 2}), {4}, 1);
  for (int level = 0; level < 3; ++level) group.close_level();
  const LevelSummary summary = group.close_level();
  EXPECT_EQ(summary.expanded.count, 6);
  EXPECT_EQ(summary.transitions, 15);
  EXPECT_EQ(summary.found.count, 7);
  EXPECT_EQ(summary.min_progress, 1);
  EXPECT_EQ(summary.probes, 15);
  Tally filed;
  for (uint32_t partition = 0; partition < 4; ++partition)
    filed += group.members[0]->frontier_tally(partition);
  EXPECT_EQ(filed, summary.found);
}

TEST(Shard, ReportsFindingsInTheLevelThatExpandsThem) {
  const LanesOptions options = {.violation_at = {{1, 0, 2}}, .violation_kind = ViolationKind::kDuplicate};
  Group group(lanes_model(options), {8}, 2);
  for (int depth = -1; depth < 5; ++depth) {
    const LevelSummary summary = group.close_level();
    const StateFinding planted = {lanes_state(options, {1, 0, 2}), ViolationKind::kDuplicate,
                                  kLanesFailingStep};
    EXPECT_EQ(summary.least_finding, depth == 3 ? std::optional(planted) : std::nullopt);
  }
}

TEST(Shard, OrdersFindings) {
  const std::vector<StateFinding> ascending = {{{1, 9}, ViolationKind::kStuck, 0},
                                               {{2, 0}, ViolationKind::kRange, 0},
                                               {{0, 0}, ViolationKind::kSkipped, 7},
                                               {{0, 0}, ViolationKind::kCorrupt, 3},
                                               {{0, 0}, ViolationKind::kCorrupt, 4}};
  for (size_t left = 0; left < ascending.size(); ++left) {
    for (size_t right = 0; right < ascending.size(); ++right) {
      EXPECT_EQ(ascending[left] <=> ascending[right], left <=> right);
    }
  }
}

TEST(Shard, AbandonedLevelsLeaveNoTrace) {
  Group group(lanes_model(kLanes), {5}, 2, {.batch_bytes = 100});
  std::vector<Tally> levels = {group.close_level().found};
  while (levels.back().count > 0) {
    group.expand();
    for (const auto& member : group.members) member->abandon_level();
    group.members[0]->expand(50);
    group.members[0]->abandon_level();
    EXPECT_FALSE(group.members[0]->next_batch());
    ASSERT_EQ(group.audit(), sum_of(levels));
    levels.push_back(group.close_level().found);
  }
  levels.pop_back();
  EXPECT_EQ(levels, lone_search(kLanes));
}

TEST(Shard, RetiringBoundsMemory) {
  const LanesOptions options = {.lanes = 2, .length = 300, .progress_lanes = 2};
  Group group(lanes_model(options), {}, 1);
  Shard& shard = *group.members[0];
  for (LevelSummary level = group.close_level(); level.found.count > 0; level = group.close_level()) {
    shard.retire(level.min_progress);
    ASSERT_EQ(live_states(shard, 0), level.found.count);
    ASSERT_LT(shard.memory_bytes(), 64 << 10);
  }
  EXPECT_EQ(audit_of(shard, 0), sum_of(lone_search(options)));
}

TEST(Shard, RefusesAtItsBudgetAndGoesOnWithMore) {
  size_t budget = 100;
  Group group(lanes_model(kLanes), {3}, 1);
  Shard& shard = *group.members[0];
  std::vector<Tally> levels = {group.close_level().found};
  budget += shard.memory_bytes();
  int refusals = 0;
  while (levels.back().count > 0) {
    shard.set_memory_budget(budget);
    group.expand();
    ASSERT_LE(shard.memory_bytes(), budget);
    if (shard.out_of_memory()) {
      shard.abandon_level();
      ASSERT_EQ(group.audit(), sum_of(levels));
      budget += budget / 4;
      ++refusals;
    } else {
      levels.push_back(group.close_level().found);
    }
  }
  levels.pop_back();
  EXPECT_EQ(levels, lone_search(kLanes));
  EXPECT_GT(refusals, 10);
  EXPECT_EQ(shard.memory_bytes(), shard.memory_bytes(0) + shard.memory_bytes(1) + shard.memory_bytes(2));
  shard.set_routes(std::vector<Route>(3, kRouteNowhere));
  EXPECT_EQ(shard.memory_bytes(), 0);
}

TEST(Shard, ALevelIsRefusedOnlyOnceItsBudgetIsNearlyFull) {
  const std::array<uint64_t, 2> record = {1, 2};
  for (size_t budget_bytes = 16'000; budget_bytes < 100'000; budget_bytes += 1000) {
    Arena arena(budget_bytes);
    PageFile file(nullptr);
    LevelStates level(arena, file, record.size());
    while (level.add(record.data(), {}, 0)) {
    }
    EXPECT_GT(arena.used_bytes(), budget_bytes * 9 / 10) << budget_bytes;
  }
}

Batch some_batch(Group& group) {
  for (int level = 0; level < 8; ++level) group.close_level();
  group.members[0]->expand(1000);
  group.members[0]->flush(1);
  return group.members[0]->next_batch().value();
}

TEST(Shard, RefusesRecordsThatAreNotItsOwnOrAreRetired) {
  Group group(lanes_model(kLanes), {8}, 2);
  const Batch batch = some_batch(group);
  EXPECT_FALSE(group.members[0]->receive(batch.bytes));
  group.members[1]->retire(100);
  EXPECT_FALSE(group.members[1]->receive(batch.bytes));
}

TEST(Shard, SurvivesDamagedBatches) {
  Group group(lanes_model(kLanes), {8}, 2);
  const Batch batch = some_batch(group);
  Shard& receiver = *group.members[1];
  const Tally before = audit_of(receiver, 1);
  std::mt19937 random(1);
  int refused = 0;
  for (int round = 0; round < 1000; ++round) {
    std::string bytes = batch.bytes.substr(0, 1 + random() % batch.bytes.size());
    bytes[random() % bytes.size()] = static_cast<char>(random());
    refused += receiver.receive(bytes, round % 2 == 0) ? 0 : 1;
    receiver.abandon_level();
  }
  EXPECT_GT(refused, 500);
  EXPECT_EQ(audit_of(receiver, 1), before);
}

// Such a bit flips in an outbox, before any checksum of the link is taken.
TEST(Shard, NoticesEachFlippedBitOfABatch) {
  const LanesOptions options = {.lanes = 3, .length = 4};
  for (const bool claims : {false, true}) {
    for (size_t bit = 0, bits = 1; bit < bits; ++bit) {
      Group group(lanes_model(options), {8}, 2);
      for (int level = 0; level < 4; ++level) group.close_level();
      Shard& maker = *group.members[0];
      Shard& owner = *group.members[1];
      if (claims) maker.send_claims();
      maker.expand(1000);
      maker.flush(1);
      Batch batch = maker.next_batch().value();
      std::string& bytes = claims ? batch.claims : batch.bytes;
      bits = 8 * bytes.size();
      bytes[bit / 8] = static_cast<char>(bytes[bit / 8] ^ 1 << bit % 8);
      if (claims ? !owner.take_claims(0, bytes) || !maker.take_answer(1, owner.next_answer(0).value())
                 : owner.receive(bytes) != batch.records) {
        continue;
      }
      EXPECT_NE(maker.summary().in_transit + owner.summary().in_transit, 0) << claims << bit;
    }
  }
}

TEST(Shard, CollisionProbabilityKeepsThePromise) {
  EXPECT_EQ(collision_probability(0), 0);
  EXPECT_EQ(collision_probability(1), 0);
  EXPECT_NEAR(collision_probability(12'000'000'000), 9.09e-10, 1e-12);
}

}  // namespace
}  // namespace ringcheck::shard
