// When the operator's word may start a member that has no proof (`ringcheck rejoin`).
//
// The word says only that the folder is no backup. That is not enough in three cases, which the notes on the
// disks show:
//
//   - A cold round may have started an old disk next to the best one. Until that has caught up, the third
//     member must stay down, or those two could outvote the best.
//   - A peer may hold a receipt for the log as it is now. If the log moved on, that receipt would later
//     vouch for a backup.
//   - Another disk may have run in this one's place, as when a machine was replaced and is now back. Then a
//     round has passed without this disk, and both other members have noted that round. So one of them must
//     be there to show the same last round. That also bars a third member whose disk refused the note.
#pragma once

#include <array>

#include "base/cluster_file.h"
#include "coordinator/common/standing.h"

namespace ringcheck::coordinator {

// A member's disk, as its coordinator last saw it. The default is for one that is out of reach.
struct DiskView {
  bool running = false;
  bool lost = true;  // Empty or damaged.
  int64_t restored_ms = 0;
  Standing standing;
};

enum class RejoinBar : uint8_t { kNone, kDiskLost, kBenched, kReceiptIsOut, kOutdated, kNoWitness };

RejoinBar rejoin_bar(int member, const std::array<DiskView, kCoordinatorCount>& disks);

}  // namespace ringcheck::coordinator
