#include "compiler/jit/llvm_module.h"

#include <llvm-c/Core.h>

#include <map>
#include <memory>
#include <string_view>

namespace ringcheck::compiler {
namespace {

constexpr std::array<unsigned, 3> kParameterOfArray = {0, 1, 3};
constexpr unsigned kArgumentParameter = 2;

class LlvmTranslator {
 public:
  LlvmTranslator(const ir::Module& from, LLVMModuleRef to)
      : module_(to),
        context_(LLVMGetModuleContext(to)),
        owned_builder_(LLVMCreateBuilderInContext(context_), LLVMDisposeBuilder),
        builder_(owned_builder_.get()),
        word_(LLVMInt64TypeInContext(context_)),
        byte_(LLVMInt8TypeInContext(context_)) {
    std::array parameters = {LLVMPointerType(word_, 0), LLVMPointerType(byte_, 0), word_,
                             LLVMPointerType(word_, 0)};
    signature_ = LLVMFunctionType(word_, parameters.data(), parameters.size(), 0);
    for (const ir::Table& table : from.tables) add_table(table);
    for (const ir::Function& function : from.functions) declare(function.name);
  }

  void translate(const ir::Function& function) {
    from_ = &function;
    to_ = functions_[function.number];
    values_.assign(function.instructions.size(), nullptr);
    blocks_.assign(function.blocks.size(), nullptr);
    cells_.assign(function.cells, nullptr);
    const std::vector<const ir::Block*> order = function.blocks_in_order();
    for (const ir::Block* block : order)
      blocks_[block->number] = LLVMAppendBasicBlockInContext(context_, to_, "");
    LLVMPositionBuilderAtEnd(builder_, blocks_[0]);
    for (const ir::Instruction& at : function.instructions) {
      if ((at.op == ir::Opcode::kLoadCell || at.op == ir::Opcode::kStoreCell) && cells_[at.number] == nullptr)
        cells_[at.number] = LLVMBuildAlloca(builder_, word_, "");
    }
    if (cells_[ir::kArgumentCell] != nullptr)
      LLVMBuildStore(builder_, LLVMGetParam(to_, kArgumentParameter), cells_[ir::kArgumentCell]);
    for (const ir::Block* block : order) {
      LLVMPositionBuilderAtEnd(builder_, blocks_[block->number]);
      for (const ir::Operand value : block->code)
        values_[value] = build(function.instructions[value], *block);
      if (LLVMGetBasicBlockTerminator(blocks_[block->number]) == nullptr) LLVMBuildUnreachable(builder_);
    }
  }

 private:
  void add_table(const ir::Table& table) {
    LLVMTypeRef type = LLVMIntTypeInContext(context_, 8 * table.entry_bytes);
    std::vector<LLVMValueRef> entries;
    entries.reserve(table.entries.size());
    for (const uint64_t entry : table.entries) entries.push_back(LLVMConstInt(type, entry, 0));
    LLVMValueRef contents = LLVMConstArray(type, entries.data(), entries.size());
    LLVMValueRef global = tables_.emplace_back(LLVMAddGlobal(module_, LLVMTypeOf(contents), "table"));
    LLVMSetInitializer(global, contents);
    LLVMSetGlobalConstant(global, 1);
    LLVMSetLinkage(global, LLVMInternalLinkage);
  }

  void declare(const std::string& name) {
    LLVMValueRef function =
        functions_.emplace_back(LLVMAddFunction(module_, name.empty() ? "part" : name.c_str(), signature_));
    const auto add_attribute = [&](unsigned index, std::string_view attribute) {
      const unsigned kind = LLVMGetEnumAttributeKindForName(attribute.data(), attribute.size());
      LLVMAddAttributeAtIndex(function, index, LLVMCreateEnumAttribute(context_, kind, 0));
    };
    LLVMSetLinkage(function, name.empty() ? LLVMInternalLinkage : LLVMExternalLinkage);
    add_attribute(LLVMAttributeFunctionIndex, "nounwind");
    for (const unsigned parameter : kParameterOfArray) add_attribute(parameter + 1, "noalias");
  }

  LLVMValueRef constant(int64_t value) const { return LLVMConstInt(word_, value, 1); }

  LLVMValueRef wide(ir::Operand operand) const {
    return ir::is_constant(operand) ? constant(from_->constant(operand))
                                    : LLVMBuildZExtOrBitCast(builder_, values_[operand], word_, "");
  }

  LLVMValueRef array(uint32_t which) const { return LLVMGetParam(to_, kParameterOfArray[which]); }

  LLVMValueRef element(uint32_t of, LLVMTypeRef type, LLVMValueRef index) const {
    LLVMValueRef first = LLVMBuildPointerCast(builder_, array(of), LLVMPointerType(type, 0), "");
    return LLVMBuildInBoundsGEP2(builder_, type, first, &index, 1, "");
  }

  LLVMValueRef load_from_table(LLVMValueRef table, LLVMValueRef index) const {
    LLVMTypeRef type = LLVMGlobalGetValueType(table);
    std::array path = {constant(0), index};
    LLVMValueRef address = LLVMBuildInBoundsGEP2(builder_, type, table, path.data(), path.size(), "");
    return LLVMBuildZExtOrBitCast(builder_, LLVMBuildLoad2(builder_, LLVMGetElementType(type), address, ""),
                                  word_, "");
  }

  LLVMValueRef count_trailing_zeros(LLVMValueRef bits) {
    constexpr std::string_view kName = "llvm.cttz";
    LLVMValueRef count =
        LLVMGetIntrinsicDeclaration(module_, LLVMLookupIntrinsicID(kName.data(), kName.size()), &word_, 1);
    std::array arguments = {bits, LLVMConstInt(LLVMInt1TypeInContext(context_), 1, 0)};
    return LLVMBuildCall2(builder_, LLVMGlobalGetValueType(count), count, arguments.data(), arguments.size(),
                          "");
  }

  LLVMValueRef reach(ir::Operand bit, uint32_t point) const {
    LLVMValueRef flag = element(ir::kCoverage, byte_, constant(point));
    if (ir::is_constant(bit)) return LLVMBuildStore(builder_, LLVMConstInt(byte_, 1, 0), flag);
    LLVMValueRef now = LLVMBuildZExt(builder_, values_[bit], byte_, "");
    return LLVMBuildStore(builder_, LLVMBuildOr(builder_, LLVMBuildLoad2(builder_, byte_, flag, ""), now, ""),
                          flag);
  }

  LLVMValueRef call(uint32_t function, LLVMValueRef argument) const {
    std::array arguments = {array(ir::kState), array(ir::kCoverage), argument, array(ir::kOther)};
    return LLVMBuildCall2(builder_, signature_, functions_[function], arguments.data(), arguments.size(), "");
  }

  LLVMValueRef pass(const ir::Block* to, LLVMValueRef value) {
    passed_.emplace(to, std::pair(value, LLVMGetInsertBlock(builder_)));
    return nullptr;
  }

  LLVMValueRef join(const ir::Block* at) {
    LLVMValueRef joined = LLVMBuildPhi(builder_, word_, "");
    while (auto side = passed_.extract(at))
      LLVMAddIncoming(joined, &side.mapped().first, &side.mapped().second, 1);
    return joined;
  }

  LLVMValueRef dispatch(LLVMValueRef value, const ir::Block& block) const {
    LLVMValueRef choice =
        LLVMBuildSwitch(builder_, value, blocks_[block.targets.back()->number], block.cases.size());
    for (size_t index = 0; index < block.cases.size(); ++index)
      LLVMAddCase(choice, constant(block.cases[index]), blocks_[block.targets[index]->number]);
    return choice;
  }

  LLVMValueRef build(const ir::Instruction& at, const ir::Block& block) {
    using enum ir::Opcode;
    const ir::Operand a = at.operands[0];
    const ir::Operand b = at.operands[1];
    const auto compare = [&](LLVMIntPredicate how) {
      return LLVMBuildICmp(builder_, how, wide(a), wide(b), "");
    };
    const auto compute = [&](LLVMOpcode how) { return LLVMBuildBinOp(builder_, how, wide(a), wide(b), ""); };
    const auto target = [&](size_t index) { return blocks_[block.targets[index]->number]; };
    // clang-format off
    switch (at.op) {
      case kEqual: return compare(LLVMIntEQ);
      case kNotEqual: return compare(LLVMIntNE);
      case kLess: return compare(LLVMIntSLT);
      case kLessOrEqual: return compare(LLVMIntSLE);
      case kBelow: return compare(LLVMIntULT);
      case kBoth: return LLVMBuildAnd(builder_, values_[a], values_[b], "");
      case kEither: return LLVMBuildOr(builder_, values_[a], values_[b], "");
      case kNot: return LLVMBuildNot(builder_, values_[a], "");
      case kAdd: return compute(LLVMAdd);
      case kSubtract: return compute(LLVMSub);
      case kMultiply: return compute(LLVMMul);
      case kDivide: return compute(LLVMUDiv);
      case kRemainder: return compute(LLVMURem);
      case kDivideSigned: return compute(LLVMSDiv);
      case kAnd: return compute(LLVMAnd);
      case kOr: return compute(LLVMOr);
      case kXor: return compute(LLVMXor);
      case kShiftLeft: return compute(LLVMShl);
      case kShiftRight: return compute(LLVMLShr);
      case kShiftSigned: return compute(LLVMAShr);
      case kTrailingZeros: return count_trailing_zeros(wide(a));
      case kSelect: return LLVMBuildSelect(builder_, values_[a], wide(b), wide(at.operands[2]), "");
      case kLoad: return LLVMBuildLoad2(builder_, word_, element(at.number, word_, wide(a)), "");
      case kLoadCell: return LLVMBuildLoad2(builder_, word_, cells_[at.number], "");
      case kJoin: return join(&block);
      case kLoadTable: return load_from_table(tables_[at.number], wide(a));
      case kCall: return call(at.number, wide(a));
      case kStore: return LLVMBuildStore(builder_, wide(b), element(at.number, word_, wide(a)));
      case kStoreCell: return LLVMBuildStore(builder_, wide(a), cells_[at.number]);
      case kPass: return pass(block.targets[0], wide(a));
      case kReach: return reach(a, at.number);
      case kCopy: return LLVMBuildMemCpy(builder_, array(ir::kState), 8, array(ir::kOther), 8, constant(int64_t{8} * at.number));
      case kJump: return LLVMBuildBr(builder_, target(0));
      case kBranch: return LLVMBuildCondBr(builder_, values_[a], target(0), target(1));
      case kDispatch: return dispatch(wide(a), block);
      case kReturn: return LLVMBuildRet(builder_, wide(a));
    }
    // clang-format on
    return nullptr;
  }

  LLVMModuleRef module_;
  LLVMContextRef context_;
  std::unique_ptr<LLVMOpaqueBuilder, decltype(&LLVMDisposeBuilder)> owned_builder_;
  LLVMBuilderRef builder_;
  LLVMTypeRef word_;
  LLVMTypeRef byte_;
  LLVMTypeRef signature_ = nullptr;
  std::vector<LLVMValueRef> tables_;
  std::vector<LLVMValueRef> functions_;

  // Of the function in hand.
  const ir::Function* from_ = nullptr;
  LLVMValueRef to_ = nullptr;
  std::vector<LLVMValueRef> values_;
  std::vector<LLVMBasicBlockRef> blocks_;
  std::vector<LLVMValueRef> cells_;
  std::multimap<const ir::Block*, std::pair<LLVMValueRef, LLVMBasicBlockRef>>
      passed_;  // By the block that joins it.
};

}  // namespace

void translate_for_llvm(const ir::Module& from, LLVMModuleRef to) {
  LlvmTranslator translator(from, to);
  for (const ir::Function& function : from.functions) translator.translate(function);
}

}  // namespace ringcheck::compiler
