// Evens out a long level while it is expanded. Members' speeds change from moment to moment, which no placing
// of partitions can follow. But successors go to their owners whoever makes them, so a member that runs out
// of states can expand some of another's for no more than the cost of sending those.
//
// A member has up to eight partners, near and far in the group, since a surplus must cross it in a few
// levels. Once it has few states left itself, it tells them that it is dry, and asks one that is not for a
// loan. Its part of the level is done when all are dry, so no loan is ever on its way to a member that has
// made its report.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "search/links/links.h"
#include "shard/shard.h"

namespace ringcheck::search {

class Loans {
 public:
  Loans(Links& links, std::span<const MemberId> members, uint32_t self);

  // All members must agree on whether the round `lends`. `few_states` take this member about as long as a
  // loan takes to come.
  void begin_round(uint64_t round, bool lends, uint64_t few_states);
  // Returns true if it did anything.
  bool work(Shard& shard);
  // No more states will come in this round.
  bool done() const { return lenders_.empty(); }
  // A peer sent something malformed.
  bool broken() const { return broken_; }

 private:
  enum class Word : uint8_t { kWant, kLoan, kDry };

  // The first time that it is true in a round, the member is dry, and says so.
  bool runs_low(const Shard& shard);
  bool hear(PeerLane& link, Shard& shard);

  std::vector<PeerLane*> partners_;

  uint64_t round_ = 0;
  uint64_t few_states_ = 0;
  bool dry_ = true;
  std::vector<PeerLane*> lenders_;  // The partners that are not dry.
  bool asked_ = false;              // The first of them.
  bool broken_ = false;
};

}  // namespace ringcheck::search
