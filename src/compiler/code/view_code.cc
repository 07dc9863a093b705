#include "compiler/code/view_code.h"

#include "compiler/code/store_buffer.h"
#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

// Whether the expression has a value in every state in which the thread rests at `rest`, given `loaded`.
bool is_known_at(const Plan& plan, uint32_t thread, Pc rest, ExprId id, uint32_t loaded) {
  bool known = true;
  for_each_part(plan.program, id, [&](const Expr& part) {
    known = known &&
            (part.op != Op::kVar || part.value == loaded || plan.liveness.live(thread, rest, part.value));
  });
  return known;
}

// The condition that is the only use of the loaded value, or kNone.
ExprId only_use(const Plan& plan, const Action& action) {
  const Thread& thread = plan.program.threads[action.actor];
  const Instruction& load = thread.code[action.viewed];
  const Instruction& use = thread.code[load.next];
  const bool only = load.variable != kNone && use.code == Code::kBranch &&
                    !plan.program.exprs[use.value].may_fail &&
                    !plan.liveness.live(action.actor, use.next, load.variable) &&
                    !plan.liveness.live(action.actor, use.other, load.variable) &&
                    is_known_at(plan, action.actor, action.pc, use.value, load.variable);
  return only ? use.value : kNone;
}

}  // namespace

// A view is asked for only if its action is enabled, so the load's index is in bounds.
void write_view(const Codegen& codegen, const std::vector<const Action*>& actions) {
  Emitter& code = codegen.code;
  for (const Action* action : actions) {
    const ThreadLayout& state = codegen.layout.threads[action->actor];
    const Thread& thread = codegen.program.threads[action->actor];
    const Instruction& load = thread.code[action->viewed];
    code.when(state.position.get(code) == state.position_of(action->pc), [&] {
      const Codegen::Variables at_rest = [&](uint32_t variable, Value index) {
        return thread.variables[variable].size > 1
                   ? state.arrays.at(variable).get(code, index)
                   : state.scalars[state.scalar_of[variable]].get(code) + thread.variables[variable].type.low;
      };
      const Value loaded = StoreBuffer(codegen, action->actor)
                               .load(load.word.array, codegen.evaluate(load.word.index, at_rest));
      const ExprId use = only_use(codegen.plan, *action);
      const auto with_loaded = [&](uint32_t variable, Value index) {
        return variable == load.variable ? loaded : at_rest(variable, index);
      };
      code.leave(use == kNone ? loaded : codegen.evaluate(use, with_loaded) != 0);
    });
  }
}

}  // namespace ringcheck::compiler
