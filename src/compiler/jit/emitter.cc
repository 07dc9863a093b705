#include "compiler/jit/emitter.h"

#include <algorithm>
#include <bit>
#include <numeric>

namespace ringcheck::compiler {

using ir::Opcode;

Value Cell::get() const { return emitter_->add(Opcode::kLoadCell, {}, number_); }

void Cell::set(Value value) const { emitter_->add(Opcode::kStoreCell, {value}, number_); }

Value Emitter::add(Opcode op, std::initializer_list<Value> operands, uint32_t number) {
  if (instructions_left_-- == 0) ir::refuse_as_too_long();
  ir::Instruction added{.op = op, .number = number};
  std::ranges::transform(operands, added.operands.begin(), [&](Value operand) -> ir::Operand {
    if (!operand.is_constant()) return operand.instruction;
    if (operand.is(0)) return ir::kZero;
    function_->constants.push_back(operand.constant);
    return ir::kFirstConstant + function_->constants.size() - 1;
  });
  block_->code.push_back(function_->instructions.size());
  function_->instructions.push_back(added);
  return {this, block_->code.back()};
}

// What is written next goes to a block that nothing leads to.
void Emitter::end_block(Opcode op, Value operand, std::vector<const ir::Block*> targets) {
  add(op, {operand});
  block_->targets = std::move(targets);
  enter(block());
}

Function Emitter::define(const std::string& name, const Body& body) {
  Block outer_block = block_;
  Function outer = std::exchange(function_, &module_.functions.emplace_back());
  function_->number = module_.functions.size() - 1;
  function_->name = name;
  Block cells = block();
  Block start = block();
  enter(start);
  body();
  leave(0);
  enter(cells);
  jump(start);
  enter(outer_block);
  return std::exchange(function_, outer);
}

Value Emitter::call(Function function, Value argument) {
  const bool may_abandon = abandoning_.contains(function);
  if (may_abandon) note(kAbandonSlot, 0);
  const Value result = add(Opcode::kCall, {argument}, function->number);
  when(may_abandon ? noted(kAbandonSlot) : 0, [&] { abandon(result); });
  return result;
}

void Emitter::abandon(Value result) {
  abandoning_.insert(function_);
  note(kAbandonSlot, 1);
  leave(result);
}

void Emitter::leave(Value result) { end_block(Opcode::kReturn, result, {}); }

void Emitter::jump(Block target) { end_block(Opcode::kJump, 0, {target}); }

Value Emitter::argument() { return Cell(*this, ir::kArgumentCell).get(); }

Value Emitter::state_word(Value index) { return add(Opcode::kLoad, {index}, ir::kState); }

void Emitter::set_state_word(Value index, Value value) { add(Opcode::kStore, {index, value}, ir::kState); }

void Emitter::set_other_word(Value index, Value value) { add(Opcode::kStore, {index, value}, ir::kOther); }

void Emitter::copy_other_to_state(size_t words) { add(Opcode::kCopy, {}, words); }

void Emitter::count_work() { note(-1, noted(-1) + 1); }

void Emitter::note(int64_t slot, Value value) { add(Opcode::kStore, {-2 - slot, value}, ir::kCoverage); }

Value Emitter::noted(int64_t slot) { return add(Opcode::kLoad, {-2 - slot}, ir::kCoverage); }

Value Emitter::confined(Value value, uint64_t most) {
  const bool is_mask = (most & (most + 1)) == 0;
  const Value spills =
      is_mask ? value & static_cast<int64_t>(~most) : below(static_cast<int64_t>(most), value);
  if (!spills.is(0)) {
    note(kSpillSlot, noted(kSpillSlot) | spills);
  }
  return is_mask ? value & static_cast<int64_t>(most) : select(spills, 0, value);
}

Value Emitter::trailing_zeros(Value bits) { return add(Opcode::kTrailingZeros, {bits}); }

void Emitter::reach(uint32_t point) { reach_if(1, point); }

// Without a branch, which would often be mispredicted.
void Emitter::reach_if(Value condition, uint32_t point) {
  if (!condition.is(0)) add(Opcode::kReach, {condition != 0}, point);
}

Value Emitter::table(const std::vector<uint64_t>& entries, Value index) {
  if (index.is_constant() ||
      (!entries.empty() && std::ranges::count(entries, entries[0]) == std::ssize(entries))) {
    return static_cast<int64_t>(entries[index.constant]);
  }
  // Entries are as narrow as they can be, since a large table competes for the processor's cache.
  const uint64_t all = std::reduce(entries.begin(), entries.end(), uint64_t{UINT8_MAX}, std::bit_or());
  module_.tables.push_back({entries, std::bit_ceil<uint32_t>(std::bit_width(all)) / 8});
  return add(Opcode::kLoadTable, {index}, module_.tables.size() - 1);
}

Cell Emitter::unset_cell() { return {*this, function_->cells++}; }

Cell Emitter::cell() {
  Block here = std::exchange(block_, &function_->blocks.front());
  const Cell made = cell(0);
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
  branch(condition, yes, no);
  enter(yes);
  then();
  jump(after);
  if (otherwise) {
    enter(no);
    otherwise();
    jump(after);
  }
  enter(after);
}

Value Emitter::either(Value condition, const std::function<Value()>& then,
                      const std::function<Value()>& otherwise) {
  if (condition.is_constant()) return condition.constant != 0 ? then() : otherwise();
  when(
      condition, [&] { add(Opcode::kPass, {then()}, ir::kJoinCell); },
      [&] { add(Opcode::kPass, {otherwise()}, ir::kJoinCell); });
  return add(Opcode::kJoin, {}, ir::kJoinCell);
}

void Emitter::leave_if(Value condition, Value result) {
  when(condition, [&] { leave(result); });
}

void Emitter::repeat_while(const std::function<Value()>& condition, const Body& body) {
  Block test = block();
  jump(test);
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

Block Emitter::block() {
  Block made = &function_->blocks.emplace_back();
  made->number = function_->blocks.size() - 1;
  return made;
}

void Emitter::enter(Block target) { block_ = target; }

void Emitter::branch(Value condition, Block if_true, Block if_false) {
  if (condition.is_constant()) {
    return jump(condition.constant != 0 ? if_true : if_false);
  }
  end_block(Opcode::kBranch, condition != 0, {if_true, if_false});
}

void Emitter::dispatch(Value value, const std::vector<std::pair<int64_t, Block>>& cases, Block otherwise) {
  std::vector<const ir::Block*> targets;
  for (const auto& [number, target] : cases) {
    block_->cases.push_back(number);
    targets.push_back(target);
  }
  targets.push_back(otherwise);
  end_block(Opcode::kDispatch, value, std::move(targets));
}

}  // namespace ringcheck::compiler
