// What both engines ask of a thread's code while a clock is held up. See passes/clock.cc.
#pragma once

#include <algorithm>
#include <queue>
#include <vector>

#include "language/flow_graph.h"
#include "language/traverse.h"

namespace ringcheck {

// Whether the false assumption follows an `any` with no step between, and so only narrows its values.
inline bool narrows_a_pick(const Thread& thread, const Instruction& cut) {
  std::vector<bool> picks(thread.code.size());
  for (Pc pc = 0; pc < picks.size(); ++pc) picks[pc] = thread.code[pc].code == Code::kAny;
  const auto passes = [&](Pc from, Pc) { return picks[from] || !is_step(thread.code[from].code); };
  return reached_from(thread, picks, passes)[&cut - thread.code.data()];
}

// The arm by which a thread can put off the others for ever. Of the arms that are always open, the one with
// the shortest way back to the `choose`. It is kNone if none has a way, or if the thread is a holder, which
// is trusted to take the arm that lets go.
inline uint32_t idle_arm(const Program& program, uint32_t id, const Instruction& choose) {
  const auto is_its_own = [&](const DeclaredTimer& timer) {
    return std::ranges::count(timer.holders, id) != 0;
  };
  if (std::ranges::any_of(program.timers, is_its_own)) return kNone;
  const Thread& thread = program.threads[id];
  std::vector<uint32_t> arm_of(thread.code.size(), kNone);
  std::queue<Pc> work;
  const auto reach = [&](Pc pc, uint32_t arm) {
    if (arm_of[pc] != kNone) return;
    arm_of[pc] = arm;
    work.push(pc);
  };
  for (uint32_t arm = 0; arm < choose.arms.size(); ++arm) {
    if (!thread.code[choose.arms[arm]].in_guard) reach(choose.arms[arm], arm);
  }
  for (; !work.empty(); work.pop()) {
    const Pc pc = work.front();
    if (&thread.code[pc] == &choose) return arm_of[pc];
    for_each_target(thread.code[pc], [&](Pc next) { reach(next, arm_of[pc]); });
  }
  return kNone;
}

}  // namespace ringcheck
