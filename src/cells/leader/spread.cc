#include "cells/leader/spread.h"

#include <algorithm>

namespace ringcheck::cells {
namespace {

// A poor group is cut to a size at which it is neither poor nor good, so that it stays there.
constexpr double kPoorShare = 1.0 / 3;
constexpr double kFairShare = 0.5;
constexpr double kGoodShare = 0.75;
constexpr double kGrowth = 4;
constexpr double kLeastMembers = 3;

}  // namespace

void Spread::add(const Spell& spell, double window_us) {
  sum_ = {sum_.us + spell.us, sum_.member_us + spell.member_us, sum_.gained_us + spell.gained_us};
  if (sum_.us < window_us) return;
  const double worth = sum_.gained_us / sum_.us;
  double most = most_members_;
  if (sum_.gained_us < kPoorShare * sum_.member_us) most = worth / kFairShare;
  most = std::max(most, sum_.gained_us > kGoodShare * sum_.member_us ? kGrowth * worth : worth / kGoodShare);
  most_members_ = static_cast<uint32_t>(std::clamp<double>(most, kLeastMembers, UINT32_MAX));
  sum_ = {};
}

}  // namespace ringcheck::cells
