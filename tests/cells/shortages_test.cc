// Running out of room costs a proof as little of its work as it can.
#include <numeric>

#include "cells/owner/holdings.h"
#include "cells/owner/store.h"
#include "cells/storms.h"
#include "cells/tree/survey.h"

namespace ringcheck {
namespace {

class CellShortage : public testing::Test {
 protected:
  // 216 states for each of 120 values, in laps of 15 or 30.
  const LanesOptions lanes{
      .lanes = 4, .length = 6, .progress_lanes = 1, .back_edges = true, .first_length = 120};

  void begin(size_t members) {
    group.config.final_progress = lanes.first_length - 1;
    group.config.tuning.message_us = 40;
    group.config.tuning.range_us = 1;
    group.assignment.last_try = true;
    begin_with(group, members);
  }

  // It fails as it next sends states. Gives the fewest that the proof has from then on.
  uint64_t run_out(MemberId member) {
    bool has_failed = false;
    group.tamper = [&](MemberId from, MemberId /*to*/, Message& message) {
      const search::FrameHeader header = search::header_of(*message);
      const bool has_states = header.lane == search::Lane::kLevels &&
                              header.kind == search::FrameKind::kData && header.sequence > 2;
      if (from == member && has_states && !std::exchange(has_failed, true)) throw std::bad_alloc();
    };
    group.run_until([&] { return has_failed; });
    EXPECT_TRUE(has_failed);
    group.tamper = nullptr;
    uint64_t least = UINT64_MAX;
    const uint64_t end_us = group.now_us + 30'000;
    group.run_until(
        [&] { return least = std::min(least, group.leader().status().states), group.now_us > end_us; });
    return least;
  }

  void expect_proof_by_cells() {
    expect_same_proof(group.finish(), on_one_thread(lanes));
    EXPECT_EQ(group.leader().status().by, SearchBy::kCells);
    EXPECT_EQ(group.leader().status().failed_checks, 0);
  }

  TestGroup group{lanes_model(lanes), cells_config(lanes)};
};

TEST_F(CellShortage, OthersWithRoomSearchOnlyThatMembersShareAgain) {
  group.config.final_progress = 0;  // So it has one lap, and no base to go back to.
  begin_with(group, 8);
  run_to_states(group, 15'000);
  const MemberId member = any_follower(group);
  EXPECT_GT(run_out(member), 7'500);
  group.run_for(2 * group.config.tuning.suspect_after_us);
  EXPECT_TRUE(group.member(member).status().suspects.empty());
  expect_proof_by_cells();
}

TEST_F(CellShortage, EachLapGetsItsOwnTries) {
  begin(3);
  for (const uint64_t states : {7'000, 12'000, 17'000, 22'000}) {
    run_to_states(group, states);
    EXPECT_GT(run_out(group.assignment.leader), states / 3);
  }
  expect_proof_by_cells();
}

TEST_F(CellShortage, ALapIsTriedWithoutSpareCopiesBeforeItsBaseIsGivenUp) {
  begin(3);
  run_to_states(group, 15'000);
  run_out(group.assignment.leader);
  EXPECT_GT(run_out(group.assignment.leader), 5'000);
  expect_proof_by_cells();
}

// All its 15 values would fit into one lap.
TEST(CellFullDisk, ALapEndsSoThatItsWorkOutlastsTheEpoch) {
  const LanesOptions lanes{
      .lanes = 6, .length = 6, .progress_lanes = 1, .padding_words = 20, .first_length = 15};
  MemberConfig config = cells_config(lanes);
  config.final_progress = lanes.first_length - 1;
  config.memory_bytes = 900'000;
  config.disk_bytes = 60'000;
  config.tuning.cell_states = 1 << 18;
  config.tuning.slice_states = 256;
  TestGroup group(lanes_model(lanes), config);
  group.scratch = std::make_unique<MemoryScratch>(config.disk_bytes);
  begin_with(group, 1);
  uint64_t most = 0;
  group.run_until([&] {
    const uint64_t states = group.leader().status().states;
    const bool is_due = states > 70'000 && group.leader().status().last_trouble.empty();
    group.scratch->damaged_read = is_due ? group.scratch->reads + 1 : 0;
    most = std::max(most, states);
    EXPECT_GE(states, most / 2);
    return HasFailure();
  });
  EXPECT_GT(group.scratch->refusals, 0);
  EXPECT_NE(group.leader().status().last_trouble, "");
  expect_same_proof(group.finish(), on_one_thread(lanes));
}

TEST(CellFullDisk, WaitingStatesAreCompressedAndFreedAsTheyAreRead) {
  constexpr uint64_t kStates = 100'000;
  MemoryScratch scratch;
  cells::Store store({.scratch = &scratch}, 4);
  shard::LevelStates states(store.arena, store.file, store.words);
  const auto state_of = [](uint64_t index) {
    return std::array<uint64_t, 4>{index % 3, index % 5, index % 7, 1};
  };
  for (uint64_t index = 0; index < kStates; ++index) ASSERT_TRUE(states.add(state_of(index).data(), {}, 0));
  states.spill(UINT64_MAX, 0);
  const uint64_t disk_bytes = store.file.used_bytes();
  EXPECT_LT(disk_bytes, states.bytes() / 4);

  shard::LevelReader reader;
  reader.open(states);
  for (uint64_t index = 0; index < kStates; ++index) {
    std::array<uint64_t, 4> state{};
    reader.read(state);
    states.release_read(reader);
    ASSERT_EQ(state, state_of(index));
    ASSERT_LE(store.file.used_bytes(), index < kStates * 3 / 4 ? disk_bytes : disk_bytes / 2);
  }
}

// Each round has one state with kWays successors, which all lead to that of the next.
class Fans final : public Model {
 public:
  static constexpr uint64_t kWays = 20'000;

  size_t state_words() const override { return 1; }
  std::span<const uint64_t> initial_state() const override { return {&kFirst, 1}; }
  std::optional<ViolationKind> initial_violation() const override { return std::nullopt; }
  std::span<const BitField> progress_fields() const override { return {}; }
  void optimise() const override {}
  std::unique_ptr<Expander> expander() const override { return std::make_unique<Fanning>(); }

 private:
  static constexpr uint64_t kFirst = 0;

  class Fanning final : public Expander {
   public:
    Expansion expand(std::span<const uint64_t> records) override {
      const uint64_t round = records[0] >> 32;
      successors_.assign(records[0] == round << 32 ? kWays : 1, (round + 1) << 32);
      if (successors_.size() > 1) std::iota(successors_.begin(), successors_.end(), records[0] + 1);
      return {.records = successors_, .sum = sum_of(successors_)};
    }
    Expansion take_steps(std::span<const uint64_t> records) override { return expand(records); }
    Expansion resume() override { return {}; }
    std::optional<Suspect> suspect() const override { return std::nullopt; }
    void begin_levels(bool /*undecided*/) override {}
    std::span<const uint8_t> coverage() const override { return {}; }

   private:
    std::vector<uint64_t> successors_;
  };
};

TEST(CellSurvey, ItLooksAtOnlySoManySuccessors) {
  const search::MemberSetup setup{std::make_shared<Fans>()};
  search::Steps steps(setup);
  cells::Survey survey(*setup.model, steps, {}, 0, false, 1'000, 1 << 20, {});
  // A round of the narrow beam expands 13 states.
  while (survey.step()) ASSERT_LT(steps.expanded / 13 * Fans::kWays, 2'000'000);
}

struct DeafNetwork final : MemberNetwork {
  void send(MemberId /*to*/, Message /*message*/) override {}
};

// The states wait on disk, and their copy is far larger than the memory that is left.
TEST(CellFullDisk, AGiftGoesWithoutASpareCopyThatHasNoRoom) {
  constexpr uint64_t kStates = 400'000;
  MemoryScratch scratch;
  MemoryDisk disk;
  DeafNetwork network;
  search::MemberSetup setup{std::make_shared<Fans>(), calm_config()};
  setup.config.self = 1;
  setup.environment.disk = &disk;
  search::Steps steps(setup);
  search::Links links({1, 0}, {7, 1}, network, {});
  cells::Books books;
  cells::Store store({.scratch = &scratch}, 1);
  cells::Post post(setup, links, books, store);
  cells::Holdings holdings(setup, steps, books, store, post);
  holdings.begin({});
  const cells::Move all{{}, 1, 1};
  holdings.apply({&all, 1});
  std::vector<uint64_t> states(kStates);
  for (uint64_t index = 0; index < kStates; ++index) states[index] = index * 0x9e3779b97f4a7c15;
  holdings.file(states);
  cells::Cell& cell = *holdings.live_cells().at(0);
  cell.found.spill(UINT64_MAX, 0);

  store.is_disk_full = true;
  store.arena.set_budget(4 * kStates);
  cells::Peer& to = post.peer(2);
  holdings.give(cell.number, to);
  EXPECT_EQ(to.account.out.cells.total().count, kStates);
  EXPECT_FALSE(post.keeps());
  EXPECT_EQ(to.kept.size(), 0);
}

}  // namespace
}  // namespace ringcheck
