#include "language/passes/dependent_loads.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "language/flow_graph.h"
#include "language/lowering/apart.h"
#include "language/passes/put_off.h"
#include "language/passes/surroundings.h"

namespace ringcheck::language {
namespace {

constexpr size_t kMostInstructionsFollowed = 2'000;  // Each way from one load.

void add_sources(const Program& program, ExprId id, bool counts, Sources& sources) {
  if (id == kNone) return;
  const Expr& expr = program.exprs[id];
  const bool selects = expr.op == Op::kNot || (expr.op >= Op::kMin && expr.op <= Op::kCond);
  if (expr.op == Op::kVar) sources.variables.insert(expr.value);
  if (!counts && (expr.op == Op::kMin || expr.op == Op::kMax)) sources.picks.push_back(id);
  if (!selects || counts) add_sources(program, expr.a, counts, sources);
  if (!selects) add_sources(program, expr.b, counts, sources);
}

class DependentLoads {
 public:
  DependentLoads(const Program& program, const Thread& thread)
      : program_(program),
        thread_(thread),
        around_(program, thread),
        before_(predecessors(thread)),
        in_selection_(thread.code.size()) {
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      const Instruction& at = thread.code[pc];
      const bool selects = at.code == Code::kBranch && at.text == kSelects;
      const Pc last = selects ? end_of_selection(thread.code, pc) : kNone;
      for (Pc within = pc; last != kNone && within < last; ++within) {
        in_selection_[within] = true;
      }
    }
  }

  bool is_as_if_fenced(Pc load) const {
    const Instruction& at = thread_.code[load];
    if (!around_.can_be_old(at) || is_fixed(at) || at.in_guard || in_selection_[load]) {
      return false;
    }
    std::vector<Pc> between;
    Pc first = load;
    do {
      if (first == 0 || before_[first].size() != 1) {
        return false;
      }
      between.push_back(first = before_[first][0]);
    } while (!is_step(thread_.code[first].code));
    const Instruction& source = thread_.code[first];
    if (!around_.can_be_old(source) || !is_fixed(source)) {
      return false;
    }
    Scalars dependent;
    for (const Pc pc : between | std::views::reverse) {
      carry(dependent, thread_.code[pc], source);
    }
    return depends(dependent, at) && is_first_since_fence(first) && all_depend(load, dependent, source);
  }

 private:
  using Scalars = std::set<uint32_t>;

  bool is_fixed(const Instruction& at) const {
    return at.word.index == kNone || program_.exprs[at.word.index].op == Op::kConst ||
           program_.arrays[at.word.array].size == 1;
  }

  bool loads_word_of(const Instruction& at, const Instruction& source) const {
    return at.code == Code::kLoad &&
           clash(program_, cell_of(program_, thread_, at), cell_of(program_, thread_, source)) == true;
  }

  bool depends(const Scalars& dependent, const Instruction& at) const {
    const Scalars ordering = ordering_sources(program_, at).variables;
    return std::ranges::any_of(scalars_read(program_, thread_, at), [&](uint32_t scalar) {
      return dependent.contains(scalar) && (ordering.contains(scalar) || program_.old.loads_have_no_dates);
    });
  }

  void carry(Scalars& dependent, const Instruction& at, const Instruction& source) const {
    if (loads_word_of(at, source) ||
        ((at.code == Code::kAssign || at.code == Code::kLoad) && depends(dependent, at))) {
      dependent.insert(at.variable);
    } else {
      dependent.erase(at.variable);
    }
  }

  bool is_first_since_fence(Pc load) const {
    std::set<Pc> seen;
    for (std::vector<Pc> work = before_[load]; !work.empty();) {
      const Pc pc = work.back();
      const Instruction& at = thread_.code[pc];
      work.pop_back();
      if (kInstructions[at.code].orders_loads || !seen.insert(pc).second) {
        continue;
      }
      const bool is_own = !is_step(at.code) || at.code == Code::kAny || at.code == Code::kChoose ||
                          (at.code == Code::kLoad && !around_.can_be_old(at));
      if (!(is_own || loads_word_of(at, thread_.code[load])) || seen.size() > kMostInstructionsFollowed) {
        return false;
      }
      work.insert(work.end(), before_[pc].begin(), before_[pc].end());
    }
    return true;
  }

  bool all_depend(Pc load, const Scalars& at_load, const Instruction& source) const {
    std::set<std::pair<Pc, Scalars>> seen;
    for (std::vector<std::pair<Pc, Scalars>> work = {{load, at_load}}; !work.empty();) {
      const Instruction& at = thread_.code[work.back().first];
      const bool is_new = seen.insert(work.back()).second;
      Scalars dependent = std::move(work.back().second);
      work.pop_back();
      if (kInstructions[at.code].orders_loads || !is_new) {
        continue;
      }
      const bool may_write_source =
          writes_word(at.code) &&
          clash(program_, cell_of(program_, thread_, at), cell_of(program_, thread_, source)) != false;
      if (may_write_source ||
          (around_.can_be_old(at) && !loads_word_of(at, source) &&
           (is_fixed(at) || !depends(dependent, at))) ||
          seen.size() > kMostInstructionsFollowed) {
        return false;
      }
      carry(dependent, at, source);
      for_each_target(at, [&](Pc next) { work.emplace_back(next, dependent); });
    }
    return true;
  }

  const Program& program_;
  const Thread& thread_;
  const Surroundings around_;
  const std::vector<std::vector<Pc>> before_;
  std::vector<bool> in_selection_;
};

}  // namespace

Sources ordering_sources(const Program& program, ExprId id) {
  Sources sources;
  add_sources(program, id, false, sources);
  return sources;
}

// The fields of a record that it packs were apart.
Sources ordering_sources(const Program& program, const Instruction& at) {
  Sources sources;
  add_sources(program, at.word.index, false, sources);
  if (at.code == Code::kStore) add_sources(program, at.value, false, sources);
  if (at.code == Code::kAssign && at.text != kPacks) {
    for_each_operand(at, [&](ExprId operand) { add_sources(program, operand, at.text == kCounts, sources); });
  }
  return sources;
}

void order_dependent_loads(const Program& program, Thread& thread) {
  const DependentLoads loads(program, thread);
  std::vector<Instruction> code;
  std::vector<Pc> moved_to;
  std::vector<Pc> fences;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    moved_to.push_back(code.size());
    if (loads.is_as_if_fenced(pc)) {
      fences.push_back(code.size());
      code.push_back(
          {.code = Code::kLoadFence, .where = thread.code[pc].where, .text = std::string(kDependency)});
    }
    code.push_back(thread.code[pc]);
  }
  for (Instruction& at : code) {
    for_each_target(at, [&](Pc& target) { target = moved_to[target]; });
  }
  for (const Pc fence : fences) {
    code[fence].next = fence + 1;
  }
  thread.code = std::move(code);
}

}  // namespace ringcheck::language
