// Where values are short, one member holds up the line within seconds, and little is lost with it. So the
// leader does not wait for the scheduler, but takes one that is silent or crawls for lost. The lap then ends
// soon. A silent one joins the next once it answers, and a slow one is treated like a leaver for a while.
#include <algorithm>

#include "cells/leader/leader.h"

namespace ringcheck::cells {
namespace {

// In times SearchTuning::suspect_after_us.
constexpr uint64_t kCalmTenths = 26;  // Of silence that is borne, unless the fleet has lately lost a worker.
constexpr uint64_t kBenchTime = 12;
constexpr uint64_t kCallsPerSuspicion = 5;
constexpr uint32_t kMostDoubledPatience = 16;

constexpr size_t kMembersPerPoorLink = 3;

}  // namespace

// A link that crawls has two ends, so the blame goes to whoever is at the end of the most, and of two at
// least. If that would be many, it is the network's. Such a member is always short of work, and its own speed
// is normal.
void Leader::find_poor_links() {
  std::erase_if(poorly_linked_, [&](const auto& entry) { return entry.second <= now_us_; });
  std::map<MemberId, std::set<MemberId>> ends;
  for (const auto& [member, hand] : hands_) {
    for (const MemberId peer : hand.report.crawling_peers) {
      if (!hands_.contains(peer)) continue;
      ends[member].insert(peer);
      ends[peer].insert(member);
    }
  }
  std::vector<MemberId> blamed;
  while (!ends.empty()) {
    const auto worst =
        std::ranges::max_element(ends, {}, [](const auto& entry) { return entry.second.size(); });
    if (worst->second.size() < 2) break;
    for (const MemberId peer : worst->second) ends.at(peer).erase(worst->first);
    blamed.push_back(ends.extract(worst).key());
  }
  if (kMembersPerPoorLink * blamed.size() > hands_.size()) return;
  for (const MemberId member : blamed)
    poorly_linked_[member] = now_us_ + kBenchTime * setup_.config.tuning.suspect_after_us;
}

bool Leader::has_poor_link(MemberId member) const { return poorly_linked_.contains(member); }

bool Leader::is_benched(MemberId member) const {
  const auto found = benched_.find(member);
  return found != benched_.end() && now_us_ < found->second && member != setup_.config.self;
}

void Leader::leave_out_laggards() {
  const SearchTuning& tuning = setup_.config.tuning;
  if (now_us_ - listened_us_ < tuning.probe_after_us || course_ < Course::kSearching) return;
  // Time in which this member did not run is not held against the others.
  const uint64_t passed_us =
      std::min(now_us_ - std::exchange(listened_us_, now_us_), 2 * tuning.probe_after_us);
  if (!setup_.has_log() || assignment_.leader != setup_.config.self || !has_short_values()) return;
  // One step can outlast any fixed time, and would then silence each heir in turn.
  const uint64_t patience_us =
      (assignment_.losses_per_worker_s > 0 ? tuning.suspect_after_us
                                           : tuning.suspect_after_us * kCalmTenths / 10)
      << fruitless_dismissals_;
  std::vector<MemberId> laggards;
  for (auto& [member, hand] : hands_) {
    // Links forget its silence with each lap.
    if (!hand.has_answered()) {
      unanswered_us_[member] += passed_us;
      if (unanswered_us_[member] >= tuning.suspect_after_us) silent_.insert(member);
    }
    if (!hand.has_started() || member == setup_.config.self) continue;
    if (hand.called_us == 0 && now_us_ - hand.heard_us >= tuning.suspect_after_us / kCallsPerSuspicion) {
      hand.called_us = now_us_;
      order(member, Hello{}, false);
    }
    if ((hand.called_us != 0 && now_us_ - hand.called_us >= patience_us) || is_straggler(member))
      laggards.push_back(member);
  }
  // If most seem silent, the fault may be its own.
  const auto stays = [&](MemberId member) { return !std::ranges::binary_search(laggards, member); };
  const auto is_needed = [&](MemberId member) { return bases_.has_last_copy(lap_->base, member, stays); };
  if (laggards.empty() || 2 * laggards.size() > hands_.size() || std::ranges::any_of(laggards, is_needed))
    return;
  for (const MemberId member : laggards) {
    if (is_straggler(member)) {
      slow_since_.erase(member);
      benched_[member] = now_us_ + kBenchTime * tuning.suspect_after_us;
    } else {
      silent_.insert(member);
    }
    dismiss(member);
  }
  fruitless_dismissals_ = std::min(fruitless_dismissals_ + 1, kMostDoubledPatience);
  ++recoveries_;
  fence(std::move(laggards));
}

}  // namespace ringcheck::cells
