// The cells of a program whose length is `any`: its arrays, streams and variables, and each end's notices and
// ids. This finds those that hold sequences, and keeps their classes.
#pragma once

#include <map>
#include <vector>

#include "language/program.h"

namespace ringcheck::language {

// Whether these are few enough values, near enough to 0, to count as plain whatever they were computed from.
bool is_small(const Type& range);

// The values that the expression can give. Those of a kFit can be fewer than its type has.
Type values_of(const Program& program, ExprId id);

using Cell = uint32_t;

// What a cell or an expression holds: numbers, one kind of record with a count, or the same as some cell.
// kNone stands for 0, which fits all.
using Kind = uint32_t;
inline constexpr Kind kNumbers = kNone - 1;
inline Kind kind_of_plain(const Type& values) {
  return values.low == 0 && values.high == 0 ? kNone : kNumbers;
}
inline Kind kind_of_record(uint32_t notation) {
  return notation == kNone ? kNumbers : kNumbers - 1 - notation;
}

class SequenceCells {
 public:
  // The program must be tightened.
  explicit SequenceCells(const Program& program);

  // Each gives kNone for a cell that is plain.
  Cell array(uint32_t array) const { return if_sequence(array); }
  Cell stream(uint32_t stream) const { return if_sequence(first_stream_ + stream); }
  Cell notices(EndId end) const { return if_sequence(notices_at(end)); }
  Cell ids(EndId end) const { return if_sequence(notices_at(end) + 1); }
  Cell variable(uint32_t thread, uint32_t variable) const {
    return if_sequence(first_variable_[thread] + variable);
  }

  // A new one, for a use of the length.
  Cell add();
  // Gives one of the two. Either may be kNone.
  Cell join(Cell one, Cell other);

  // Notes that the two hold the same. False if they cannot.
  bool equate(Kind one, Kind other);

  // Call it once, after all joins. It gives how many there are before `all_in_one`, which is at least one.
  uint32_t number_classes(bool all_in_one);
  uint32_t class_of(Cell cell) const { return cell == kNone ? kNone : classes_[cell]; }

 private:
  Cell if_sequence(Cell cell) const { return parents_[cell] == kNone ? kNone : cell; }
  Cell notices_at(EndId end) const { return first_end_ + 2 * end; }
  Cell root_of(Cell cell);
  bool carries(const Program& program, uint32_t thread, ExprId id) const;
  bool spread(const Program& program, uint32_t thread, const Instruction& at);

  Cell first_stream_;
  Cell first_end_;
  std::vector<Cell> first_variable_;
  std::vector<Cell> parents_;  // kNone for a plain cell.
  std::vector<uint32_t> classes_;
  std::map<Cell, Kind> kinds_;  // Each is greater than its cell.
};

}  // namespace ringcheck::language
