// The operators on a Value. A comparison stays one bit wide until a number is needed.
#include <llvm-c/Core.h>

#include <functional>

#include "compiler/jit/emitter.h"

namespace ringcheck::compiler {
namespace {

Emitter& emitter_of(Value a, Value b) { return a.emitter != nullptr ? *a.emitter : *b.emitter; }

bool is_bit(Value value) {
  return !value.is_constant() && LLVMTypeOf(value.llvm) != value.emitter->word_type();
}

template <typename Fold>
Value arithmetic(LLVMOpcode opcode, Value a, Value b, Fold fold) {
  if (a.is_constant() && b.is_constant()) {
    return static_cast<int64_t>(fold(static_cast<uint64_t>(a.constant), static_cast<uint64_t>(b.constant)));
  }
  Emitter& emitter = emitter_of(a, b);
  return {&emitter, LLVMBuildBinOp(emitter.builder(), opcode, emitter.wide(a), emitter.wide(b), "")};
}

Value compare(LLVMIntPredicate predicate, Value a, Value b, bool if_constant) {
  if (a.is_constant() && b.is_constant()) {
    return if_constant ? 1 : 0;
  }
  Emitter& emitter = emitter_of(a, b);
  return {&emitter, LLVMBuildICmp(emitter.builder(), predicate, emitter.wide(a), emitter.wide(b), "")};
}

Value logic(LLVMOpcode opcode, Value a, Value b) {
  Emitter& emitter = *a.emitter;
  return {&emitter, LLVMBuildBinOp(emitter.builder(), opcode, emitter.truth(a), emitter.truth(b), "")};
}

}  // namespace

Value operator+(Value a, Value b) {
  return a.is(0) ? b : b.is(0) ? a : arithmetic(LLVMAdd, a, b, std::plus());
}
Value operator-(Value a, Value b) { return b.is(0) ? a : arithmetic(LLVMSub, a, b, std::minus()); }
Value operator*(Value a, Value b) {
  return a.is(0) || b.is(1) ? a : b.is(0) ? b : arithmetic(LLVMMul, a, b, std::multiplies());
}
// A constant divisor of 0, or a constant shift past 63, stands only in code that is never reached.
Value operator/(Value a, Value b) {
  return b.is(1) || b.is(0) ? a : arithmetic(LLVMUDiv, a, b, std::divides());
}
Value operator%(Value a, Value b) {
  return b.is(1) || b.is(0) ? 0 : arithmetic(LLVMURem, a, b, std::modulus());
}
Value operator&(Value a, Value b) {
  return a.is(0) || b.is(-1) ? a : b.is(0) ? b : arithmetic(LLVMAnd, a, b, std::bit_and());
}
Value operator|(Value a, Value b) {
  return a.is(0) ? b : b.is(0) ? a : arithmetic(LLVMOr, a, b, std::bit_or());
}
Value operator^(Value a, Value b) { return arithmetic(LLVMXor, a, b, std::bit_xor()); }
Value operator~(Value a) { return a ^ -1; }
Value operator<<(Value a, Value b) {
  return a.is(0) || b.is(0) ? a
                            : arithmetic(LLVMShl, a, b, [](uint64_t x, uint64_t y) { return x << y % 64; });
}
Value operator>>(Value a, Value b) {
  return a.is(0) || b.is(0) ? a
                            : arithmetic(LLVMLShr, a, b, [](uint64_t x, uint64_t y) { return x >> y % 64; });
}
Value shift_signed(Value a, Value b) {
  return arithmetic(LLVMAShr, a, b, [](int64_t x, uint64_t y) { return x >> y % 64; });
}
Value divide_signed(Value a, Value b) {
  return b.is(0) ? a : arithmetic(LLVMSDiv, a, b, [](int64_t x, int64_t y) { return x / y; });
}

Value operator==(Value a, Value b) { return compare(LLVMIntEQ, a, b, a.constant == b.constant); }
Value operator!=(Value a, Value b) {
  return is_bit(a) && b.is(0) ? a : compare(LLVMIntNE, a, b, a.constant != b.constant);
}
Value operator<(Value a, Value b) { return compare(LLVMIntSLT, a, b, a.constant < b.constant); }
Value operator<=(Value a, Value b) { return compare(LLVMIntSLE, a, b, a.constant <= b.constant); }
Value operator>(Value a, Value b) { return b < a; }
Value operator>=(Value a, Value b) { return b <= a; }
Value below(Value a, Value b) {
  return compare(LLVMIntULT, a, b, static_cast<uint64_t>(a.constant) < static_cast<uint64_t>(b.constant));
}

Value operator!(Value a) {
  return is_bit(a) ? Value(a.emitter, LLVMBuildNot(a.emitter->builder(), a.llvm, "")) : a == 0;
}
Value operator&&(Value a, Value b) {
  if (a.is_constant() || b.is_constant()) {
    return a.is(0) || b.is(0) ? 0 : (a.is_constant() ? b : a) != 0;
  }
  return logic(LLVMAnd, a, b);
}
Value operator||(Value a, Value b) {
  if (a.is_constant() || b.is_constant()) {
    return a.is(0) ? b != 0 : b.is(0) ? a != 0 : 1;
  }
  return logic(LLVMOr, a, b);
}

Value select(Value condition, Value if_true, Value if_false) {
  if (condition.is_constant()) {
    return condition.constant != 0 ? if_true : if_false;
  }
  Emitter& emitter = *condition.emitter;
  return {&emitter, LLVMBuildSelect(emitter.builder(), emitter.truth(condition), emitter.wide(if_true),
                                    emitter.wide(if_false), "")};
}

LLVMValueRef Emitter::wide(Value value) {
  if (value.is_constant()) {
    return LLVMConstInt(word_, value.constant, 1);
  }
  return is_bit(value) ? LLVMBuildZExt(builder_, value.llvm, word_, "") : value.llvm;
}

LLVMValueRef Emitter::truth(Value value) { return (value != 0).llvm; }

}  // namespace ringcheck::compiler
