// The three arrays stay in registers through all calls. Each cell has a slot on the stack. A value that
// leaves its block is stored to one as it is made, and any other only when it must give up its register.
#include "compiler/jit/quick_code.h"

#include <algorithm>
#include <bit>
#include <optional>
#include <span>

#include "compiler/jit/value_uses.h"
#include "compiler/jit/x86.h"

namespace ringcheck::compiler {
namespace {

using ir::Opcode;
using ir::Operand;
using x86::Label;
using x86::Location;
using x86::Register;
using enum x86::Register;

constexpr std::array kArrayRegisters = {kRbx, kRbp, kR12};
// A call may overwrite these. kRax, kRcx and kRdx hold nothing from one instruction to the next.
constexpr std::array kValueRegisters = {kRsi, kRdi, kR8, kR9, kR10, kR11};
constexpr uint32_t kNoSlot = UINT32_MAX;
constexpr uint32_t kMostSlots = 1 << 17;

struct ModuleCode {
  explicit ModuleCode(const ir::Module& of)
      : module(of),
        functions(code.new_labels(of.functions.size())),
        tables(code.new_labels(of.tables.size())) {}

  const ir::Module& module;
  x86::Assembler code;
  Label functions;  // Each takes its argument in kRdx.
  Label tables;
  Label copier = code.new_labels(1);
};

class FunctionCompiler {
 public:
  FunctionCompiler(ModuleCode& whole, const ir::Function& function)
      : whole_(whole),
        code_(whole.code),
        function_(function),
        uses_(function),
        blocks_(code_.new_labels(function.blocks.size())),
        exit_(code_.new_labels(1)),
        held_on_entry_(function.blocks.size(), nothing_held()),
        slot_of_(function.instructions.size(), kNoSlot),
        slots_freed_after_(uses_.blocks.size()),
        slots_(function.cells) {}

  void compile() {
    code_.bind(whole_.functions + function_.number);
    code_.compute_constant(x86::kSubtract, kRsp, 0);
    const uint32_t frame_at = code_.size();
    code_.store(slot(ir::kArgumentCell), kRdx);
    for (size_t index = 0; index < uses_.blocks.size(); ++index) {
      next_ = index + 1 < uses_.blocks.size() ? label_of(uses_.blocks[index + 1]) : exit_;
      compile_block(*uses_.blocks[index]);
      free_slots_.insert(free_slots_.end(), slots_freed_after_[index].begin(),
                         slots_freed_after_[index].end());
    }
    if (slots_ > kMostSlots) ir::refuse_as_too_long();
    const auto frame = static_cast<int32_t>(8 * (slots_ | 1U));  // With the return address, a multiple of 16.
    code_.patch(frame_at, frame);
    code_.bind(exit_);
    code_.compute_constant(x86::kAdd, kRsp, frame);
    code_.leave();
  }

 private:
  using Held = std::array<Operand, kValueRegisters.size()>;  // kZero stands for nothing.

  static Held nothing_held() {
    Held held;
    held.fill(ir::kZero);
    return held;
  }
  static Location slot(uint32_t number) { return {kRsp, static_cast<int32_t>(8 * number)}; }
  Label label_of(const ir::Block* block) const { return blocks_ + block->number; }

  // Such a comparison is made by its one user, which takes the flags.
  bool is_put_off(Operand value) const {
    if (ir::is_constant(value)) return false;
    const ValueUses::OfValue& uses = uses_.values[value];
    return is_comparison(function_.instructions[value].op) && uses.count == 1 && uses.is_tested &&
           !uses.leaves_block();
  }

  void compile_block(const ir::Block& block) {
    code_.bind(label_of(&block));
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
    code_.trap();
  }

  // Registers and slots.

  size_t holder_of(Operand value) const { return std::ranges::find(held_, value) - held_.begin(); }

  // A constant goes to `spare`.
  Location locate(Operand value, Register spare) {
    if (ir::is_constant(value)) {
      code_.load_constant(spare, function_.constant(value));
      return spare;
    }
    const size_t holder = holder_of(value);
    return holder < held_.size() ? kValueRegisters[holder] : slot(slot_of_[value]);
  }

  Register in_register(Operand value, Register spare) {
    const Location at = locate(value, spare);
    if (at.is_memory) code_.load(spare, at);
    return at.is_memory ? spare : at.base;
  }

  void load(Register to, Operand value) { code_.load(to, locate(value, to)); }

  std::optional<int32_t> small_constant(Operand value) const {
    if (!ir::is_constant(value) || !std::in_range<int32_t>(function_.constant(value))) return {};
    return function_.constant(value);
  }

  void save(Operand value, Register from) {
    if (value == ir::kZero || slot_of_[value] != kNoSlot) return;
    if (free_slots_.empty()) free_slots_.push_back(slots_++);
    code_.store(slot(slot_of_[value] = free_slots_.back()), from);
    free_slots_.pop_back();
  }

  // After each use.
  void release(Operand value) {
    if (ir::is_constant(value) || uses_.values[value].leaves_block() || --uses_.values[value].count != 0)
      return;
    if (const size_t holder = holder_of(value); holder < held_.size()) held_[holder] = ir::kZero;
    if (slot_of_[value] != kNoSlot) free_slots_.push_back(slot_of_[value]);
  }

  // For a result, which may be written before the operands are read. It leaves the flags alone.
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

  void define(Operand value, Register in) {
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

  Location word_at(uint32_t array, Operand index) {
    if (const auto constant = small_constant(index)) return {kArrayRegisters[array], 8 * *constant};
    return {kArrayRegisters[array], 0, in_register(index, kRax), 3};
  }

  void compute(x86::Arithmetic how, Register to, Operand with) {
    const auto constant = small_constant(with);
    constant ? code_.compute_constant(how, to, *constant) : code_.compute(how, to, locate(with, kRcx));
  }

  x86::Condition compare(const ir::Instruction& at) {
    constexpr std::array kConditions = {x86::kIfEqual, x86::kIfNotEqual, x86::kIfLess, x86::kIfLessOrEqual,
                                        x86::kIfBelow};
    compute(x86::kCompare, in_register(at.operands[0], kRax), at.operands[1]);
    return kConditions[static_cast<size_t>(at.op)];
  }

  // Sets the flags, and is that use of the bit.
  x86::Condition test(Operand bit) {
    const ir::Instruction at = is_put_off(bit)
                                   ? function_.instructions[bit]
                                   : ir::Instruction{Opcode::kNotEqual, {bit, ir::kZero, ir::kZero}};
    const x86::Condition condition = compare(at);
    for (const Operand operand : at.operands) release(operand);
    return condition;
  }

  Register arithmetic(x86::Arithmetic how, Operand a, Operand b) {
    const Register to = register_with(a);
    compute(how, to, b);
    return to;
  }

  Register shift(x86::Shift how, Operand a, Operand by) {
    const Register to = register_with(a);
    if (ir::is_constant(by)) {
      code_.shift(how, to, function_.constant(by));
    } else {
      load(kRcx, by);
      code_.shift_by_rcx(how, to);
    }
    return to;
  }

  // The instructions that write over their first operand.
  std::optional<Register> update(const ir::Instruction& at) {
    const auto [a, b, unused] = at.operands;
    // clang-format off
    switch (at.op) {
      case Opcode::kAdd: return arithmetic(x86::kAdd, a, b);
      case Opcode::kSubtract: return arithmetic(x86::kSubtract, a, b);
      case Opcode::kAnd: case Opcode::kBoth: return arithmetic(x86::kAnd, a, b);
      case Opcode::kOr: case Opcode::kEither: return arithmetic(x86::kOr, a, b);
      case Opcode::kXor: case Opcode::kNot: return arithmetic(x86::kXor, a, b);
      case Opcode::kMultiply: return multiply(a, b);
      case Opcode::kShiftLeft: return shift(x86::kLeft, a, b);
      case Opcode::kShiftRight: return shift(x86::kRight, a, b);
      case Opcode::kShiftSigned: return shift(x86::kRightSigned, a, b);
      default: return {};
    }
    // clang-format on
  }

  Register multiply(Operand a, Operand b) {
    const Register to = register_with(a);
    code_.multiply(to, locate(b, kRcx));
    return to;
  }

  // The other instructions with no effect, but for kSelect.
  Register make(const ir::Instruction& at) {
    const auto [a, b, unused] = at.operands;
    const Register to = free_register();
    if (is_comparison(at.op)) {
      code_.load_condition(compare(at), to);
    } else if (at.op == Opcode::kLoad) {
      code_.load(to, word_at(at.number, a));
    } else if (at.op == Opcode::kLoadCell || at.op == Opcode::kJoin) {
      code_.load(to, slot(at.number));
    } else if (at.op == Opcode::kLoadTable) {
      const uint32_t bytes = whole_.module.tables[at.number].entry_bytes;
      code_.load_address_in_rax(whole_.tables + at.number);
      code_.load_narrow(to, Location(kRax, 0, in_register(a, kRcx), std::countr_zero(bytes)), bytes);
    } else if (at.op == Opcode::kTrailingZeros) {
      code_.count_trailing_zeros(to, locate(a, kRax));
    } else {
      load(kRax, a);
      code_.divide_rax(locate(b, kRcx), at.op == Opcode::kDivideSigned);
      code_.load(to, at.op == Opcode::kRemainder ? kRdx : kRax);
    }
    return to;
  }

  Register select(Operand bit, Operand if_set, Operand if_not) {
    const x86::Condition condition = test(bit);
    const Register to = register_with(if_not);
    code_.load_if(condition, to, locate(if_set, kRcx));
    return to;
  }

  Register compile_value(const ir::Instruction& at) {
    const auto [a, b, c] = at.operands;
    std::optional<Register> result = at.op == Opcode::kSelect ? select(a, b, c) : update(at);
    if (!result) result = make(at);
    for (const Operand operand : {at.op == Opcode::kSelect ? c : a, b}) release(operand);
    return *result;
  }

  void store(Location to, Operand value) {
    const auto constant = small_constant(value);
    constant ? code_.store_constant(to, *constant) : code_.store(to, in_register(value, kRcx));
  }

  void call(Operand result, const ir::Instruction& at) {
    load(kRdx, at.operands[0]);
    release(at.operands[0]);
    give_up_registers();
    code_.call(whole_.functions + at.number);
    if (uses_.values[result].count == 0) return;
    code_.load(kValueRegisters[0], kRax);
    define(result, kValueRegisters[0]);
  }

  void compile_effect(const ir::Instruction& at) {
    const auto [a, b, unused] = at.operands;
    if (at.op == Opcode::kStore) {
      store(word_at(at.number, a), b);
    } else if (at.op == Opcode::kReach) {
      const Location flag(kArrayRegisters[ir::kCoverage], static_cast<int32_t>(at.number));
      small_constant(a) == 1 ? code_.set_byte(flag) : code_.or_byte(flag, in_register(a, kRax));
    } else if (at.op == Opcode::kCopy) {
      give_up_registers();
      code_.load(kRdi, kArrayRegisters[ir::kState]);
      code_.load(kRsi, kArrayRegisters[ir::kOther]);
      code_.load_constant(kRdx, int64_t{8} * at.number);
      code_.call_through(whole_.copier);
    } else {
      store(slot(at.number), a);
    }
    release(a);
    release(b);
  }

  void go_to(Label label) {
    if (label != next_) code_.jump(label);
  }

  // A binary search for the value in kRax.
  void dispatch(std::span<const std::pair<int64_t, Label>> cases, Label otherwise) {
    if (cases.empty()) return code_.jump(otherwise);
    const size_t middle = cases.size() / 2;
    const Label lower = middle == 0 ? otherwise : code_.new_labels(1);
    code_.load_constant(kRcx, cases[middle].first);
    code_.compute(x86::kCompare, kRax, kRcx);
    code_.jump_if(x86::kIfEqual, cases[middle].second);
    code_.jump_if(x86::kIfLess, lower);
    dispatch(cases.subspan(middle + 1), otherwise);
    if (middle == 0) return;
    code_.bind(lower);
    dispatch(cases.first(middle), otherwise);
  }

  void end_block(const ir::Block& block, const ir::Instruction& at) {
    if (at.op == Opcode::kJump) return go_to(label_of(block.targets[0]));
    if (at.op == Opcode::kBranch) {
      code_.jump_if(opposite(test(at.operands[0])), label_of(block.targets[1]));
      return go_to(label_of(block.targets[0]));
    }
    load(kRax, at.operands[0]);
    release(at.operands[0]);
    if (at.op == Opcode::kReturn) return go_to(exit_);
    std::vector<std::pair<int64_t, Label>> cases;
    for (const int64_t value : block.cases) cases.emplace_back(value, label_of(block.targets[cases.size()]));
    std::ranges::sort(cases);
    dispatch(cases, label_of(block.targets.back()));
  }

  ModuleCode& whole_;
  x86::Assembler& code_;
  const ir::Function& function_;
  ValueUses uses_;  // The count of a value that stays in its block is of the uses that are left.
  const Label blocks_;
  const Label exit_;
  Label next_ = 0;  // Of the code that follows this block's.
  Held held_{};
  std::vector<Held> held_on_entry_;  // By a block's number.
  std::vector<uint32_t> slot_of_;
  std::vector<std::vector<uint32_t>> slots_freed_after_;  // Each block, in their order.
  std::vector<uint32_t> free_slots_;
  uint32_t slots_;
};

// What makes the function a NativeFunction.
void write_entry(x86::Assembler& code, Label function) {
  constexpr std::array kParameters = {kRdi, kRsi, kRcx};
  for (size_t array = 0; array < kArrayRegisters.size(); ++array) {
    code.push(kArrayRegisters[array]);
    code.load(kArrayRegisters[array], kParameters[array]);
  }
  code.call(function);
  for (size_t array = kArrayRegisters.size(); array-- > 0;) code.pop(kArrayRegisters[array]);
  code.leave();
}

}  // namespace

QuickCode compile_quickly(const ir::Module& module) {
  ModuleCode whole(module);
  x86::Assembler& code = whole.code;
  code.bind(whole.copier);
  code.data(0, sizeof(void*));
  std::map<std::string, uint32_t> entries;
  for (const ir::Function& function : module.functions) {
    if (!function.name.empty()) {
      entries[function.name] = code.size();
      write_entry(code, whole.functions + function.number);
    }
    FunctionCompiler(whole, function).compile();
  }
  for (uint32_t number = 0; number < module.tables.size(); ++number) {
    code.bind(whole.tables + number);
    for (const uint64_t entry : module.tables[number].entries)
      code.data(entry, module.tables[number].entry_bytes);
  }
  return {code.finish(), std::move(entries)};
}

}  // namespace ringcheck::compiler
