#include "merge/liveness.h"

#include "language/instruction_fields.h"

namespace ringcheck {
namespace {

void mark_reads(const Program& program, ExprId id, std::vector<bool>& live) {
  if (id == kNone) {
    return;
  }
  const Expr& expr = program.exprs[id];
  if (expr.op == Op::kVar) {
    live[expr.value] = true;
  }
  for (const ExprId operand : {expr.a, expr.b, expr.c}) {
    mark_reads(program, operand, live);
  }
}

std::vector<std::vector<bool>> analyse(const Program& program, const Thread& thread) {
  const size_t variables = thread.variables.size();
  std::vector<std::vector<bool>> live(thread.code.size(), std::vector<bool>(variables));
  std::vector<std::vector<Pc>> before(thread.code.size());
  std::vector<std::pair<Pc, uint32_t>> work;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    for (const Pc next : following(thread.code[pc])) {
      before[next].push_back(pc);
    }
    for_each_operand(thread.code[pc], [&](ExprId operand) { mark_reads(program, operand, live[pc]); });
    for (uint32_t variable = 0; variable < variables; ++variable) {
      if (live[pc][variable]) {
        work.emplace_back(pc, variable);
      }
    }
  }
  while (!work.empty()) {
    const auto [pc, variable] = work.back();
    work.pop_back();
    for (const Pc earlier : before[pc]) {
      const Instruction& instruction = thread.code[earlier];
      const bool sets = (instruction.variable == variable && instruction.index == kNone) ||
                        instruction.id_variable == variable;
      if (!sets && !live[earlier][variable]) {
        live[earlier][variable] = true;
        work.emplace_back(earlier, variable);
      }
    }
  }
  return live;
}

}  // namespace

Liveness::Liveness(const Program& program) {
  for (const Thread& thread : program.threads) {
    live_.push_back(analyse(program, thread));
  }
}

}  // namespace ringcheck
