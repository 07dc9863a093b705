// Under `cpu = arm`: what one thread has to know of the order in which words lost their values.
//
// A *date* is a moment in that order. Each old value that a dependent load or a load behind a lock can give
// has the date at which it was *lost*. A value from which an index can come has the date at which it was
// *born*, and a lock has that of its last release. language/passes/dates.cc says how variables get theirs. A
// load gives no value that was lost by the date of its index, and taking a lock ends those lost by its date.
// An old answer of a test counts as lost when the thread last had it. See language/passes/early_tests.cc.
//
// All that counts is which old values were lost by which of the other dates. So between steps the dates are
// the least numbers that keep this: 0 is before every loss, and losses with no other date between them are
// equal.
//
// Immutable once built.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "language/program.h"

namespace ringcheck {

inline bool gives_earliest_date(const Instruction& at) { return at.code == Code::kDate && at.number == 1; }

// All is empty unless a date can rule out an old value or answer.
struct Dates {
  Dates() = default;
  // `remembered` are the arrays of which the thread can have old values.
  Dates(const Program& program, const Thread& thread, const std::set<uint32_t>& remembered);

  bool empty() const { return cells == 0; }

  std::set<uint32_t> lost;  // The arrays whose old values have the date of their loss.
  // The other dates lie in a row of cells, but for the births of old values.
  uint32_t cells = 0;
  uint32_t answers = 0;  // So many of the first cells are the losses of old answers, or 0 for none.
  std::vector<uint32_t> of_variables;  // The first cell of each of Thread::dates.
  std::map<uint32_t, uint32_t> born;   // By array: the first cell of its words' newest values.
  // Likewise for their last writes, where the thread has a CPU atomic. A value that is written again keeps
  // its birth, since a load can have given the first, but an atomic cannot.
  std::map<uint32_t, uint32_t> written;
  std::vector<std::vector<bool>> live;  // For each of Thread::dates, by pc. It is 0 elsewhere.

  // Where the thread must take a lock before it can load an array, the values that this would end are ended
  // at once. Otherwise a word that changes for ever under the lock would meet every bound.
  struct Barred {
    uint32_t array = 0;
    uint32_t lock = 0;
    std::vector<bool> places;  // By pc.
  };
  std::vector<Barred> barred;
};

}  // namespace ringcheck
