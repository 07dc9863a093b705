// Writes the functions that look at a state and change nothing: Kernel's scan, progress, owes_goal and
// check_finals.
#pragma once

#include "compiler/actions/actions.h"
#include "compiler/code/direction_code.h"

namespace ringcheck::compiler {

void define_checks(const Codegen& codegen, std::vector<DirectionCode>& directions, const ActionTable& table);

// A function that gives whether the state is quiet. `other` must hold a copy of it. `take` writes the first
// choice of an action of the fabric, and gives its Status.
Function define_quiet(const Codegen& codegen, std::vector<DirectionCode>& directions,
                      const ActionTable& table, const std::function<Value(const Action&)>& take);

// Whether the stream has had all its messages.
Value is_delivered(const Codegen& codegen, uint32_t id);

// Whether the thread rests at a pc for which `holds` is true.
Value rests_where(const Codegen& codegen, uint32_t thread, const std::function<bool(Pc)>& holds);

}  // namespace ringcheck::compiler
