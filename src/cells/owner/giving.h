// Chooses the cells that a member gives to one that is short of work.
#pragma once

#include <cstdint>

#include "cells/owner/holdings.h"

namespace ringcheck::cells {

struct Terms {
  uint64_t fixed_states = 0;  // A gift costs as much as moving so many more.
  bool is_ahead = false;      // As in GiftOrder.
  bool is_short_of_room = false;
};

// Gives up to about half of the backlog, in whole subtrees, so that neighbours stay together. It splits a
// cell if that makes a better gift.
void share_work(Holdings& holdings, Peer& to, const Terms& terms);

}  // namespace ringcheck::cells
