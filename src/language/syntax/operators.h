// How the binary operators are written, and how tightly they bind.
#pragma once

#include <array>
#include <string_view>

#include "language/program.h"

namespace ringcheck::language {

struct BinaryOperator {
  std::string_view symbol;
  Op op;
  int precedence;
};

inline constexpr std::array<BinaryOperator, 18> kBinaryOperators = {{
    {"||", Op::kOr, 1},
    {"&&", Op::kAnd, 2},
    {"|", Op::kBitOr, 3},
    {"^", Op::kBitXor, 4},
    {"&", Op::kBitAnd, 5},
    {"==", Op::kEq, 6},
    {"!=", Op::kNe, 6},
    {"<", Op::kLt, 7},
    {"<=", Op::kLe, 7},
    {">", Op::kGt, 7},
    {">=", Op::kGe, 7},
    {"<<", Op::kShl, 8},
    {">>", Op::kShr, 8},
    {"+", Op::kAdd, 9},
    {"-", Op::kSub, 9},
    {"*", Op::kMul, 10},
    {"/", Op::kDiv, 10},
    {"%", Op::kMod, 10},
}};

}  // namespace ringcheck::language
