// What the first step of an action reads and writes. Two actions that are both enabled commute unless these
// clash.
//
// Queues need no entry: a push and a pop commute, and two actions that each hasten lazy steps end with the
// same ones taken in either order.
#pragma once

#include <set>

#include "compiler/actions.h"

namespace ringcheck::compiler {

struct Footprint {
  bool opaque = false;       // Taken to clash with everything.
  std::set<uint32_t> reads;  // Arrays.
  std::set<uint32_t> writes;
  std::set<EndId> ends;  // Used by a thread.
  std::set<uint32_t> streams;
  std::set<EndId> hastens;  // Lazy directions on which it can accept or acknowledge.
  std::set<EndId> spoiled_by_hastening;
  std::set<EndId> adapter;  // Whose atomics exclude this one.
};

Footprint footprint_of(const Plan& plan, const Layout& layout, const Action& action);

bool conflict(const Action& a, const Footprint& of_a, const Action& b, const Footprint& of_b);

// A guess, which only guides the pruning order.
std::vector<size_t> usual_changes(const Plan& plan, const Layout& layout, const Action& action);

// The steps that a thread's action can start with, after any `choose`.
std::vector<Pc> first_steps(const Thread& thread, const Action& action);

std::vector<EndId> unreliable_ends_of_adapter(const Program& program, EndId end);

}  // namespace ringcheck::compiler
