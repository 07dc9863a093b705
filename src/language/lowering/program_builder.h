// What the declarations of one variant share while they are lowered: the program so far, the top-level names,
// and the budgets that keep the work bounded. Every member function may throw SourceError.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <set>
#include <string>
#include <tuple>
#include <vector>

#include "language/length/linear.h"
#include "language/lowering/narrowing.h"
#include "language/lowering/records.h"
#include "language/lowering/scope.h"

namespace ringcheck::language {

// What a kReach or a cover's `point` refers to until number_points() has run.
struct Mark {
  Location where;
  bool is_goal = false;
  std::string name;             // Of a goal.
  uint32_t assumption = kNone;  // Which one holds here, or fails.
  bool holds = false;
};

// The values of `i in K..K`, for each of which code is made.
struct Unrolled {
  static constexpr int64_t kMost = 1024;
  int64_t first = 0;
  int64_t count = 0;
};

class ProgramBuilder {
 public:
  explicit ProgramBuilder(Program& target) : program(target) {}

  // Counts one node of the syntax tree, or one instruction, against its limit.
  void spend_term(Location where, int64_t count = 1);
  void spend_look(Location where);  // At a term of a quantifier, before it is emitted.
  void spend_instruction(Location where);

  // The value of a K.
  Linear linear(const Node& node, const Scope& scope) { return fold(node, scope, true); }
  // Likewise, for one that cannot depend on a length of `any`.
  int64_t constant(const Node& node, const Scope& scope) { return fixed(linear(node, scope), node.where); }
  void declare_constant(const Binding& binding, Scope& scope);
  // Likewise, for one that must lie in low..high. `what` names it in the message.
  int64_t bounded(const Node& node, const Scope& scope, std::string_view what, int64_t low, int64_t high);
  Type type(const TypeSyntax& syntax, const Scope& scope);
  // Likewise, for something that a run stores to. A result tells by that name whether it wrapped.
  Type stored_type(const TypeSyntax& syntax, const Scope& scope, std::string name);
  uint32_t remainder_at(Op op, Location where);  // Its index in Points::remainders.
  // An array's dimensions. Adds its elements to `total`, which has a limit.
  std::vector<uint32_t> shape(const Binding& binding, const Scope& scope, int64_t& total);

  Unrolled unrolled(const Node& first, const Node& last, const Scope& scope);

  // Declares NAME, NAME[K] or NAME[i in K], of whose kind there are `existing` so far. Calls `add` for each
  // element, with its name and a scope that holds its index.
  void declare_elements(const Declaration& declaration, Symbol::Kind kind, size_t existing, int64_t limit,
                        std::string_view plural, const std::function<void(std::string, const Scope&)>& add);
  // The id of NAME or NAME[K]: a host, or something that a host owns.
  uint32_t element(const Node& node, const Scope& scope, Symbol::Kind kind);

  // Checks the signature; the body is checked at each call.
  void declare_routine(const Routine& routine, Scope& scope);

  void check_constant_record(uint32_t wanted, const Node& source, const Scope& scope) const;

  uint32_t statement_mark(Location where);
  uint32_t goal_mark(const Name& name);
  uint32_t assumption_mark(uint32_t assumption, bool holds);
  uint32_t add_assumption(Location where);

  Program& program;
  Scope globals;
  std::deque<Scope> words;  // Of each host.
  std::deque<Record> records;
  std::vector<Mark> marks;
  std::vector<uint32_t> locks;  // The array of each that is declared.
  std::set<const Routine*> inlined;
  int64_t declared_words = 0;
  int64_t variable_elements = 0;
  LengthFolds length;
  std::optional<Narrowing> narrowing;
  bool keeps_values_apart = false;  // See apart.h.

 private:
  // An operand that a short circuit skips is not `live`: its names are checked, but it may divide by zero.
  Linear fold(const Node& node, const Scope& scope, bool live);
  Linear fold_operator(const Node& node, const Scope& scope, bool live);
  int64_t fixed(Linear value, Location where) const;

  int64_t terms_ = 0;
  int64_t looks_ = 0;
  int64_t instructions_ = 0;
  std::map<std::tuple<uint32_t, uint32_t, uint32_t>, uint32_t> statement_marks_;
  std::map<std::tuple<uint32_t, uint32_t, uint32_t>, uint32_t> mods_;
  std::map<Location, uint32_t> remainders_;
  std::map<std::string, uint32_t> goal_marks_;
};

uint32_t elements_of(const std::vector<uint32_t>& shape);

// What a routine's parameter of this type stands for, if that is not a value.
std::optional<Symbol::Kind> passed_by_name(const TypeSyntax& syntax, const Scope& scope);

// Refuses the name of a routine or record, if it would hide a call that cannot be hidden.
void check_callable_name(const Name& name, Symbol::Kind kind);

}  // namespace ringcheck::language
