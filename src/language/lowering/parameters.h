// Parameters, and the -D values that override them. These functions throw SourceError.
#pragma once

#include <vector>

#include "language/lowering/program_builder.h"

namespace ringcheck::language {

// An integer; or one of `members`, as its index; or if there are none, `true` or `false`.
int64_t parse_define(const Name& name, const std::string& text, std::string_view type,
                     const std::vector<std::string>& members);

// For the setting of that name, which only the variants of old traces may have.
[[noreturn]] void refuse_failover(Location where);

// Refuses a -D that names no parameter or setting. Those that name a setting join `program.params`.
void check_defines(Program& program, const std::vector<Declaration>& declarations);

void declare_parameter(ProgramBuilder& builder, const Binding& parameter);

}  // namespace ringcheck::language
