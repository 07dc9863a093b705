#include "compiler/code/memory_code.h"

#include "compiler/code/date_code.h"
#include "compiler/code/scan_code.h"
#include "compiler/code/store_buffer.h"
#include "compiler/code/wide_code.h"

namespace ringcheck::compiler {
namespace {

// A value that the thread has buffered hides those of others.
void date_write(const Codegen& codegen, uint32_t thread, uint32_t array, Value index, Value value) {
  const DateCode dates(codegen, thread);
  if (dates.has_births(array)) {
    const WideCode wide(codegen, codegen.program.arrays[array].type.sequence);
    const Value changes = wide.compare(Op::kNe, codegen.layout.memory[array].get(codegen.code, index), value);
    codegen.code.when(!StoreBuffer(codegen, thread).holds(array, index),
                      [&] { dates.note_write(array, index, dates.latest(), changes); });
  }
}

}  // namespace

// A writer renumbers its own dates, once its step is over.
void write_word(const Codegen& codegen, uint32_t array, Value index, Value value, uint32_t writer) {
  for (uint32_t thread = 0; thread < codegen.program.threads.size(); ++thread) {
    if (codegen.layout.threads[thread].old_values.contains(array)) {
      const OldValues old(codegen, thread, array);
      thread == writer ? old.forget_older(index, 0) : old.before_write(index, value);
    }
    const DateCode dates(codegen, thread);
    if (codegen.program.arrays[array].is_lock) {
      codegen.code.when(dates.has_births(array) ? value == 0 : 0,
                        [&] { dates.note_release(array, thread == writer); });
    } else if (thread != writer) {
      date_write(codegen, thread, array, index, value);
    }
    if (thread != writer &&
        (dates.has_births(array) || codegen.layout.threads[thread].old_values.contains(array))) {
      dates.renumber();
    }
  }
  codegen.layout.memory[array].set(codegen.code, index, value);
}

OldValues::OldValues(const Codegen& codegen, uint32_t thread, uint32_t array)
    : codegen_(codegen),
      code_(codegen.code),
      thread_(thread),
      array_(array),
      state_(codegen.layout.threads[thread].old_values.at(array)) {}

Value OldValues::at_age(Value index, Value age, Value newest) const {
  return by_age(state_.values, index, age, newest);
}

Value OldValues::birth_at_age(Value index, Value age) const {
  return by_age(state_.born, index, age, DateCode(codegen_, thread_).birth(array_, index));
}

Value OldValues::by_age(const std::vector<Column>& columns, Value index, Value age, Value newest) const {
  Value value = newest;
  for (size_t slot = 0; slot < columns.size(); ++slot) {
    value = select(age == slot + 1, columns[slot].get(code_, index), value);
  }
  return value;
}

Value OldValues::count_lost_after(Value index, Value date) const {
  if (state_.lost.empty()) {
    return count(index);
  }
  Value later = 0;
  for (const Column& lost : state_.lost) {
    later = later + (lost.get(code_, index) > date);
  }
  return later;
}

void OldValues::forget_older(Value index, Value age) const {
  code_.when(count(index) > age, [&] {
    state_.counts.set(code_, index, age);
    for (const std::vector<Column>* columns : all_columns()) {
      for (size_t slot = 0; slot < columns->size(); ++slot) {
        const Column& column = (*columns)[slot];
        code_.when(age <= slot, [&] { column.set(code_, index, column.low()); });
      }
    }
  });
}

void OldValues::forget_all() const {
  state_.counts.truncate(code_, 0);
  for (const std::vector<Column>* columns : all_columns()) {
    for (const Column& column : *columns) {
      column.truncate(code_, 0);
    }
  }
}

void OldValues::before_write(Value index, Value value) const {
  if (state_.values.empty()) {
    return;
  }
  const Program& program = codegen_.program;
  const ThreadLayout& thread = codegen_.layout.threads[thread_];
  std::vector<uint64_t> next_load;
  next_load.reserve(thread.rests.size());
  for (const Pc pc : thread.rests) {
    next_load.push_back(fixed_load(program, program.threads[thread_].code[pc]));
  }
  const Value old = codegen_.layout.memory[array_].get(code_, index);
  const auto remember = [&] {
    const Value full = count(index) == program.stores;
    code_.reach_if(full, Points::kStoresFull);
    state_.counts.set(code_, index, count(index) + !full);
    const auto push = [&](const std::vector<Column>& columns, Value newest) {
      for (size_t slot = columns.size(); slot-- > 0;) {
        columns[slot].set(code_, index, slot == 0 ? newest : columns[slot - 1].get(code_, index));
      }
    };
    const DateCode dates(codegen_, thread_);
    push(state_.lost, state_.lost.empty() ? 0 : dates.latest() + 1);
    push(state_.born, dates.birth(array_, index));
    push(state_.values, old);
  };
  const WideCode wide(codegen_, program.arrays[array_].type.sequence);
  const StaleWords::Use& use = codegen_.plan.stale.of(thread_).at(array_);
  const Value remembers = rests_where(codegen_, thread_, [&](Pc pc) { return use.remembers[pc]; });
  code_.when(
      code_.table(next_load, thread.position.get(code_)) == index + program.arrays[array_].first,
      [&] { forget_older(index, 0); },
      [&] { code_.when(remembers && wide.compare(Op::kNe, old, value), remember); });
}

}  // namespace ringcheck::compiler
