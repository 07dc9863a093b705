// A proof by cells that outgrows its memory, and then its disk.
#include "cells/owner/pile.h"
#include "cells/proofs.h"

namespace ringcheck {
namespace {

TEST(CellMemory, StatesGoToDiskAndTablesStay) {
  const LanesOptions lanes{.lanes = 5, .length = 9, .back_edges = true, .padding_words = 120};
  MemberConfig config = cells_config(lanes);
  config.memory_bytes = 3'000'000;
  config.tuning.cell_states = 1 << 18;
  config.tuning.slice_states = 64;
  TestGroup group(lanes_model(lanes), config);
  group.scratch = std::make_unique<MemoryScratch>();
  begin_with(group, 2);
  expect_same_proof(group.finish(), on_one_thread(lanes));
  EXPECT_EQ(group.leader().status().by, SearchBy::kCells);
  EXPECT_GT(group.scratch->written_bytes, 0);
}

TEST(CellMemory, TheBandsThatAreBehindAreFreed) {
  const LanesOptions lanes{.lanes = 4, .length = 16, .progress_lanes = 1, .back_edges = true};
  const auto peak_bytes = [&](uint64_t memory_bytes, uint64_t final_progress) {
    MemberConfig config = cells_config(lanes);
    config.memory_bytes = memory_bytes;
    config.final_progress = final_progress;
    config.tuning.slice_states = 64;
    TestGroup group(lanes_model(lanes), config);
    begin_with(group, 3);
    uint64_t peak = 0;
    group.run_until([&] { return peak = std::max(peak, group.leader().status().group_memory_bytes), false; });
    expect_same_proof(group.finish(), on_one_thread(lanes));
    EXPECT_EQ(group.leader().status().by, SearchBy::kCells);
    return peak;
  };
  const uint64_t in_one_band = peak_bytes(256 << 20, 0);
  EXPECT_LT(peak_bytes(in_one_band / 5, 15), in_one_band / 2);
}

TEST(CellMemory, AProofThatOutgrowsItsCellsAsksForMembersAndAtLastGoesOnByLevels) {
  for (const bool gets_more : {false, true}) {
    MemberConfig config = cells_config();
    config.memory_bytes = 120'000;
    config.final_progress = 0;
    TestGroup group(lanes_model(long_lanes()), config);
    begin_with(group, 2);
    ASSERT_TRUE(group.run_until([&] { return group.leader().status().phase == MemberPhase::kNeedsRoom; }));
    EXPECT_GT(group.leader().status().needed_members, 2);
    group.assignment.last_try = !gets_more;
    begin_with(group, gets_more ? 10 : 0);
    expect_same_proof(group.finish(), on_one_thread(long_lanes()));
    EXPECT_EQ(group.leader().status().by, gets_more ? SearchBy::kCells : SearchBy::kLevels);
  }
}

// All are equally fast, so by work alone each would get a quarter of the states.
TEST(CellMemory, ASmallMemberGivesItsCellsToLargerOnes) {
  const LanesOptions lanes{.lanes = 5, .length = 10, .back_edges = true};
  MemberConfig config = cells_config(lanes);
  config.tuning.cell_states = 2'000;
  config.tuning.slice_states = 64;
  config.disk_bytes = 0;
  TestGroup group(lanes_model(lanes), config);
  group.add_members(3);
  group.config.memory_bytes = 400'000;
  begin_with(group, 1);
  expect_same_proof(group.finish(), on_one_thread(lanes));
  EXPECT_EQ(group.leader().status().last_trouble, "");
  EXPECT_EQ(group.member(group.assignment.members.back()).status().last_trouble, "");
}

// The first member began alone, so it has all cells of the bands that are not yet due. All 7,776 states of a
// value enter at a lap's end.
TEST(CellMemory, ALapEndsThoughNoMemberHasRoomForAWholeBase) {
  const LanesOptions lanes{
      .lanes = 6, .length = 6, .progress_lanes = 1, .padding_words = 40, .first_length = 20};
  MemberConfig config = cells_config(lanes);
  config.final_progress = lanes.first_length - 1;
  config.memory_bytes = 350'000;
  config.disk_bytes = 100'000;
  config.tuning.cell_states = 1'000;
  config.tuning.slice_states = 64;
  config.tuning.window_bytes = 16 << 10;
  TestGroup group(lanes_model(lanes), config);
  group.scratch = std::make_unique<MemoryScratch>(config.disk_bytes);
  begin_with(group, 1);
  group.run_until([&] { return group.leader().status().states > 1'500; });
  begin_with(group, 11);
  expect_same_proof(group.finish(), on_one_thread(lanes));
  EXPECT_EQ(group.leader().status().by, SearchBy::kCells);
  for (const MemberId member : group.assignment.members)
    EXPECT_EQ(group.member(member).status().last_trouble, "");
}

TEST(CellMemory, APileIsCompressedOnDiskAndLeavesItsRoomToOtherFiles) {
  constexpr size_t kRuns = 20;
  const std::string run(shard::kSegmentBytes, 'x');
  MemoryScratch scratch((kRuns + 2) * shard::kLeastPageBytes);
  cells::Store first({.scratch = &scratch}, 1);
  cells::Store second({.scratch = &scratch}, 1);
  const auto spills = [&](cells::Pile& pile, size_t runs) {
    for (size_t added = 0; added < runs; ++added) pile.add(run, 1);
    pile.spill(UINT64_MAX, false);
    return pile.memory_bytes() < shard::kSegmentBytes;
  };
  cells::Pile lasting(first);
  ASSERT_TRUE(spills(lasting, 1));
  for (cells::Store* store : {&first, &second, &first}) {
    std::optional<cells::Pile> pile(*store);
    ASSERT_TRUE(spills(*pile, kRuns));
    std::string read;
    for (cells::Pile::Place at; pile->read_run(at, read);) EXPECT_EQ(read, run);
    pile.reset();
    store->file.trim();
    EXPECT_EQ(scratch.quota.used_bytes(), shard::kLeastPageBytes);
  }
}

// 117,649 states in one band, so that none is ever freed.
class CellOverflow : public testing::Test {
 protected:
  static constexpr uint64_t kStates = 117'649;
  static constexpr uint64_t kMembers = 3;
  const LanesOptions lanes{.lanes = 6, .length = 7, .back_edges = true, .padding_words = 6};

  void begin(uint64_t memory_bytes_a_state, uint64_t disk_bytes_a_state) {
    group.config.memory_bytes = memory_bytes_a_state * kStates / kMembers;
    group.config.disk_bytes = disk_bytes_a_state * kStates / kMembers;
    group.config.tuning.cell_states = 1 << 18;
    group.config.tuning.slice_states = 64;
    group.config.tuning.window_bytes = 16 << 10;
    group.scratch = std::make_unique<MemoryScratch>(disk_bytes_a_state * kStates);
    begin_with(group, kMembers);
  }

  SearchOutcome finish() {
    static const SearchOutcome by_levels = on_one_thread(lanes);
    const SearchOutcome outcome = group.finish();
    expect_same_proof(outcome, by_levels);
    EXPECT_EQ(group.leader().status().failed_checks, 0);
    EXPECT_EQ(group.leader().status().by, SearchBy::kCells);
    return outcome;
  }

  TestGroup group{lanes_model(lanes), cells_config(lanes)};
};

TEST_F(CellOverflow, TablesGoToDiskToo) {
  begin(18, 400);
  EXPECT_EQ(finish().recoveries, 0);
}

TEST_F(CellOverflow, WithNoDiskOnlyTablesStay) {
  begin(40, 0);
  EXPECT_EQ(finish().recoveries, 0);
}

TEST_F(CellOverflow, LogsMakeWayForTablesOnAFullDisk) {
  begin(20, 30);
  EXPECT_EQ(finish().recoveries, 0);
  EXPECT_GT(group.scratch->refusals, 0);
}

TEST_F(CellOverflow, ALossCostsOnlyThatMembersShare) {
  begin(18, 400);
  for (const uint64_t states : {kStates / 2, kStates * 3 / 4}) {
    group.run_until([&] { return group.leader().status().states > states; });
    group.kill(any_follower(group));
    begin_with(group, 1);
    uint64_t least = UINT64_MAX;
    const uint64_t end_us = group.now_us + 50'000;
    group.run_until(
        [&] { return least = std::min(least, group.leader().status().states), group.now_us > end_us; });
    EXPECT_GT(least, states / 3);
  }
  finish();
}

// This one must still pass when a rule of overflow is removed: see tests/mutants.
TEST_F(CellOverflow, NoSafeIsWrong) {
  begin(20, 30);
  expect_no_wrong_safe(group.finish(), on_one_thread(lanes));
}

TEST_F(CellOverflow, ADamagedPageChangesNoAnswer) {
  begin(18, 400);
  group.scratch->damaged_read = 200;
  finish();
  EXPECT_GT(group.scratch->reads, group.scratch->damaged_read);
}

}  // namespace
}  // namespace ringcheck
