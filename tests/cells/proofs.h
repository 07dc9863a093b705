// The proofs that the tests search by cells.
#pragma once

#include <gtest/gtest.h>

#include <cstdlib>

#include "search/answers.h"
#include "search/common/encoding.h"
#include "search/links/frame.h"
#include "search/proof/setback.h"
#include "search/test_group.h"

namespace ringcheck {

// 13,824 states. Its 47 values of progress have from 24 to 576 each.
inline LanesOptions long_lanes() {
  return {.lanes = 3, .length = 24, .progress_lanes = 2, .back_edges = true};
}

// A long proof, whose ranges are about one value each.
inline MemberConfig proof_config(const LanesOptions& lanes = long_lanes()) {
  MemberConfig config = calm_config();
  config.limits.any_order = true;
  config.final_progress = uint64_t{lanes.progress_lanes} * (lanes.length - 1);
  config.tuning.long_progress = 4;
  config.tuning.slice_states = 8;
  config.tuning.batch_bytes = 40;
  config.tuning.window_bytes = 1024;
  config.tuning.message_us = 10;
  config.tuning.range_us = 20'000;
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
  EXPECT_EQ(search::encode(got), search::encode(search::alarm_outcome(stops))) << got.reason;
}

inline uint64_t chaos_seeds(uint64_t usual) {
  const char* const asked = std::getenv("RINGCHECK_CHAOS_SEEDS");  // NOLINT(concurrency-mt-unsafe)
  return asked != nullptr ? std::stoull(asked) : usual;
}

inline void begin_with(TestGroup& group, size_t members) {
  group.add_members(members);
  group.assign();
}

// So small that a few thousand states are surveyed, split and given away.
inline MemberConfig cells_config(const LanesOptions& lanes = long_lanes()) {
  MemberConfig config = proof_config(lanes);
  config.tuning.long_progress = SearchTuning().long_progress;
  config.tuning.range_us = SearchTuning().range_us;
  config.tuning.cell_states = 128;
  config.tuning.survey_states = 20;
  config.tuning.message_us = 1;
  return config;
}

inline void expect_no_wrong_safe(const SearchOutcome& got, const SearchOutcome& by_levels) {
  EXPECT_TRUE(got.verdict != Verdict::kSafe ||
              (got.states == by_levels.states && got.digest == by_levels.digest));
}

inline MemberId any_follower(TestGroup& group) {
  MemberId member = group.any_member();
  while (member == group.assignment.leader) member = group.any_member();
  return member;
}

using Disks = std::vector<std::shared_ptr<MemoryDisk>>;

// Of all that are listed.
inline Disks cut_power(TestGroup& group) {
  Disks disks;
  for (const auto* list : {&group.assignment.members, &group.assignment.leaving}) {
    while (!list->empty()) disks.emplace_back(group.kill(list->back()))->cut_power();
  }
  return disks;
}

inline uint64_t searching_us(SearchMember& member) { return member.time_spent()[Activity::kSearching]; }

}  // namespace ringcheck
