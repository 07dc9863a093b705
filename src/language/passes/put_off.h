// What a thread under `cpu = arm` has left for later at one place in its code: some loads, and the
// instructions that depend on them. late_loads.cc says why. The code must be lowered with its values apart,
// as lowering/apart.h describes.
//
// The thread goes on changing its scalars meanwhile. So what is put off reads copies of them, and gives its
// result to a copy too. An array variable is not copied: its elements are cells, like words.
#pragma once

#include <compare>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "language/passes/appender.h"

namespace ringcheck::language {

// The word, or the element of an array variable, that an instruction touches. Each kind of test reads an
// array of words of its own, with one for each queue pair.
struct Touched {
  bool is_word = false;
  uint32_t array = kNone;  // kNone if it touches none.
  ExprId index = kNone;    // kNone for a single word, or for every element.
  bool is_written = false;
  // Of a test: the element that an index of 0 names, and how many it can name.
  uint32_t first = 0;
  uint32_t count = UINT32_MAX;
};

// What that kind of test would read on the ends that `at` names.
Touched tested_cell(const Program& program, Code test, const Instruction& at);

Touched cell_of(const Program& program, const Thread& thread, const Instruction& at);
// Whether steps on the two must keep their order. Nothing, if only a run can tell.
std::optional<bool> clash(const Program& program, const Touched& a, const Touched& b);

std::vector<uint32_t> scalars_read(const Program& program, const Thread& thread, const Instruction& at);

// The last instruction of the selection to which the branch at that pc belongs. kNone if none sets its value.
Pc end_of_selection(std::span<const Instruction> code, Pc branch);

class Backlog {
 public:
  static constexpr size_t kMostItems = 64;

  // An instruction, or the rest of a selection, which ends when it sets `variable`.
  struct Item {
    Pc pc = 0;  // What it runs next.
    Pc last = 0;
    bool is_selection = false;
    uint32_t variable = kNone;           // The scalar that it is to set,
    uint32_t result = kNone;             // and the copy that it sets.
    std::map<uint32_t, uint32_t> names;  // The copy of each scalar that it reads.
    bool is_passed = false;              // By a later store.
    bool is_wanted = false;              // The thread goes no further until this has run.
    // What the run has shown of the instruction at `pc`.
    std::map<size_t, bool> clashes;  // With older items, by their index.
    std::optional<bool> forwards;    // It loads the value of an older store before that store runs.
    auto operator<=>(const Item&) const = default;
  };

  const std::vector<Item>& items() const { return items_; }
  Item& operator[](size_t index) { return items_[index]; }

  // The item whose result is one of those scalars of the thread, if any; or one of the copies that `item` has
  // of them.
  std::optional<size_t> owing(const std::vector<uint32_t>& scalars) const;
  std::optional<size_t> owing(const std::vector<uint32_t>& scalars, const Item& item) const;

  // Adds the instructions from `item.pc` to `item.last`.
  void put_off(Appender& out, Item item);
  // Runs `at` as the next instruction of that item, whose copies it must already read. It is no branch.
  void run(Appender& out, size_t index, Instruction at);
  void move_on(size_t index, Pc pc);
  // An instruction that was not put off has set the variable.
  void overwrite(uint32_t variable) { owed_.erase(variable); }

  auto operator<=>(const Backlog&) const = default;

 private:
  uint32_t unused_copy(Appender& out, uint32_t variable) const;
  std::optional<size_t> giving(uint32_t copy) const;
  void remove(size_t index);

  std::vector<Item> items_;            // From the oldest.
  std::map<uint32_t, uint32_t> owed_;  // The scalars whose value is the result of an item, and that result.
};

}  // namespace ringcheck::language
