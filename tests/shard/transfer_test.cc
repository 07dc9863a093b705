#include <gtest/gtest.h>

#include <random>

#include "shard/group.h"
#include "support/lanes_model.h"

namespace ringcheck::shard {
namespace {

constexpr uint32_t kLogPartitions = 6;

// A search in progress, which saves each partition's new states at every level.
class Transfer : public testing::Test {
 protected:
  struct Logged {
    Tally found;  // What the tables gained,
    Tally filed;  // and the partition's part of the frontier.
    std::string states;
    std::string fingerprints;
  };

  static std::string only_piece(const std::vector<std::string>& pieces) {
    EXPECT_EQ(pieces.size(), 1);
    return pieces.front();
  }

  void run_levels(int count) {
    for (; count > 0; --count) {
      const LevelSummary level = group_.close_level();
      log_.emplace_back(kLogPartitions);
      for (uint32_t partition = 0; partition < kLogPartitions; ++partition) {
        Shard& owner = group_.owner_of(partition);
        Logged& logged = log_.back()[partition];
        logged.found = owner.tally(partition);
        for (size_t before = 0; before + 1 < log_.size(); ++before)
          logged.found -= log_[before][partition].found;
        logged.filed = owner.frontier_tally(partition);
        EXPECT_EQ(owner.unsaved_states(partition), logged.found.count);
        logged.states = only_piece(frontier_of(owner, partition));
        logged.fingerprints = only_piece(visited_of(owner, partition, true));
        owner.mark_saved(partition);
      }
      min_progress_ = level.min_progress;
    }
  }

  void import_frontier(uint32_t partition) {
    const Logged& last = log_.back()[partition];
    EXPECT_EQ(group_.owner_of(partition).import_frontier(partition, last.states), last.filed);
  }

  void expect_right_ending() {
    Group lone(model_, {}, 1);
    const std::vector<Tally> levels = lone.finish();
    EXPECT_EQ(group_.finish(true), std::vector(levels.begin() + log_.size(), levels.end()));
    EXPECT_EQ(group_.audit(), lone.audit());
  }

  std::shared_ptr<const Model> model_ =
      lanes_model({.lanes = 4, .length = 9, .progress_lanes = 3, .back_edges = true, .padding_words = 9});
  PartitionLayout layout_ = {kLogPartitions};
  Group group_{model_, layout_, 2, {.batch_bytes = 100}};
  std::vector<std::vector<Logged>> log_;
  uint64_t min_progress_ = 0;
};

TEST_F(Transfer, MovesAPartitionWhole) {
  run_levels(18);
  group_.retire(min_progress_);
  const std::string visited = only_piece(visited_of(group_.owner_of(2), 2));
  const Tally retired = group_.owner_of(2).retired_tally(2);
  const Tally live = group_.owner_of(2).tally(2) - retired;
  EXPECT_GT(retired.count, 0);
  group_.owners[2] = 1;
  group_.set_routes();
  EXPECT_EQ(group_.owner_of(2).import_visited(2, visited), live);
  group_.owner_of(2).import_retired(2, retired);
  import_frontier(2);
  expect_right_ending();
}

TEST_F(Transfer, RebuildsFromWhatIsLeftOfItsRuns) {
  run_levels(18);
  group_.retire(min_progress_);
  Shard& owner = group_.owner_of(3);
  const uint64_t live = live_states(owner, 3);
  const Tally retired = owner.retired_tally(3);
  owner.clear(3);
  owner.import_retired(3, retired);
  int dropped = 0;
  for (const auto& level : log_) {
    if (Shard::greatest_progress(level[3].fingerprints) < min_progress_) {
      ++dropped;
    } else {
      EXPECT_TRUE(owner.import_visited(3, level[3].fingerprints));
    }
  }
  EXPECT_GT(dropped, 5);
  EXPECT_EQ(live_states(owner, 3), live);
  import_frontier(3);
  expect_right_ending();
}

TEST(Saving, MarksOutlastGrowthSplitsAndALevelThatIsTakenBack) {
  Group group(lanes_model({.lanes = 4, .length = 12, .progress_lanes = 0}), {}, 1, {.table_bytes = 8 << 10});
  Shard& shard = *group.members[0];
  for (int level = 0; level < 14; ++level) group.close_level();
  shard.mark_saved(0);
  Tally since;
  for (int level = 0; level < 12; ++level) {
    group.expand();
    shard.abandon_level();
    since += group.close_level().found;
  }
  EXPECT_EQ(shard.unsaved_states(0), since.count);
  const std::vector<std::string> pieces = visited_of(shard, 0, true);
  shard.clear(0);
  for (const std::string& piece : pieces) ASSERT_TRUE(shard.import_visited(0, piece));
  EXPECT_EQ(shard.tally(0), since);
}

TEST(Saving, GivesTheStatesOfItsBeginningHoweverTheSearchGoesOn) {
  const auto model = lanes_model({.lanes = 4, .length = 12, .progress_lanes = 0});
  Group group(model, {}, 1, {.table_bytes = 8 << 10});
  Shard& shard = *group.members[0];
  const auto search = [&](int levels) {
    Tally found;
    for (; levels > 0; --levels) {
      found += group.close_level().found;
      group.expand();
      shard.abandon_level();
    }
    return found;
  };
  const auto encoded = [&](bool only_unsaved) {
    Shard other(model, {});
    other.set_routes(std::array{kRouteHere});
    for (const std::string& piece : visited_of(shard, 0, only_unsaved)) other.import_visited(0, piece);
    return other.tally(0);
  };
  const Tally first = search(10);
  shard.begin_saving(0);
  const Tally second = search(8);
  EXPECT_EQ(encoded(false), first);
  shard.mark_saved(0);
  shard.begin_saving(0);
  const Tally third = search(8);
  EXPECT_EQ(encoded(true), second);
  shard.cancel_saving(0);
  EXPECT_EQ(encoded(true), second + third);
  EXPECT_EQ(shard.unsaved_states(0), second.count + third.count);
}

TEST_F(Transfer, ALevelCanBeExpandedAgainSingly) {
  run_levels(5);
  Shard& shard = *group_.members[0];
  group_.expand();
  const uint64_t transitions = shard.summary().transitions;
  for (const auto& member : group_.members) member->expand_again_singly();
  group_.expand();
  EXPECT_EQ(shard.summary().transitions, transitions);
  EXPECT_GE(shard.summary().transitions, shard.summary().expanded.count * 4);
  expect_right_ending();
}

TEST_F(Transfer, RefusesRepeatsAndWhatDoesNotFit) {
  run_levels(15);
  Shard& owner = group_.owner_of(0);
  EXPECT_FALSE(owner.import_visited(0, log_.back()[0].fingerprints));

  EXPECT_FALSE(owner.out_of_memory());
  owner.clear(0);
  owner.set_memory_budget(owner.memory_bytes() + 300);
  EXPECT_FALSE(owner.import_visited(0, log_.back()[0].fingerprints));
  EXPECT_TRUE(owner.out_of_memory());
  owner.clear(0);
  EXPECT_FALSE(owner.import_frontier(0, log_.back()[0].states));
  EXPECT_TRUE(owner.out_of_memory());
}

TEST_F(Transfer, ShortOrDamagedBytesDoNotPassForTheLog) {
  run_levels(12);
  Shard& owner = group_.owner_of(0);
  const Logged& logged = log_.back()[0];
  for (size_t size = 0; size < logged.fingerprints.size(); ++size) {
    owner.clear(0);
    EXPECT_NE(owner.import_visited(0, logged.fingerprints.substr(0, size)), logged.found);
  }
  std::mt19937 random(1);
  for (size_t at = 0; at < logged.states.size(); ++at) {
    EXPECT_NE(owner.import_frontier(0, logged.states.substr(0, at)), logged.filed);
    std::string damaged = logged.states;
    damaged[at] = static_cast<char>(damaged[at] ^ (1 << random() % 8));
    EXPECT_NE(owner.import_frontier(0, damaged), logged.filed);
  }
}

// A fingerprint filed under the wrong progress would never be found again.
TEST_F(Transfer, DamagedFingerprintsOrProgressDoNotPassForTheLog) {
  run_levels(12);
  Shard& owner = group_.owner_of(0);
  const Logged& logged = log_.back()[0];
  for (size_t bit = 0; bit < logged.fingerprints.size() * 8; ++bit) {
    std::string damaged = logged.fingerprints;
    damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ (1 << bit % 8));
    owner.clear(0);
    EXPECT_NE(owner.import_visited(0, damaged), logged.found) << bit;
  }
}

}  // namespace
}  // namespace ringcheck::shard
