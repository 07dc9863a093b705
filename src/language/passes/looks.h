// Where a thread learns of an error, and what it does because of one.
#pragma once

#include <algorithm>
#include <vector>

#include "language/evaluate.h"
#include "language/traverse.h"

namespace ringcheck::language {

template <typename Visit>
void for_each_variable_read(const Program& program, const Instruction& at, const Visit& visit) {
  for_each_operand(at, [&](ExprId operand) {
    for_each_part(program, operand, [&](const Expr& part) {
      if (part.op == Op::kVar) visit(part.value);
    });
  });
}

// Like for_each_target, but a branch that the known variables settle has only one.
template <typename Visit>
void for_each_way(const Program& program, const Instruction& at, const KnownVariables& known,
                  const Visit& visit) {
  if (const auto truth = at.code == Code::kBranch ? known_value(program, at.value, known) : std::nullopt) {
    visit(*truth != 0 ? at.next : at.other);
  } else {
    for_each_target(at, visit);
  }
}

inline bool shares_end(const Instruction& at, const Instruction& other) {
  return is_on_end(at.code) && std::ranges::find_first_of(at.pick.ids, other.pick.ids) != at.pick.ids.end();
}

// By pc: the step can show an error, and the thread can act on that.
std::vector<bool> find_looks(const Program& program, const Thread& thread);

// By pc: the instruction comes straight after one of `looks` has shown an error, or only after that, or has
// an operand that such an error sets. A `drained` of an end that the thread closes shows none, as that is
// orderly.
std::vector<bool> find_reactions(const Program& program, const Thread& thread,
                                 const std::vector<bool>& looks);

// Marks the looks that one condition takes once this test has shown an error.
void mark_joint_looks(const Program& program, Thread& thread, Pc test);

}  // namespace ringcheck::language
