// A leader leaves out a silent or crawling member by itself. That member is still listed, and goes on
// searching and sending when it wakes. No scheduler takes it away in these storms.
#include "cells/storms.h"

namespace ringcheck {
namespace {

void make_a_laggard(TestGroup& group) {
  const uint64_t patience_us = group.config.tuning.suspect_after_us;
  const MemberId victim = any_follower(group);
  if (group.random() % 4 == 0) return group.slow_down(victim, 20 + group.random() % 40);
  group.pause(victim, patience_us * (2 + group.random() % 6) / 2);
  if (group.random() % 4 != 0) return;
  // The next leader has not left it out, and may not know that this one did.
  group.run_for(patience_us + group.random() % patience_us);
  if (group.leader().outcome()) return;
  group.assignment.leader = group.any_member();
  group.assign();
}

SearchOutcome prove_beside_laggards(const LanesOptions& lanes, uint64_t seed) {
  TestGroup group(lanes_model(lanes), proof_config(lanes), seed);
  group.config.tuning.suspect_after_us = 20'000 << group.random() % 2;
  group.assignment.losses_per_worker_s = group.random() % 4 == 0 ? 0 : 0.001;
  group.max_delay_us = group.random() % 2'000;
  group.mishap_percent = group.random() % 3 == 0 ? 3 : 0;
  begin_with(group, 3 + group.random() % 4);
  // By level, so that some come in the last values, where one report too few would end the proof.
  for (uint32_t level = 0; (level += 1 + group.random() % 12) <= group.config.final_progress;) {
    if (group.run_to_level(level); group.leader().outcome()) break;
    make_a_laggard(group);
  }
  return group.finish();
}

// In a tree each state is made once, so one that is dropped is missed.
LanesOptions lanes_of_laggards(bool is_tree) {
  return {.lanes = 3,
          .length = 24,
          .progress_lanes = is_tree ? 1U : 2U,
          .back_edges = !is_tree,
          .is_tree = is_tree};
}

TEST(Laggards, TheAnswerIsThatOfLevels) {
  for (const bool is_tree : {false, true}) {
    const SearchOutcome by_levels = on_one_thread(lanes_of_laggards(is_tree));
    uint64_t recovered = 0;
    for (uint64_t seed = 1; seed <= chaos_seeds(12) && !HasFailure(); ++seed) {
      SCOPED_TRACE(seed);
      const SearchOutcome outcome = prove_beside_laggards(lanes_of_laggards(is_tree), seed);
      expect_same_proof(outcome, by_levels);
      recovered += outcome.recoveries > 0 ? 1 : 0;
    }
    EXPECT_GT(recovered, chaos_seeds(12) / 2) << "too few storms left anybody out";
  }
}

TEST(Laggards, NoneHidesAViolation) {
  for (uint32_t seed = 1; seed <= chaos_seeds(12) && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    LanesOptions lanes = lanes_of_laggards(true);
    lanes.violation_at = {{12 + seed % 12, 23 - seed % 5, 23}};
    EXPECT_NE(prove_beside_laggards(lanes, seed).verdict, Verdict::kSafe);
  }
}

}  // namespace
}  // namespace ringcheck
