// Native code for this machine, made in memory by LLVM's ORC. Making one is thread-safe, and so is running
// it.
#pragma once

#include <functional>
#include <string>

#include "compiler/jit/emitter.h"

struct LLVMOrcOpaqueLLJIT;

namespace ringcheck::compiler {

enum class Effort : uint8_t { kQuickToCompile, kQuickToRun };

class NativeModule {
 public:
  NativeModule(Effort effort, const std::function<void(Emitter&)>& write);
  ~NativeModule();
  NativeModule(const NativeModule&) = delete;
  NativeModule& operator=(const NativeModule&) = delete;

  // The function lasts as long as the module.
  NativeFunction find(const std::string& name) const;

 private:
  LLVMOrcOpaqueLLJIT* jit_ = nullptr;
};

}  // namespace ringcheck::compiler
