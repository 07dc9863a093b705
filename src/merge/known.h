// Evaluation of an expression when only some variables are known.
#pragma once

#include <functional>
#include <optional>

#include "language/program.h"

namespace ringcheck {

// The value of a scalar variable, if it is known.
using KnownVariables = std::function<std::optional<int64_t>(uint32_t variable)>;

// The value that the expression has whenever it does not fail, if the known variables settle that.
std::optional<int64_t> known_value(const Program& program, ExprId id, const KnownVariables& variables);

}  // namespace ringcheck
