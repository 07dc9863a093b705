// Follows constants through parameters, results, `?:` and variables, so that the passes which give code its
// meaning find the same code however a constant got there.
//
// A named variable is a constant only if it is declared with a value, and no statement sets it. One that
// stays at its first value because a parameter switches off the statement that moves it is state, and a lane
// that waits for it is dead, not switched off. So is a result that is returned from within a wait. No step
// gives a constant, so every dependency on a load is kept.
//
// Fabric 6 decided what a thread owes with fewer constants, since the statement that should move a variable
// may be the one that is missing. There, a `var` is state, and so is a result that each `return` spells out
// alike. But a condition cannot hold every call, so a `var` that is computed may stand in for its value, up
// to the next step or loop.
#include <functional>
#include <map>
#include <optional>
#include <queue>

#include "base/error.h"
#include "language/evaluate.h"
#include "language/passes/passes.h"
#include "language/passes/waits.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

// It takes the instructions that it can reach in the order of the text, in which only loops lead back.
class ConstantSettler {
 public:
  ConstantSettler(Program& program, Thread& thread)
      : program_(program),
        thread_(thread),
        cells_(thread.variables.size()),
        seen_(thread.code.size()),
        ways_out_(thread.code.size()) {
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      const uint32_t variable = thread.code[pc].variable;
      if (variable == kNone) continue;
      Cell& cell = cells_[variable];
      cell.varies =
          (cell.last_set != kNone || thread.variables[variable].given == Variable::Given::kNothing) &&
          !thread.variables[variable].name.empty();
      cell.last_set = pc;
    }
    for (const WaitInCode& wait : waits_of(program, thread)) note(wait);
  }

  void forget_after(Pc pc, uint32_t variable) {
    cells_[variable].known_until = std::min(cells_[variable].known_until, pc);
  }

  bool is_constant(uint32_t variable) const { return !cells_[variable].varies && cells_[variable].value; }

  ExprId constant(int64_t value, Location where) {
    return make({.value = value, .range = {value, value}, .where = where});
  }

  void run() {
    for (open_.push(0), seen_[0] = true; !open_.empty();) {
      const Pc pc = open_.top();
      open_.pop();
      Instruction& at = thread_.code[pc];
      settle_operands(pc);
      if (at.variable != kNone) set(at, pc);
      for (const Pc way : ways_out_[pc]) add(way);
      const std::optional<int64_t> holds = known(at.code == Code::kBranch ? at.value : kNone, pc);
      if (holds) {
        decide(at, *holds != 0);
        add(*holds != 0 ? at.next : at.other);
      } else {
        for_each_target(at, [&](Pc next) { add(next); });
      }
    }
  }

 private:
  struct Cell {
    Pc last_set = kNone;
    Pc known_until = kNone;
    bool varies = false;
    bool is_read = false;
    std::optional<int64_t> value;
  };

  void note(const WaitInCode& wait) {
    for (const Pc pc : wait.repeats) ways_out_[pc] = wait.ways_out;
    for (const Pc pc : wait.code) {
      if (const uint32_t variable = thread_.code[pc].variable; variable != kNone)
        forget_after(wait.code.back(), variable);
    }
  }

  void add(Pc pc) {
    if (!seen_[pc]) open_.push(pc);
    seen_[pc] = true;
  }

  std::optional<int64_t> known(ExprId id, Pc pc) {
    if (id == kNone) return std::nullopt;
    return known_value(program_, id, [&](uint32_t variable) -> std::optional<int64_t> {
      Cell& cell = cells_[variable];
      if (cell.varies || cell.last_set >= pc || pc > cell.known_until) return std::nullopt;
      cell.is_read = true;
      return cell.value;
    });
  }

  // A copy is known for no longer than what it copies.
  void set(const Instruction& at, Pc pc) {
    const std::optional<int64_t> value = at.code == Code::kAssign ? known(at.value, pc) : std::nullopt;
    if (value) {
      for_each_part(program_, at.value, [&](const Expr& part) {
        if (part.op == Op::kVar && cells_[part.value].known_until >= pc)
          forget_after(cells_[part.value].known_until, at.variable);
      });
    }
    Cell& cell = cells_[at.variable];
    ensure(!cell.is_read, "lowered code is first reached in the order of its text");
    cell.varies = cell.varies || !value || cell.value.value_or(*value) != *value;
    cell.value = value;
  }

  ExprId make(Expr expr) {
    program_.exprs.push_back(std::move(expr));
    return program_.exprs.size() - 1;
  }

  // The condition stays, for the range violation that it may be.
  void decide(Instruction& branch, bool holds) {
    if (program_.exprs[branch.value].op == Op::kConst) return;
    branch.value = make({.op = holds ? Op::kOr : Op::kAnd,
                         .a = branch.value,
                         .b = constant(holds ? 1 : 0, branch.where),
                         .range = {0, 1},
                         .may_fail = true,
                         .where = branch.where});
  }

  // A step's operands have been checked before it, so no run comes here with one that is out of range.
  void settle_operands(Pc pc) {
    Instruction& at = thread_.code[pc];
    const auto settle = [&](ExprId& operand, int64_t most) {
      if (const std::optional<int64_t> value = known(operand, pc); value && *value >= 0 && *value <= most)
        operand = constant(*value, program_.exprs[operand].where);
    };
    for (WordRef* word : {&at.word, &at.post.remote, &at.post.local}) {
      if (word->array != kNone)
        settle(word->index, int64_t{program_.arrays[word->array].size} - at.post.words);
    }
    settle(at.post.signaled, 1);
    settle(at.post.fence, 1);
    if (const std::optional<int64_t> index = known(at.pick.index, pc);
        index && *index >= 0 && *index < std::ssize(at.pick.ids))
      at.pick = {{at.pick.ids[*index]}};
  }

  Program& program_;
  Thread& thread_;
  std::vector<Cell> cells_;
  std::vector<bool> seen_;
  std::vector<std::vector<Pc>> ways_out_;
  std::priority_queue<Pc, std::vector<Pc>, std::greater<>> open_;
};

// By variable: a statement sets a `var` again, or two `return`s may differ.
std::vector<bool> moved_variables(const Program& program, const Thread& thread) {
  std::vector<bool> moved(thread.variables.size());
  std::map<uint32_t, std::optional<int64_t>> first_values;
  for (const Instruction& at : thread.code) {
    if (at.variable == kNone) continue;
    const std::optional<int64_t> value =
        at.code == Code::kAssign
            ? known_value(program, at.value, [](uint32_t) { return std::optional<int64_t>(); })
            : std::nullopt;
    const auto [first, is_first] = first_values.try_emplace(at.variable, value);
    if (!is_first && (!thread.variables[at.variable].name.empty() || first->second != value))
      moved[at.variable] = true;
  }
  return moved;
}

void settle_for_duties(Program& program, Thread& thread) {
  using enum Variable::Given;
  const std::vector<bool> moved = moved_variables(program, thread);
  const auto may_be_state = [&](uint32_t id) {
    if (id == kNone) return false;
    const Variable& variable = thread.variables[id];
    if (variable.given == kComputed) return variable.type.low != variable.type.high;
    return variable.given != kByNoVar && !(variable.name.empty() && moved[id]);
  };
  ConstantSettler settler(program, thread);
  for (Pc pc = thread.code.size(), next_step = kNone; pc-- > 0;) {
    const Instruction& at = thread.code[pc];
    if (may_be_state(at.variable))
      settler.forget_after(thread.variables[at.variable].given == kComputed ? next_step : 0, at.variable);
    if (is_step(at.code) || at.code == Code::kEnterLoop) next_step = pc;
  }
  settler.run();
  // Nor may ranges tell its value.
  for (Instruction& at : thread.code) {
    if (at.code != Code::kAssign || !may_be_state(at.variable)) continue;
    const Variable& variable = thread.variables[at.variable];
    const bool is_constant = settler.is_constant(at.variable);
    if (variable.given == kComputed && !is_constant && !moved[at.variable]) continue;
    at.code = Code::kAny;
    at.value = settler.constant(variable.type.low, at.where);
    at.last = settler.constant(variable.type.high, at.where);
  }
}

}  // namespace

void settle_constants(Program& program) {
  for (Thread& thread : program.threads) ConstantSettler(program, thread).run();
}

Program settled_for_duties(Program program) {
  if (program.old.code_counts_as_written) return program;
  for (Thread& thread : program.threads) settle_for_duties(program, thread);
  return program;
}

}  // namespace ringcheck::language
