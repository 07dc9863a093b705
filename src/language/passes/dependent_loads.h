// Dates (dates.cc) keep a dependent load in order, but the thread must then keep old values. A fence needs
// none, so this pass adds a `load_fence` where one forbids nothing more than the dependency does.
//
// Let L load a fixed word, and D be the next load, at an index that comes from L. If only loads of L's word
// stand between the last fence and L, the thread can take L and the new fence at the moment when Arm runs L.
// If each load from D to the next fence is of that word too, or depends on L as D does, none runs before that
// moment, unless the thread writes L's word there: a load can take that value from the store buffer at any
// time. And no store passes a load from which an address is computed.
#pragma once

#include <set>
#include <string_view>
#include <vector>

#include "language/program.h"

namespace ringcheck::language {

// The text of such a fence, which orders no test.
inline constexpr std::string_view kDependency = "dependency";

// What a value depends on, in a way that orders a later load. A comparison and `!` give no such order: they
// compile to a branch or a conditional select, and Arm orders only stores behind those.
struct Sources {
  std::set<uint32_t> variables;
  std::vector<ExprId> picks;  // Each `min` and `max`, which depends only on the operand that it gives.
};
Sources ordering_sources(const Program& program, ExprId id);
Sources ordering_sources(const Program& program, const Instruction& at);  // Of its result or stored value.

// Values must be apart. The flow must be simplified, and stays so.
void order_dependent_loads(const Program& program, Thread& thread);

}  // namespace ringcheck::language
