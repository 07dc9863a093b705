// Writes the functions that look at a state and change nothing: Kernel's scan, progress and check_finals.
#pragma once

#include "compiler/actions/actions.h"
#include "compiler/code/direction_code.h"

namespace ringcheck::compiler {

void define_checks(const Codegen& codegen, const std::vector<DirectionCode>& directions,
                   const ActionTable& table);

// Whether the thread rests at a pc for which `holds` is true.
Value rests_where(const Codegen& codegen, uint32_t thread, const std::function<bool(Pc)>& holds);

}  // namespace ringcheck::compiler
