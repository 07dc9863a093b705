// Parameters, and the -D values that override them. Both functions throw SourceError.
#pragma once

#include <vector>

#include "language/lowering/program_builder.h"

namespace ringcheck::language {

// Refuses a -D that names no parameter.
void check_defines(const Variant& variant, const std::vector<Declaration>& declarations);

void declare_parameter(ProgramBuilder& builder, const Binding& parameter);

}  // namespace ringcheck::language
