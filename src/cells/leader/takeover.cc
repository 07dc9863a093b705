// A new leader goes on with the search of the old one, which knew nothing that the members do not.
//
// Each member stops obeying the old leader, and tells which cells it owns. Those who are no longer listed are
// then fenced off like any that are lost. Once no gift is on its way, a leaf that nobody has claimed is an
// orphan. Nothing is taken from a stranger that is not listed, since it may give cells that have been dealt
// again. If the old leader went while only some had heard of a deal, the search starts afresh.
#include <algorithm>

#include "cells/leader/leader.h"

namespace ringcheck::cells {
namespace {

constexpr uint64_t kSuspicionsToWait = 6;  // It may be one that the others have fenced off.

}  // namespace

void Leader::take_over(search::Links& links) {
  begin(links);
  course_ = Course::kTakingStock;
  takeover_ = {assignment_.term, setup_.config.self, assignment_.members};
  std::ranges::copy(assignment_.leaving, std::back_inserter(takeover_->listed));
  wave_ = {assignment_.term};
}

// A member with no cells may have been known only to the old leader, and yet have had states to send.
void Leader::meet(const std::vector<MemberId>& members) {
  for (const MemberId member : members) {
    if (course_ == Course::kTakingStock) {
      involved_.insert(member);
    } else if (!hands_.contains(member) && !lost_.contains(member)) {
      dismiss(member);
      fence({member});
    }
  }
}

// False if the report is to be ignored, like one to an earlier leader on this worker.
bool Leader::take_stock(MemberId from, const Report& report) {
  Hand& hand = hands_.at(from);
  if (!takeover_) return true;
  if (hand.has_told_stock) return meet(report.met), true;
  if (!report.stock || report.stock->term != takeover_->term) return false;
  hand.has_told_stock = true;
  meet(report.met);
  const Stock& stock = *report.stock;
  if (stock.deals == 0) return true;
  if (course_ != Course::kTakingStock) {
    // Nobody knew that it had started, so its tree may not fit the one that has been dealt since.
    dismiss(from);
    fence({from});
    return false;
  }
  if (deals_ != 0 && deals_ != stock.deals) start_afresh("its last leader left a deal half told");
  deals_ = stock.deals;
  if (!lap_) enter_lap(stock.lap);
  due_bands_ = horizon_ = std::min(horizon_, stock.lap.horizon);
  hand.started_at = 1;
  lost_.insert(stock.lost.begin(), stock.lost.end());
  involved_.insert(stock.involved.begin(), stock.involved.end());
  least_version_ = std::max(least_version_, stock.most_version + 1);
  return true;
}

void Leader::end_takeover() {
  if (now_us_ - begun_us_ > kSuspicionsToWait * setup_.config.tuning.suspect_after_us ||
      lost_.contains(setup_.config.self))
    return start_afresh("another member has led");
  if (!hands_.at(setup_.config.self).has_told_stock) return;
  for (const MemberId member : involved_) {
    const auto hand = hands_.find(member);
    if (hand == hands_.end() || lost_.contains(member)) continue;
    if (!hand->second.has_told_stock) return;
    if (!hand->second.has_started()) return start_afresh("its last leader left a deal half told");
  }
  const size_t lost_before = lost_.size();
  for (const MemberId member : involved_) {
    if (!hands_.contains(member)) lost_.insert(member);
  }
  recoveries_ += lost_.size() > lost_before ? 1 : 0;
  const std::vector<MemberId> lost(lost_.begin(), lost_.end());
  for (const MemberId member : lost) dismiss(member);
  fence(lost);
  note_ = "goes on with its cells under a new leader";
}

}  // namespace ringcheck::cells
