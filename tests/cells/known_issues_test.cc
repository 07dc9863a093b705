// Expected failures. Each names its entry in journal/bugs.
#include <gtest/gtest-spi.h>

#include "cells/proofs.h"

namespace ringcheck {
namespace {

// 050-75-proof-is-searched-again.md. The middle values of its progress have the most states.
TEST(KnownIssue, AProofKeepsItsWorkWhenAValueOutgrowsAMemberWithNoDisk) {
  MemberConfig config = calm_config();
  config.limits.any_order = true;
  config.final_progress = config.tuning.long_progress = 15;
  config.memory_bytes = 640 << 10;
  config.tuning.slice_states = 256;
  TestGroup group(lanes_model({.lanes = 7, .length = 6, .progress_lanes = 3, .back_edges = true}), config);
  group.assignment.last_try = true;
  begin_with(group, 2);
  uint64_t most = 0;
  bool fell = false;
  group.run_until([&] {
    const uint64_t states = group.leader().status().states;
    most = std::max(most, states);
    fell = states < most / 2;
    return fell;
  });
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(fell) << "it began again", "it began again");
}

}  // namespace
}  // namespace ringcheck
