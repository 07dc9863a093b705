// Translates a module for LLVM.
#pragma once

#include <llvm-c/Types.h>

#include "compiler/jit/ir.h"

namespace ringcheck::compiler {

void translate_for_llvm(const ir::Module& from, LLVMModuleRef to);

}  // namespace ringcheck::compiler
