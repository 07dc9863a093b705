// Models that misbehave: the search must end honestly.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/error.h"
#include "search/answers.h"
#include "search/test_group.h"

namespace ringcheck {
namespace {

using testing::HasSubstr;
using Meddle = std::function<void(Expansion&)>;

class MeddledExpander : public Expander {
 public:
  MeddledExpander(std::unique_ptr<Expander> real, Meddle meddle)
      : real_(std::move(real)), meddle_(std::move(meddle)) {}

  Expansion expand(std::span<const uint64_t> records) override {
    Expansion expansion = real_->expand(records);
    meddle_(expansion);
    return expansion;
  }
  Expansion take_steps(std::span<const uint64_t> records) override { return real_->take_steps(records); }
  Expansion resume() override { return real_->resume(); }
  std::optional<Suspect> suspect() const override { return real_->suspect(); }
  void begin_levels(bool undecided) override { real_->begin_levels(undecided); }
  std::span<const uint8_t> coverage() const override { return real_->coverage(); }

 private:
  std::unique_ptr<Expander> real_;
  Meddle meddle_;
};

// The deep lanes variant, with each expansion passed through `meddle`.
class MeddledModel : public Model {
 public:
  explicit MeddledModel(Meddle meddle) : meddle_(std::move(meddle)) {}

  size_t state_words() const override { return real_->state_words(); }
  std::span<const uint64_t> initial_state() const override { return real_->initial_state(); }
  std::optional<ViolationKind> initial_violation() const override { return initial; }
  std::span<const BitField> progress_fields() const override { return real_->progress_fields(); }
  void optimise() const override {}
  std::unique_ptr<Expander> expander() const override {
    return std::make_unique<MeddledExpander>(real_->expander(), meddle_);
  }

  std::optional<ViolationKind> initial;

 private:
  std::shared_ptr<const Model> real_ = lanes_model(deep_lanes());
  Meddle meddle_;
};

// From a rewind on, the model loses all successors, until `bad_checks` checks have failed.
SearchOutcome search_with_bad_spell(uint32_t bad_checks, uint32_t& failed_checks) {
  bool lossy = false;
  const auto lose = [&](Expansion& expansion) {
    expansion.records = expansion.records.first(lossy ? 0 : expansion.records.size());
  };
  TestGroup group(std::make_shared<MeddledModel>(lose), small_config());
  group.add_members(3);
  group.assign();
  group.run_to_level(30);
  group.kill(group.assignment.members.back());
  group.assign();
  lossy = true;
  group.run_until([&] { return group.leader().status().failed_checks == bad_checks; });
  lossy = false;
  const SearchOutcome outcome = group.finish();
  failed_checks = group.leader().status().failed_checks;
  return outcome;
}

TEST(Checks, ALevelThatDiffersFromTheLedgerIsSearchedAgain) {
  uint32_t failed_checks = 0;
  expect_same_answer(search_with_bad_spell(2, failed_checks), on_one_thread(deep_lanes()));
  EXPECT_EQ(failed_checks, 2);
}

TEST(Checks, ASearchThatKeepsFailingThemIsIncomplete) {
  uint32_t failed_checks = 0;
  const SearchOutcome outcome = search_with_bad_spell(100, failed_checks);
  EXPECT_EQ(outcome.verdict, Verdict::kIncomplete);
  EXPECT_THAT(outcome.reason, HasSubstr("failed its own checks 4 times"));
  EXPECT_TRUE(outcome.unsound);
}

// The loss comes at each moment around the last level, some after the point is known and before the audit.
TEST(Checks, ASearchStopsAtTheLevelThatFirstReachesAPointWhateverIsLost) {
  MemberConfig config = calm_config();
  config.limits.stop_points = {deep_lanes().lanes};
  const SearchOutcome wanted = on_one_thread(deep_lanes(), config.limits);
  EXPECT_EQ(wanted.verdict, Verdict::kIncomplete);
  EXPECT_EQ(wanted.depth, deep_lanes().length - 2);
  for (uint32_t ticks = 0; ticks < 40; ++ticks) {
    TestGroup group(lanes_model(deep_lanes()), config, ticks);
    group.add_members(3);
    group.assign();
    group.run_to_level(wanted.depth);
    group.run_for(ticks * TestGroup::kTickUs);
    group.kill(group.any_member());
    group.assign();
    expect_same_answer(group.finish(), wanted);
  }
}

// A group that overflows, and whose disk damages what it reads whenever `rots` says so.
SearchOutcome search_on_rotting_disk(const std::function<bool(const MemberStatus&)>& rots) {
  TestGroup group(lanes_model(overflowing_lanes()), small_config());
  group.scratch = std::make_unique<MemoryScratch>();
  group.config.memory_bytes = 640 << 10;
  group.config.tuning.slice_states = 256;
  group.config.tuning.batch_bytes = 2'000;
  group.add_members(2);
  group.assign();
  group.run_until([&] {
    if (rots(group.leader().status())) {
      group.scratch->damaged_read = group.scratch->reads + 1;
    }
    return false;
  });
  return group.finish();
}

TEST(Checks, OverflowThatIsDamagedNowAndThenCostsOnlyRewinds) {
  const SearchOutcome outcome = search_on_rotting_disk(
      [](const MemberStatus& status) { return status.closed_levels > 16 + 2 * status.recoveries; });
  expect_same_answer(outcome, on_one_thread(overflowing_lanes()));
  EXPECT_GE(outcome.recoveries, 6);
}

TEST(Checks, ADiskThatDamagesAllOverflowEndsTheSearch) {
  const SearchOutcome outcome = search_on_rotting_disk([](const MemberStatus&) { return true; });
  EXPECT_EQ(outcome.verdict, Verdict::kIncomplete);
  EXPECT_THAT(outcome.reason, HasSubstr("the disk has damaged states"));
}

TEST(Checks, ABatchThatIsRefusedMemoryBeginsAgain) {
  int calls = 0;
  const auto starve = [&](Expansion&) {
    if (++calls % 7 < 3) {
      throw std::bad_alloc();
    }
  };
  TestGroup group(std::make_shared<MeddledModel>(starve), small_config());
  group.scratch = std::make_unique<MemoryScratch>();
  group.add_members(2);
  group.assign();
  const SearchOutcome outcome = group.finish();
  expect_same_answer(outcome, on_one_thread(deep_lanes()));
  EXPECT_EQ(outcome.recoveries, 0);
}

TEST(Checks, AStateThatTheModelRefusesEndsTheSearchOnAnyThread) {
  std::atomic<int> calls = 0;
  const auto refuse = [&](Expansion&) {
    if (++calls >= 100) {
      throw InputError("too many choices");
    }
  };
  const SearchOutcome outcome =
      search_on_threads(std::make_shared<MeddledModel>(refuse), {.threads = 3, .spread_after_states = 0});
  EXPECT_EQ(outcome.verdict, Verdict::kIncomplete);
  EXPECT_EQ(outcome.reason, "too many choices");
}

TEST(Checks, AViolationInMakingTheInitialStateHasNoStatesAndNoSteps) {
  const auto model = std::make_shared<MeddledModel>([](Expansion&) {});
  model->initial = ViolationKind::kRange;
  const SearchOutcome outcome = search_on_threads(model, {});
  ASSERT_EQ(outcome.verdict, Verdict::kViolation);
  EXPECT_EQ(outcome.states, 0);
  EXPECT_EQ(outcome.violation->kind, ViolationKind::kRange);
  EXPECT_THAT(outcome.violation->path, testing::IsEmpty());
}

}  // namespace
}  // namespace ringcheck
