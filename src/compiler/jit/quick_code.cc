// The three arrays stay in registers through all calls. Each cell has a slot on the stack. A value that
// leaves its block is stored to one as it is made, and any other only when it must give up its register.
#include "compiler/jit/quick_code.h"

#include <algorithm>
#include <optional>
#include <span>
#include <utility>

#include "base/error.h"
#include "compiler/jit/value_uses.h"

#define XBYAK_NO_OP_NAMES
#include <xbyak/xbyak.h>

namespace ringcheck::compiler {
namespace {

namespace x86 = Xbyak::util;
using Assembler = Xbyak::CodeGenerator;
using Label = Xbyak::Label;
using Register = Xbyak::Reg64;
using ir::Opcode;
using ir::Operand;

constexpr std::array kArrayRegisters = {x86::rbx, x86::rbp, x86::r12};
// A call may overwrite these. rax, rcx and rdx hold nothing from one instruction to the next.
constexpr std::array kValueRegisters = {x86::rsi, x86::rdi, x86::r8, x86::r9, x86::r10, x86::r11};
constexpr uint32_t kNoSlot = UINT32_MAX;
constexpr uint32_t kMostSlots = 1 << 17;

// What goes by the flags of one comparison.
struct Flags {
  void (Assembler::*set_byte)(const Xbyak::Operand&);
  void (Assembler::*move)(const Xbyak::Reg&, const Xbyak::Operand&);
  void (Assembler::*jump_unless)(const Label&, Assembler::LabelType);
};
constexpr auto kFlagsOfComparison = std::to_array<Flags>({
    {&Assembler::sete, &Assembler::cmove, &Assembler::jne},
    {&Assembler::setne, &Assembler::cmovne, &Assembler::je},
    {&Assembler::setl, &Assembler::cmovl, &Assembler::jge},
    {&Assembler::setle, &Assembler::cmovle, &Assembler::jg},
    {&Assembler::setb, &Assembler::cmovb, &Assembler::jae},
});

// It only makes bytes, which run elsewhere.
struct HeapAllocator final : Xbyak::Allocator {
  bool useProtect() const override { return false; }
};

struct ModuleCode {
  explicit ModuleCode(const ir::Module& of)
      : module(of), functions(of.functions.size()), tables(of.tables.size()) {
    code.setDefaultJmpNEAR(true);
  }

  const ir::Module& module;
  HeapAllocator allocator;
  Assembler code{Xbyak::DEFAULT_MAX_CODE_SIZE, Xbyak::AutoGrow, &allocator};
  std::vector<Label> functions;  // Each takes its argument in rdx.
  std::vector<Label> tables;
  Label copier;
};

class FunctionCompiler {
 public:
  FunctionCompiler(ModuleCode& whole, const ir::Function& function)
      : whole_(whole),
        code_(whole.code),
        function_(function),
        uses_(function),
        labels_(function.blocks.size()),
        held_on_entry_(function.blocks.size(), nothing_held()),
        slot_of_(function.instructions.size(), kNoSlot),
        slots_freed_after_(uses_.blocks.size()),
        slots_(function.cells) {}

  void compile() {
    code_.L(whole_.functions[function_.number]);
    code_.sub(x86::rsp, INT32_MAX);  // Until the frame's size is known.
    const size_t frame_at = code_.getSize() - sizeof(int32_t);
    code_.mov(slot(ir::kArgumentCell), x86::rdx);
    for (size_t index = 0; index < uses_.blocks.size(); ++index) {
      next_ = index + 1 < uses_.blocks.size() ? &label_of(uses_.blocks[index + 1]) : &exit_;
      compile_block(*uses_.blocks[index]);
      free_slots_.insert(free_slots_.end(), slots_freed_after_[index].begin(),
                         slots_freed_after_[index].end());
    }
    if (slots_ > kMostSlots) ir::refuse_as_too_long();
    const uint32_t frame = 8 * (slots_ | 1U);  // With the return address, a multiple of 16.
    code_.rewrite(frame_at, frame, sizeof(int32_t));
    code_.L(exit_);
    code_.add(x86::rsp, frame);
    code_.ret();
  }

 private:
  using Held = std::array<Operand, kValueRegisters.size()>;  // kZero stands for nothing.

  static Held nothing_held() {
    Held held{};
    held.fill(ir::kZero);
    return held;
  }
  static Xbyak::Address slot(uint32_t number) { return x86::qword[x86::rsp + size_t{8} * number]; }
  Label& label_of(const ir::Block* block) { return labels_[block->number]; }

  // Such a comparison is made by its one user, which takes the flags.
  bool is_put_off(Operand value) const {
    return !ir::is_constant(value) && uses_.values[value].is_only_tested;
  }

  void compile_block(const ir::Block& block) {
    code_.L(label_of(&block));
    held_ = held_on_entry_[block.number];
    for (const Operand value : block.code) {
      const ir::Instruction& at = function_.instructions[value];
      if (ends_block(at.op)) {
        end_block(block, at);
        for (const ir::Block* target : block.targets) {
          if (uses_.sources[target->number] == 1) held_on_entry_[target->number] = held_;
        }
        return;
      }
      if (at.op == Opcode::kCall) {
        call(value, at);
      } else if (has_effect(at.op)) {
        compile_effect(at);
      } else if (uses_.values[value].count != 0 && !is_put_off(value)) {
        define(value, compile_value(at));
      }
    }
    code_.ud2();
  }

  // Registers and slots. None of this changes the flags.

  size_t holder_of(Operand value) const { return std::ranges::find(held_, value) - held_.begin(); }

  Register in_register(Operand value, const Register& spare) {
    if (ir::is_constant(value)) {
      code_.mov(spare, function_.constant(value));
    } else if (const size_t holder = holder_of(value); holder < held_.size()) {
      return kValueRegisters[holder];
    } else {
      ensure(slot_of_[value] != kNoSlot, "a value is kept until its last use");
      code_.mov(spare, slot(slot_of_[value]));
    }
    return spare;
  }

  void load(const Register& to, Operand value) {
    if (const Register from = in_register(value, to); from != to) code_.mov(to, from);
  }

  std::optional<int32_t> small_constant(Operand value) const {
    if (!ir::is_constant(value) || !std::in_range<int32_t>(function_.constant(value))) return {};
    return function_.constant(value);
  }

  // `write` gets a small constant, or a register.
  void with_source(Operand value, const auto& write) {
    const auto constant = small_constant(value);
    constant ? write(*constant) : write(in_register(value, x86::rcx));
  }

  void save(Operand value, const Register& from) {
    if (value == ir::kZero || slot_of_[value] != kNoSlot) return;
    if (free_slots_.empty()) free_slots_.push_back(slots_++);
    code_.mov(slot(slot_of_[value] = free_slots_.back()), from);
    free_slots_.pop_back();
  }

  // After each use.
  void release(Operand value) {
    if (ir::is_constant(value) || uses_.values[value].leaves_block() || --uses_.values[value].count != 0)
      return;
    if (const size_t holder = holder_of(value); holder < held_.size()) held_[holder] = ir::kZero;
    if (slot_of_[value] != kNoSlot) free_slots_.push_back(std::exchange(slot_of_[value], kNoSlot));
  }

  // For a result, which may be written before the operands are read.
  Register free_register() {
    size_t holder = holder_of(ir::kZero);
    if (holder == held_.size()) {
      holder = std::ranges::min_element(held_) - held_.begin();  // The oldest.
      save(held_[holder], kValueRegisters[holder]);
      held_[holder] = ir::kZero;
    }
    return kValueRegisters[holder];
  }

  // Likewise, but it holds that operand.
  Register register_with(Operand value) {
    const bool is_last_use =
        !ir::is_constant(value) && !uses_.values[value].leaves_block() && uses_.values[value].count == 1;
    if (is_last_use && holder_of(value) < held_.size()) return kValueRegisters[holder_of(value)];
    const Register to = free_register();
    load(to, value);
    return to;
  }

  void define(Operand value, const Register& in) {
    held_[std::ranges::find(kValueRegisters, in) - kValueRegisters.begin()] = value;
    if (const ValueUses::OfValue& uses = uses_.values[value]; uses.leaves_block()) {
      save(value, in);
      slots_freed_after_[uses.last_block].push_back(slot_of_[value]);
    }
  }

  void give_up_registers() {
    for (size_t holder = 0; holder < held_.size(); ++holder) save(held_[holder], kValueRegisters[holder]);
    held_ = nothing_held();
  }

  // Instructions.

  Xbyak::Address word_at(uint32_t array, Operand index) {
    if (const auto constant = small_constant(index))
      return x86::qword[kArrayRegisters[array] + int64_t{8} * *constant];
    return x86::qword[kArrayRegisters[array] + in_register(index, x86::rax) * 8];
  }

  const Flags& compare(const ir::Instruction& at) {
    const Register left = in_register(at.operands[0], x86::rax);
    with_source(at.operands[1], [&](const auto& right) { code_.cmp(left, right); });
    return kFlagsOfComparison[static_cast<size_t>(at.op)];
  }

  // It is that use of the bit.
  const Flags& test(Operand bit) {
    const ir::Instruction at = is_put_off(bit)
                                   ? function_.instructions[bit]
                                   : ir::Instruction{Opcode::kNotEqual, {bit, ir::kZero, ir::kZero}};
    const Flags& flags = compare(at);
    for (const Operand operand : at.operands) release(operand);
    return flags;
  }

  // The instructions that write over their first operand.
  std::optional<Register> update(const ir::Instruction& at) {
    const Operand a = at.operands[0];
    const Operand b = at.operands[1];
    const auto compute = [&](const auto& write) {
      const Register to = register_with(a);
      with_source(b, [&](const auto& from) { write(to, from); });
      return to;
    };
    const auto shift = [&](const auto& write) {
      const Register to = register_with(a);
      if (!ir::is_constant(b)) load(x86::rcx, b);
      ir::is_constant(b) ? write(to, static_cast<int>(function_.constant(b) & 63)) : write(to, x86::cl);
      return to;
    };
    // clang-format off
    switch (at.op) {
      case Opcode::kAdd: return compute([&](auto to, auto from) { code_.add(to, from); });
      case Opcode::kSubtract: return compute([&](auto to, auto from) { code_.sub(to, from); });
      case Opcode::kAnd: case Opcode::kBoth: return compute([&](auto to, auto from) { code_.and_(to, from); });
      case Opcode::kOr: case Opcode::kEither: return compute([&](auto to, auto from) { code_.or_(to, from); });
      case Opcode::kXor: case Opcode::kNot: return compute([&](auto to, auto from) { code_.xor_(to, from); });
      case Opcode::kMultiply: return compute([&](auto to, auto from) { multiply(to, from); });
      case Opcode::kShiftLeft: return shift([&](auto to, auto by) { code_.shl(to, by); });
      case Opcode::kShiftRight: return shift([&](auto to, auto by) { code_.shr(to, by); });
      case Opcode::kShiftSigned: return shift([&](auto to, auto by) { code_.sar(to, by); });
      default: return {};
    }
    // clang-format on
  }

  void multiply(const Register& to, const Register& by) { code_.imul(to, by); }
  void multiply(const Register& to, int32_t by) { code_.imul(to, to, by); }

  void load_from_table(const Register& to, uint32_t table, Operand index) {
    const uint32_t bytes = whole_.module.tables[table].entry_bytes;
    code_.lea(x86::rax, x86::ptr[x86::rip + whole_.tables[table]]);
    const Xbyak::Address entry =
        Xbyak::AddressFrame(8 * bytes)[x86::rax + in_register(index, x86::rcx) * static_cast<int>(bytes)];
    bytes < 4 ? code_.movzx(to, entry) : code_.mov(to.changeBit(static_cast<int>(8 * bytes)), entry);
  }

  // Leaves the quotient in rax and the remainder in rdx.
  void divide(Operand dividend, Operand divisor, bool is_signed) {
    load(x86::rax, dividend);
    const Register by = in_register(divisor, x86::rcx);
    is_signed ? code_.cqo() : code_.xor_(x86::edx, x86::edx);
    is_signed ? code_.idiv(by) : code_.div(by);
  }

  // The other instructions with no effect, but for kSelect.
  Register make(const ir::Instruction& at) {
    const auto [a, b, unused] = at.operands;
    const Register to = free_register();
    if (is_comparison(at.op)) {
      (code_.*compare(at).set_byte)(x86::al);
      code_.movzx(to, x86::al);
    } else if (at.op == Opcode::kLoad) {
      code_.mov(to, word_at(at.number, a));
    } else if (at.op == Opcode::kLoadCell || at.op == Opcode::kJoin) {
      code_.mov(to, slot(at.number));
    } else if (at.op == Opcode::kLoadTable) {
      load_from_table(to, at.number, a);
    } else if (at.op == Opcode::kTrailingZeros) {
      code_.bsf(to, in_register(a, x86::rax));
    } else {
      divide(a, b, at.op == Opcode::kDivideSigned);
      code_.mov(to, at.op == Opcode::kRemainder ? x86::rdx : x86::rax);
    }
    return to;
  }

  Register select(Operand bit, Operand if_set, Operand if_not) {
    const Flags& flags = test(bit);
    const Register to = register_with(if_not);
    (code_.*flags.move)(to, in_register(if_set, x86::rcx));
    return to;
  }

  Register compile_value(const ir::Instruction& at) {
    const auto [a, b, c] = at.operands;
    std::optional<Register> result = at.op == Opcode::kSelect ? select(a, b, c) : update(at);
    if (!result) result = make(at);
    for (const Operand operand : {at.op == Opcode::kSelect ? c : a, b}) release(operand);
    return *result;
  }

  void store(const Xbyak::Address& to, Operand value) {
    with_source(value, [&](const auto& from) { code_.mov(to, from); });
  }

  void call(Operand result, const ir::Instruction& at) {
    load(x86::rdx, at.operands[0]);
    release(at.operands[0]);
    give_up_registers();
    code_.call(whole_.functions[at.number]);
    if (uses_.values[result].count == 0) return;
    code_.mov(kValueRegisters[0], x86::rax);
    define(result, kValueRegisters[0]);
  }

  void compile_effect(const ir::Instruction& at) {
    const auto [a, b, unused] = at.operands;
    if (at.op == Opcode::kStore) {
      store(word_at(at.number, a), b);
    } else if (at.op == Opcode::kReach) {
      const Xbyak::Address flag = x86::byte[kArrayRegisters[ir::kCoverage] + at.number];
      small_constant(a) == 1 ? code_.mov(flag, 1) : code_.or_(flag, in_register(a, x86::rax).cvt8());
    } else if (at.op == Opcode::kCopy) {
      give_up_registers();
      code_.mov(x86::rdi, kArrayRegisters[ir::kState]);
      code_.mov(x86::rsi, kArrayRegisters[ir::kOther]);
      code_.mov(x86::rdx, size_t{8} * at.number);
      code_.call(x86::ptr[x86::rip + whole_.copier]);
    } else {
      store(slot(at.number), a);
    }
    release(a);
    release(b);
  }

  void go_to(const Label& label) {
    if (&label != next_) code_.jmp(label);
  }

  // A binary search for the value in rax.
  void dispatch(std::span<const std::pair<int64_t, const ir::Block*>> cases, const Label& otherwise) {
    if (cases.empty()) return code_.jmp(otherwise);
    const size_t middle = cases.size() / 2;
    Label lower;
    code_.mov(x86::rcx, cases[middle].first);
    code_.cmp(x86::rax, x86::rcx);
    code_.je(label_of(cases[middle].second));
    code_.jl(middle == 0 ? otherwise : lower);
    dispatch(cases.subspan(middle + 1), otherwise);
    if (middle == 0) return;
    code_.L(lower);
    dispatch(cases.first(middle), otherwise);
  }

  void end_block(const ir::Block& block, const ir::Instruction& at) {
    if (at.op == Opcode::kBranch)
      (code_.*test(at.operands[0]).jump_unless)(label_of(block.targets[1]), Assembler::T_NEAR);
    if (at.op == Opcode::kBranch || at.op == Opcode::kJump) return go_to(label_of(block.targets[0]));
    load(x86::rax, at.operands[0]);
    release(at.operands[0]);
    if (at.op == Opcode::kReturn) return go_to(exit_);
    std::vector<std::pair<int64_t, const ir::Block*>> cases;
    cases.reserve(block.cases.size());
    for (const int64_t value : block.cases) cases.emplace_back(value, block.targets[cases.size()]);
    std::ranges::sort(cases);
    dispatch(cases, label_of(block.targets.back()));
  }

  ModuleCode& whole_;
  Assembler& code_;
  const ir::Function& function_;
  ValueUses uses_;             // The count of a value that stays in its block is of the uses that are left.
  std::vector<Label> labels_;  // By a block's number.
  Label exit_;
  const Label* next_ = nullptr;  // Of the code that follows this block's.
  Held held_{};
  std::vector<Held> held_on_entry_;  // By a block's number.
  std::vector<uint32_t> slot_of_;
  std::vector<std::vector<uint32_t>> slots_freed_after_;  // Each block, in their order.
  std::vector<uint32_t> free_slots_;
  uint32_t slots_;
};

// What makes the function a NativeFunction.
void write_entry(Assembler& code, const Label& function) {
  constexpr std::array kParameters = {x86::rdi, x86::rsi, x86::rcx};
  for (size_t array = 0; array < kArrayRegisters.size(); ++array) {
    code.push(kArrayRegisters[array]);
    code.mov(kArrayRegisters[array], kParameters[array]);
  }
  code.call(function);
  for (size_t array = kArrayRegisters.size(); array-- > 0;) code.pop(kArrayRegisters[array]);
  code.ret();
}

}  // namespace

QuickCode compile_quickly(const ir::Module& module) {
  ModuleCode whole(module);
  Assembler& code = whole.code;
  code.L(whole.copier);
  code.dq(0);
  std::map<std::string, uint32_t> entries;
  for (const ir::Function& function : module.functions) {
    if (!function.name.empty()) {
      entries[function.name] = code.getSize();
      write_entry(code, whole.functions[function.number]);
    }
    FunctionCompiler(whole, function).compile();
  }
  for (uint32_t number = 0; number < module.tables.size(); ++number) {
    code.L(whole.tables[number]);
    for (const uint64_t entry : module.tables[number].entries)
      code.db(entry, module.tables[number].entry_bytes);
  }
  code.ready();
  return {{code.getCode<const char*>(), code.getSize()}, std::move(entries)};
}

}  // namespace ringcheck::compiler
