// Chooses the cells that a member gives to one that is short of work.
#pragma once

#include <cstdint>

#include "cells/owner/holdings.h"

namespace ringcheck::cells {

// Gives up to about half of the backlog, in whole subtrees, so that neighbours stay together. It splits a
// cell if that makes a better gift. A gift costs as much as moving `fixed_states` more.
void share_work(Holdings& holdings, Peer& to, uint64_t fixed_states, bool is_short_of_room);

}  // namespace ringcheck::cells
