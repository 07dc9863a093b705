// A small language for writing native code in C++ syntax.
//
// Every value is a 64-bit integer. Constants fold as code is written, and a branch on a constant writes only
// the side that is taken, so code for features that a variant does not use costs nothing. Not thread-safe.
#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "compiler/jit/ir.h"

namespace ringcheck::compiler {

class Emitter;

struct Value {
  Value(int64_t number = 0) : constant(number) {}  // Implicit, so that numbers mix with values.
  Value(Emitter* owner, ir::Operand made_by) : emitter(owner), instruction(made_by) {}

  bool is_constant() const { return emitter == nullptr; }
  bool is_same_as(Value other) const {
    return emitter == other.emitter && instruction == other.instruction && constant == other.constant;
  }
  bool is_bit() const;  // It is no constant, and was made as a truth value.
  bool is(int64_t number) const { return is_constant() && constant == number; }

  Emitter* emitter = nullptr;
  ir::Operand instruction = 0;
  int64_t constant = 0;
};

// Comparisons are signed and give 0 or 1. >> fills with zeros; / and % are unsigned. && and || evaluate both
// sides.
Value operator+(Value a, Value b);
Value operator-(Value a, Value b);
Value operator*(Value a, Value b);
Value operator/(Value a, Value b);
Value operator%(Value a, Value b);
Value operator&(Value a, Value b);
Value operator|(Value a, Value b);
Value operator^(Value a, Value b);
Value operator<<(Value a, Value b);
Value operator>>(Value a, Value b);
Value operator==(Value a, Value b);
Value operator!=(Value a, Value b);
Value operator<(Value a, Value b);
Value operator<=(Value a, Value b);
Value operator>(Value a, Value b);
Value operator>=(Value a, Value b);
Value operator&&(Value a, Value b);
Value operator||(Value a, Value b);
Value operator!(Value a);
Value operator~(Value a);
Value below(Value a, Value b);  // Unsigned <.
Value shift_signed(Value a, Value b);
Value divide_signed(Value a, Value b);  // Rounds towards zero.
Value select(Value condition, Value if_true, Value if_false);

// A local variable of the function being written. It starts at 0, unless it is made unset.
class Cell {
 public:
  Cell(Emitter& emitter, uint32_t number) : emitter_(&emitter), number_(number) {}
  Value get() const;
  void set(Value value) const;

 private:
  Emitter* emitter_;
  uint32_t number_;
};

using Block = ir::Block*;
using Function = ir::Function*;

// Every function has this type. `other` is a second array of words, which only some use. The word
// before `coverage` counts work, and those before that take notes, from slot 0 down.
using NativeFunction = int64_t (*)(uint64_t* state, uint8_t* coverage, int64_t argument, uint64_t* other);

class Emitter {
 public:
  using Body = std::function<void()>;

  Emitter(ir::Module& module, size_t most_instructions)
      : module_(module), instructions_left_(most_instructions) {}
  Emitter(const Emitter&) = delete;
  Emitter& operator=(const Emitter&) = delete;

  // Writes a function, even in the middle of another. One with no name is private to the module. A function
  // that runs off its end returns 0.
  Function define(const std::string& name, const Body& body);
  Value call(Function function, Value argument = 0);
  void leave(Value result);
  // Likewise, and so does each caller in turn, with the same result. It must not be 0.
  void abandon(Value result);

  Value argument();
  Value state_word(Value index);
  void set_state_word(Value index, Value value);
  void set_other_word(Value index, Value value);
  void copy_other_to_state(size_t words);
  void count_work();
  void note(int64_t slot, Value value);
  Value noted(int64_t slot);
  // Gives a value from 0 to `most` as it is. Any other gives one of those, and sets the note kSpillSlot.
  static constexpr int64_t kSpillSlot = 0;
  static constexpr int64_t kAbandonSlot = 1;
  Value confined(Value value, uint64_t most);
  void reach(uint32_t point);
  void reach_if(Value condition, uint32_t point);
  Value table(const std::vector<uint64_t>& entries, Value index);
  Value trailing_zeros(Value bits);  // They must not all be 0.

  Cell cell();
  Cell cell(Value initial);
  // It must be set before it is read. LLVM takes time for each cell that is set at the start of a function in
  // proportion to the whole function, so this is for cells that are many.
  Cell unset_cell();

  void when(Value condition, const Body& then, const Body& otherwise = {});
  // Writes each side behind its own branch. It needs no cell, which would cost LLVM time for each block.
  Value either(Value condition, const std::function<Value()>& then, const std::function<Value()>& otherwise);
  void leave_if(Value condition, Value result);
  void repeat_while(const std::function<Value()>& condition, const Body& body);
  void for_range(Value first, Value end, const std::function<void(Value)>& body);

  Block block();
  void enter(Block target);
  void jump(Block target);
  void branch(Value condition, Block if_true, Block if_false);
  void dispatch(Value value, const std::vector<std::pair<int64_t, Block>>& cases, Block otherwise);

  // For values and cells. Throws InputError once the module is too long.
  Value add(ir::Opcode op, std::initializer_list<Value> operands, uint32_t number = 0);
  ir::Opcode op_of(Value value) const { return function_->instructions[value.instruction].op; }

 private:
  void end_block(ir::Opcode op, Value operand, std::vector<const ir::Block*> targets);

  ir::Module& module_;
  size_t instructions_left_;
  Function function_ = nullptr;
  Block block_ = nullptr;
  std::set<Function> abandoning_;  // Those that may.
};

}  // namespace ringcheck::compiler
