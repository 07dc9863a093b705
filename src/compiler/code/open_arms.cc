#include "compiler/code/open_arms.h"

namespace ringcheck::compiler {
namespace {

struct LocalTest {
  ExprId value = kNone;  // That gives 0.
  bool passes_if = true;
};

// It can neither fail nor reach a point.
bool only_gives_value(const Program& program, ExprId id) {
  if (id == kNone) {
    return true;
  }
  const Expr& expr = program.exprs[id];
  return !expr.may_fail && expr.op != Op::kWrap && only_gives_value(program, expr.a) &&
         only_gives_value(program, expr.b) && only_gives_value(program, expr.c);
}

// Those with which the arm begins.
std::vector<LocalTest> local_tests(const Program& program, const Action& action) {
  if (action.kind != ActionKind::kThread || !program.sequences.empty()) {
    return {};
  }
  const std::vector<Instruction>& code = program.threads[action.actor].code;
  if (code[action.pc].code != Code::kChoose) {
    return {};
  }
  const auto past_jumps = [&](Pc pc) {
    while (code[pc].code == Code::kJump) {
      pc = code[pc].next;
    }
    return &code[pc];
  };
  std::vector<LocalTest> tests;
  const Instruction* at = past_jumps(code[action.pc].arms[arm_of(action.choice)]);
  while (at->code == Code::kBranch && at->in_guard && only_gives_value(program, at->value)) {
    const auto retries = [&](Pc pc) {
      return past_jumps(pc)->code == Code::kRetry && past_jumps(pc)->next == action.pc;
    };
    if (!retries(at->next) && !retries(at->other)) {
      break;
    }
    tests.push_back({at->value, retries(at->other)});
    at = past_jumps(retries(at->other) ? at->next : at->other);
  }
  // Constants have switched it off, as they can hundreds of the arms of one `when`.
  if (at->code == Code::kRetry && at->next == action.pc) tests.push_back({});
  // A polling arm counts as having a step, whatever its deferred polls have left in the variables.
  return at->code == Code::kHasCompletion ? std::vector<LocalTest>() : tests;
}

Value passes_all(const Codegen& codegen, uint32_t thread, std::span<const LocalTest> tests) {
  Emitter& code = codegen.code;
  const ThreadLayout& state = codegen.layout.threads[thread];
  const auto read = [&](uint32_t variable, Value index) {
    const Variable& declared = codegen.program.threads[thread].variables[variable];
    if (declared.size > 1) {
      return state.arrays.at(variable).get(code, index);
    }
    const uint32_t column = state.scalar_of[variable];
    return (column == kNone ? Value(0) : state.scalars[column].get(code)) + declared.type.low;
  };
  const Cell passes = code.cell(1);
  for (const LocalTest& test : tests) {
    code.when(passes.get(), [&] { passes.set((codegen.evaluate(test.value, read) != 0) == test.passes_if); });
  }
  return passes.get();
}

}  // namespace

Value without_closed_arms(const Codegen& codegen, std::span<const Action> actions, Value candidates) {
  Emitter& code = codegen.code;
  const auto has_tests = [&](const Action& action) { return !local_tests(codegen.program, action).empty(); };
  if (std::ranges::none_of(actions, has_tests)) {
    return candidates;
  }
  const Function sift = code.define("", [&] {
    const Cell open = code.cell(code.argument());
    for (size_t index = 0; index < actions.size(); ++index) {
      const std::vector<LocalTest> tests = local_tests(codegen.program, actions[index]);
      code.when(tests.empty() ? Value(0) : code.argument() >> index & 1, [&] {
        open.set(open.get() ^ Value(!passes_all(codegen, actions[index].actor, tests)) << index);
      });
    }
    code.leave(open.get());
  });
  return code.call(sift, candidates);
}

}  // namespace ringcheck::compiler
