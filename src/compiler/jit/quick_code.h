// Compiles a module for x86-64 in one pass. Most searches end before LLVM would have compiled theirs; see
// journal/quick-code.md.
#pragma once

#include <map>
#include <string>

#include "compiler/jit/ir.h"

namespace ringcheck::compiler {

struct QuickCode {
  std::string bytes;  // They run at any address, once their first word has been set to that of memcpy().
  std::map<std::string, uint32_t> functions;  // Their offsets.
};

// Throws InputError if a function would take too much of the stack.
QuickCode compile_quickly(const ir::Module& module);

}  // namespace ringcheck::compiler
