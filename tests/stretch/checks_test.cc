// What a bug or bad memory does to a proof by stretches is found out before it says `safe`.
#include "base/failed_check.h"
#include "stretch/proofs.h"
#include "stretch/stretch_member.h"
#include "support/meddled_model.h"

namespace ringcheck::stretch {
namespace {

// Every `period` batches, or only the first such.
std::shared_ptr<const Model> flipping_model(Flip flip, int period, bool is_once) {
  const std::shared_ptr<const Model> real = lanes_model(long_lanes());
  return std::make_shared<MeddledModel>(
      real, [=, calls = std::make_shared<int>()](Expander& steps, std::span<const uint64_t> records) {
        const bool flips = is_once ? ++*calls == period : ++*calls % period == 0;
        return flips ? expand_flipped(flip, steps, records, real->state_words()) : steps.expand(records);
      });
}

TEST(Checks, OneFlippedBitInAStretchOrItsScoutIsFoundAndMended) {
  const SearchOutcome by_levels = on_one_thread(long_lanes());
  for (const Flip flip : {Flip::kInState, Flip::kInSuccessor, Flip::kInCode}) {
    for (int batch = 20; batch < 1'500; batch += 157) {
      TestGroup group(flipping_model(flip, batch, true), proof_config());
      begin_with(group, 3);
      expect_same_proof(group.finish(), by_levels);
      EXPECT_EQ(group.leader().status().failed_checks, 1);
      const auto is_to_blame = [&](MemberId id) { return !group.member(id).failed_own_check().empty(); };
      EXPECT_EQ(std::ranges::count_if(group.assignment.members, is_to_blame), 1);
    }
  }
}

TEST(Checks, AMachineThatKeepsFailingThemProvesNothing) {
  TestGroup group(flipping_model(Flip::kInState, 30, false), proof_config());
  begin_with(group, 2);
  const SearchOutcome outcome = group.finish();
  EXPECT_EQ(outcome.verdict, Verdict::kIncomplete);
  EXPECT_EQ(outcome.cause, Cause::kUnsound);
}

TEST(Checks, ABatchThatChangedBeforeItsFrameWasSealedIsFound) {
  const SearchOutcome by_levels = on_one_thread(long_lanes());
  for (int frame = 1; frame < 600; frame += 61) {
    TestGroup group(lanes_model(long_lanes()), proof_config());
    group.tamper = [&, left = frame](MemberId from, MemberId to, Message& message) mutable {
      const search::FrameHeader header = search::header_of(*message);
      const auto entry = search::decode<std::pair<Values, ExitBatch>>(message->substr(sizeof header));
      if (header.lane != search::Lane::kLevels || !entry || entry->second.records.empty() || --left != 0)
        return;
      std::string changed = *message;
      changed.back() ^= 2;
      message = search::Framer{job_by_stretches(group.config), from}.seal(to, header, changed);
    };
    begin_with(group, 4);
    expect_same_proof(group.finish(), by_levels);
    EXPECT_EQ(group.leader().status().failed_checks, 1);
  }
}

// The first three values, searched to their end.
struct FirstStretch {
  explicit FirstStretch(std::shared_ptr<const Model> model) : setup{std::move(model), proof_config()} {
    stretch.sow(setup.model->initial_state());
    while (stretch.has_work()) stretch.expand();
  }

  search::MemberSetup setup;
  Steps steps{setup};
  stretch::Store store{{}};
  Outlet outlet{store.arena, steps.words, SIZE_MAX, false};
  Stretch stretch{{0, 3}, steps, store, outlet};
};

TEST(Checks, AStretchIsNotDryUntilItsExitsAreInBatches) {
  FirstStretch first(lanes_model(long_lanes()));
  EXPECT_FALSE(first.stretch.account().is_dry);
  EXPECT_THROW(first.stretch.audit(), FailedCheck);
  first.outlet.seal();
  EXPECT_TRUE(first.stretch.audit().is_dry);
  EXPECT_EQ(first.stretch.audit().found.count, 6 * long_lanes().length);
  EXPECT_EQ(first.stretch.audit().out.states.count, 4 * long_lanes().length);
}

TEST(Checks, AStateThatChangedIsFoundBeforeItsExitsCanLeave) {
  EXPECT_THROW(FirstStretch{flipping_model(Flip::kInState, 5, true)}, FailedCheck);
}

TEST(Checks, AStepMayNotLowerProgressEvenWithinAStretch) {
  const std::vector<uint64_t> from = lanes_state(long_lanes(), {1, 1, 0});
  const std::vector<uint64_t> to = lanes_state(long_lanes(), {1, 0, 0});
  const auto model = std::make_shared<MeddledModel>(
      lanes_model(long_lanes()), [&](Expander& real, std::span<const uint64_t> records) {
        return std::ranges::search(records, from).empty() ? real.expand(records)
                                                          : Expansion{.records = to, .sum = sum_of(to)};
      });
  EXPECT_THROW(FirstStretch{model}, FailedCheck);
}

// Two stretches, of members 1 and 2. The first is closed, after two batches of exits.
class Closing : public testing::Test {
 protected:
  Closing() {
    sweep.deal(1, 1);
    sweep.deal(kEndless, 2);
    closes_on(first);
  }

  bool closes_on(const Account& account) {
    Report report;
    report.accounts = {account};
    sweep.take(account.low + 1, report);
    return sweep.close_next() != nullptr;
  }

  bool is_final_after(const Account& audit) {
    Report report;
    report.audits = {audit};
    sweep.take(audit.low + 1, report);
    return sweep.finalise_next().has_value();
  }

  Sweep sweep;
  const Flow exits{2, {5, 77}, 99};
  const Account first{.low = 0, .is_dry = true, .found = {9, 1}, .out = exits};
  Account second{.low = 1, .is_dry = true, .found = {8, 2}, .in = exits};
};

TEST_F(Closing, NeedsEveryBatchNoWorkLeftAndAllAuditsUpToItsOwn) {
  EXPECT_FALSE(closes_on({.low = 1, .is_dry = true, .found = {3, 4}, .in = {1, {2, 3}, 4}}));
  EXPECT_FALSE(closes_on({.low = 1, .is_dry = false, .found = {7, 4}, .in = exits}));
  EXPECT_TRUE(closes_on(second));
  EXPECT_FALSE(is_final_after(second));
  EXPECT_TRUE(is_final_after(first));
  EXPECT_TRUE(sweep.finalise_next());
  EXPECT_TRUE(sweep.has_ended());
  EXPECT_EQ(sweep.totals().states, (Tally{17, 3}));
}

TEST_F(Closing, RefusesAsManyBatchesWithOtherContents) {
  ++second.in.checksum;
  closes_on(second);
  is_final_after(first);
  EXPECT_THROW(is_final_after(second), Setback);
}

TEST_F(Closing, RefusesTotalsThatChangedInMemory) {
  Report report;
  report.coverage = {0, kReached};
  sweep.take(1, report);
  closes_on(second);
  is_final_after(first);
  const Sweep sound = sweep;
  const std::vector<std::function<void(Totals&)>> flips = {
      [](Totals& totals) { totals.line ^= kEndless; }, [](Totals& totals) { totals.states.count ^= 4; },
      [](Totals& totals) { totals.states.digest ^= 4; }, [](Totals& totals) { totals.transitions ^= 4; },
      [](Totals& totals) { totals.coverage[0] ^= 4; }};
  for (const auto& flip : flips) {
    sweep = sound;
    flip(const_cast<Totals&>(sweep.totals()));
    EXPECT_THROW(sweep.has_ended() || is_final_after(second), Setback);
    EXPECT_THROW(sweep.take(1, report), Setback);
  }
}

TEST_F(Closing, RefusesAnAuditThatDiffersFromTheReport) {
  closes_on(second);
  ++second.found.count;
  EXPECT_THROW(is_final_after(second), Setback);
}

}  // namespace
}  // namespace ringcheck::stretch
