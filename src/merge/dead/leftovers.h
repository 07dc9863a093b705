// Words that peers write, and notices, which nothing will ever read again: the mailbox of a rail that is
// given up. They are dead for good, and so is all that is on its way to them.
#pragma once

#include "merge/dead/prospects.h"

namespace ringcheck {

struct Plan;

// Its words are all in a prospect, or none is.
struct Leftover {
  ValueSource source;
  std::set<EndId> readers;  // By their requests. Each must have nothing under way, and no post to come.
};

// Those of an array that the threads' prospects follow as a shared one.
std::vector<Leftover> find_leftovers(const Plan& plan, std::span<const Prospects> threads, uint32_t array);

}  // namespace ringcheck
