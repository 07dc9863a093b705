// What expressions mean: the one definition of the operators, and an evaluator built on it.
// These functions keep no state, so any number of threads may call them.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "language/program.h"

namespace ringcheck {

// `op` is one of kNeg to kOr; a unary one ignores `b`. Arithmetic wraps at 64 bits. Gives nothing for a
// division by zero or a shift outside 0..63.
std::optional<int64_t> apply(Op op, int64_t a, int64_t b);

// Says why apply() gave nothing.
std::string why_undefined(Op op, int64_t b);

// What a word or variable of this type holds once `value` is stored: nothing if that is a range violation.
std::optional<int64_t> fit(const Type& type, int64_t value);

// "0..3", or "mod 4".
std::string to_string(const Type& type);

struct RangeFailure {
  std::string message;  // "index 4 is outside slot[0..3]".
  Location where;
};

// Where an expression finds what it reads.
class Environment {
 public:
  virtual ~Environment() = default;
  // `element` is 0 for a scalar.
  virtual int64_t variable(uint32_t variable, uint32_t element) const = 0;
  // `address` is Array::first plus the element.
  virtual int64_t word(uint32_t address) const = 0;
  // Told the operands of each of Points::remainders.
  virtual void took_remainder(const Expr& /*remainder*/, int64_t /*a*/, int64_t /*b*/) const {}
};

struct Evaluation {
  int64_t value = 0;         // 0 after a failure.
  uint32_t wrapped = kNone;  // The `mod` of a kWrap that changed its operand. An expression has one at most.
  std::optional<RangeFailure> failure;
};

// Evaluates left to right, with short circuits, up to the first failure.
Evaluation evaluate(const Program& program, ExprId expr, const Environment& environment);

// The value that the expression has whenever it does not fail, if the scalars that are known settle that.
using KnownVariables = std::function<std::optional<int64_t>(uint32_t variable)>;
std::optional<int64_t> known_value(const Program& program, ExprId id, const KnownVariables& variables);

}  // namespace ringcheck
