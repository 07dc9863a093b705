// Proofs of many laps, by ranges and by surveyed bands.
#include "cells/leader/ranges.h"
#include "cells/storms.h"

namespace ringcheck {
namespace {

// 36 states for each of 600 values.
const LanesOptions kLong{
    .lanes = 3, .length = 6, .progress_lanes = 1, .back_edges = true, .first_length = 600};

// With the second, no value is small enough for one member.
MemberConfig laps_config(bool by_ranges, const LanesOptions& lanes = kLong) {
  MemberConfig config = cells_config(lanes);
  config.final_progress = lanes.first_length - 1;
  config.tuning.message_us = 40;
  config.tuning.slice_states = 32;
  config.tuning.range_us = by_ranges ? 2'000 : 1;
  return config;
}

class CellLaps : public testing::TestWithParam<bool> {
 protected:
  static const SearchOutcome& by_levels() {
    static const SearchOutcome outcome = on_one_thread(kLong);
    return outcome;
  }
  void begin(size_t members) {
    for (size_t member = 0; member < members; ++member) {
      group.config.domain = member % 3 == 2 ? "b" : "a";
      group.add_members(1);
    }
    group.assign();
  }
  // The fewest states that the leader tells of from now on.
  uint64_t least_states() {
    uint64_t least = UINT64_MAX;
    group.run_for(20'000);
    group.run_until([&] { return least = std::min(least, group.leader().status().states), false; });
    expect_same_proof(group.finish(), by_levels());
    EXPECT_EQ(group.leader().status().failed_checks, 0);
    return least;
  }

  TestGroup group{lanes_model(kLong), laps_config(GetParam())};
  std::vector<MemberId>& members = group.assignment.members;
};

INSTANTIATE_TEST_SUITE_P(ByRanges, CellLaps, testing::Bool());

TEST_P(CellLaps, EveryGroupGivesTheSame) {
  for (const size_t size : {1, 2, 5, 20}) {
    TestGroup other(lanes_model(kLong), laps_config(GetParam()));
    other.max_delay_us = 2'000;
    begin_with(other, size);
    expect_same_proof(other.finish(), by_levels());
    EXPECT_EQ(other.leader().status().failed_checks, 0);
  }
}

TEST(CellRanges, ALargeGroupSharesOnlyLargerValues) {
  const MemberConfig config{.final_progress = 4'000};
  const auto goes_by_ranges = [&](double value_us, size_t members) {
    const cells::Base base{.hints = {.value_states = 600'000, .value_us = value_us}};
    return cells::plan_lap(base, config, members, false).by_ranges;
  };
  EXPECT_FALSE(goes_by_ranges(3e6, 16));
  EXPECT_TRUE(goes_by_ranges(3e6, 128));
  EXPECT_FALSE(goes_by_ranges(8e6, 1'000));
}

// No entries arrive, and no lap can end.
TEST(CellRanges, SeedsLetAllMembersWorkAtOnce) {
  TestGroup group(lanes_model(kLong), laps_config(true));
  begin_with(group, 8);
  group.tamper = [](MemberId /*from*/, MemberId /*to*/, Message& message) {
    if (search::header_of(*message).lane == search::Lane::kLevels) message = std::make_shared<std::string>();
  };
  group.run_for(150'000);
  EXPECT_GE(group.leader().status().states, 8 * 36);
  group.tamper = nullptr;
  expect_same_proof(group.finish(), on_one_thread(kLong));
}

// Members have run ahead of the line by then, and what they did there is done again.
TEST(CellMemory, ALapEndsEarlyWhenMemoryIsShortAndCountsTheSame) {
  const LanesOptions lanes{.lanes = 4, .length = 12, .progress_lanes = 1, .first_length = 60};
  MemberConfig config = laps_config(false, lanes);
  config.memory_bytes = 400'000;
  config.disk_bytes = 0;
  TestGroup group(lanes_model(lanes), config);
  begin_with(group, 3);
  run_to_states(group, 100);
  group.pause(any_follower(group), 100'000);
  expect_same_proof(group.finish(), on_one_thread(lanes));
  for (const MemberId member : group.assignment.members)
    EXPECT_EQ(group.member(member).status().last_trouble, "");
}

TEST_P(CellLaps, TheCountOfStatesNeverFallsWithoutAFault) {
  begin(3);
  uint64_t most = 0;
  group.run_until([&] {
    EXPECT_GE(group.leader().status().states, most);
    most = group.leader().status().states;
    return HasFailure();
  });
}

TEST(CellLapsOfAYoungProof, OneEndsWhenTheGroupGrowsAndTheLineNeverFalls) {
  MemberConfig config = laps_config(false);
  config.tuning.message_us = 1'000;  // So it is young for long.
  TestGroup group(lanes_model(kLong), config);
  begin_with(group, 1);
  group.run_to_level(40);
  uint32_t line = group.leader().status().level;
  begin_with(group, 7);
  group.run_until([&] {
    EXPECT_GE(group.leader().status().level, line);
    line = group.leader().status().level;
    return HasFailure();
  });
  expect_same_proof(group.finish(), on_one_thread(kLong));
}

TEST_P(CellLaps, MemoryIsFlat) {
  const auto peak_bytes = [&](uint32_t values) {
    LanesOptions lanes = kLong;
    lanes.first_length = values;
    TestGroup other(lanes_model(lanes), laps_config(GetParam(), lanes));
    begin_with(other, 3);
    uint64_t peak = 0;
    other.run_until([&] { return peak = std::max(peak, other.leader().status().group_memory_bytes), false; });
    EXPECT_EQ(other.finish().states, 36 * values);
    return peak;
  };
  EXPECT_LT(peak_bytes(1'200), peak_bytes(400) * 3 / 2);
}

TEST_P(CellLaps, ASmallPieceIsCopiedInOneParcelHoweverManyRunsItHas) {
  group.config.tuning.window_bytes = SearchTuning().window_bytes;
  group.config.tuning.batch_bytes = SearchTuning().batch_bytes;
  group.config.tuning.cell_states = 8;
  std::map<bool, int> parcels;  // By whether they end a piece.
  group.tamper = [&](MemberId /*from*/, MemberId /*to*/, Message& message) {
    const search::FrameHeader header = search::header_of(*message);
    search::Reader reader(std::string_view(*message).substr(sizeof header));
    cells::Wave wave;
    cells::Parcel parcel{};
    cells::PieceHead head;
    if (header.lane != search::Lane::kLevels || header.kind != search::FrameKind::kData) return;
    reader(wave, parcel);
    if (parcel != cells::Parcel::kPiece) return;
    reader(head);
    ++parcels[head.end.has_value()];
  };
  begin(3);
  expect_same_proof(group.finish(), by_levels());
  EXPECT_GT(parcels[true], 0);
  EXPECT_EQ(parcels[false], parcels[true]);
}

TEST_P(CellLaps, ABaseOutlastsADomain) {
  begin(6);
  run_to_states(group, 15'000);
  for (const size_t index : {4, 3, 1, 0}) group.kill(members[index]);
  group.assign();
  EXPECT_GT(least_states(), 5'000);
}

TEST_P(CellLaps, ABaseOutlastsAllWhoMadeIt) {
  begin(3);
  run_to_states(group, 12'000);
  for (const MemberId old : std::vector(members)) {
    group.kill(old);
    begin_with(group, 1);
    group.run_for(20'000);
  }
  EXPECT_GT(least_states(), 5'000);
}

// No worker has all pieces of the base, and each saves checkpoints of the search that has begun again.
TEST_P(CellLaps, ImagesAreKeptForWorkersThatComeBackOneByOne) {
  group.config.tuning.most_lost_us = 20'000;
  group.config.tuning.checkpoint_us = 100;
  begin(8);
  run_to_states(group, 18'000);
  for (const auto& disk : cut_power(group)) {
    if (!members.empty() && group.leader().status().states > 12'000) break;
    members.push_back(group.start(disk));
    group.assign();
    group.run_for(25'000);
  }
  EXPECT_GT(group.leader().status().states, 12'000);
  least_states();
}

TEST_P(CellLaps, ASteadyProofSaysHowManyStatesItExpectsAndThatItIsLong) {
  group.config.tuning.most_lost_us = 2'000;
  begin(3);
  EXPECT_FALSE(group.leader().status().is_long);
  for (const uint64_t states : {4'000, 10'000, 18'000}) {
    run_to_states(group, states);
    const StateRange range = group.leader().status().expected_states.value_or(StateRange());
    EXPECT_LE(range.least, by_levels().states);
    EXPECT_GE(range.most, by_levels().states);
  }
  EXPECT_TRUE(group.leader().status().is_long);
}

// Its first values have a few states each, and the middle ones thousands.
TEST(CellForecast, AYoungProofDoesNotTakeItsCountForItsSize) {
  const LanesOptions lanes{.lanes = 5, .length = 8, .progress_lanes = 5, .back_edges = true};
  constexpr uint64_t kStates = 32'768;
  for (const uint64_t slice_states : {8, 64, 256}) {
    MemberConfig config = cells_config(lanes);
    config.tuning.slice_states = slice_states;
    TestGroup group(lanes_model(lanes), config);
    begin_with(group, 3);
    group.run_until([&] {
      const MemberStatus status = group.leader().status();
      EXPECT_GT(status.expected_states.value_or(StateRange{0, kStates}).most, kStates / 2) << status.states;
      return HasFailure();
    });
  }
}

TEST_P(CellLaps, LeaversStayUntilTheBaseHasMoved) {
  begin(3);
  run_to_states(group, 15'000);
  group.assignment.leaving = std::exchange(members, {});
  begin_with(group, 1);
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().released.size() == 3; }));
  while (!group.assignment.leaving.empty()) group.kill(group.assignment.leaving[0]);
  group.assign();
  EXPECT_GT(least_states(), 5'000);
}

TEST(CellRanges, ALeaverLeadsOnIfItsSuccessorIsLostBeforeItHasAnswered) {
  const SearchOutcome by_levels = on_one_thread(kLong);
  for (const uint64_t states : {1, 40, 100, 400}) {
    TestGroup group(lanes_model(kLong), laps_config(true));
    Assignment& assignment = group.assignment;
    begin_with(group, 1);
    run_to_states(group, states);
    assignment.leaving = std::exchange(assignment.members, {});
    group.add_members(1);
    group.pause(assignment.members[0], 1'000'000);
    group.assign();
    group.run_for(50'000);
    group.kill(assignment.members[0]);
    assignment.members = std::exchange(assignment.leaving, {});
    group.assign();
    expect_same_proof(group.finish(), by_levels);
  }
}

// Each run keeps to the track that it has chosen at first, so a scout finds few of a value's states.
class Tracks final : public Model {
 public:
  static constexpr uint64_t kTracks = 300;
  static constexpr uint64_t kValues = 1'500;

  size_t state_words() const override { return 1; }
  std::span<const uint64_t> initial_state() const override { return {&kStart, 1}; }
  std::optional<ViolationKind> initial_violation() const override { return std::nullopt; }
  std::span<const BitField> progress_fields() const override { return {&kValue, 1}; }
  uint64_t most_progress(size_t /*stream*/) const override { return kValues; }
  void optimise() const override {}
  std::unique_ptr<Expander> expander() const override { return std::make_unique<Runner>(); }

 private:
  static constexpr uint64_t kStart = 0;
  static constexpr BitField kValue{.shift = 32, .bits = 16};

  class Runner final : public Expander {
   public:
    Expansion expand(std::span<const uint64_t> records) override {
      successors_.clear();
      for (const uint64_t state : records) {
        for (uint64_t track = 0; state >> 32 < kValues && track < (state == kStart ? kTracks : 1); ++track)
          successors_.push_back(state + (uint64_t{1} << 32) + track);
      }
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

TEST(CellRanges, ALapEndsInTimeThoughSeedsReachLittle) {
  MemberConfig config = laps_config(true);
  config.final_progress = Tracks::kValues;
  config.tuning.range_us = 15'000;
  config.tuning.cell_states = SearchTuning().cell_states;
  config.tuning.most_lost_us = 250'000;
  TestGroup group(std::make_shared<Tracks>(), config);
  search::Epoch epoch;
  uint64_t begun_us = 0;
  uint64_t longest_us = 0;
  group.tamper = [&](MemberId /*from*/, MemberId /*to*/, Message& message) {
    longest_us = std::max(longest_us, group.now_us - begun_us);
    if (search::header_of(*message).epoch() <= epoch) return;
    epoch = search::header_of(*message).epoch();
    begun_us = group.now_us;
  };
  begin_with(group, 4);
  EXPECT_EQ(group.finish().states, 1 + Tracks::kTracks * Tracks::kValues);
  EXPECT_LT(longest_us, 2 * config.tuning.most_lost_us);
}

const LanesOptions kStormy{.lanes = 3, .length = 4, .progress_lanes = 1, .first_length = 300};

Ending prove_laps_in_a_storm(bool by_ranges, uint64_t seed) {
  return prove_in_a_storm(kStormy, laps_config(by_ranges, kStormy), seed + seed % 2 * kSavingSeeds);
}

TEST_P(CellLaps, NoStormChangesTheAnswerOrFailsACheck) {
  const SearchOutcome expected = on_one_thread(kStormy);
  std::vector<uint64_t> seeds{672};  // Slow members survey for longer than they search.
  for (uint64_t seed = 1; seed <= chaos_seeds(40); ++seed) seeds.push_back(seed);
  for (const uint64_t seed : seeds) {
    if (HasFailure()) return;
    SCOPED_TRACE(seed);
    const Ending ending = prove_laps_in_a_storm(GetParam(), seed);
    expect_same_proof(ending.outcome, expected);
    EXPECT_EQ(ending.failed_checks, 0);
  }
}

// This one must still pass when a rule of laps is removed: see tests/mutants.
TEST_P(CellLaps, NoSafeIsWrong) {
  const SearchOutcome expected = on_one_thread(kStormy);
  for (uint64_t seed = 41; seed <= 40 + chaos_seeds(12); ++seed)
    expect_no_wrong_safe(prove_laps_in_a_storm(GetParam(), seed).outcome, expected);
}

}  // namespace
}  // namespace ringcheck
