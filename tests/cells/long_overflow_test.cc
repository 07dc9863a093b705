// Proofs whose values outgrow the members' memory.
#include "cells/proofs.h"
#include "compiler/compile.h"
#include "language/frontend.h"
#include "shard/encoding/fingerprint.h"
#include "support/meddled_model.h"
#include "support/memory_scratch.h"

namespace ringcheck {
namespace {

// Its middle values have the most states.
const LanesOptions kBulging = {.lanes = 7, .length = 6, .progress_lanes = 3, .back_edges = true};

class Outgrowing : public testing::Test {
 protected:
  static MemberConfig config() {
    MemberConfig config = calm_config();
    config.limits.any_order = true;
    config.final_progress = config.tuning.long_progress = 15;
    config.memory_bytes = 640 << 10;
    config.tuning.slice_states = 256;
    return config;
  }

  void begin() {
    group.scratch = std::make_unique<MemoryScratch>();
    begin_with(group, 2);
  }

  SearchOutcome finish() {
    static const SearchOutcome by_levels = on_one_thread(kBulging);
    const SearchOutcome outcome = group.finish();
    expect_same_proof(outcome, by_levels);
    EXPECT_EQ(group.leader().status().failed_checks, 0);
    return outcome;
  }

  TestGroup group{lanes_model(kBulging), config()};
};

TEST_F(Outgrowing, AProofKeepsItsWork) {
  begin();
  uint64_t most = 0;
  group.run_until([&] {
    const uint64_t states = group.leader().status().states;
    EXPECT_GE(states, most / 2) << "it began again";
    most = std::max(most, states);
    return HasFailure();
  });
  EXPECT_EQ(finish().recoveries, 0);
  EXPECT_EQ(group.leader().status().by, SearchBy::kCells);
  EXPECT_GT(group.scratch->reads, 0);
}

// A worker whose disk keeps it in one call for long is taken for sick.
TEST_F(Outgrowing, NoCallWritesAWholeValue) {
  begin();
  uint64_t before = 0;
  uint64_t most = 0;
  group.run_until([&] {
    most = std::max(most, group.scratch->written_bytes - std::exchange(before, group.scratch->written_bytes));
    return false;
  });
  EXPECT_GT(most, 0);
  EXPECT_LT(most, config().memory_bytes);
}

TEST_F(Outgrowing, ALossOrADamagedPageChangesNoAnswer) {
  begin();
  group.run_until([&] { return group.scratch->reads > 0; });
  ASSERT_FALSE(group.leader().outcome());
  group.kill(group.assignment.members[0]);
  begin_with(group, 1);
  group.scratch->damaged_read = group.scratch->reads + 20;
  finish();
  EXPECT_GT(group.scratch->reads, group.scratch->damaged_read);
}

// Its tables pass the cache, so whoever has it seems slow.
TEST(OutsizeValue, IsNotTakenFromItsOwner) {
  constexpr uint64_t kBulge = 8;
  constexpr uint64_t kStateUs = 500;
  const std::shared_ptr<const Model> model =
      compile(build_program(load_variant(RINGCHECK_SOURCE_DIR "/tests/cells/variants/bulge.ring", {})));
  const shard::Fingerprinter fingerprinter(model->state_words(), model->progress_fields());
  uint64_t* now_us = nullptr;
  const auto expand = [&](Expander& real, std::span<const uint64_t> records) {
    *now_us += (fingerprinter.progress(records.data()) == kBulge ? kStateUs : kStateUs / 10) *
               records.size() / model->state_words();
    return real.expand(records);
  };
  MemberConfig config = proof_config();
  config.final_progress = 64;
  TestGroup group(std::make_shared<MeddledModel>(model, expand), config);
  now_us = &group.now_us;
  begin_with(group, 4);
  const SearchOutcome outcome = group.finish();
  EXPECT_EQ(outcome.verdict, Verdict::kSafe) << outcome.reason;
  EXPECT_EQ(outcome.recoveries, 0);
}

}  // namespace
}  // namespace ringcheck
