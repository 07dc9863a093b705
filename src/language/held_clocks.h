// What a clock that is held up asks of the engines and of a job. See passes/clock.cc.
#pragma once

#include <set>
#include <utility>
#include <vector>

#include "language/flow_graph.h"
#include "language/signals.h"
#include "language/traverse.h"

namespace ringcheck {

// Whether one side of the branch leads to the cut, and the other avoids it until the next pick or round.
inline bool decides_on(const Thread& thread, Pc branch, Pc cut) {
  const auto leads_there = [&](Pc side) {
    bool leads = false;
    walk(thread, side, [&](Pc pc) {
      leads |= pc == cut;
      return pc != branch && thread.code[pc].code != Code::kAny;
    });
    return leads;
  };
  const auto avoids = [&](Pc side) {
    while (thread.code[side].code == Code::kReach) side = thread.code[side].next;
    return thread.code[side].code != Code::kCut && !leads_there(side);
  };
  const Instruction& at = thread.code[branch];
  return (leads_there(at.next) && avoids(at.other)) || (leads_there(at.other) && avoids(at.next));
}

// Whether the false assumption follows an `any` with no step between, and a test of its value decides on it.
// Then it only narrows those values.
inline bool narrows_a_pick(const Program& program, const Thread& thread, const Instruction& cut) {
  std::vector<bool> starts(thread.code.size());
  for (Pc pc = 0; pc < starts.size(); ++pc) starts[pc] = thread.code[pc].code == Code::kAny;
  const auto passes = [&](Pc from, Pc) { return starts[from] || !is_step(thread.code[from].code); };
  const std::vector<bool> follows = reached_from(thread, starts, passes);
  std::set<int64_t> picked;  // The variables that depend on an `any`.
  const auto reads_pick = [&](const Instruction& at) {
    bool reads = false;
    for_each_part(program, at.value,
                  [&](const Expr& part) { reads |= part.op == Op::kVar && picked.contains(part.value); });
    return reads;
  };
  for (size_t known = SIZE_MAX; std::exchange(known, picked.size()) != picked.size();) {
    for (Pc pc = 0; pc < starts.size(); ++pc) {
      const Instruction& at = thread.code[pc];
      if (starts[pc] || (follows[pc] && at.code == Code::kAssign && reads_pick(at)))
        picked.insert(at.variable);
    }
  }
  const auto place = static_cast<Pc>(&cut - thread.code.data());
  for (Pc pc = 0; pc < starts.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    starts[pc] = follows[pc] && at.code == Code::kBranch && reads_pick(at) && decides_on(thread, pc, place);
  }
  return reached_from(thread, starts, passes)[place];
}

// Whether a `safe` waits for the search for fair cycles.
inline bool needs_cycle_search(const Program& program) {
  return has_fair_goal(program) || has_clock(program);
}

}  // namespace ringcheck
