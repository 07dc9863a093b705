#include "coordinator/gate/rejoin.h"

namespace ringcheck::coordinator {

RejoinBar rejoin_bar(int member, const std::array<DiskView, kCoordinatorCount>& disks) {
  const DiskView& own = disks.at(member);
  if (own.lost) return RejoinBar::kDiskLost;
  if (own.standing.benched) return RejoinBar::kBenched;
  if (own.standing.keeper != kNoMember) return RejoinBar::kReceiptIsOut;
  RejoinBar bar = RejoinBar::kNoWitness;
  for (const DiskView& other : disks) {
    if (&other == &own || other.lost || other.standing.benched || (other.standing.behind && !other.running))
      continue;
    if (other.standing.round_ms != own.standing.round_ms || other.restored_ms != own.restored_ms)
      return RejoinBar::kOutdated;
    bar = RejoinBar::kNone;
  }
  return bar;
}

}  // namespace ringcheck::coordinator
