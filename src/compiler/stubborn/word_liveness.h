// Which words of some arrays a thread may read, by a load or as a source, before it stores to them.
//
// It follows the variables that the indices depend on through the code, value by value. Any other may have
// any value, and a step may give anything, so it can only find too many words live.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <map>

#include "merge/plan.h"

namespace ringcheck::compiler {

using WordSet = boost::dynamic_bitset<>;

struct LiveWords {
  std::map<uint32_t, int64_t> values;  // Of some variables.
  WordSet words;
};

// By pc, for each way to be there; or none at all, if there are too many. The words of the chosen arrays are
// numbered from 0, in order of address.
std::vector<std::vector<LiveWords>> live_words(const Plan& plan, uint32_t thread,
                                               const std::vector<bool>& arrays);

}  // namespace ringcheck::compiler
