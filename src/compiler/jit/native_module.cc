#include "compiler/jit/native_module.h"

#include <llvm-c/Core.h>
#include <llvm-c/LLJIT.h>
#include <llvm-c/Target.h>
#include <llvm-c/Transforms/PassBuilder.h>

#include <bit>
#include <memory>
#include <mutex>

#include "base/error.h"

namespace ringcheck::compiler {
namespace {

constexpr const char* kQuickPasses = "function(simplifycfg,mem2reg)";
// Inlining, instcombine and GVN would double the time to compile, and gain nothing that can be measured.
constexpr const char* kThoroughPasses =
    "function(simplifycfg,mem2reg,early-cse<memssa>,dse,adce,simplifycfg)";

void check(LLVMErrorRef error) {
  if (error != nullptr) {
    die(LLVMGetErrorMessage(error));
  }
}

using Message = std::unique_ptr<char, decltype(&LLVMDisposeMessage)>;

LLVMTargetMachineRef host_machine(CodeEffort effort) {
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
  return LLVMCreateTargetMachine(
      target, triple.get(), cpu.get(), features.get(),
      effort == CodeEffort::kQuickToRun ? LLVMCodeGenLevelLess : LLVMCodeGenLevelNone, LLVMRelocStatic,
      LLVMCodeModelLarge);
}

// LLVM's time grows with the square of a function's length, and with its variables times its blocks. These
// counts are the same on every machine, so a refusal depends on no clock. Either limit is some minutes' work.
void refuse_if_too_long(LLVMModuleRef module) {
  constexpr uint64_t kMostSquaredLength = 4'000'000'000'000;
  constexpr uint64_t kMostVariablesTimesBlocks = 4'000'000'000;
  uint64_t squared_length = 0;
  uint64_t variables_times_blocks = 0;
  for (auto* function = LLVMGetFirstFunction(module); function != nullptr;
       function = LLVMGetNextFunction(function)) {
    uint64_t length = 0;
    uint64_t variables = 0;
    for (auto* block = LLVMGetFirstBasicBlock(function); block != nullptr;
         block = LLVMGetNextBasicBlock(block)) {
      for (auto* at = LLVMGetFirstInstruction(block); at != nullptr; at = LLVMGetNextInstruction(at)) {
        ++length;
        variables += LLVMIsAAllocaInst(at) != nullptr ? 1 : 0;
      }
    }
    squared_length += length * length;
    variables_times_blocks += variables * LLVMCountBasicBlocks(function);
  }
  if (squared_length > kMostSquaredLength || variables_times_blocks > kMostVariablesTimesBlocks) {
    throw InputError(
        "the variant would take too long to compile; write a long thread as a loop, and split a long "
        "invariant or cover into several");
  }
}

}  // namespace

std::string make_object(CodeEffort effort, const std::function<void(Emitter&)>& write) {
  const std::unique_ptr<LLVMOpaqueTargetMachine, decltype(&LLVMDisposeTargetMachine)> target(
      host_machine(effort), LLVMDisposeTargetMachine);
  const std::unique_ptr<LLVMOpaqueContext, decltype(&LLVMContextDispose)> context(LLVMContextCreate(),
                                                                                  LLVMContextDispose);
  LLVMTargetMachineRef machine = target.get();
  LLVMModuleRef module = LLVMModuleCreateWithNameInContext("variant", context.get());
  LLVMTargetDataRef layout = LLVMCreateTargetDataLayout(machine);
  LLVMSetModuleDataLayout(module, layout);
  LLVMDisposeTargetData(layout);
  LLVMSetTarget(module, Message(LLVMGetTargetMachineTriple(machine), LLVMDisposeMessage).get());
  {
    Emitter emitter(module);
    write(emitter);
  }
  refuse_if_too_long(module);
  LLVMPassBuilderOptionsRef options = LLVMCreatePassBuilderOptions();
  check(LLVMRunPasses(module, effort == CodeEffort::kQuickToRun ? kThoroughPasses : kQuickPasses, machine,
                      options));
  LLVMDisposePassBuilderOptions(options);
  char* error = nullptr;
  LLVMMemoryBufferRef buffer = nullptr;
  if (LLVMTargetMachineEmitToMemoryBuffer(machine, module, LLVMObjectFile, &error, &buffer) != 0) die(error);
  std::string object(LLVMGetBufferStart(buffer), LLVMGetBufferSize(buffer));
  LLVMDisposeMemoryBuffer(buffer);
  return object;
}

NativeModule::NativeModule(std::string_view object) {
  LLVMOrcLLJITBuilderRef builder = LLVMOrcCreateLLJITBuilder();
  LLVMOrcLLJITBuilderSetJITTargetMachineBuilder(
      builder,
      LLVMOrcJITTargetMachineBuilderCreateFromTargetMachine(host_machine(CodeEffort::kQuickToCompile)));
  check(LLVMOrcCreateLLJIT(&jit_, builder));
  LLVMOrcJITDylibRef library = LLVMOrcLLJITGetMainJITDylib(jit_);
  LLVMOrcDefinitionGeneratorRef process_symbols = nullptr;  // For memcpy and memset.
  check(LLVMOrcCreateDynamicLibrarySearchGeneratorForProcess(
      &process_symbols, LLVMOrcLLJITGetGlobalPrefix(jit_), nullptr, nullptr));
  LLVMOrcJITDylibAddGenerator(library, process_symbols);
  check(LLVMOrcLLJITAddObjectFile(
      jit_, library, LLVMCreateMemoryBufferWithMemoryRangeCopy(object.data(), object.size(), "variant")));
}

NativeModule::~NativeModule() { check(LLVMOrcDisposeLLJIT(jit_)); }

NativeFunction NativeModule::find(const std::string& name) const {
  LLVMOrcExecutorAddress address = 0;
  check(LLVMOrcLLJITLookup(jit_, &address, name.c_str()));
  return std::bit_cast<NativeFunction>(address);
}

}  // namespace ringcheck::compiler
