// The pass that makes loads late follows values by variable. So an array whose elements are always named by
// constants becomes a variable for each, and a use of one does not wait for the load into another.
#include <fmt/format.h>

#include <map>
#include <set>

#include "language/intervals.h"
#include "language/passes/put_off.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

void find_element_reads(const Program& program, ExprId id, std::set<ExprId>& reads) {
  if (id == kNone) {
    return;
  }
  const Expr& expr = program.exprs[id];
  if (expr.op == Op::kVar && expr.a != kNone) {
    reads.insert(id);
  }
  for (const ExprId operand : {expr.a, expr.b, expr.c}) {
    find_element_reads(program, operand, reads);
  }
}

// For each array that is split, the variables of its elements. The first takes the array's place.
using Elements = std::map<uint32_t, std::vector<uint32_t>>;

Elements declare_elements(const Program& program, Thread& thread, const std::set<ExprId>& reads) {
  std::set<uint32_t> stay_whole;
  const auto note = [&](uint32_t array, ExprId index) {
    if (index != kNone && program.exprs[index].op != Op::kConst) {
      stay_whole.insert(array);
    }
  };
  for (const ExprId read : reads) {
    note(program.exprs[read].value, program.exprs[read].a);
  }
  for (const Instruction& at : thread.code) {
    note(at.variable, at.index);
  }
  Elements elements;
  const size_t declared = thread.variables.size();
  for (uint32_t id = 0; id < declared; ++id) {
    const Variable array = thread.variables[id];
    if (array.size == 1 || array.size > kMostCopiedElements || stay_whole.contains(id)) {
      continue;
    }
    const auto element = [&](uint32_t index) {
      return Variable{fmt::format("{}[{}]", array.name, index), array.type};
    };
    thread.variables[id] = element(0);
    elements[id] = {id};
    for (uint32_t index = 1; index < array.size; ++index) {
      elements[id].push_back(thread.variables.size());
      thread.variables.push_back(element(index));
    }
  }
  return elements;
}

// An assignment to the whole becomes one for each element. The code keeps its order.
void assign_elements(Program& program, Thread& thread, const Elements& elements) {
  const auto length = [&](const Instruction& at) {
    return at.index == kNone && elements.contains(at.variable) ? elements.at(at.variable).size() : 1;
  };
  std::vector<Pc> moved_to = {0};
  for (const Instruction& at : thread.code) {
    moved_to.push_back(moved_to.back() + length(at));
  }
  std::vector<Instruction> code;
  for (Instruction at : thread.code) {
    for_each_target(at, [&](Pc& target) { target = moved_to[target]; });
    const size_t count = length(at);
    const uint32_t array = at.variable;
    if (at.index != kNone && elements.contains(array)) {
      at.variable = elements.at(array)[program.exprs[at.index].value];
      at.index = kNone;
    }
    for (size_t index = 1; index < count; ++index) {
      code.push_back(at);
      code.back().next = code.size();
      at.variable = elements.at(array)[index];
      at.value = program.exprs.size();
      program.exprs.push_back(
          {.op = Op::kVar, .value = array, .range = kEverything, .may_fail = true, .where = at.where});
    }
    code.push_back(std::move(at));
  }
  thread.code = std::move(code);
}

}  // namespace

void split_arrays(Program& program, Thread& thread) {
  std::set<ExprId> reads;
  for (const Instruction& at : thread.code) {
    for_each_operand(at, [&](ExprId operand) { find_element_reads(program, operand, reads); });
  }
  const Elements elements = declare_elements(program, thread, reads);
  for (const ExprId id : reads) {
    if (Expr& read = program.exprs[id]; elements.contains(read.value)) {
      read.value = elements.at(read.value)[program.exprs[read.a].value];
      read.a = kNone;
    }
  }
  assign_elements(program, thread, elements);
}

}  // namespace ringcheck::language
