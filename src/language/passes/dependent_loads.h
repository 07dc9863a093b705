// Version 4 of the fabric had no dates (dates.cc), and its traces have the steps that this pass adds. It adds
// a `load_fence` where one forbids nothing more than a dependency does.
//
// Let L load a fixed word, and D be the next load, at an index that comes from L. If only loads of L's word
// stand between the last fence and L, the thread can take L and the new fence at the moment when Arm runs L.
// If each load from D to the next fence is of that word too, or depends on L as D does, none runs before that
// moment, unless the thread writes L's word there: a load can take that value from the store buffer at any
// time. And no store passes a load from which an address is computed. Elsewhere D may still give an older
// value than Arm would, which only adds runs.
#pragma once

#include <string_view>

#include "language/program.h"

namespace ringcheck::language {

// The text of such a fence, which orders no test.
inline constexpr std::string_view kDependency = "dependency";

// Values must be apart. The flow must be simplified, and stays so.
void order_dependent_loads(const Program& program, Thread& thread);

}  // namespace ringcheck::language
