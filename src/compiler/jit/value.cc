// The operators on a Value. A comparison stays one bit wide until a number is needed.
#include <bit>
#include <functional>

#include "compiler/jit/emitter.h"

namespace ringcheck::compiler {
namespace {

using ir::Opcode;

Emitter& emitter_of(Value a, Value b) { return a.emitter != nullptr ? *a.emitter : *b.emitter; }

template <typename Fold>
Value arithmetic(Opcode op, Value a, Value b, Fold fold) {
  if (a.is_constant() && b.is_constant()) {
    return static_cast<int64_t>(fold(static_cast<uint64_t>(a.constant), static_cast<uint64_t>(b.constant)));
  }
  return emitter_of(a, b).add(op, {a, b});
}

Value compare(Opcode op, Value a, Value b, bool if_constant) {
  return a.is_constant() && b.is_constant() ? Value(if_constant ? 1 : 0) : emitter_of(a, b).add(op, {a, b});
}

Value logic(Opcode op, Value a, Value b) { return a.emitter->add(op, {a != 0, b != 0}); }

bool is_power_of_two(Value value) {
  return value.is_constant() && std::has_single_bit(static_cast<uint64_t>(value.constant));
}

}  // namespace

Value operator+(Value a, Value b) {
  return a.is(0) ? b : b.is(0) ? a : arithmetic(Opcode::kAdd, a, b, std::plus());
}
Value operator-(Value a, Value b) { return b.is(0) ? a : arithmetic(Opcode::kSubtract, a, b, std::minus()); }
Value operator*(Value a, Value b) {
  return a.is(0) || b.is(1) ? a : b.is(0) ? b : arithmetic(Opcode::kMultiply, a, b, std::multiplies());
}
// A constant divisor of 0, or a constant shift past 63, stands only in code that is never reached.
Value operator/(Value a, Value b) {
  if (is_power_of_two(b)) return a >> std::countr_zero(static_cast<uint64_t>(b.constant));
  return b.is(0) ? a : arithmetic(Opcode::kDivide, a, b, std::divides());
}
Value operator%(Value a, Value b) {
  if (is_power_of_two(b)) return a & (b - 1);
  return b.is(0) ? 0 : arithmetic(Opcode::kRemainder, a, b, std::modulus());
}
Value operator&(Value a, Value b) {
  return a.is(0) || b.is(-1) ? a : b.is(0) ? b : arithmetic(Opcode::kAnd, a, b, std::bit_and());
}
Value operator|(Value a, Value b) {
  return a.is(0) ? b : b.is(0) ? a : arithmetic(Opcode::kOr, a, b, std::bit_or());
}
Value operator^(Value a, Value b) { return arithmetic(Opcode::kXor, a, b, std::bit_xor()); }
Value operator~(Value a) { return a ^ -1; }
Value operator<<(Value a, Value b) {
  return a.is(0) || b.is(0)
             ? a
             : arithmetic(Opcode::kShiftLeft, a, b, [](uint64_t x, uint64_t y) { return x << y % 64; });
}
Value operator>>(Value a, Value b) {
  return a.is(0) || b.is(0)
             ? a
             : arithmetic(Opcode::kShiftRight, a, b, [](uint64_t x, uint64_t y) { return x >> y % 64; });
}
Value shift_signed(Value a, Value b) {
  return arithmetic(Opcode::kShiftSigned, a, b, [](int64_t x, uint64_t y) { return x >> y % 64; });
}
Value divide_signed(Value a, Value b) {
  return b.is(0) ? a : arithmetic(Opcode::kDivideSigned, a, b, [](int64_t x, int64_t y) { return x / y; });
}

Value operator==(Value a, Value b) { return compare(Opcode::kEqual, a, b, a.constant == b.constant); }
Value operator!=(Value a, Value b) {
  return a.is_bit() && b.is(0) ? a : compare(Opcode::kNotEqual, a, b, a.constant != b.constant);
}
Value operator<(Value a, Value b) { return compare(Opcode::kLess, a, b, a.constant < b.constant); }
Value operator<=(Value a, Value b) { return compare(Opcode::kLessOrEqual, a, b, a.constant <= b.constant); }
Value operator>(Value a, Value b) { return b < a; }
Value operator>=(Value a, Value b) { return b <= a; }
Value below(Value a, Value b) {
  return compare(Opcode::kBelow, a, b, static_cast<uint64_t>(a.constant) < static_cast<uint64_t>(b.constant));
}

Value operator!(Value a) { return a.is_bit() ? a.emitter->add(Opcode::kNot, {a, 1}) : a == 0; }
Value operator&&(Value a, Value b) {
  if (a.is_constant() || b.is_constant()) {
    return a.is(0) || b.is(0) ? 0 : (a.is_constant() ? b : a) != 0;
  }
  return logic(Opcode::kBoth, a, b);
}
Value operator||(Value a, Value b) {
  if (a.is_constant() || b.is_constant()) {
    return a.is(0) ? b != 0 : b.is(0) ? a != 0 : 1;
  }
  return logic(Opcode::kEither, a, b);
}

Value select(Value condition, Value if_true, Value if_false) {
  if (condition.is_constant()) {
    return condition.constant != 0 ? if_true : if_false;
  }
  return condition.emitter->add(Opcode::kSelect, {condition != 0, if_true, if_false});
}

bool Value::is_bit() const { return !is_constant() && gives_bit(emitter->op_of(*this)); }

}  // namespace ringcheck::compiler
