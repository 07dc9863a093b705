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
constexpr const char* kThoroughPasses =
    "function(simplifycfg,sroa,early-cse<memssa>,instcombine,simplifycfg),"
    "cgscc(inline,function(sroa,early-cse<memssa>,jump-threading,simplifycfg,instcombine,gvn,dse,adce,"
    "simplifycfg)),"
    "globaldce";

void check(LLVMErrorRef error) {
  if (error != nullptr) {
    die(LLVMGetErrorMessage(error));
  }
}

using Message = std::unique_ptr<char, decltype(&LLVMDisposeMessage)>;

LLVMTargetMachineRef host_machine(Effort effort) {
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
  return LLVMCreateTargetMachine(
      target, triple.get(), cpu.get(), features.get(),
      effort == Effort::kQuickToRun ? LLVMCodeGenLevelDefault : LLVMCodeGenLevelNone, LLVMRelocPIC,
      LLVMCodeModelSmall);
}

}  // namespace

NativeModule::NativeModule(Effort effort, const std::function<void(Emitter&)>& write) {
  LLVMOrcLLJITBuilderRef builder = LLVMOrcCreateLLJITBuilder();
  LLVMOrcLLJITBuilderSetJITTargetMachineBuilder(
      builder, LLVMOrcJITTargetMachineBuilderCreateFromTargetMachine(host_machine(effort)));
  check(LLVMOrcCreateLLJIT(&jit_, builder));
  LLVMOrcJITDylibRef library = LLVMOrcLLJITGetMainJITDylib(jit_);
  LLVMOrcDefinitionGeneratorRef process_symbols = nullptr;  // For memcpy and memset.
  check(LLVMOrcCreateDynamicLibrarySearchGeneratorForProcess(
      &process_symbols, LLVMOrcLLJITGetGlobalPrefix(jit_), nullptr, nullptr));
  LLVMOrcJITDylibAddGenerator(library, process_symbols);

  LLVMOrcThreadSafeContextRef context = LLVMOrcCreateNewThreadSafeContext();
  LLVMModuleRef module =
      LLVMModuleCreateWithNameInContext("variant", LLVMOrcThreadSafeContextGetContext(context));
  LLVMSetDataLayout(module, LLVMOrcLLJITGetDataLayoutStr(jit_));
  LLVMSetTarget(module, LLVMOrcLLJITGetTripleString(jit_));
  {
    Emitter emitter(module);
    write(emitter);
  }
  LLVMTargetMachineRef machine = host_machine(effort);
  LLVMPassBuilderOptionsRef options = LLVMCreatePassBuilderOptions();
  check(LLVMRunPasses(module, effort == Effort::kQuickToRun ? kThoroughPasses : kQuickPasses, machine,
                      options));
  LLVMDisposePassBuilderOptions(options);
  LLVMDisposeTargetMachine(machine);
  check(LLVMOrcLLJITAddLLVMIRModule(jit_, library, LLVMOrcCreateNewThreadSafeModule(module, context)));
  LLVMOrcDisposeThreadSafeContext(context);
}

NativeModule::~NativeModule() { check(LLVMOrcDisposeLLJIT(jit_)); }

NativeFunction NativeModule::find(const std::string& name) const {
  LLVMOrcExecutorAddress address = 0;
  check(LLVMOrcLLJITLookup(jit_, &address, name.c_str()));
  return std::bit_cast<NativeFunction>(address);
}

}  // namespace ringcheck::compiler
