// A job analyses one program some eight times: for each search, pilot and replay, and again with more room.
// So a process remembers the prospects of its last few programs, and tells its children. Thread-safe.
#pragma once

#include "merge/dead/prospects.h"

namespace ringcheck {

struct Plan;

// What find_prospects() gives for each thread, whose `sources` these are.
std::vector<Prospects> prospects_of_threads(const Plan& plan, const std::vector<Followed>& arrays,
                                            const std::vector<std::vector<ValueSource>>& sources);

using RecentProspects =
    std::vector<std::pair<std::string, std::string>>;  // Keys and answers, the last first.

RecentProspects recent_prospects();
void inherit_prospects(RecentProspects recent);

}  // namespace ringcheck
