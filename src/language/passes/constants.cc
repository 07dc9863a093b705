// Follows constants through parameters, results, `?:` and variables, so that the passes which give code its
// meaning find the same code however a constant got there.
//
// A named variable is a constant only if it is declared with a value, and no statement sets it. One that
// stays at its first value because a parameter switches off the statement that moves it is state, and a lane
// that waits for it is dead, not switched off. No step gives a constant, so every dependency on a load is
// kept.
#include <functional>
#include <optional>
#include <queue>
#include <set>

#include "base/error.h"
#include "language/evaluate.h"
#include "language/flow_graph.h"
#include "language/lowering/apart.h"
#include "language/passes/passes.h"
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
        sources_(thread.code.size()) {
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      const uint32_t variable = thread.code[pc].variable;
      if (variable == kNone) continue;
      Cell& cell = cells_[variable];
      cell.varies = (cell.last_set != kNone || thread.code[pc].number == kOnlyDeclares) &&
                    !thread.variables[variable].name.empty();
      cell.last_set = pc;
    }
  }

  void run() {
    for (open_.push(0), seen_[0] = true; !open_.empty();) {
      const Pc pc = open_.top();
      open_.pop();
      Instruction& at = thread_.code[pc];
      settle_operands(pc);
      if (at.variable != kNone)
        set(at.variable, at.code == Code::kAssign ? known(at.value, pc) : std::nullopt);
      if (at.code == Code::kAwait) add_exit_of_guard(pc);
      const std::optional<int64_t> holds = known(at.code == Code::kBranch ? at.value : kNone, pc);
      if (holds) decide(pc, *holds != 0);
      if (holds && at.text != kSpins) {
        add(pc, *holds != 0 ? at.next : at.other);
      } else {
        for_each_target(at, [&](Pc next) { add(pc, next); });
      }
    }
    mark_closed_spins();
  }

 private:
  struct Cell {
    Pc last_set = kNone;
    bool varies = false;
    bool is_read = false;
    std::optional<int64_t> value;
  };

  void add(Pc source, Pc pc) {
    sources_[pc].push_back(source);
    if (!seen_[pc]) open_.push(pc);
    seen_[pc] = true;
  }

  // What follows an `await` is on, even if it can never pass. Lowering makes the exit's label first.
  void add_exit_of_guard(Pc await) { add(await, await + 1); }

  // By pc: the settled code has a way from there to one of those instructions.
  std::vector<bool> leading_to(std::initializer_list<Code> codes) const {
    std::vector<bool> leads(seen_.size());
    std::vector<Pc> work;
    for (Pc pc = 0; pc < seen_.size(); ++pc) {
      if (seen_[pc] && std::ranges::count(codes, thread_.code[pc].code) != 0) work.push_back(pc);
    }
    while (!work.empty()) {
      const Pc pc = work.back();
      work.pop_back();
      if (!leads[pc]) work.insert(work.end(), sources_[pc].begin(), sources_[pc].end());
      leads[pc] = true;
    }
    return leads;
  }

  // Whether the arm that a constant closes has a way out of the innermost loop around the branch.
  bool closes_an_exit(Pc branch, Pc closed) const {
    Pc round = branch;
    for (int depth = 0; depth >= 0;) {
      if (++round == thread_.code.size()) return false;
      const Code code = thread_.code[round].code;
      depth += (code == Code::kEnterLoop ? 1 : 0) - (code == Code::kRound ? 1 : 0);
    }
    bool leaves = false;
    std::set<Pc> met;
    walk(thread_, closed, [&](Pc pc) {
      leaves = leaves || pc > round;
      return pc < round && met.insert(pc).second;
    });
    return leaves;
  }

  Pc past_jumps(Pc pc) const {
    while (thread_.code[pc].code == Code::kJump) pc = thread_.code[pc].next;
    return pc;
  }

  bool has_unknown_part(ExprId id, Pc pc) {
    const Expr& expr = program_.exprs[id];
    if (expr.op != Op::kAnd && expr.op != Op::kOr) return !known(id, pc);
    return has_unknown_part(expr.a, pc) || has_unknown_part(expr.b, pc);
  }

  // Whether the branch's condition also tests something that varies. Lowering makes a branch of each part
  // that loads, and those share a target.
  bool tests_state_too(Pc branch, Pc closed) {
    const Instruction& own = thread_.code[branch];
    const Pc open = past_jumps(own.next == closed ? own.other : own.next);
    for (Pc pc = 0; pc < thread_.code.size(); ++pc) {
      const Instruction& at = thread_.code[pc];
      if (at.code == Code::kBranch && (past_jumps(at.next) == open || past_jumps(at.other) == open) &&
          has_unknown_part(at.value, pc))
        return true;
    }
    return false;
  }

  // A constant that holds a thread in a loop which achieves nothing has closed a wait, and so switches
  // nothing off.
  void mark_closed_spins() {
    const std::vector<bool> achieves = leading_to({Code::kEnd, Code::kProgress});
    for (const auto& [pc, closed] : decided_) {
      if (!achieves[pc] && thread_.code[pc].text.empty() && closes_an_exit(pc, closed) &&
          tests_state_too(pc, closed))
        thread_.code[pc].text = kSpins;
    }
  }

  std::optional<int64_t> known(ExprId id, Pc pc) {
    if (id == kNone) return std::nullopt;
    return known_value(program_, id, [&](uint32_t variable) -> std::optional<int64_t> {
      Cell& cell = cells_[variable];
      if (cell.varies || cell.last_set >= pc) return std::nullopt;
      cell.is_read = true;
      return cell.value;
    });
  }

  void set(uint32_t variable, std::optional<int64_t> value) {
    Cell& cell = cells_[variable];
    ensure(!cell.is_read, "lowered code is first reached in the order of its text");
    cell.varies = cell.varies || !value || cell.value.value_or(*value) != *value;
    cell.value = value;
  }

  ExprId make(Expr expr) {
    program_.exprs.push_back(std::move(expr));
    return program_.exprs.size() - 1;
  }

  ExprId constant(int64_t value, Location where) {
    return make({.value = value, .range = {value, value}, .where = where});
  }

  // The condition stays, for the range violation that it may be.
  void decide(Pc pc, bool holds) {
    Instruction& branch = thread_.code[pc];
    if (program_.exprs[branch.value].op == Op::kConst) return;
    decided_.emplace_back(pc, holds ? branch.other : branch.next);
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
    const auto settle_pick = [&](Pick& pick) {
      if (const std::optional<int64_t> index = known(pick.index, pc);
          index && *index >= 0 && *index < std::ssize(pick.ids))
        pick = {{pick.ids[*index]}};
    };
    settle_pick(at.pick);
    std::ranges::for_each(at.named, settle_pick);
  }

  Program& program_;
  Thread& thread_;
  std::vector<Cell> cells_;
  std::vector<bool> seen_;
  std::vector<std::vector<Pc>> sources_;
  // The branches that were not constant as written, each with its closed arm.
  std::vector<std::pair<Pc, Pc>> decided_;
  std::priority_queue<Pc, std::vector<Pc>, std::greater<>> open_;
};

}  // namespace

void settle_constants(Program& program) {
  for (Thread& thread : program.threads) ConstantSettler(program, thread).run();
}

}  // namespace ringcheck::language
