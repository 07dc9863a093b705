// Writes the code that changes a word of memory, and under `cpu = arm` the code for the old values that
// threads can still load. See merge/stale_words.h.
#pragma once

#include <array>

#include "compiler/code/codegen.h"

namespace ringcheck::compiler {

// `writer` is a thread, or kNone for an adapter.
void write_word(const Codegen& codegen, uint32_t array, Value index, Value value, uint32_t writer = kNone);

// The old values of one array that one thread can load. The array must be one of StaleWords::of(thread).
class OldValues {
 public:
  OldValues(const Codegen& codegen, uint32_t thread, uint32_t array);

  Value count(Value index) const { return state_.counts.get(code_, index); }
  Value at_age(Value index, Value age, Value newest) const;
  Value count_lost_after(Value index, Value date) const;
  Value birth_at_age(Value index, Value age) const;
  void forget_older(Value index, Value age) const;
  void forget_all() const;
  void before_write(Value index, Value value) const;  // By another.

 private:
  Value by_age(const std::vector<Column>& columns, Value index, Value age, Value newest) const;
  auto all_columns() const { return std::array{&state_.values, &state_.born, &state_.lost}; }

  const Codegen& codegen_;
  Emitter& code_;
  uint32_t thread_;
  uint32_t array_;
  const OldValuesLayout& state_;
};

}  // namespace ringcheck::compiler
