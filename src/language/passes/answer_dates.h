// Writes the code that keeps a date for each of a thread's old answers to one question, the newest first.
// merge/dates.h says what a date is. A place that has no answer has the date 0. Not thread-safe.
#pragma once

#include "language/passes/appender.h"

namespace ringcheck::language {

class AnswerDates {
 public:
  // The thread must have no other dates yet than those of answers.
  AnswerDates(Thread& thread, Appender& out, uint32_t most_answers);

  void add_if(ExprId condition, Location where);  // A place for a new answer.
  // The thread has just had the newest answer. Gives whether that has changed its date.
  ExprId renew(Location where);
  // How many answers the thread has had since the values were written from which the index comes.
  ExprId count_newer_than(ExprId index, Location where);
  void keep_only(ExprId newest, Location where);
  void forget(Location where);

 private:
  ExprId value_of(uint32_t variable, Location where);

  Appender& out_;
  uint32_t size_;
  uint32_t date_;
  uint32_t truth_;  // These two are variables.
  uint32_t newer_;
};

}  // namespace ringcheck::language
