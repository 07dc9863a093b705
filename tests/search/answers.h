// The lanes variants that the tests search, and what it means for two outcomes to give the same answer.
#pragma once

#include <gtest/gtest.h>

#include "job/threads.h"
#include "support/lanes_model.h"

namespace ringcheck {

// 4,096 states in 29 levels, with edges into old levels and states to retire.
inline LanesOptions safe_lanes() {
  return {.lanes = 4, .length = 8, .progress_lanes = 2, .back_edges = true};
}

// Too wide for 640 KiB.
inline LanesOptions overflowing_lanes() {
  return {.lanes = 5, .length = 10, .progress_lanes = 1, .back_edges = true, .padding_words = 3};
}

// 8,000 states in 58 levels.
inline LanesOptions deep_lanes() { return {.lanes = 3, .length = 20, .progress_lanes = 3}; }

inline LanesOptions violating_lanes(ViolationKind kind = ViolationKind::kInvariant) {
  LanesOptions options = safe_lanes();
  options.violation_at = {6, 5, 7, 4};
  options.violation_kind = kind;
  return options;
}

inline SearchOutcome on_one_thread(const LanesOptions& lanes, const SearchLimits& limits = {}) {
  return search_on_threads(lanes_model(lanes), {.limits = limits, .memory_bytes = 256 << 20});
}

inline void expect_same_answer(const SearchOutcome& got, const SearchOutcome& wanted) {
  EXPECT_EQ(got.verdict, wanted.verdict);
  EXPECT_EQ(got.reason, wanted.reason);
  EXPECT_EQ(got.states, wanted.states);
  EXPECT_EQ(got.depth, wanted.depth);
  EXPECT_EQ(got.digest, wanted.digest);
  EXPECT_EQ(got.level_widths, wanted.level_widths);
  EXPECT_EQ(got.coverage, wanted.coverage);
  ASSERT_EQ(got.violation.has_value(), wanted.violation.has_value());
  if (got.violation) {
    EXPECT_EQ(got.violation->kind, wanted.violation->kind);
    EXPECT_EQ(got.violation->depth, wanted.violation->depth);
    EXPECT_EQ(got.violation->minimal, wanted.violation->minimal);
    EXPECT_EQ(got.violation->path, wanted.violation->path);
  }
}

}  // namespace ringcheck
