// A proof by cells says what the same proof by levels does, whatever its tree and its group.
#include <gmock/gmock.h>

#include "cells/proofs.h"
#include "compiler/compile.h"
#include "job/final_progress.h"
#include "language/frontend.h"
#include "support/meddled_model.h"

namespace ringcheck {
namespace {

SearchOutcome prove(std::shared_ptr<const Model> model, const MemberConfig& config, size_t members) {
  TestGroup group(std::move(model), config, members);
  group.max_delay_us = 2'000;
  begin_with(group, members);
  const SearchOutcome outcome = group.finish();
  EXPECT_EQ(group.leader().status().failed_checks, 0);
  return outcome;
}

TEST(CellAnswers, EverySizeOfGroupAndOfCellGivesTheSame) {
  const SearchOutcome by_levels = on_one_thread(long_lanes());
  for (const size_t members : {1, 2, 7, 40}) {
    for (const uint32_t cell_states : {8, 128, 1 << 18}) {
      MemberConfig config = cells_config();
      config.tuning.cell_states = cell_states;
      expect_same_proof(prove(lanes_model(long_lanes()), config, members), by_levels);
    }
  }
}

TEST(CellAnswers, AWrongGuessAtTheFinalProgressChangesNothing) {
  for (const uint64_t guess : {uint64_t{0}, uint64_t{5}, uint64_t{5'000}, UINT64_MAX}) {
    MemberConfig config = cells_config();
    config.final_progress = guess;
    expect_same_proof(prove(lanes_model(long_lanes()), config, 4), on_one_thread(long_lanes()));
  }
}

TEST(CellAnswers, ASingleStateAndVeryWideOnesAreSearched) {
  for (const LanesOptions& lanes : {LanesOptions{.lanes = 1, .length = 1},
                                    LanesOptions{.lanes = 3, .length = 7, .padding_words = 1500}}) {
    expect_same_proof(prove(lanes_model(lanes), cells_config(lanes), 3), on_one_thread(lanes));
  }
}

TEST(CellAnswers, RealProtocolsGiveTheSameAsByLevels) {
  for (const std::string name : {"faa-revoke", "failback-arm"}) {
    const Program program =
        build_program(load_variant(RINGCHECK_SOURCE_DIR "/bench/coupled-night/" + name + ".ring",
                                   {{"MESSAGES", "8"}, {"SLOTS", "2"}, {"WINDOW", "2"}}));
    CompileOptions options;
    options.reductions.waived |= Preserved::kLeastDepth;
    const std::shared_ptr<const Model> model = compile(program, options);
    MemberConfig config = cells_config();
    config.final_progress = final_progress(program);
    config.tuning.cell_states = 1'000;
    config.tuning.slice_states = 256;
    config.tuning.window_bytes = 8'000;
    expect_same_proof(prove(model, config, 6), search_on_threads(model, {}));
  }
}

TEST(CellAnswers, AnAlarmNamesOnlyItsStopPoints) {
  LanesOptions undecided = safe_lanes();
  undecided.undecided_at = {3, 3, 3, 3};
  for (const auto& [lanes, limits] :
       std::vector<std::pair<LanesOptions, SearchLimits>>{{violating_lanes(), {}},
                                                          {undecided, {}},
                                                          {safe_lanes(), {.stop_points = {4}}},
                                                          {safe_lanes(), {.max_states = 1'000}},
                                                          {safe_lanes(), {.max_states = 4'095}}}) {
    MemberConfig config = cells_config(lanes);
    config.limits = limits;
    config.limits.any_order = true;
    expect_alarm(prove(lanes_model(lanes), config, 3), limits.stop_points);
  }
}

TEST(CellAnswers, AShortProofWithAStatedDepthGoesByLevels) {
  MemberConfig config = cells_config(safe_lanes());
  config.limits.max_depth = 5;
  const SearchOutcome outcome = prove(lanes_model(safe_lanes()), config, 3);
  EXPECT_FALSE(outcome.unordered);
  expect_same_answer(outcome, on_one_thread(safe_lanes(), {.max_depth = 5}));
}

TEST(CellAnswers, ALongProofRaisesTheOneAlarm) {
  MemberConfig config = cells_config(safe_lanes());
  config.tuning.long_progress = 4;
  expect_alarm(prove(lanes_model(violating_lanes()), config, 4));
  config.limits.max_states = 4'095;
  expect_alarm(prove(lanes_model(safe_lanes()), config, 4));
  config.limits.max_states = 4'096;
  expect_same_proof(prove(lanes_model(safe_lanes()), config, 4), on_one_thread(safe_lanes()));
}

TEST(CellAnswers, AProofThatIsStoppedTellsHowFarItGot) {
  TestGroup group(lanes_model(long_lanes()), cells_config());
  begin_with(group, 3);
  group.run_until([&] { return group.leader().status().states > 2'000; });
  EXPECT_EQ(group.leader().status().by, SearchBy::kCells);
  const SearchOutcome outcome = group.leader().partial_outcome("it was cancelled");
  EXPECT_EQ(outcome.verdict, Verdict::kIncomplete);
  EXPECT_EQ(outcome.cause, Cause::kStopped);
  EXPECT_THAT(outcome.states, testing::AllOf(testing::Gt(2'000), testing::Lt(13'824)));
}

TEST(CellChecks, AFlippedBitIsNoticedAndChangesNoAnswer) {
  for (const Flip flip : {Flip::kInState, Flip::kInSuccessor, Flip::kInCode}) {
    const std::shared_ptr<const Model> real = lanes_model(long_lanes());
    uint32_t batches = 0;
    const auto model = std::make_shared<MeddledModel>(real, [&](Expander& steps, auto records) {
      const bool is_due = records.size() > real->state_words() && ++batches == 200;
      return is_due ? expand_flipped(flip, steps, records, real->state_words()) : steps.expand(records);
    });
    TestGroup group(model, cells_config());
    begin_with(group, 3);
    expect_same_proof(group.finish(), on_one_thread(long_lanes()));
    EXPECT_EQ(group.leader().status().failed_checks, 1);
  }
}

TEST(CellThreads, AnyNumberGivesTheSame) {
  const LanesOptions lanes{.lanes = 5, .length = 9, .progress_lanes = 2, .back_edges = true};
  for (const uint32_t threads : {1, 2, 5}) {
    const ThreadOptions options{.threads = threads,
                                .limits = {.any_order = true},
                                .spread_after_states = 500,
                                .tuning = {.cell_states = 2'000},
                                .final_progress = 16};
    expect_same_proof(search_on_threads(lanes_model(lanes), options), on_one_thread(lanes));
  }
}

}  // namespace
}  // namespace ringcheck
