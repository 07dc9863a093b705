// A trace is the same however the job was searched, and whatever is lost while it is walked.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "search/answers.h"
#include "search/test_group.h"
#include "search/trace/leap.h"

namespace ringcheck {
namespace {

// Many runs that never meet. The last step turns every bit of a run's number, so the states that look nearest
// to the violation are the ones that do not lead there. A state is its level and that number.
class Needle final : public Model {
 public:
  static constexpr uint64_t kRuns = 1 << 18;
  static constexpr uint64_t kRun = kRuns - 2;

  // The runs part at the step from level `fork`. Until its last step, the run to the violation also has the
  // bits of `disguise`, and since no other has them, nothing shows that they go.
  explicit Needle(uint64_t fork = 0, uint64_t depth = 5, uint64_t disguise = UINT64_MAX << 24)
      : fork_(fork), depth_(depth), disguise_(disguise) {}

  size_t state_words() const override { return 2; }
  std::span<const uint64_t> initial_state() const override { return initial_; }
  std::optional<ViolationKind> initial_violation() const override { return std::nullopt; }
  std::span<const BitField> progress_fields() const override { return {}; }
  void optimise() const override {}
  std::unique_ptr<Expander> expander() const override { return std::make_unique<Steps>(*this); }

 private:
  class Steps final : public Expander {
   public:
    explicit Steps(const Needle& model) : model_(model) {}

   private:
    Expansion expand(std::span<const uint64_t> records) override {
      successors_.clear();
      origins_.clear();
      findings_.clear();
      for (uint32_t record = 0; !records.empty(); ++record, records = records.subspan(2)) {
        const uint64_t level = records[0];
        const uint64_t run = level == model_.depth_ - 1 ? ~records[1] % kRuns : records[1];
        if (level == model_.depth_ && run == (kRun ^ (kRuns - 1))) {
          findings_.push_back({record, ViolationKind::kInvariant});
        }
        for (uint64_t step = 0; level < model_.depth_ && step < (level == model_.fork_ ? kRuns : 1); ++step) {
          successors_.insert(successors_.end(),
                             {level + 1, run + step + (step == kRun ? model_.disguise_ : 0)});
          origins_.push_back({record, step});
        }
      }
      return {.records = successors_, .findings = findings_, .origins = origins_, .sum = sum_of(successors_)};
    }
    Expansion take_steps(std::span<const uint64_t> records) override { return expand(records); }
    Expansion resume() override { return {}; }
    std::optional<Suspect> suspect() const override { return {}; }
    void begin_levels(bool /*undecided*/) override {}
    std::span<const uint8_t> coverage() const override { return {}; }

    const Needle& model_;
    std::vector<uint64_t> successors_;
    std::vector<Origin> origins_;
    std::vector<Finding> findings_;
  };

  uint64_t fork_;
  uint64_t depth_;
  uint64_t disguise_;
  std::vector<uint64_t> initial_{0, 0};
};

// A walk of several hops, with edges into old levels.
LanesOptions far_violation() {
  return {.lanes = 3, .length = 30, .progress_lanes = 1, .back_edges = true, .violation_at = {{28, 25, 27}}};
}

void replace_leader(TestGroup& group) {
  group.kill(group.assignment.leader);
  group.add_members(1);
  group.assign();
}

TEST(Tracing, ALossKeepsTheStepsWalkedAndDoesNotRepeatTheSearch) {
  MemberConfig config = small_config();
  TestGroup group(lanes_model(far_violation()), config);
  group.add_members(4);
  group.assign();
  uint32_t steps = 0;
  for (int loss = 0; loss < 2; ++loss) {
    ASSERT_TRUE(group.run_until([&] { return group.leader().status().traced_steps > steps; }));
    ASSERT_FALSE(group.leader().outcome());
    EXPECT_THAT(group.leader().partial_outcome("cancelled").reason,
                testing::HasSubstr("(invariant) had been found at depth 80"));
    steps = group.leader().status().traced_steps;
    group.tick();  // So that its report reaches the others.
    replace_leader(group);
    group.run_until([&] { return group.leader().status().term == group.assignment.term; });
    EXPECT_GE(group.leader().status().traced_steps, steps);
    EXPECT_GT(group.leader().status().level, 20);
  }
  expect_same_answer(group.finish(), on_one_thread(far_violation()));
}

TEST(Tracing, ALeaderThatDiesBeforeItTellsOfAHopCostsOnlyThatHop) {
  TestGroup group(lanes_model(far_violation()), small_config());
  group.add_members(3);
  group.assign();
  for (const uint32_t steps : {16, 40, 64}) {
    ASSERT_TRUE(group.run_until([&] { return group.leader().status().traced_steps >= steps; }));
    ASSERT_FALSE(group.leader().outcome());
    const uint32_t walked = group.leader().status().traced_steps;
    replace_leader(group);
    group.run_until([&] { return group.leader().status().term == group.assignment.term; });
    EXPECT_GE(group.leader().status().traced_steps, walked - 8);
  }
  expect_same_answer(group.finish(), on_one_thread(far_violation()));
}

TEST(Tracing, TheWalkGoesOnWhenEveryWaypointIsLost) {
  TestGroup group(lanes_model(far_violation()), small_config());
  group.add_members(3);
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().traced_steps > 0; }));
  for (const MemberId id : std::vector(group.assignment.members)) {
    if (id != group.assignment.leader) {
      group.kill(id);
    }
  }
  group.assign();
  expect_same_answer(group.finish(), on_one_thread(far_violation()));
}

// Every member is lost with its disk as the walk begins, and the next has so many percent of the memory that
// the search took.
std::optional<SearchOutcome> walk_after_total_loss(const LanesOptions& lanes, uint64_t percent, bool noted,
                                                   std::vector<uint8_t>* walk = nullptr) {
  TestGroup group(lanes_model(lanes), calm_config());
  group.add_members(1);
  group.assign();
  uint64_t peak_bytes = 0;
  group.run_until([&] {
    const MemberStatus status = group.leader().status();
    peak_bytes = std::max(peak_bytes, status.memory_bytes);
    return !status.finding.empty();
  });
  if (noted) group.assignment.walk = group.leader().status().walk;
  if (walk != nullptr) *walk = group.assignment.walk;
  group.kill(group.assignment.leader);
  group.config.memory_bytes = peak_bytes * percent / 100;
  group.add_members(1);
  group.assign();
  group.run_until([&] { return group.leader().status().phase == MemberPhase::kNeedsRoom; });
  return group.leader().outcome();
}

// Its last waypoint is level 16, and five sixths of its states are beyond that.
LanesOptions late_peak() { return {.lanes = 6, .length = 12, .violation_at = {{4, 4, 4, 4, 4, 4}}}; }

TEST(Tracing, ANotedWalkSparesANewGroupTheLevelsBeyondItsWaypoint) {
  EXPECT_FALSE(walk_after_total_loss(late_peak(), 30, false));
  expect_same_answer(walk_after_total_loss(late_peak(), 30, true).value(), on_one_thread(late_peak()));
}

TEST(Tracing, ALeapEndsAWalkThatHasNoRoomToSearchUpToItsWaypointAgain) {
  std::vector<uint8_t> walk;
  ASSERT_FALSE(walk_after_total_loss(late_peak(), 4, true, &walk));
  const std::shared_ptr<const Model> model = lanes_model(late_peak());
  SearchOutcome got = search::leap(*model, calm_config().identity, walk, 0).value();
  const SearchOutcome wanted = on_one_thread(late_peak());
  // Its steps commute, so any order of them is a shortest path.
  EXPECT_TRUE(std::ranges::is_permutation(got.violation.value().path, wanted.violation.value().path));
  got.violation.value().path = wanted.violation.value().path;
  expect_same_answer(got, wanted);
  EXPECT_FALSE(search::leap(*model, "another job", walk, 0));
}

TEST(Tracing, ALeapEndsAWalkOfOverAThousandLevels) {
  const LanesOptions deep{.lanes = 2, .length = 520, .violation_at = {{515, 515}}};
  std::vector<uint8_t> walk;
  ASSERT_FALSE(walk_after_total_loss(deep, 4, true, &walk));
  const SearchOutcome got = search::leap(*lanes_model(deep), calm_config().identity, walk, 0).value();
  const SearchOutcome wanted = on_one_thread(deep);
  EXPECT_TRUE(std::ranges::is_permutation(got.violation.value().path, wanted.violation.value().path));
  EXPECT_EQ(std::tie(got.states, got.digest, got.depth),
            std::tie(wanted.states, wanted.digest, wanted.depth));
}

TEST(Tracing, ALeapEndsAWalkWhoseStateIsTooWideToNote) {
  const LanesOptions wide{.lanes = 2, .length = 6, .padding_words = 5000, .violation_at = {{4, 4}}};
  std::vector<uint8_t> walk;
  walk_after_total_loss(wide, 100, true, &walk);
  const SearchOutcome got = search::leap(*lanes_model(wide), calm_config().identity, walk, 1 << 20).value();
  EXPECT_LT(walk.size(), 1000U);
  EXPECT_TRUE(
      std::ranges::is_permutation(got.violation.value().path, on_one_thread(wide).violation.value().path));
}

TEST(Tracing, ADiskThatAlwaysDamagesWaypointsIsFoundOut) {
  TestGroup group(lanes_model(violating_lanes()), calm_config());
  group.add_members(1);
  group.disk(group.any_member()).garbles = true;
  group.assign();
  EXPECT_EQ(group.finish().cause, Cause::kUnsound);
  EXPECT_TRUE(group.leader().status().disk_unsound);
}

TEST(Tracing, WaypointsThatAFullDiskRefusedJoinALaterCheckpoint) {
  MemberConfig config = small_config();
  config.tuning.waypoint_buffer_bytes = 0;
  TestGroup group(lanes_model(far_violation()), config);
  group.add_members(3);
  group.assign();
  const MemberId victim = group.any_member();
  group.disk(victim).full = true;
  ASSERT_TRUE(group.run_to_level(30));
  group.disk(victim).full = false;
  ASSERT_TRUE(group.run_to_level(60));
  group.kill(victim);
  group.assign();
  const SearchOutcome outcome = group.finish();
  expect_same_answer(outcome, on_one_thread(far_violation()));
  EXPECT_EQ(outcome.recoveries, 1);
}

TEST(Tracing, WaypointsThatDidNotFitAreMadeAgain) {
  MemberConfig config = small_config();
  config.disk_bytes = 1'000;
  TestGroup group(lanes_model(far_violation()), config);
  group.add_members(2);
  group.assign();
  const SearchOutcome outcome = group.finish();
  expect_same_answer(outcome, on_one_thread(far_violation()));
  EXPECT_GT(outcome.recoveries, 0);
}

TEST(Tracing, WithAnyDiskEveryRepeatedSearchGainsAHop) {
  const LanesOptions lanes{.lanes = 2, .length = 200, .progress_lanes = 2, .violation_at = {{190, 185}}};
  const SearchOutcome wanted = on_one_thread(lanes);
  for (const uint64_t disk_bytes : {0, 100, 1'000, 3'000}) {
    SCOPED_TRACE(disk_bytes);
    MemberConfig config = small_config();
    config.disk_bytes = disk_bytes;
    config.memory_bytes = 60'000;
    config.tuning.waypoint_buffer_bytes = 100;
    TestGroup group(lanes_model(lanes), config);
    group.add_members(3);
    group.assign();
    std::optional<uint32_t> steps;
    ASSERT_TRUE(group.run_until([&] {
      if (group.leader().take_note().ends_with("was not kept")) {
        const uint32_t walked = group.leader().status().traced_steps;
        EXPECT_LT(std::exchange(steps, walked), walked);
      }
      return HasFailure();
    }));
    EXPECT_TRUE(steps);
    expect_same_answer(group.finish(), wanted);
  }
}

TEST(Tracing, ADeepWalkTakesLongerHopsAndAsksForRoomForItsWaypoints) {
  const LanesOptions lanes{.lanes = 2, .length = 400, .progress_lanes = 2, .violation_at = {{390, 380}}};
  MemberConfig config = small_config();
  config.tuning.slice_states = 256;
  config.disk_bytes = 20'000;
  TestGroup group(lanes_model(lanes), config);
  group.add_members(1);
  group.assign();
  ASSERT_TRUE(group.run_to_level(700));
  EXPECT_GT(group.leader().status().needed_members, 1);
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().traced_steps > 2; }));
  EXPECT_EQ(group.leader().status().traced_steps, 770 - 736);
  expect_same_answer(group.finish(), on_one_thread(lanes));
}

TEST(Tracing, WaypointsMoveWithTheirPartitionsAtAnyMoment) {
  const SearchOutcome wanted = on_one_thread(far_violation());
  for (const uint32_t steps : {0, 1, 17, 33}) {
    TestGroup group(lanes_model(far_violation()), small_config());
    group.add_members(2);
    group.assign();
    ASSERT_TRUE(group.run_to_level(60));
    ASSERT_TRUE(group.run_until([&] { return group.leader().status().traced_steps >= steps; }));
    group.assignment.leaving = std::exchange(group.assignment.members, {});
    group.add_members(3);
    group.assign();
    const SearchOutcome outcome = group.finish();
    expect_same_answer(outcome, wanted);
    EXPECT_EQ(outcome.recoveries, 0);
  }
}

TEST(Tracing, AGroupThatGrowsDuringAWalkMovesNothing) {
  TestGroup group(lanes_model(far_violation()), calm_config());
  group.add_members(2);
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().traced_steps > 0; }));
  group.add_members(2);
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().term == group.assignment.term; }));
  EXPECT_THAT(group.leader().take_note(), testing::ContainsRegex("on 4 member.* moving 0 of"));
  expect_same_answer(group.finish(), on_one_thread(far_violation()));
}

// The runs are more than the widest beam holds, but here the guide sees enough of them turn.
TEST(Tracing, AGuideLearnsWhatTheDistanceInBytesHides) {
  for (const uint32_t threads : {1, 3}) {
    const SearchOutcome outcome =
        search_on_threads(std::make_shared<Needle>(7, 9, 0), {.threads = threads, .memory_bytes = 1 << 30});
    ASSERT_TRUE(outcome.violation);
    EXPECT_THAT(outcome.violation->path, testing::ElementsAre(0, 0, 0, 0, 0, 0, 0, Needle::kRun, 0));
    EXPECT_EQ(outcome.recoveries, 0);
  }
}

TEST(Tracing, ARunThatNoBeamFindsIsWalkedExactly) {
  for (const uint32_t threads : {1, 3}) {
    const SearchOutcome outcome =
        search_on_threads(std::make_shared<Needle>(), {.threads = threads, .memory_bytes = 1 << 30});
    ASSERT_TRUE(outcome.violation);
    EXPECT_THAT(outcome.violation->path, testing::ElementsAre(Needle::kRun, 0, 0, 0, 0));
    EXPECT_EQ(outcome.recoveries, 1);
  }
}

TEST(Tracing, ALeapFindsARunThatNoBeamDoes) {
  const Needle needle;
  search::Knowledge knowledge{.ledger = search::Ledger(0)};
  for (uint32_t level = 0; level <= 5; ++level)
    knowledge.ledger.record(level, {{level == 0 ? 1 : Needle::kRuns}});
  knowledge.ending = {.levels = 6, .trail = {{.level = 5, .state = {5, Needle::kRun ^ (Needle::kRuns - 1)}}}};
  const auto outcome = search::leap(needle, "job", search::note_of_walk(knowledge, "job"), 1 << 10);
  EXPECT_THAT(outcome.value().violation.value().path, testing::ElementsAre(Needle::kRun, 0, 0, 0, 0));
}

// With all that tie from each member, it would hear 1.5 MB.
TEST(Tracing, AGroupGathersOneBeamHoweverManyStatesTie) {
  MemberConfig config = calm_config();
  config.tuning.slice_states = 4'096;
  config.tuning.batch_bytes = 50'000;
  TestGroup group(std::make_shared<Needle>(7, 9), config);
  group.add_members(8);
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().phase == MemberPhase::kTracing; }));
  uint64_t heard_bytes = 0;
  group.tamper = [&](MemberId /*from*/, MemberId to, Message& message) {
    heard_bytes += to == group.assignment.leader ? message->size() : 0;
  };
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().phase != MemberPhase::kTracing; }));
  EXPECT_LT(heard_bytes, 1'350'000U);
}

TEST(Tracing, AnExactWalkOutlastsTheLossOfItsLevels) {
  MemberConfig config = small_config();
  config.tuning.slice_states = 4'096;
  config.tuning.batch_bytes = 50'000;
  TestGroup group(std::make_shared<Needle>(), config);
  group.add_members(3);
  group.assign();
  ASSERT_TRUE(group.run_until([&] { return group.leader().status().traced_steps >= 2; }));
  ASSERT_FALSE(group.leader().outcome());
  replace_leader(group);
  const SearchOutcome outcome = group.finish();
  ASSERT_TRUE(outcome.violation);
  EXPECT_THAT(outcome.violation->path, testing::ElementsAre(Needle::kRun, 0, 0, 0, 0));
}

}  // namespace
}  // namespace ringcheck
