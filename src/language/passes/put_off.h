// What a thread under `cpu = arm` has left for later at one place in its code: some loads, and the
// instructions that depend on them. late_loads.cc says why.
//
// The thread goes on changing its variables meanwhile. So what is put off reads copies of them, and gives its
// result to a copy too.
#pragma once

#include <compare>
#include <map>
#include <vector>

#include "language/program.h"

namespace ringcheck::language {

// What reads or sets a larger array variable is not put off.
constexpr uint32_t kMostCopiedElements = 32;

// Makes a variable of each element of the small arrays that only constants index.
void split_arrays(Program& program, Thread& thread);

// Appends instructions to a finished thread, each behind the last. Not thread-safe.
class Appender {
 public:
  Appender(Program& program, Thread& thread) : program_(program), thread_(thread) {}

  Pc label();  // A kJump whose `next` is still to be set.
  void resume(Pc label) { tail_ = label; }
  void emit(Instruction instruction);
  void jump(Pc target) { thread_.code[tail_].next = target; }
  void branch(ExprId condition, Pc if_true, Pc if_false, Location where);
  // A step that goes either way. A trace tells it as `question`.
  void either(std::string question, Pc yes, Pc no, Location where);
  void copy(uint32_t from, uint32_t to, Location where);

  ExprId add(Expr expr);
  ExprId renamed(ExprId id, const std::map<uint32_t, uint32_t>& names);
  uint32_t spare(uint32_t variable, uint32_t number);  // That one of the variables with its type and size.

  const Program& program() const { return program_; }
  const Thread& thread() const { return thread_; }

 private:
  ExprId constant(int64_t value, Location where);

  Program& program_;
  Thread& thread_;
  std::map<std::pair<uint32_t, uint32_t>, uint32_t> spares_;
  Pc tail_ = kNone;
};

// The variables that an instruction reads. To set one element is to read the others.
std::vector<uint32_t> variables_read(const Program& program, const Instruction& at);

// What is put off as one: an instruction, or the rest of a `&&`, `||`, `?:` or quantifier from one of its
// branches on. Control leaves the latter only for `last + 1`, and only the variable of `last` is used there.
struct Stretch {
  Pc pc = 0;
  Pc last = 0;
  auto operator<=>(const Stretch&) const = default;
};

// Those that it reads and does not set first.
std::vector<uint32_t> variables_read(const Program& program, const std::vector<Instruction>& code,
                                     Stretch stretch);

class Backlog {
 public:
  using Items = uint32_t;  // A bit for each, from the oldest.
  static constexpr size_t kMostItems = 24;

  struct Item : Stretch {
    Items needs = 0;                     // These must run first.
    std::map<uint32_t, uint32_t> names;  // The copy of each variable that it reads.
    uint32_t result = kNone;
    bool is_root = false;    // A load of a word that can change. Nothing else stays once it needs nothing.
    bool is_passed = false;  // By a store.
    auto operator<=>(const Item&) const = default;
  };

  const std::vector<Item>& items() const { return items_; }
  Items all() const { return (Items{1} << items_.size()) - 1; }
  Items having(const Thread& thread, Code code) const;
  Items feeding(const std::vector<uint32_t>& variables) const;  // Those whose results they are.

  // `needs` has at least what feeds it.
  void put_off(Appender& out, Stretch stretch, Items needs, bool is_root);
  // Runs those, what they need, and what then has no reason to wait.
  void run(Appender& out, Items wanted);
  Items with_needs(Items wanted) const;
  void note_passed();
  // An instruction that was not put off has set the variable.
  void overwrite(uint32_t variable) { owed_.erase(variable); }

  auto operator<=>(const Backlog&) const = default;

 private:
  uint32_t unused_copy(Appender& out, uint32_t variable, const Item& newest) const;
  void emit(Appender& out, const Item& item);
  static void emit_instructions(Appender& out, const Item& item);

  std::vector<Item> items_;
  std::map<uint32_t, uint32_t> owed_;  // The variables whose value is the result of an item, and that result.
};

}  // namespace ringcheck::language
