#include "merge/liveness.h"

#include "language/flow_graph.h"

namespace ringcheck {
namespace {

std::vector<std::vector<bool>> analyse(const Program& program, const Thread& thread) {
  const size_t variables = thread.variables.size();
  std::vector<std::vector<bool>> live(thread.code.size(), std::vector<bool>(variables));
  const std::vector<std::vector<Pc>> before = predecessors(thread);
  std::vector<std::pair<Pc, uint32_t>> work;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    for_each_operand(thread.code[pc], [&](ExprId operand) {
      for_each_part(program, operand, [&](const Expr& part) {
        if (part.op == Op::kVar && !live[pc][part.value]) {
          live[pc][part.value] = true;
          work.emplace_back(pc, part.value);
        }
      });
    });
  }
  while (!work.empty()) {
    const auto [pc, variable] = work.back();
    work.pop_back();
    for (const Pc earlier : before[pc]) {
      const Instruction& instruction = thread.code[earlier];
      const bool sets = (instruction.variable == variable && instruction.index == kNone) ||
                        instruction.id_variable == variable || instruction.which_variable == variable;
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
