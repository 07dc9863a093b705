// Tells whether the disks of a cold round are of one history, and which one can give way if they are not.
//
// Three old disks that serve for a while elect leaders, and so pass the terms of the later disks that lie on
// a shelf. Raft must never see both kinds together: it would take the higher term for the better log, and
// entries of equal term and index for equal. The job log's random ids tell them apart.
//
// A disk gives way only to one that holds all that it has saved for users. It is then an empty disk, which
// the rounds are made for. If no disk holds all that the others have saved, only the operator can choose.
#pragma once

#include "coordinator/gate/gate.h"

namespace ringcheck::coordinator {

using GateReports = std::array<GateReport, kCoordinatorCount>;

struct Fork {
  int stray = kNoMember;          // It is of another history than the heir, or than most.
  int heir = kNoMember;           // It holds all that any disk has saved.
  bool heir_is_outlived = false;  // It too lacks the entry that exposed the stray, whose note must thus stay.

  bool operator==(const Fork&) const = default;
};

// What each disk must be asked for, once all have given their ends.
std::vector<LogPosition> entries_to_compare(const GateReports& disks);

// Disks that gave no end take no part.
std::optional<Fork> find_fork(const GateReports& disks);

}  // namespace ringcheck::coordinator
