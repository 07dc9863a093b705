// A range for the states that a search will have at its end. The sweep line's pace gives the levels that are
// left, and the latest levels give their width. It is a guess, which no verdict may rest on;
// journal/size-estimate.md tells how often it holds.
#pragma once

#include <optional>

#include "search/assignment.h"
#include "search/common/ledger.h"

namespace ringcheck::search {

// A single figure, which comes sooner than a range and is good enough to share out workers by. 0 for none.
double states_ahead(const Ledger& ledger, uint64_t final_progress);

// How many times wider than the latest its levels are likely to become.
double widening_ahead(const Ledger& ledger, uint64_t final_progress);

// Null while there is no narrow range. `final_progress` is as in MemberConfig.
std::optional<StateRange> expected_states(const Ledger& ledger, uint64_t final_progress);

// Outwards, to two digits. Nothing if it is too wide to be of use.
std::optional<StateRange> rounded_range(double least, double most);

}  // namespace ringcheck::search
