// Native code for this machine, compiled by LLVM and linked in memory by its ORC. Making one is thread-safe,
// and so is running it.
#pragma once

#include <functional>
#include <string>
#include <string_view>

#include "compiler/compile.h"
#include "compiler/jit/emitter.h"

struct LLVMOrcOpaqueLLJIT;

namespace ringcheck::compiler {

// Compiles what `write` emits to an object file. Throws InputError if that would take too long.
std::string make_object(CodeEffort effort, const std::function<void(Emitter&)>& write);

class NativeModule {
 public:
  explicit NativeModule(std::string_view object);
  ~NativeModule();
  NativeModule(const NativeModule&) = delete;
  NativeModule& operator=(const NativeModule&) = delete;

  // The function lasts as long as the module.
  NativeFunction find(const std::string& name) const;

 private:
  LLVMOrcOpaqueLLJIT* jit_ = nullptr;
};

}  // namespace ringcheck::compiler
