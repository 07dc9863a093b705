// Takes a System's moves on numbers.
#pragma once

#include <functional>
#include <vector>

#include "induction/logic/system.h"

namespace ringcheck::induction {

// The records of one view, side by side. A queue's are in order, and a ring's by slot.
struct Records {
  size_t width = 0;
  std::vector<int64_t> fields;

  size_t size() const { return fields.size() / width; }
  const int64_t* operator[](size_t record) const { return &fields[record * width]; }
};

struct Snapshot {
  std::vector<int64_t> variables;  // And last, the length.
  std::vector<Records> views;
};

// It must be made after all symbols that it is to evaluate.
class Runner {
 public:
  // Gives one of 0 to `last`.
  using Chooser = std::function<uint64_t(uint64_t last)>;

  Runner(const System& system, Chooser choose);

  void start(int64_t length);
  Snapshot save() const;
  void restore(const Snapshot& snapshot);

  // Whether the guard is enabled with the inputs that the chooser gives. Those then have their values.
  bool enables(const Guard& guard);
  // Its guard must just have been enabled.
  void apply(const Move& move);

  int64_t value(Term term) const { return evaluate(term.node(), values_.data()); }
  bool holds(Formula formula) const { return evaluate(formula.node(), values_.data()) != 0; }
  void set(Term symbol, int64_t value) { values_[symbol->number] = value; }

  // A queue may still list some that are not present.
  const Records& records(uint32_t view) const { return views_[view]; }
  // Gives the view's fields the values of that record, and says whether it is present.
  bool look_at(uint32_t view, size_t record);

 private:
  bool pick(const Premise& premise);
  void read(const Premise& premise);
  void drop_absent(uint32_t view);

  const System& system_;
  Chooser choose_;
  std::vector<int64_t> values_;  // By symbol.
  std::vector<Records> views_;
  std::vector<int64_t> scratch_;
  std::vector<size_t> matches_;
  // By the first input of a pick: what its condition says that it is.
  std::vector<std::optional<std::optional<Term>>> first_fields_;
};

}  // namespace ringcheck::induction
