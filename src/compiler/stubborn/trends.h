// Which changes to a word can only help the guards that load it, as a rising tail helps `await (tail >
// taken)`.
//
// A thread welcomes a trend of an array if each of its loads of it is the first step of a guard, is used only
// in one comparison that is monotone in it, and fails the guard on the side that the trend leads away from.
// Then a try that passed with the old value passes alike with the new one, and one that failed can be left
// out.
#pragma once

#include <vector>

#include "merge/plan.h"

namespace ringcheck::compiler {

enum Trend : uint8_t { kRises = 1, kFalls = 2 };

// A set of trends for each array and thread, at array * threads + thread.
std::vector<uint8_t> welcomed_trends(const Plan& plan);

}  // namespace ringcheck::compiler
