// What the leader does once a member has run out of room, from the cheapest to the dearest:
//
//   1. If the others have room and their copies, they take it for lost. Only its share is searched again.
//   2. If it is far smaller than they are, the lap begins again without cells for it.
//   3. The lap begins again with the narrowest bands.
//   4. It asks for more members. With none to be had, the lap begins again with no spare copies of its base.
//   5. The search goes on by levels. They keep nothing of what has been done. But their shares are even, so
//      they can fit where one member's cells do not, however many others there are.
//
// Each lap gets all those tries, since the group has then shown that it can get on.
#include <fmt/format.h>

#include <algorithm>

#include "cells/leader/leader.h"

namespace ringcheck::cells {
namespace {

constexpr uint64_t kOthersPerSmall = 4;
constexpr size_t kLeastHeirs = 3;
constexpr double kMostFillOfHeirs = 0.7;  // Their mean, with the states of the one that they do without.

}  // namespace

bool Leader::can_do_without(MemberId member) const {
  const auto stays = [&](MemberId other) { return other != member; };
  const auto has_copies = [&](const auto& entry) {
    return entry.first == member || !entry.second.has_started() || entry.second.report.keeps_copies;
  };
  const std::vector<MemberId> all = stayers();
  const auto heirs = static_cast<size_t>(std::ranges::count_if(all, stays));
  return (course_ == Course::kSearching || course_ == Course::kFencing) && member != setup_.config.self &&
         hands_.at(member).has_started() && heirs >= kLeastHeirs &&
         totals_.mean_fill * static_cast<double>(hands_.size()) <
             kMostFillOfHeirs * static_cast<double>(heirs) &&
         std::ranges::all_of(hands_, has_copies) && !bases_.has_last_copy(lap_->base, member, stays);
}

// One with so much room has run out. True if the others have far more, and it had not been spared.
bool Leader::spare_small(uint64_t usable_bytes) {
  std::set<MemberId> small = small_;
  uint64_t small_bytes = 0;
  uint64_t other_bytes = 0;
  for (const auto& [member, hand] : hands_) {
    const bool is_small = hand.has_answered() && hand.report.usable_bytes <= usable_bytes;
    if (is_small) small.insert(member);
    (is_small ? small_bytes : other_bytes) += hand.is_leaving ? 0 : hand.report.usable_bytes;
  }
  return other_bytes > kOthersPerSmall * small_bytes && std::exchange(small_, small) != small;
}

std::optional<std::vector<PieceName>> Leader::spares_of(MemberId member) const {
  if (shortage_.spares.empty()) return std::nullopt;
  const auto found = shortage_.spares.find(member);
  return found != shortage_.spares.end() ? found->second : std::vector<PieceName>();
}

void Leader::run_out_of_room(MemberId member, const std::string& why) {
  const bool is_small = spare_small(hands_.at(member).report.usable_bytes);
  if (can_do_without(member)) {
    is_tight_ = is_tight_ || !is_small;
    has_news_ = true;
    dismiss(member);
    fence({member});
    note_ += fmt::format(", since {}", why);
    return;
  }
  if (is_small) return start_afresh(why);
  if (furthest_line_ > shortage_.line) shortage_ = {furthest_line_};
  is_tight_ = setup_.config.final_progress > 0;
  if (is_tight_ && !std::exchange(shortage_.has_gone_back, true)) return start_afresh(why);
  if (lap_) shortage_.spares = bases_.spares(lap_->base);
  if (setup_.has_log() && !assignment_.last_try && totals_.mean_fill > kShortFill / 2) {
    note_ = fmt::format("waits for more members, since {}", why);
    course_ = Course::kNeedsRoom;
  } else if (!shortage_.spares.empty() && !std::exchange(shortage_.has_shed, true)) {
    start_afresh(why);
  } else {
    note_ = fmt::format("goes on by levels, since {}", why);
    course_ = Course::kNeedsLevels;
  }
}

}  // namespace ringcheck::cells
