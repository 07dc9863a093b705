// Visits the fields of an instruction that are set. The instruction may be const or not.
#pragma once

#include "language/program.h"

namespace ringcheck {

// Each ExprId that it evaluates.
template <typename AnInstruction, typename Visit>
void for_each_operand(AnInstruction& instruction, Visit visit) {
  auto& post = instruction.post;
  for (auto* operand : {&instruction.pick.index, &instruction.word.index, &instruction.index,
                        &instruction.value, &instruction.last, &post.remote.index, &post.local.index,
                        &post.notice, &post.signaled, &post.fence, &post.id}) {
    if (*operand != kNone) {
      visit(*operand);
    }
  }
  for (auto& operand : post.values) {
    visit(operand);
  }
}

// Each Pc that can follow it.
template <typename AnInstruction, typename Visit>
void for_each_target(AnInstruction& instruction, Visit visit) {
  for (auto* target : {&instruction.next, &instruction.other}) {
    if (*target != kNone) {
      visit(*target);
    }
  }
  for (auto& arm : instruction.arms) {
    visit(arm);
  }
}

inline std::vector<Pc> following(const Instruction& instruction) {
  std::vector<Pc> targets;
  for_each_target(instruction, [&](Pc pc) { targets.push_back(pc); });
  return targets;
}

}  // namespace ringcheck
