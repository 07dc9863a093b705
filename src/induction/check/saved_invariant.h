// An invariant as plain numbers, which outlive the terms and the solver that found it. Its symbols are named
// by their places in a System, so it can be held against another translation of the same program.
#pragma once

#include "induction/check/invariant.h"
#include "induction/logic/system.h"

namespace ringcheck::induction {

struct SavedInvariant {
  // As a TermNode. Its parts are earlier nodes. A symbol's number counts the length, the variables, and then
  // the fields of each view.
  struct Node {
    TermNode::Kind kind = TermNode::kSum;
    int64_t number = 0;
    std::vector<std::pair<uint32_t, int64_t>> parts;
  };

  std::vector<Node> nodes;
  std::vector<uint32_t> splits;
  std::map<Control, std::vector<uint32_t>> facts;  // Those of the state, and then of each view.
};

SavedInvariant saved(const System& system, const Invariant& invariant);

// Throws Unproved if a fact speaks of anything but the state and its own record.
Invariant loaded(const System& system, const SavedInvariant& saved);

}  // namespace ringcheck::induction
