#include "language/passes/answer_dates.h"

namespace ringcheck::language {

AnswerDates::AnswerDates(Thread& thread, Appender& out, uint32_t most_answers)
    : out_(out),
      size_(most_answers),
      date_(thread.answer_dates++),
      truth_(thread.variables.size()),
      newer_(truth_ + 1) {
  thread.dates.push_back(size_);
  thread.variables.push_back({"", {0, 1}});
  thread.variables.push_back({"", {0, size_}});
}

void AnswerDates::add_if(ExprId condition, Location where) {
  const Pc adds = out_.label();
  const Pc done = out_.label();
  out_.branch(condition, adds, done, where);
  out_.resume(adds);
  for (uint32_t place = size_ - 1; place > 0; --place) {
    out_.emit({.code = Code::kDate,
               .where = where,
               .date = date_,
               .after = {date_},
               .index = out_.constant(place, where),
               .value = out_.constant(place - 1, where)});
  }
  out_.emit({.code = Code::kDate, .where = where, .date = date_, .index = out_.constant(0, where)});
  out_.jump(done);
  out_.resume(done);
}

ExprId AnswerDates::renew(Location where) {
  out_.emit({.code = Code::kRenew,
             .where = where,
             .variable = truth_,
             .date = date_,
             .index = out_.constant(0, where)});
  return value_of(truth_, where);
}

// dates.cc turns the `value` of a kOutdated into its `after`.
ExprId AnswerDates::count_newer_than(ExprId index, Location where) {
  const Pc done = out_.label();
  const auto set_count = [&](uint32_t count) {
    out_.emit(
        {.code = Code::kAssign, .where = where, .variable = newer_, .value = out_.constant(count, where)});
  };
  set_count(0);
  for (uint32_t place = 0; place < size_; ++place) {
    const Pc is_newer = out_.label();
    out_.emit({.code = Code::kOutdated,
               .where = where,
               .variable = truth_,
               .date = date_,
               .index = out_.constant(place, where),
               .value = out_.renamed(index, {})});
    out_.branch(value_of(truth_, where), done, is_newer, where);
    out_.resume(is_newer);
    set_count(place + 1);
  }
  out_.jump(done);
  out_.resume(done);
  return value_of(newer_, where);
}

void AnswerDates::keep_only(ExprId newest, Location where) {
  const Pc done = out_.label();
  for (uint32_t place = size_; place-- > 0;) {
    const Pc is_gone = out_.label();
    const ExprId element = out_.constant(place, where);
    out_.branch(out_.add({.op = Op::kLt, .a = element, .b = newest, .where = where}), done, is_gone, where);
    out_.resume(is_gone);
    out_.emit({.code = Code::kDate, .where = where, .date = date_, .index = element});
  }
  out_.jump(done);
  out_.resume(done);
}

void AnswerDates::forget(Location where) { out_.emit({.code = Code::kDate, .where = where, .date = date_}); }

ExprId AnswerDates::value_of(uint32_t variable, Location where) {
  return out_.add({.op = Op::kVar, .value = variable, .where = where});
}

}  // namespace ringcheck::language
