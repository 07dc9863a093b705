// Makes an epoch's plan from what its participants hold.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/common/setup.h"
#include "search/plan/control.h"

namespace ringcheck::search {

// A surveyed group.
struct SurveyResult {
  std::vector<MemberId> participants;  // As in EpochPlan.
  uint32_t members = 0;
  uint32_t partitions = 0;  // For a search from level 0, if not the usual number.
  bool by_memory = false;   // Share the partitions out by their sizes alone, whatever the members' speeds.
  bool suspend = false;
  bool copies = true;    // A calm fleet does not copy the checkpoint of a short job that it suspends.
  bool harried = false;  // As in EpochPlan.
  bool distrust_memory = false;
  std::vector<Inventory> inventories;  // One for each participant.
};

// Goes on from the latest level of which every partition is in somebody's memory or log, and otherwise, or if
// `afresh`, from level 0. The ledger must have the rows of the inventories.
EpochPlan make_plan(const MemberSetup& setup, const Knowledge& known, const SurveyResult& survey,
                    bool afresh);

inline constexpr double kSlowSpeed = 1.0 / 3;

// The speed of each member, as a multiple of the median. It is 1 if it is unknown, or within the noise.
std::vector<double> relative_speeds(const SurveyResult& survey);

}  // namespace ringcheck::search
