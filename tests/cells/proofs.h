// The proofs that the tests search by cells.
#pragma once

#include "stretch/proofs.h"

namespace ringcheck {

// So small that a few thousand states are surveyed, split and given away.
inline MemberConfig cells_config(const LanesOptions& lanes = long_lanes()) {
  MemberConfig config = proof_config(lanes);
  config.tuning.long_progress = SearchTuning().long_progress;
  config.tuning.most_cell_progress = UINT64_MAX;
  config.tuning.cell_states = 128;
  config.tuning.survey_states = 20;
  config.tuning.message_us = 1;
  return config;
}

// What a loss makes a member expand again counts twice.
inline void expect_same_states(SearchOutcome got, const SearchOutcome& by_levels) {
  EXPECT_GE(got.transitions, by_levels.transitions);
  got.transitions = by_levels.transitions;
  expect_same_proof(got, by_levels);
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
