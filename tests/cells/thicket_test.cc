// Ranges neither lose a state nor gain one, wherever a loss or a new leader finds them.
#include "cells/proofs.h"

namespace ringcheck {
namespace {

// A random graph that has what lanes lack. Few ways lead to each state, so a lost exit shows. Some steps pass
// several ranges. Each value has a coverage point. And each batch takes several calls.
class Thicket final : public Model {
 public:
  static constexpr uint64_t kValues = 48;

  size_t state_words() const override { return 1; }
  std::span<const uint64_t> initial_state() const override { return {&kRoot, 1}; }
  std::optional<ViolationKind> initial_violation() const override { return std::nullopt; }
  std::span<const BitField> progress_fields() const override { return {&kProgress, 1}; }
  void optimise() const override {}
  std::unique_ptr<Expander> expander() const override { return std::make_unique<Halting>(); }

 private:
  static constexpr uint64_t kWidth = 24;
  static constexpr uint64_t kSteps = 3;
  static constexpr uint64_t kRoot = 0;
  static constexpr BitField kProgress{.shift = 32, .bits = 8};

  // The first step stays within the value, the second goes to the next, and the third goes up to 9 further.
  static uint64_t successor(uint64_t state, uint64_t step) {
    const uint64_t dice = search::checksum(search::encode(state, step), 0);
    const uint64_t progress = (state >> 32) + (step < 2 ? step : (dice >> 32) % 10);
    return std::min(progress, kValues - 1) << 32 | dice % kWidth;
  }

  // Each call takes one step of every record.
  class Halting final : public Expander {
   public:
    Expansion expand(std::span<const uint64_t> records) override {
      records_ = records;
      step_ = 0;
      return resume();
    }
    Expansion take_steps(std::span<const uint64_t> records) override { return expand(records); }
    Expansion resume() override {
      successors_.clear();
      for (const uint64_t state : records_) {
        coverage_[state >> 32] = 1;
        successors_.push_back(successor(state, step_));
      }
      return {.records = successors_,
              .unfinished = ++step_ < kSteps,
              .work = 1'000'000,
              .sum = sum_of(successors_)};
    }
    std::optional<Suspect> suspect() const override { return std::nullopt; }
    void begin_levels(bool /*undecided*/) override {}
    std::span<const uint8_t> coverage() const override { return coverage_; }

   private:
    std::span<const uint64_t> records_;
    uint64_t step_ = 0;
    std::vector<uint64_t> successors_;
    std::array<uint8_t, kValues> coverage_{};
  };
};

void upset(TestGroup& group) {
  Assignment& assignment = group.assignment;
  const MemberId victim = group.any_member();
  const uint64_t fate = group.random() % 6;
  if (fate == 0) {
    assignment.members.push_back(group.start(group.kill(victim)));
  } else if (fate == 1) {
    group.kill(victim);
    group.add_members(1);
  } else if (fate == 2) {
    group.pause(victim, group.random() % 300'000);  // It comes back with ranges that others have by then.
  } else {
    assignment.leader = victim;
  }
  group.assign();
}

TEST(Thickets, NoLossOrNewLeaderChangesTheAnswerOrFailsACheck) {
  const uint64_t seeds = chaos_seeds(40);
  const auto thicket = std::make_shared<Thicket>();
  const SearchOutcome by_levels = search_on_threads(thicket, {.memory_bytes = 256 << 20});
  for (uint64_t seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(seed);
    MemberConfig config = proof_config();
    config.final_progress = Thicket::kValues - 1;
    config.tuning.range_us <<= seed % 3 * 2;
    TestGroup group(thicket, config, seed);
    group.max_delay_us = group.random() % 3'000;
    group.assignment.losses_per_worker_s = 1;
    begin_with(group, 2 + group.random() % 6);
    for (int fault = 0; fault < 40 && group.run_for(group.random() % 40'000) && !group.leader().outcome();
         ++fault) {
      EXPECT_EQ(group.leader().status().failed_checks, 0);
      upset(group);
    }
    expect_same_proof(group.finish(), by_levels);
    EXPECT_EQ(group.leader().status().failed_checks, 0);
  }
}

}  // namespace
}  // namespace ringcheck
