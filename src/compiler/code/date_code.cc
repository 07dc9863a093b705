#include "compiler/code/date_code.h"

#include "compiler/code/memory_code.h"
#include "compiler/code/scan_code.h"

namespace ringcheck::compiler {

DateCode::DateCode(const Codegen& codegen, uint32_t thread)
    : codegen_(codegen),
      code_(codegen.code),
      thread_(thread),
      dates_(codegen.plan.stale.dates(thread)),
      state_(codegen.layout.threads[thread]) {}

Value DateCode::of_operands(const Instruction& at, Value element) const {
  Value result = 0;
  if (dates_.empty()) return result;
  for (const uint32_t date : at.after) {
    const bool is_array = codegen_.program.threads[thread_].dates[date] > 1;
    const Value next = state_.dates.get(code_, (is_array ? element : 0) + dates_.of_variables[date]);
    result = gives_earliest_date(at) && date != at.after.front() ? select(next < result, next, result)
                                                                 : later(result, next);
  }
  return result;
}

void DateCode::set_result(const Instruction& at, Value date, Value element) const {
  if (dates_.empty() || at.date == kNone) return;
  const uint32_t size = codegen_.program.threads[thread_].dates[at.date];
  const auto set = [&](Value each) { state_.dates.set(code_, each + dates_.of_variables[at.date], date); };
  size == 1 || at.index != kNone ? set(element) : code_.for_range(0, size, set);
}

Value DateCode::check_old_answer(const Instruction& at, Value element) const {
  const Value lost = state_.dates.get(code_, element + dates_.of_variables[at.date]);
  if (at.code == Code::kOutdated) return lost <= of_operands(at);
  const Value born = latest(false);
  set_result(at, born + 1, element);
  return lost <= born;
}

Value DateCode::birth(uint32_t array, Value index) const {
  return has_births(array) ? state_.dates.get(code_, index + dates_.born.at(array)) : 0;
}

void DateCode::note_write(uint32_t array, Value index, Value date, Value is_birth) const {
  if (!has_births(array)) return;
  code_.when(is_birth, [&] { state_.dates.set(code_, index + dates_.born.at(array), date); });
  if (dates_.written.contains(array)) state_.dates.set(code_, index + dates_.written.at(array), date);
}

void DateCode::catch_up(uint32_t array, Value index) const {
  if (has_births(array)) note_write(array, index, state_.dates.get(code_, index + dates_.written.at(array)));
}

Value DateCode::latest(bool with_losses) const {
  const Cell latest = code_.cell(0);
  for_each_date([&](const Column& column, Value index, bool is_loss) {
    if (with_losses || !is_loss) latest.set(later(latest.get(), column.get(code_, index)));
  });
  return latest.get();
}

void DateCode::note_release(uint32_t lock, bool is_own) const {
  const Value now = latest();
  for (const auto& [array, cell] : dates_.born) {
    if (array == lock || (is_own && codegen_.program.arrays[array].is_lock)) note_write(array, 0, now);
  }
}

void DateCode::end_values_lost_before_release(uint32_t lock) const {
  if (!has_births(lock)) return;
  for (const uint32_t array : dates_.lost) end_values_lost_by(array, birth(lock, 0));
}

void DateCode::end_values_lost_by(uint32_t array, Value date) const {
  const OldValues old(codegen_, thread_, array);
  code_.for_range(0, codegen_.program.arrays[array].size,
                  [&](Value index) { old.forget_older(index, old.count_lost_after(index, date)); });
}

void DateCode::forget_dead(Pc pc) const {
  for (uint32_t date = 0; date < dates_.live.size(); ++date) {
    if (!dates_.live[date][pc]) set_result({.date = date}, 0);
  }
}

void DateCode::renumber() const {
  if (dates_.empty()) return;
  Function& function = codegen_.renumberings[thread_];
  if (function == nullptr) function = code_.define("", [&] { write_renumbering(); });
  code_.call(function);
}

// A place that holds no old value has the date 0.
void DateCode::for_each_date(const Visit& visit) const {
  const auto visit_all = [&](const Column& column, uint32_t size, bool is_loss) {
    code_.for_range(0, size, [&](Value index) { visit(column, index, is_loss); });
  };
  visit_all(state_.dates, dates_.answers, true);
  code_.for_range(dates_.answers, dates_.cells, [&](Value index) { visit(state_.dates, index, false); });
  for (const auto& [array, old] : state_.old_values) {
    for (const Column& column : old.born) visit_all(column, codegen_.program.arrays[array].size, false);
    for (const Column& column : old.lost) visit_all(column, codegen_.program.arrays[array].size, true);
  }
}

// A number that is no loss's date joins the one below it, and one that is only losses' takes in the one
// above.
void DateCode::write_renumbering() const {
  for (const Dates::Barred& barred : dates_.barred) {
    code_.when(rests_where(codegen_, thread_, [&](Pc pc) { return barred.places[pc]; }),
               [&] { end_values_lost_by(barred.array, birth(barred.lock, 0)); });
  }
  const Cell number = code_.cell(1);
  const auto look_at_number = [&] {
    const Cell has_loss = code_.cell(0);
    const Cell has_other = code_.cell(0);
    const Cell has_later = code_.cell(0);
    for_each_date([&](const Column& column, Value index, bool is_loss) {
      const Value date = column.get(code_, index);
      const Cell& found = is_loss ? has_loss : has_other;
      found.set(found.get() || date == number.get());
      has_later.set(has_later.get() || date > number.get());
    });
    code_.leave_if(!has_later.get() && (has_loss.get() || !has_other.get()), 0);
    const Value lowered = number.get() + has_loss.get();
    const auto lower = [&](const Column& column, Value index, bool) {
      const Value date = column.get(code_, index);
      column.set(code_, index, date - (date >= lowered));
    };
    code_.when(
        has_loss.get() && has_other.get(), [&] { number.set(number.get() + 1); },
        [&] { for_each_date(lower); });
  };
  code_.repeat_while([&] { return number.get(); }, look_at_number);
}

}  // namespace ringcheck::compiler
