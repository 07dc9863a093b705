// Writes the code for the calls that others see only behind their thread's buffered stores. Each function is
// the twin of one in reference/fabric/rules.h.
#pragma once

#include "compiler/code/direction_code.h"

namespace ringcheck::compiler {

// Gives whether the store buffer has kept the call.
Value buffer_call(const Codegen& codegen, uint32_t thread, const Instruction& at, EndId end, Value taken);

Value hidden_from(const Codegen& codegen, uint32_t viewer, Code code, EndId end);

// Also removes that store's counts. Gives the wake set.
int64_t pass_on_calls(const Codegen& codegen, const std::vector<DirectionCode>& directions, uint32_t thread,
                      Value store);

void drop_buffered_calls(const Codegen& codegen, EndId end);

}  // namespace ringcheck::compiler
