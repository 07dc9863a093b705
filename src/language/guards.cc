#include "language/guards.h"

#include <set>

#include "language/evaluate.h"

namespace ringcheck {

bool retries_if_false(const Program& program, const Thread& thread, const Instruction& test) {
  std::set<uint32_t> zero = {test.variable};
  const KnownVariables known = [&](uint32_t variable) {
    return zero.contains(variable) ? std::optional<int64_t>(0) : std::nullopt;
  };
  // A guard has no loop, so this ends.
  for (Pc pc = test.next; test.in_guard && thread.code[pc].in_guard;) {
    const Instruction& instruction = thread.code[pc];
    if (instruction.code == Code::kRetry) {
      return true;
    }
    if (instruction.code == Code::kJump) {
      pc = instruction.next;
      continue;
    }
    if (instruction.code != Code::kBranch && instruction.code != Code::kAssign) {
      return false;
    }
    const std::optional<int64_t> value = known_value(program, instruction.value, known);
    // Before ranges are known, even a scalar counts as able to fail.
    const Expr& expr = program.exprs[instruction.value];
    if (!value || (expr.may_fail && (expr.op != Op::kVar || expr.a != kNone))) {
      return false;
    }
    if (instruction.code == Code::kAssign) {
      if (*value != 0) {
        return false;
      }
      zero.insert(instruction.variable);
    }
    pc = instruction.code == Code::kBranch && *value == 0 ? instruction.other : instruction.next;
  }
  return false;
}

}  // namespace ringcheck
