#include "compiler/actions/usual_changes.h"

#include <algorithm>

#include "compiler/actions/footprint.h"
#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

// The components that a thread changes from the step at `pc` up to its next one that is not eager.
void add_run(const Plan& plan, const Layout& layout, uint32_t id, Pc start, std::set<size_t>& changes) {
  const Thread& thread = plan.program.threads[id];
  walk(thread, start, [&](Pc pc) {
    const Instruction& at = thread.code[pc];
    if (pc != start && is_step(at.code) && !plan.eager[id][pc]) {
      return false;
    }
    for (const uint32_t picked : at.pick.ids) {
      const EndId end = needs(at.code, of(Condition::kNotice)) ? peer_of(picked) : picked;
      changes.insert(is_on_stream(at.code) ? layout.stream_component(picked)
                                           : layout.direction_component(end));
    }
    return true;
  });
}

std::set<size_t> changed_components(const Plan& plan, const Layout& layout, const Action& action) {
  std::set<size_t> changes;
  if (!is_of_thread(action.kind)) {
    changes.insert(layout.direction_component(action.actor));
    return changes;
  }
  const Thread& thread = plan.program.threads[action.actor];
  changes.insert(layout.thread_component(action.actor));
  if (action.kind == ActionKind::kThread) {
    add_run(plan, layout, action.actor, action.pc, changes);
    for (const Pc pc : first_steps(thread, action)) {
      add_run(plan, layout, action.actor, pc, changes);
    }
  }
  for (Pc pc = 0; action.kind == ActionKind::kCommitStore && pc < thread.code.size(); ++pc) {
    if (thread.code[pc].code == Code::kStore) {
      add_run(plan, layout, action.actor, pc, changes);
    }
  }
  return changes;
}

uint32_t array_at(const Program& program, uint32_t address) {
  return std::ranges::upper_bound(program.arrays, address, {}, &Array::first) - program.arrays.begin() - 1;
}

void mark_span(const Plan& plan, const Layout& layout, uint32_t first, uint32_t last,
               std::vector<uint64_t>& mask) {
  const uint32_t array = array_at(plan.program, first);
  layout.memory[array].mark(mask, first - plan.program.arrays[array].first,
                            last - plan.program.arrays[array].first);
}

}  // namespace

std::vector<uint64_t> usual_changes(const Plan& plan, const Layout& layout, const Action& action) {
  std::vector<uint64_t> mask(layout.words);
  for (const size_t component : changed_components(plan, layout, action)) {
    std::ranges::transform(mask, layout.components[component].mask, mask.begin(), std::bit_or());
  }
  for (const auto& [first, last] : action.writes) {
    mark_span(plan, layout, first, last, mask);
  }
  return mask;
}

std::vector<Component> fine_components(const Plan& plan, const Layout& layout, const ActionTable& table) {
  const Program& program = plan.program;
  // Words that the same actions write belong together.
  std::vector<std::vector<uint32_t>> writers(program.words);
  for (uint32_t action = 0; action < table.actions.size(); ++action) {
    for (const auto& [first, last] : table.actions[action].writes) {
      for (uint32_t address = first; address <= last; ++address) {
        if (writers[address].empty() || writers[address].back() != action) {
          writers[address].push_back(action);
        }
      }
    }
  }
  std::vector<Component> components;
  for (uint32_t address = 0; address < program.words; ++address) {
    const uint32_t array = array_at(program, address);
    const uint32_t element = address - program.arrays[array].first;
    if (element == 0 || writers[address] != writers[address - 1]) {
      components.push_back({layout.components[array].name + "+" + std::to_string(element),
                            std::vector<uint64_t>(layout.words)});
    }
    mark_span(plan, layout, address, address, components.back().mask);
  }
  components.insert(components.end(), layout.components.begin() + std::ssize(program.arrays),
                    layout.components.end());
  std::erase_if(components, [](const Component& component) {
    return std::ranges::count(component.mask, 0) == std::ssize(component.mask);
  });
  return components;
}

}  // namespace ringcheck::compiler
