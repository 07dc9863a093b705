#include "compiler/pull/loop_heads.h"

#include <map>
#include <set>

#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

// All rounds of a loop with no head can fall into one step, so a longer one keeps its head.
constexpr uint64_t kMostCountedValues = 80;

bool counts_up(const Program& program, const Thread& thread, const Instruction& at) {
  if (at.code != Code::kAssign || thread.variables[at.variable].size != 1) {
    return false;
  }
  const Type& type = thread.variables[at.variable].type;
  const Expr& value = program.exprs[at.value];
  const Expr& sum = value.op == Op::kFit ? program.exprs[value.a] : value;
  return static_cast<uint64_t>(type.high) - type.low < kMostCountedValues && sum.op == Op::kAdd &&
         program.exprs[sum.a].op == Op::kVar && program.exprs[sum.a].value == at.variable &&
         program.exprs[sum.b].range.low > 0;
}

// The instructions on the cycles through `start` that pass nothing that is `cut`.
std::set<Pc> cycles_through(const Thread& thread, const std::vector<bool>& cut, Pc start) {
  std::map<Pc, std::vector<Pc>> sources;
  walk(thread, start, [&](Pc pc) {
    if (!cut[pc]) {
      for_each_target(thread.code[pc], [&](Pc next) { sources[next].push_back(pc); });
    }
    return !cut[pc];
  });
  std::set<Pc> found;
  for (std::vector<Pc> work = {start}; !work.empty();) {
    const Pc pc = work.back();
    work.pop_back();
    std::ranges::copy_if(sources[pc], std::back_inserter(work),
                         [&](Pc source) { return found.insert(source).second; });
  }
  return found;
}

// An instruction that raises a variable which nothing else on those cycles sets can be passed only so often.
bool can_loop_for_ever(const Program& program, const Thread& thread, std::vector<bool> cut, Pc start) {
  for (;;) {
    const std::set<Pc> cycles = cycles_through(thread, cut, start);
    std::set<uint32_t> set_otherwise;
    for (const Pc pc : cycles) {
      if (const Instruction& at = thread.code[pc]; !counts_up(program, thread, at)) {
        set_otherwise.insert({at.variable, at.id_variable, at.which_variable});
      }
    }
    bool cuts = false;
    for (const Pc pc : cycles) {
      cut[pc] =
          counts_up(program, thread, thread.code[pc]) && !set_otherwise.contains(thread.code[pc].variable);
      cuts = cuts || cut[pc];
    }
    if (!cuts) {
      return !cycles.empty();
    }
  }
}

}  // namespace

std::vector<bool> find_loop_heads(const Program& program, const Thread& thread,
                                  const std::vector<bool>& eager) {
  std::vector<bool> heads;
  heads.reserve(thread.code.size());
  for (const Instruction& at : thread.code) {
    heads.push_back(at.code == Code::kChoose || at.code == Code::kAbort || at.code == Code::kCut ||
                    (at.in_guard && is_step(at.code)));
  }
  // A loop is best cut where the thread often waits anyway.
  for (const bool only_waiting : {true, false}) {
    for (Pc pc = 0; pc < heads.size(); ++pc) {
      const Code code = thread.code[pc].code;
      const bool waits =
          (kInstructions[code].waits_for & of(Condition::kCompletion, Condition::kNotice)) != 0;
      if (is_step(code) && !eager[pc] && !heads[pc] && (waits || !only_waiting)) {
        heads[pc] = can_loop_for_ever(program, thread, heads, pc);
      }
    }
  }
  return heads;
}

}  // namespace ringcheck::compiler
