// How a lap is dealt when one value of progress is too little work for a group. Its cells begin as ranges of
// progress that nobody owns, and each member that has nothing to do takes the next. It does not wait for the
// states that enter its range: a scout finds it seeds (search/proof/scout.h), and few states travel.
//
// States for a range that is not yet dealt wait with their sender, like those for a member that is lost. Only
// the speed of a search rests on the choices here. Not thread-safe.
#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <optional>

#include "cells/common/messages.h"

namespace ringcheck::cells {

// The lap that suits a base and a group. A tight one takes the least memory.
Lap plan_lap(Base base, const MemberConfig& config, size_t members, bool is_tight);

class Ranges {
 public:
  Ranges(const MemberConfig& config, const Lap& lap, Tree& tree)
      : config_(config), bands_(lap.bands), tree_(tree), hints_(lap.base.hints) {}

  // At first, and once all members have told what they know of the cells of the lost.
  void list_unowned();
  // Of the next range, or else the count of bands.
  uint32_t next_band() const;
  // All ranges from this band on are still to be dealt.
  uint32_t untouched_band() const { return untouched_band_; }

  // Learns from each report of a member.
  void take(MemberId from, const Report& report);
  // And from each audit that passes, which is later but exact.
  void learn(const Hints& audited);
  // The next range, for a member that is idle. It belongs to it once that reports the move.
  RangeOrder deal(MemberId to, const Report& report, size_t members, uint32_t horizon);
  // All the next cell, with no scout.
  RangeOrder deal_whole(MemberId to);

  const Hints& hints() const { return hints_; }

 private:
  struct Dealt {
    Node leaf = kRoot;
    uint64_t values = 0;  // 0 once it has been learnt from.
    uint64_t found = 0;   // As the member reported before.
    uint64_t searching_us = 0;
  };

  search::Values values_of(Node leaf) const;

  const MemberConfig& config_;
  const Bands bands_;
  Tree& tree_;
  Hints hints_;
  Hints audited_;
  std::deque<Node> unowned_;
  std::map<MemberId, Dealt> dealt_;  // The latest of each member.
  uint32_t untouched_band_ = 0;
};

}  // namespace ringcheck::cells
