// A long proof says what the same proof by levels does, or raises the one alarm.
#include "base/error.h"
#include "cells/proofs.h"
#include "compiler/compile.h"
#include "job/final_progress.h"
#include "language/frontend.h"
#include "support/meddled_model.h"

namespace ringcheck {
namespace {

SearchOutcome prove_long(std::shared_ptr<const Model> model, const MemberConfig& config, size_t members) {
  TestGroup group(std::move(model), config, members);
  group.max_delay_us = 2'000;
  begin_with(group, members);
  return group.finish();
}

// Its first values are already too much for a member.
MemberConfig with_shared_values(MemberConfig config) {
  config.tuning.range_us = 1;
  return config;
}

void expect_alarm_from_all(const std::shared_ptr<const Model>& model,
                           const MemberConfig& config = proof_config()) {
  for (const size_t members : {1, 5}) {
    expect_alarm(prove_long(model, config, members), config.limits.stop_points);
    expect_alarm(prove_long(model, with_shared_values(config), members), config.limits.stop_points);
  }
}

TEST(Answers, EverySizeOfGroupGivesTheSame) {
  for (const size_t members : {1, 2, 7, 70}) {
    expect_same_proof(prove_long(lanes_model(long_lanes()), proof_config(), members),
                      on_one_thread(long_lanes()));
  }
}

TEST(Answers, SeedsLetAllMembersWorkAtOnce) {
  const LanesOptions lanes{.lanes = 2, .length = 200, .progress_lanes = 1, .back_edges = true};
  TestGroup group(lanes_model(lanes), proof_config(lanes));
  begin_with(group, 8);
  // No exits arrive.
  group.tamper = [](MemberId /*from*/, MemberId /*to*/, Message& message) {
    if (search::header_of(*message).lane == search::Lane::kLevels) message = std::make_shared<std::string>();
  };
  group.run_for(150'000);
  EXPECT_GE(group.leader().status().states, 8 * lanes.length);
  EXPECT_LE(group.leader().status().level, 2);
  group.tamper = nullptr;
  expect_same_proof(group.finish(), on_one_thread(lanes));
}

TEST(Answers, AWrongGuessAtTheFinalProgressChangesNothing) {
  for (const uint64_t guess : {5, 5'000}) {
    MemberConfig config = proof_config();
    config.final_progress = guess;
    expect_same_proof(prove_long(lanes_model(long_lanes()), config, 4), on_one_thread(long_lanes()));
  }
}

// It counts one lane five times, so a step can pass several ranges.
class LeapingModel final : public MeddledModel {
 public:
  explicit LeapingModel(const std::shared_ptr<const Model>& real)
      : MeddledModel(real,
                     [](Expander& steps, std::span<const uint64_t> some) { return steps.expand(some); }),
        fields_(5, real->progress_fields()[0]) {
    fields_.push_back(real->progress_fields()[1]);
  }
  std::span<const BitField> progress_fields() const override { return fields_; }

 private:
  std::vector<BitField> fields_;
};

TEST(Answers, AnExitMayPassSeveralRanges) {
  const auto model = std::make_shared<LeapingModel>(lanes_model(long_lanes()));
  MemberConfig config = proof_config();
  config.final_progress *= 3;
  expect_same_proof(prove_long(model, config, 6), search_on_threads(model, {}));
}

TEST(Answers, RealProtocolsGiveTheSameAsByLevels) {
  for (const std::string name : {"faa-revoke", "failback-arm"}) {
    const Program program =
        build_program(load_variant(RINGCHECK_SOURCE_DIR "/bench/coupled-night/" + name + ".ring",
                                   {{"MESSAGES", "24"}, {"SLOTS", "2"}, {"WINDOW", "2"}}));
    CompileOptions options;
    options.reductions.waived |= Preserved::kLeastDepth;
    const std::shared_ptr<const Model> model = compile(program, options);
    MemberConfig config = proof_config();
    config.final_progress = final_progress(program);
    config.tuning.slice_states = 256;
    config.tuning.batch_bytes = config.tuning.window_bytes = 8'000;
    expect_same_proof(prove_long(model, config, 6), search_on_threads(model, {}));
  }
}

TEST(Answers, ATooWideProofReadsTheSameAndHasNoLimitOnDepth) {
  MemberConfig config = with_shared_values(proof_config());
  config.limits.max_depth = 3;
  TestGroup group(lanes_model(long_lanes()), config);
  begin_with(group, 4);
  expect_same_proof(group.finish(), on_one_thread(long_lanes()));
}

TEST(Answers, AProofWhoseValuesOutgrowTheMemoryReadsTheSame) {
  const LanesOptions lanes{.lanes = 7, .length = 6, .progress_lanes = 1, .back_edges = true};
  MemberConfig config = calm_config();
  config.limits.any_order = true;
  config.final_progress = config.tuning.long_progress = 5;
  config.memory_bytes = 640 << 10;
  config.tuning.slice_states = 256;
  TestGroup group(lanes_model(lanes), config);
  group.scratch = std::make_unique<MemoryScratch>();
  begin_with(group, 4);
  group.run_until([&] {
    EXPECT_LE(group.member(group.any_member()).status().memory_bytes, config.memory_bytes * 1.02);
    return false;
  });
  expect_same_proof(group.finish(), on_one_thread(lanes));
}

TEST(Alarms, AViolationOfAStateOrAStep) {
  for (const ViolationKind kind : {ViolationKind::kInvariant, ViolationKind::kAssertion}) {
    LanesOptions lanes = long_lanes();
    lanes.violation_at = {23, 23, 23};
    lanes.violation_kind = kind;
    expect_alarm_from_all(lanes_model(lanes));
  }
}

TEST(Alarms, AStateThatMayBeStuck) {
  LanesOptions lanes = long_lanes();
  lanes.undecided_at = {20, 3, 7};
  expect_alarm_from_all(lanes_model(lanes));
}

TEST(Alarms, AStopPoint) {
  MemberConfig config = proof_config();
  config.limits.stop_points = {long_lanes().lanes};
  expect_alarm_from_all(lanes_model(long_lanes()), config);
}

TEST(Alarms, OneStateMoreThanTheLimit) {
  MemberConfig config = proof_config();
  config.limits.max_states = lanes_state_count(long_lanes());
  EXPECT_EQ(prove_long(lanes_model(long_lanes()), config, 5).verdict, Verdict::kSafe);
  EXPECT_EQ(prove_long(lanes_model(long_lanes()), with_shared_values(config), 5).verdict, Verdict::kSafe);
  --config.limits.max_states;
  expect_alarm_from_all(lanes_model(long_lanes()), config);
}

TEST(Alarms, ALimitOfTheLanguageOrABadInitialState) {
  const std::vector<uint64_t> bad = lanes_state(long_lanes(), {9, 9, 9});
  const auto model = std::make_shared<MeddledModel>(lanes_model(long_lanes()),
                                                    [&](Expander& real, std::span<const uint64_t> records) {
                                                      if (!std::ranges::search(records, bad).empty())
                                                        throw InputError("a loop does not end");
                                                      return real.expand(records);
                                                    });
  expect_alarm(prove_long(model, proof_config(), 5));
  const auto stillborn = std::make_shared<LeapingModel>(lanes_model(long_lanes()));
  stillborn->initial = ViolationKind::kAssertion;
  expect_alarm_from_all(stillborn);
}

}  // namespace
}  // namespace ringcheck
