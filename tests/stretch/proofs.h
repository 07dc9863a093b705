// The long proofs that the tests search, and what it means to give the answer of the search by levels.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>

#include "search/answers.h"
#include "search/test_group.h"
#include "stretch/dealer/dealer.h"

namespace ringcheck {

// 13,824 states. Its 47 values of progress have from 24 to 576 each.
inline LanesOptions long_lanes() {
  return {.lanes = 3, .length = 24, .progress_lanes = 2, .back_edges = true};
}

inline MemberConfig proof_config(const LanesOptions& lanes = long_lanes()) {
  MemberConfig config = calm_config();
  config.limits.any_order = true;
  config.final_progress = uint64_t{lanes.progress_lanes} * (lanes.length - 1);
  config.tuning.long_progress = 4;
  config.tuning.most_cell_progress = 0;
  config.tuning.slice_states = 8;
  config.tuning.batch_bytes = 40;
  config.tuning.window_bytes = 1024;
  config.tuning.stretch_us = 1'000;
  config.tuning.most_lost_us = 150'000;
  return config;
}

inline void expect_same_proof(const SearchOutcome& got, const SearchOutcome& by_levels) {
  ASSERT_EQ(by_levels.verdict, Verdict::kSafe) << by_levels.reason;
  ASSERT_EQ(got.verdict, Verdict::kSafe) << got.reason;
  EXPECT_TRUE(got.unordered);
  EXPECT_EQ(got.depth, 0);
  EXPECT_TRUE(got.level_widths.empty());
  EXPECT_EQ(got.states, by_levels.states);
  EXPECT_EQ(got.digest, by_levels.digest);
  EXPECT_EQ(got.transitions, by_levels.transitions);
  EXPECT_EQ(got.coverage, by_levels.coverage);
}

inline void expect_alarm(const SearchOutcome& got, const std::vector<uint32_t>& stops = {}) {
  EXPECT_EQ(search::encode(got), search::encode(stretch::alarm_outcome(stops))) << got.reason;
}

inline uint64_t chaos_seeds(uint64_t usual) {
  const char* const asked = std::getenv("RINGCHECK_CHAOS_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return asked != nullptr ? std::stoull(asked) : usual;
}

inline void begin_with(TestGroup& group, size_t members) {
  group.add_members(members);
  group.assign();
}

}  // namespace ringcheck
