// Writes the code for one thread's dates, which merge/dates.h explains. It writes none if the thread has
// none.
#pragma once

#include "compiler/code/codegen.h"

namespace ringcheck::compiler {

inline Value later(Value one, Value other) { return select(one > other, one, other); }

class DateCode {
 public:
  DateCode(const Codegen& codegen, uint32_t thread);

  // `element` is of the array variable that the instruction reads, or sets.
  Value of_operands(const Instruction& at, Value element = 0) const;
  void set_result(const Instruction& at, Value date, Value element = 0) const;
  Value check_old_answer(const Instruction& at, Value element) const;  // Runs a kOutdated or kRenew.

  bool has_births(uint32_t array) const { return dates_.born.contains(array); }
  Value birth(uint32_t array, Value index) const;  // Of the newest value; 0 if it has none.
  void note_write(uint32_t array, Value index, Value date, Value is_birth = 1) const;
  void catch_up(uint32_t array, Value index) const;  // With its last write, as a CPU atomic does.
  Value latest(bool with_losses = true) const;

  void note_release(uint32_t lock, bool is_own) const;
  void end_values_lost_before_release(uint32_t lock) const;

  void forget_dead(Pc pc) const;
  void renumber() const;  // It first ends the values that are barred.

 private:
  using Visit = std::function<void(const Column&, Value index, bool is_loss)>;
  void for_each_date(const Visit& visit) const;
  void end_values_lost_by(uint32_t array, Value date) const;
  void write_renumbering() const;

  const Codegen& codegen_;
  Emitter& code_;
  uint32_t thread_;
  const Dates& dates_;
  const ThreadLayout& state_;
};

}  // namespace ringcheck::compiler
