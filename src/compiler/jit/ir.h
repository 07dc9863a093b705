// The code that an Emitter writes, in static single assignment form. quick_code.h and llvm_module.h compile
// it.
#pragma once

#include <array>
#include <cstdint>
#include <deque>
#include <string>
#include <vector>

namespace ringcheck::compiler::ir {

// An instruction of the function, which stands for its value, or else one of the function's constants.
using Operand = uint32_t;
inline constexpr Operand kFirstConstant = 1U << 31U;
inline constexpr Operand kZero = kFirstConstant;

// The arrays that every function is given.
enum Array : uint8_t { kState, kCoverage, kOther };

inline constexpr uint32_t kArgumentCell = 0;
inline constexpr uint32_t kJoinCell = 1;  // Of all kPass and kJoin.

// The comments name the operands, and then `number`.
enum class Opcode : uint8_t {
  // These give a bit.
  kEqual,
  kNotEqual,
  kLess,
  kLessOrEqual,
  kBelow,
  kBoth,    // Two bits.
  kEither,  // Two bits.
  kNot,     // A bit, and 1.
  // These give a word, and take a bit as 0 or 1.
  kAdd,
  kSubtract,
  kMultiply,
  kDivide,
  kRemainder,
  kDivideSigned,
  kAnd,
  kOr,
  kXor,
  kShiftLeft,
  kShiftRight,
  kShiftSigned,
  kTrailingZeros,
  kSelect,     // A bit and two words.
  kLoad,       // The index of a word; an Array.
  kLoadCell,   // ; a cell.
  kJoin,       // ; a cell. It begins its block, and each that leads there ends in a kPass and a jump.
  kLoadTable,  // An index; a table.
  // These have an effect.
  kCall,       // The argument; a function.
  kStore,      // The index of a word, and its value; an Array.
  kStoreCell,  // A value; a cell.
  kPass,       // A value; a cell.
  kReach,      // A bit; a coverage point.
  kCopy,       // ; the words to copy from kOther to kState.
  // These end a block.
  kJump,
  kBranch,    // A bit, on which it goes to the first target.
  kDispatch,  // The value. The last target is for all that no case has.
  kReturn,    // The value.
};

constexpr bool is_comparison(Opcode op) { return op <= Opcode::kBelow; }
constexpr bool gives_bit(Opcode op) { return op <= Opcode::kNot; }
constexpr bool has_effect(Opcode op) { return op >= Opcode::kCall; }
constexpr bool ends_block(Opcode op) { return op >= Opcode::kJump; }
constexpr bool is_constant(Operand operand) { return operand >= kFirstConstant; }

struct Instruction {
  Opcode op{};
  std::array<Operand, 3> operands{kZero, kZero, kZero};
  uint32_t number = 0;
};

// One whose code has no end is never run to its end.
struct Block {
  uint32_t number = 0;
  std::vector<Operand> code;
  std::vector<const Block*> targets;
  std::vector<int64_t> cases;
};

struct Function {
  int64_t constant(Operand operand) const { return constants[operand - kFirstConstant]; }
  // Those that can be reached, each after all that dominate it. One that a branch takes if its bit is set
  // comes first.
  std::vector<const Block*> blocks_in_order() const;

  uint32_t number = 0;
  std::string name;  // Empty if it is private to the module.
  std::deque<Block> blocks;
  std::vector<Instruction> instructions;
  std::vector<int64_t> constants = {0};
  uint32_t cells = kJoinCell + 1;
};

struct Table {
  std::vector<uint64_t> entries;
  uint32_t entry_bytes = 8;
};

struct Module {
  std::deque<Function> functions;
  std::vector<Table> tables;
};

// Throws InputError.
[[noreturn]] void refuse_as_too_long();

}  // namespace ringcheck::compiler::ir
