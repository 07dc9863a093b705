#include "induction/translation/own_rings.h"

#include <fmt/format.h>

namespace ringcheck::induction {
namespace {

constexpr uint32_t kLongestPlainArray = 5;

int64_t first_value(const Program& program, const Thread& thread, uint32_t variable) {
  std::set<int64_t> values;
  for (const Instruction& at : thread.code) {
    if (at.code != Code::kAssign || at.variable != variable || at.index != kNone) continue;
    const Expr& value = program.exprs[at.value];
    values.insert(value.value);
    if (value.op != Op::kConst || values.size() > 1)
      refuse(fmt::format("the way in which '{}' is filled", thread.variables[variable].name));
  }
  return values.empty() ? thread.variables[variable].type.low : *values.begin();
}

}  // namespace

OwnRings::OwnRings(const Values& values, System& system) : system_(system) {
  const Program& program = values.program();
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    const Thread& thread = program.threads[id];
    for (uint32_t number = 0; number < thread.variables.size(); ++number) {
      const Variable& variable = thread.variables[number];
      if (variable.size <= kLongestPlainArray) continue;
      const std::string name = thread.name + "." + variable.name;
      rings_[{id, number}] = {static_cast<uint32_t>(system.views.size()), system.add_counter(name + ".top")};
      system.add_ring(name, variable.size, values.modulus(variable.type),
                      first_value(program, thread, number));
    }
  }
}

Term OwnRings::read(Command& command, uint32_t thread, uint32_t variable, Term index) const {
  const uint32_t view = rings_.at({thread, variable}).view;
  return command.read(system_, view, unwrapped(index, system_.views[view].slots));
}

void OwnRings::write(Command& command, uint32_t thread, uint32_t variable, Term index, Term value,
                     int64_t writer) const {
  const auto& [view, top] = rings_.at({thread, variable});
  command.write(system_, view, {unwrapped(index, system_.views[view].slots), value, writer}, top);
}

}  // namespace ringcheck::induction
