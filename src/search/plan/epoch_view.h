// One epoch, as one of its participants sees it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "search/common/setup.h"
#include "search/links/links.h"
#include "search/plan/control.h"

namespace ringcheck::search {

// Fixed once the plan has come.
struct EpochView {
  const MemberSetup& setup;
  std::shared_ptr<Links> links;
  EpochPlan plan;
  uint32_t self = 0;            // An index into plan.participants.
  std::vector<uint32_t> owned;  // Ascending.
  uint64_t planned_us = setup.now_us();

  bool searches() const { return self < plan.members; }
  bool leads() const { return plan.leader == setup.config.self; }
};

// How the epoch has ended for this member, if it has.
struct EpochEnd {
  std::optional<Trouble> trouble;  // The first that any part has met.
  bool paused = false;             // All members have stopped at the end of the same round.
  bool lost_waypoint = false;      // The disk did not give back one that it was given.

  // Returns `holds`.
  bool check(bool holds, const char* what, TroubleKind kind = TroubleKind::kFailedCheck) {
    if (!holds && !trouble) {
      trouble = {kind, what};
    }
    return holds;
  }
  bool check_memory(const Shard& shard) {
    return check(!shard.out_of_memory(), "out of memory", TroubleKind::kOutOfMemory);
  }
};

}  // namespace ringcheck::search
