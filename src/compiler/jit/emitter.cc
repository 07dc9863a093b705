#include "compiler/jit/emitter.h"

#include <llvm-c/Core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <numeric>
#include <string_view>

namespace ringcheck::compiler {
namespace {

enum Parameter : unsigned {
  kStateParameter,
  kCoverageParameter,
  kArgumentParameter,
  kOtherParameter,
  kParameters
};

void add_attribute(Function function, unsigned index, std::string_view name) {
  LLVMContextRef context = LLVMGetModuleContext(LLVMGetGlobalParent(function));
  const unsigned kind = LLVMGetEnumAttributeKindForName(name.data(), name.size());
  LLVMAddAttributeAtIndex(function, index, LLVMCreateEnumAttribute(context, kind, 0));
}

}  // namespace

Value Cell::get() const {
  return {emitter_, LLVMBuildLoad2(emitter_->builder(), emitter_->word_type(), address_, "")};
}

void Cell::set(Value value) const { LLVMBuildStore(emitter_->builder(), emitter_->wide(value), address_); }

Emitter::Emitter(LLVMModuleRef module)
    : module_(module),
      builder_(LLVMCreateBuilderInContext(LLVMGetModuleContext(module))),
      word_(LLVMInt64TypeInContext(LLVMGetModuleContext(module))),
      byte_(LLVMInt8TypeInContext(LLVMGetModuleContext(module))) {
  std::array parameters = {LLVMPointerType(word_, 0), LLVMPointerType(byte_, 0), word_,
                           LLVMPointerType(word_, 0)};
  signature_ = LLVMFunctionType(word_, parameters.data(), parameters.size(), 0);
}

Emitter::~Emitter() { LLVMDisposeBuilder(builder_); }

Function Emitter::define(const std::string& name, const Body& body) {
  Block outer_block = LLVMGetInsertBlock(builder_);
  Function outer =
      std::exchange(function_, LLVMAddFunction(module_, name.empty() ? "part" : name.c_str(), signature_));
  LLVMSetLinkage(function_, name.empty() ? LLVMInternalLinkage : LLVMExternalLinkage);
  add_attribute(function_, LLVMAttributeFunctionIndex, "nounwind");
  for (const Parameter pointer : {kStateParameter, kCoverageParameter, kOtherParameter}) {
    add_attribute(function_, pointer + 1, "noalias");
  }
  Block cells = block();
  Block start = block();
  enter(start);
  body();
  LLVMBuildRet(builder_, wide(0));
  enter(cells);
  LLVMBuildBr(builder_, start);
  for (Block open = cells; open != nullptr; open = LLVMGetNextBasicBlock(open)) {
    if (LLVMGetBasicBlockTerminator(open) == nullptr) {
      enter(open);
      LLVMBuildUnreachable(builder_);
    }
  }
  if (outer != nullptr) {
    enter(outer_block);
  }
  return std::exchange(function_, outer);
}

Value Emitter::call(Function function, Value argument) {
  std::array<LLVMValueRef, kParameters> arguments{};
  LLVMGetParams(function_, arguments.data());
  arguments[kArgumentParameter] = wide(argument);
  const bool may_abandon = abandoning_.contains(function);
  if (may_abandon) note(kAbandonSlot, 0);
  const Value result(this,
                     LLVMBuildCall2(builder_, signature_, function, arguments.data(), arguments.size(), ""));
  when(may_abandon ? noted(kAbandonSlot) : 0, [&] { abandon(result); });
  return result;
}

void Emitter::abandon(Value result) {
  abandoning_.insert(function_);
  note(kAbandonSlot, 1);
  leave(result);
}

// What is written after a jump or a return goes to a block that nothing leads to.
void Emitter::leave(Value result) {
  LLVMBuildRet(builder_, wide(result));
  enter(block());
}

void Emitter::jump(Block target) {
  LLVMBuildBr(builder_, target);
  enter(block());
}

Value Emitter::argument() { return {this, LLVMGetParam(function_, kArgumentParameter)}; }

LLVMValueRef Emitter::element(unsigned parameter, LLVMTypeRef type, Value index) {
  LLVMValueRef offset = wide(index);
  return LLVMBuildInBoundsGEP2(builder_, type, LLVMGetParam(function_, parameter), &offset, 1, "");
}

Value Emitter::state_word(Value index) {
  return {this, LLVMBuildLoad2(builder_, word_, element(kStateParameter, word_, index), "")};
}

void Emitter::set_state_word(Value index, Value value) {
  LLVMBuildStore(builder_, wide(value), element(kStateParameter, word_, index));
}

void Emitter::set_other_word(Value index, Value value) {
  LLVMBuildStore(builder_, wide(value), element(kOtherParameter, word_, index));
}

void Emitter::copy_other_to_state(size_t words) {
  LLVMBuildMemCpy(builder_, LLVMGetParam(function_, kStateParameter), sizeof(uint64_t),
                  LLVMGetParam(function_, kOtherParameter), sizeof(uint64_t), wide(words * sizeof(uint64_t)));
}

void Emitter::count_work() {
  LLVMValueRef counter = element(kCoverageParameter, word_, -1);
  LLVMBuildStore(builder_, wide(Value(this, LLVMBuildLoad2(builder_, word_, counter, "")) + 1), counter);
}

void Emitter::note(int64_t slot, Value value) {
  LLVMBuildStore(builder_, wide(value), element(kCoverageParameter, word_, -2 - slot));
}

Value Emitter::noted(int64_t slot) {
  return {this, LLVMBuildLoad2(builder_, word_, element(kCoverageParameter, word_, -2 - slot), "")};
}

Value Emitter::confined(Value value, uint64_t most) {
  const bool is_mask = (most & (most + 1)) == 0;
  const Value spills =
      is_mask ? value & static_cast<int64_t>(~most) : below(static_cast<int64_t>(most), value);
  if (!spills.is(0)) {
    note(kSpillSlot, noted(kSpillSlot) | spills);
  }
  return is_mask ? value & static_cast<int64_t>(most) : select(spills, 0, value);
}

Value Emitter::trailing_zeros(Value bits) {
  constexpr std::string_view kName = "llvm.cttz";
  Function count =
      LLVMGetIntrinsicDeclaration(module_, LLVMLookupIntrinsicID(kName.data(), kName.size()), &word_, 1);
  std::array arguments = {wide(bits),
                          LLVMConstInt(LLVMInt1TypeInContext(LLVMGetModuleContext(module_)), 1, 0)};
  return {this, LLVMBuildCall2(builder_, LLVMGlobalGetValueType(count), count, arguments.data(),
                               arguments.size(), "")};
}

void Emitter::reach(uint32_t point) {
  LLVMBuildStore(builder_, LLVMConstInt(byte_, 1, 0), element(kCoverageParameter, byte_, point));
}

// Without a branch, which would often be mispredicted.
void Emitter::reach_if(Value condition, uint32_t point) {
  if (condition.is_constant()) {
    return when(condition, [&] { reach(point); });
  }
  LLVMValueRef flag = element(kCoverageParameter, byte_, point);
  LLVMValueRef now = LLVMBuildZExt(builder_, truth(condition), byte_, "");
  LLVMBuildStore(builder_, LLVMBuildOr(builder_, LLVMBuildLoad2(builder_, byte_, flag, ""), now, ""), flag);
}

Value Emitter::table(const std::vector<uint64_t>& entries, Value index) {
  if (index.is_constant() ||
      (!entries.empty() && std::ranges::count(entries, entries[0]) == std::ssize(entries))) {
    return static_cast<int64_t>(entries[index.constant]);
  }
  // Entries are as narrow as they can be, since a large table competes for the processor's cache.
  const uint64_t all = std::reduce(entries.begin(), entries.end(), uint64_t{UINT8_MAX}, std::bit_or());
  LLVMTypeRef type =
      LLVMIntTypeInContext(LLVMGetModuleContext(module_), std::bit_ceil<unsigned>(std::bit_width(all)));
  std::vector<LLVMValueRef> constants;
  constants.reserve(entries.size());
  for (const uint64_t entry : entries) {
    constants.push_back(LLVMConstInt(type, entry, 0));
  }
  LLVMValueRef contents = LLVMConstArray(type, constants.data(), constants.size());
  LLVMValueRef global = LLVMAddGlobal(module_, LLVMTypeOf(contents), "table");
  LLVMSetInitializer(global, contents);
  LLVMSetGlobalConstant(global, 1);
  LLVMSetLinkage(global, LLVMInternalLinkage);
  std::array path = {wide(0), wide(index)};
  LLVMValueRef address =
      LLVMBuildInBoundsGEP2(builder_, LLVMTypeOf(contents), global, path.data(), path.size(), "");
  return {this, LLVMBuildZExt(builder_, LLVMBuildLoad2(builder_, type, address, ""), word_, "")};
}

Cell Emitter::unset_cell() {
  Block here = LLVMGetInsertBlock(builder_);
  enter(LLVMGetEntryBasicBlock(function_));
  const Cell made(*this, LLVMBuildAlloca(builder_, word_, ""));
  enter(here);
  return made;
}

Cell Emitter::cell() {
  const Cell made = unset_cell();
  Block here = LLVMGetInsertBlock(builder_);
  enter(LLVMGetEntryBasicBlock(function_));
  made.set(0);
  enter(here);
  return made;
}

Cell Emitter::cell(Value initial) {
  const Cell made = unset_cell();
  made.set(initial);
  return made;
}

void Emitter::when(Value condition, const Body& then, const Body& otherwise) {
  if (condition.is_constant()) {
    if (const Body& taken = condition.constant != 0 ? then : otherwise) {
      taken();
    }
    return;
  }
  Block yes = block();
  Block after = block();
  Block no = otherwise ? block() : after;
  LLVMBuildCondBr(builder_, truth(condition), yes, no);
  enter(yes);
  then();
  LLVMBuildBr(builder_, after);
  if (otherwise) {
    enter(no);
    otherwise();
    LLVMBuildBr(builder_, after);
  }
  enter(after);
}

Value Emitter::either(Value condition, const std::function<Value()>& then,
                      const std::function<Value()>& otherwise) {
  if (condition.is_constant()) return condition.constant != 0 ? then() : otherwise();
  std::vector<LLVMOpaqueValue*> values;
  std::vector<Block> sources;
  const auto note_side = [&](Value value) {
    values.push_back(wide(value));
    sources.push_back(LLVMGetInsertBlock(builder_));
  };
  when(condition, [&] { note_side(then()); }, [&] { note_side(otherwise()); });
  LLVMOpaqueValue* joined = LLVMBuildPhi(builder_, word_, "");
  LLVMAddIncoming(joined, values.data(), sources.data(), values.size());
  return {this, joined};
}

void Emitter::leave_if(Value condition, Value result) {
  if (condition.is_constant()) {
    return when(condition, [&] { leave(result); });
  }
  Block yes = block();
  Block after = block();
  LLVMBuildCondBr(builder_, truth(condition), yes, after);
  enter(yes);
  LLVMBuildRet(builder_, wide(result));
  enter(after);
}

void Emitter::repeat_while(const std::function<Value()>& condition, const Body& body) {
  Block test = block();
  LLVMBuildBr(builder_, test);
  enter(test);
  when(condition(), [&] {
    body();
    jump(test);
  });
}

void Emitter::for_range(Value first, Value end, const std::function<void(Value)>& body) {
  if (first.is_constant() && end.is_constant() && end.constant <= first.constant + 1) {
    return when(first < end, [&] { body(first); });
  }
  const Cell index = cell(first);
  repeat_while([&] { return index.get() < end; },
               [&] {
                 body(index.get());
                 index.set(index.get() + 1);
               });
}

Block Emitter::block() { return LLVMAppendBasicBlockInContext(LLVMGetModuleContext(module_), function_, ""); }

void Emitter::enter(Block target) { LLVMPositionBuilderAtEnd(builder_, target); }

void Emitter::branch(Value condition, Block if_true, Block if_false) {
  if (condition.is_constant()) {
    return jump(condition.constant != 0 ? if_true : if_false);
  }
  LLVMBuildCondBr(builder_, truth(condition), if_true, if_false);
  enter(block());
}

void Emitter::dispatch(Value value, const std::vector<std::pair<int64_t, Block>>& cases, Block otherwise) {
  LLVMValueRef choice = LLVMBuildSwitch(builder_, wide(value), otherwise, cases.size());
  for (const auto& [number, target] : cases) {
    LLVMAddCase(choice, wide(number), target);
  }
  enter(block());
}

}  // namespace ringcheck::compiler
