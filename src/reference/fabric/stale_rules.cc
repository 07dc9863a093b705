// The old values that a load can give under `cpu = arm`. A thread sees each word's values in their order, so
// a load forgets all that is older than what it gave, and the thread's own write forgets everything.
#include <algorithm>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {
namespace {

auto old_values_of(auto& thread, uint32_t address) {
  return std::ranges::equal_range(thread.old_values, address, {}, &OldValue::address);
}

bool is_buffered(const ThreadState& thread, uint32_t address) {
  return std::ranges::count(thread.stores, address, &BufferedStore::address) != 0;
}

void keep_old_value(const Move& move, uint32_t id, uint32_t address) {
  ThreadState& thread = move.state.threads[id];
  const StaleWords& stale = move.fabric.stale();
  const uint32_t array = move.fabric.array_of(address);
  if (!stale.of(id).contains(array) || !stale.of(id).at(array).remembers[thread.pc]) return;
  const OldValue old{address, move.state.memory[address], birth_at_age(move, id, address, 0),
                     stale.dates(id).lost.contains(array) ? latest_date(thread) + 1 : 0};
  thread.old_values.insert(old_values_of(thread, address).begin(), old);
  if (old_values_of(thread, address).size() > move.program.stores) {
    move.reach(Points::kStoresFull);
    load_at_age(move.state, id, address, move.program.stores);
  }
}

}  // namespace

uint32_t greatest_age(const ThreadState& thread, uint32_t address, uint32_t date) {
  const auto can_give = [&](const OldValue& old) { return !old.is_lost_by(date); };
  return is_buffered(thread, address) ? 0 : std::ranges::count_if(old_values_of(thread, address), can_give);
}

uint32_t birth_at_age(const Move& move, uint32_t thread, uint32_t address, uint32_t age) {
  const uint32_t* newest = birth_of(move, thread, address);
  if (newest == nullptr) return 0;
  return age == 0 ? *newest : old_values_of(move.state.threads[thread], address)[age - 1].born;
}

int64_t load_at_age(State& state, uint32_t thread, uint32_t address, uint32_t age) {
  const auto values = old_values_of(state.threads[thread], address);
  const int64_t value = age == 0 ? state.memory[address] : values[age - 1].value;
  state.threads[thread].old_values.erase(values.begin() + age, values.end());
  return value;
}

// A writer renumbers its own dates, once its step is over.
void remember_old_value(const Move& move, uint32_t address, int64_t new_value, uint32_t writer) {
  const uint32_t array = move.fabric.array_of(address);
  for (uint32_t id = 0; id < move.state.threads.size(); ++id) {
    ThreadState& thread = move.state.threads[id];
    const bool changes = id != writer && move.state.memory[address] != new_value;
    if (id == writer || fixed_load(move.program, move.fabric.instruction(move.state, id)) == address) {
      load_at_age(move.state, id, address, 0);
    } else if (changes) {
      keep_old_value(move, id, address);
    }
    if (move.program.arrays[array].is_lock) {
      if (new_value == 0) date_release(move, id, array, writer);
    } else if (id != writer && !is_buffered(thread, address)) {
      date_write(move, id, address, latest_date(thread), changes);
    }
    if (id != writer) renumber_dates(move, id);
  }
}

// This is all that a step which orders loads has to do: no old value is kept at one.
void forget_dead_old_values(const Move& move, uint32_t thread) {
  ThreadState& self = move.state.threads[thread];
  std::erase_if(self.old_values, [&](const OldValue& old) {
    return !move.fabric.stale().of(thread).at(move.fabric.array_of(old.address)).keeps[self.pc];
  });
  renumber_dates(move, thread);
}

}  // namespace ringcheck::rules
