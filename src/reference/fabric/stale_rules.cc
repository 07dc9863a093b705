// The old values that a load can give under `cpu = arm`. A thread sees each word's values in their order, so
// a load forgets all that is older than what it gave, and the thread's own write forgets everything.
#include <algorithm>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {
namespace {

auto old_values_of(auto& thread, uint32_t address) {
  return std::ranges::equal_range(thread.old_values, address, {}, &OldValue::address);
}

}  // namespace

uint32_t greatest_age(const ThreadState& thread, uint32_t address) {
  const bool is_buffered = std::ranges::count(thread.stores, address, &BufferedStore::address) != 0;
  return is_buffered ? 0 : old_values_of(thread, address).size();
}

int64_t load_at_age(State& state, uint32_t thread, uint32_t address, uint32_t age) {
  const auto values = old_values_of(state.threads[thread], address);
  const int64_t value = age == 0 ? state.memory[address] : values[age - 1].value;
  state.threads[thread].old_values.erase(values.begin() + age, values.end());
  return value;
}

void remember_old_value(const Move& move, uint32_t address, int64_t new_value, uint32_t writer) {
  for (uint32_t id = 0; id < move.state.threads.size(); ++id) {
    ThreadState& thread = move.state.threads[id];
    const auto use = move.fabric.stale().of(id).find(move.fabric.array_of(address));
    if (use == move.fabric.stale().of(id).end()) {
      continue;
    }
    const int64_t old = move.state.memory[address];
    if (id == writer || fixed_load(move.program, move.fabric.instruction(move.state, id)) == address) {
      load_at_age(move.state, id, address, 0);
    } else if (old != new_value && use->second.remembers[thread.pc]) {
      thread.old_values.insert(old_values_of(thread, address).begin(), {address, old});
      if (old_values_of(thread, address).size() > move.program.stores) {
        move.reach(Points::kStoresFull);
        load_at_age(move.state, id, address, move.program.stores);
      }
    }
  }
}

// This is all that a step which orders loads has to do: no old value is kept at one.
void forget_dead_old_values(const Move& move, uint32_t thread) {
  ThreadState& self = move.state.threads[thread];
  std::erase_if(self.old_values, [&](const OldValue& old) {
    return !move.fabric.stale().of(thread).at(move.fabric.array_of(old.address)).keeps[self.pc];
  });
}

}  // namespace ringcheck::rules
