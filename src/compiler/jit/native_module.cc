#include "compiler/jit/native_module.h"

#include <llvm-c/Core.h>
#include <llvm-c/LLJIT.h>
#include <llvm-c/Target.h>
#include <llvm-c/Transforms/PassBuilder.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <memory>
#include <mutex>

#include "base/error.h"
#include "base/wire.h"
#include "compiler/jit/llvm_module.h"
#include "compiler/jit/quick_code.h"

namespace ringcheck::compiler {
namespace {

// Inlining, instcombine and GVN would double the time to compile, and gain nothing that can be measured.
constexpr const char* kThoroughPasses =
    "function(simplifycfg,mem2reg,early-cse<memssa>,dse,adce,simplifycfg)";

void check(LLVMErrorRef error) {
  if (error != nullptr) {
    die(LLVMGetErrorMessage(error));
  }
}

using Message = std::unique_ptr<char, decltype(&LLVMDisposeMessage)>;

LLVMTargetMachineRef host_machine() {
  static std::once_flag initialised;
  std::call_once(initialised, [] {
    LLVMInitializeNativeTarget();
    LLVMInitializeNativeAsmPrinter();
  });
  const Message triple(LLVMGetDefaultTargetTriple(), LLVMDisposeMessage);
  const Message cpu(LLVMGetHostCPUName(), LLVMDisposeMessage);
  const Message features(LLVMGetHostCPUFeatures(), LLVMDisposeMessage);
  LLVMTargetRef target = nullptr;
  ensure(LLVMGetTargetFromTriple(triple.get(), &target, nullptr) == 0,
         "LLVM can generate code for this machine");
  // The loader maps each section by itself, at any distance from the others, and cuts short an offset that
  // does not fit. In this model every reference between them is a whole address.
  return LLVMCreateTargetMachine(target, triple.get(), cpu.get(), features.get(), LLVMCodeGenLevelLess,
                                 LLVMRelocStatic, LLVMCodeModelLarge);
}

// LLVM's time grows with the square of a function's length, and with its variables times its blocks. These
// counts are the same on every machine. Either limit is some minutes' work.
bool is_too_long_for_llvm(const ir::Module& module) {
  constexpr uint64_t kMostSquaredLength = 4'000'000'000'000;
  constexpr uint64_t kMostVariablesTimesBlocks = 4'000'000'000;
  constexpr uint64_t kFewVariablesTimesBlocks = 1'000'000;
  uint64_t squared_length = 0;
  uint64_t variables_times_blocks = 0;
  for (const ir::Function& function : module.functions) {
    squared_length += function.instructions.size() * function.instructions.size();
    // A small function is not worth the search for those of its blocks that can be reached.
    const uint64_t most = function.cells * function.blocks.size();
    variables_times_blocks +=
        most < kFewVariablesTimesBlocks ? most : function.cells * function.blocks_in_order().size();
  }
  return squared_length > kMostSquaredLength || variables_times_blocks > kMostVariablesTimesBlocks;
}

std::string compile_with_llvm(const ir::Module& written) {
  const std::unique_ptr<LLVMOpaqueTargetMachine, decltype(&LLVMDisposeTargetMachine)> target(
      host_machine(), LLVMDisposeTargetMachine);
  const std::unique_ptr<LLVMOpaqueContext, decltype(&LLVMContextDispose)> context(LLVMContextCreate(),
                                                                                  LLVMContextDispose);
  LLVMTargetMachineRef machine = target.get();
  LLVMModuleRef module = LLVMModuleCreateWithNameInContext("variant", context.get());
  LLVMTargetDataRef layout = LLVMCreateTargetDataLayout(machine);
  LLVMSetModuleDataLayout(module, layout);
  LLVMDisposeTargetData(layout);
  LLVMSetTarget(module, Message(LLVMGetTargetMachineTriple(machine), LLVMDisposeMessage).get());
  translate_for_llvm(written, module);
  LLVMPassBuilderOptionsRef options = LLVMCreatePassBuilderOptions();
  check(LLVMRunPasses(module, kThoroughPasses, machine, options));
  LLVMDisposePassBuilderOptions(options);
  char* error = nullptr;
  LLVMMemoryBufferRef buffer = nullptr;
  if (LLVMTargetMachineEmitToMemoryBuffer(machine, module, LLVMObjectFile, &error, &buffer) != 0) die(error);
  std::string object(LLVMGetBufferStart(buffer), LLVMGetBufferSize(buffer));
  LLVMDisposeMemoryBuffer(buffer);
  return object;
}

class LlvmCode final : public NativeModule {
 public:
  explicit LlvmCode(std::string_view object) {
    LLVMOrcLLJITBuilderRef builder = LLVMOrcCreateLLJITBuilder();
    LLVMOrcLLJITBuilderSetJITTargetMachineBuilder(
        builder, LLVMOrcJITTargetMachineBuilderCreateFromTargetMachine(host_machine()));
    check(LLVMOrcCreateLLJIT(&jit_, builder));
    LLVMOrcJITDylibRef library = LLVMOrcLLJITGetMainJITDylib(jit_);
    LLVMOrcDefinitionGeneratorRef process_symbols = nullptr;  // For memcpy and memset.
    check(LLVMOrcCreateDynamicLibrarySearchGeneratorForProcess(
        &process_symbols, LLVMOrcLLJITGetGlobalPrefix(jit_), nullptr, nullptr));
    LLVMOrcJITDylibAddGenerator(library, process_symbols);
    check(LLVMOrcLLJITAddObjectFile(
        jit_, library, LLVMCreateMemoryBufferWithMemoryRangeCopy(object.data(), object.size(), "variant")));
  }
  ~LlvmCode() override { check(LLVMOrcDisposeLLJIT(jit_)); }

  NativeFunction find(const std::string& name) const override {
    LLVMOrcExecutorAddress address = 0;
    check(LLVMOrcLLJITLookup(jit_, &address, name.c_str()));
    return std::bit_cast<NativeFunction>(address);
  }

 private:
  LLVMOrcLLJITRef jit_ = nullptr;
};

class MappedCode final : public NativeModule {
 public:
  explicit MappedCode(QuickCode code)
      : functions_(std::move(code.functions)),
        size_(code.bytes.size()),
        bytes_(static_cast<char*>(
            mmap(nullptr, size_, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0))) {
    if (bytes_ == MAP_FAILED) throw std::bad_alloc();
    const auto copier = std::bit_cast<uintptr_t>(&std::memcpy);
    std::ranges::copy(code.bytes, bytes_);
    std::memcpy(bytes_, &copier, sizeof copier);
    if (mprotect(bytes_, size_, PROT_READ | PROT_EXEC) == 0) return;
    munmap(bytes_, size_);
    throw std::runtime_error(
        "this process may not make memory executable, as under MemoryDenyWriteExecute or SELinux, so it "
        "cannot run the code that it compiles");
  }
  ~MappedCode() override { munmap(bytes_, size_); }

  NativeFunction find(const std::string& name) const override {
    return std::bit_cast<NativeFunction>(bytes_ + functions_.at(name));
  }

 private:
  std::map<std::string, uint32_t> functions_;
  size_t size_;
  char* bytes_;
};

bool is_for_llvm([[maybe_unused]] CodeEffort effort) {
#ifdef __x86_64__
  return effort == CodeEffort::kQuickToRun;
#else
  return true;
#endif
}

}  // namespace

std::string make_object(CodeEffort effort, const std::function<void(Emitter&)>& write,
                        size_t most_instructions) {
  ir::Module module;
  Emitter emitter(module, most_instructions);
  write(emitter);
  if (is_too_long_for_llvm(module))
    ir::refuse_as_too_long();  // Before any search, since a large one needs it.
  return is_for_llvm(effort) ? compile_with_llvm(module) : wire::encode(compile_quickly(module));
}

void test_loading() { const MappedCode code(QuickCode{.bytes = std::string(sizeof(uintptr_t), 0)}); }

std::unique_ptr<const NativeModule> load_object(CodeEffort effort, std::string_view object) {
  if (is_for_llvm(effort)) return std::make_unique<LlvmCode>(object);
  return std::make_unique<MappedCode>(wire::decode<QuickCode>(object).value());
}

}  // namespace ringcheck::compiler
