// Appends instructions to one thread, and expressions to the program.
//
// What it makes is correct but loose: every check is present, every temporary has the widest type, and only
// constants are folded. So a kConst always comes from literals and parameters. tighten() does the rest.
#pragma once

#include <optional>
#include <string>

#include "language/lowering/program_builder.h"

namespace ringcheck::language {

class Emitter {
 public:
  Emitter(ProgramBuilder& builder, Thread& thread) : builder_(builder), thread_(thread) {}

  // Expressions.
  ExprId constant(int64_t value, Location where);
  ExprId constant(Linear value, Location where);
  ExprId read(uint32_t variable, Location where, ExprId index = kNone);
  ExprId word(const WordRef& word, Location where);
  ExprId operation(Op op, Location where, ExprId a, ExprId b = kNone, ExprId c = kNone);
  // Likewise, for an operator that the text has.
  ExprId written_operation(Op op, Location where, ExprId a, ExprId b = kNone, ExprId c = kNone);
  // For that notation. `op` is kCountOf or kTagOf.
  ExprId pack(uint32_t record, ExprId digit, ExprId tag, Location where);
  ExprId part_of(Op op, uint32_t record, ExprId whole, Location where);
  ExprId truth(ExprId value, Location where);
  // `subject` says in a range violation what was indexed or stored to.
  ExprId checked_index(ExprId index, uint32_t size, std::string subject, Location where);
  ExprId fitted(ExprId value, const Type& type, std::string subject, Location where);
  std::optional<int64_t> constant_of(ExprId id) const;

  uint32_t variable(std::string name, const Type& type, uint32_t size = 1);
  uint32_t temporary();
  uint32_t temporary_for(const Type& type);  // For a copy of a word or element of that type.

  // Instructions. Each follows the one before, unless that one ended the flow.
  Pc emit(Instruction instruction);
  void assign(uint32_t variable, ExprId value, Location where, ExprId index = kNone);
  // Evaluates `value` now, and gives an expression for using it later. If its variables `may_change` in
  // between, that is a copy.
  ExprId keep(ExprId value, bool may_change);

  // A label is a kJump that can be targeted before it is placed.
  Pc label(Location where);
  void place(Pc label);
  // These end the flow.
  void jump(Pc label);
  void branch(ExprId condition, Pc if_true, Pc if_false, Location where);
  Pc finish(Instruction instruction);

  bool in_guard = false;
  // While a guard calls a routine: the call, to which its steps are put down, as that is where the thread
  // waits.
  std::optional<Location> guard_call;

 private:
  ExprId add(Expr expr);
  Pc append(Instruction instruction);
  void link(Pc target);

  ProgramBuilder& builder_;
  Thread& thread_;
  Pc tail_ = kNone;  // The instruction whose `next` is still to be set.
};

}  // namespace ringcheck::language
