// Native code for this machine, in memory. Making it is thread-safe, and so is running it.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <string_view>

#include "compiler/compile.h"
#include "compiler/jit/emitter.h"

namespace ringcheck::compiler {

class NativeModule {
 public:
  NativeModule() = default;
  virtual ~NativeModule() = default;
  NativeModule(const NativeModule&) = delete;
  NativeModule& operator=(const NativeModule&) = delete;

  // The function lasts as long as the module.
  virtual NativeFunction find(const std::string& name) const = 0;
};

inline constexpr size_t kMostInstructions = 20'000'000;

// Compiles what `write` emits. Throws InputError if that is more than so much, or would take too long.
std::string make_object(CodeEffort effort, const std::function<void(Emitter&)>& write,
                        size_t most_instructions = kMostInstructions);

// Throws std::runtime_error, as load_object() would, if this process may not run code that it has made.
void test_loading();

// The object must have been made with that effort.
std::unique_ptr<const NativeModule> load_object(CodeEffort effort, std::string_view object);

}  // namespace ringcheck::compiler
