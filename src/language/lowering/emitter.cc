#include "language/lowering/emitter.h"

#include "language/evaluate.h"
#include "language/intervals.h"

namespace ringcheck::language {

ExprId Emitter::add(Expr expr) {
  builder_.spend_term(expr.where);
  if (expr.op != Op::kConst && expr.op != Op::kFit) {
    expr.range = kEverything;
  }
  expr.may_fail = expr.op != Op::kConst;
  builder_.program.exprs.push_back(std::move(expr));
  return static_cast<ExprId>(builder_.program.exprs.size() - 1);
}

std::optional<int64_t> Emitter::constant_of(ExprId id) const {
  const Expr& expr = builder_.program.exprs[id];
  return expr.op == Op::kConst ? std::optional(expr.value) : std::nullopt;
}

ExprId Emitter::constant(int64_t value, Location where) {
  return add({.value = value, .range = {value, value}, .where = where});
}

ExprId Emitter::constant(Linear value, Location where) {
  if (value.lengths == 0) {
    return constant(value.offset, where);
  }
  ExprId sum = add({.op = Op::kLength, .where = where});
  if (std::abs(value.lengths) != 1) {
    sum = operation(Op::kMul, where, sum, constant(std::abs(value.lengths), where));
  }
  const ExprId offset = constant(value.offset, where);
  return value.lengths > 0 ? operation(Op::kAdd, where, sum, offset)
                           : operation(Op::kSub, where, offset, sum);
}

ExprId Emitter::read(uint32_t variable, Location where, ExprId index) {
  return add({.op = Op::kVar, .value = variable, .a = index, .where = where});
}

ExprId Emitter::word(const WordRef& word, Location where) {
  return add({.op = Op::kWord, .value = word.array, .a = word.index, .where = where});
}

ExprId Emitter::operation(Op op, Location where, ExprId a, ExprId b, ExprId c) {
  const std::optional<int64_t> first = constant_of(a);
  if (first && op == Op::kCond) {
    return *first != 0 ? b : c;
  }
  if (first && (op == Op::kAnd || op == Op::kOr)) {
    return (*first != 0) == (op == Op::kOr) ? constant(*first != 0 ? 1 : 0, where) : truth(b, where);
  }
  if (const std::optional<int64_t> second = b == kNone ? 0 : constant_of(b); first && second) {
    if (const std::optional<int64_t> value = apply(op, *first, *second)) {
      return constant(*value, where);
    }
  }
  return add({.op = op, .a = a, .b = b, .c = c, .where = where});
}

ExprId Emitter::written_operation(Op op, Location where, ExprId a, ExprId b, ExprId c) {
  const auto is_low_mask = [&](ExprId operand) {
    const int64_t mask = constant_of(operand).value_or(0);
    return mask > 0 && mask < INT64_MAX && (mask & (mask + 1)) == 0;
  };
  if (op == Op::kBitAnd && is_low_mask(a)) std::swap(a, b);
  const ExprId result = operation(op, where, a, b, c);
  const bool is_remainder = op == Op::kMod ? constant_of(b) != 1 : op == Op::kBitAnd && is_low_mask(b);
  if (is_remainder && !constant_of(a)) {
    builder_.program.exprs[result].remainder = builder_.remainder_at(op, where);
  }
  return result;
}

ExprId Emitter::pack(uint32_t record, ExprId digit, ExprId tag, Location where) {
  return add({.op = Op::kPack, .value = record, .a = digit, .b = tag, .where = where});
}

ExprId Emitter::part_of(Op op, uint32_t record, ExprId whole, Location where) {
  return constant_of(whole) == 0 ? whole : add({.op = op, .value = record, .a = whole, .where = where});
}

ExprId Emitter::truth(ExprId value, Location where) {
  return operation(Op::kNe, where, value, constant(0, where));
}

ExprId Emitter::checked_index(ExprId index, uint32_t size, std::string subject, Location where) {
  if (const std::optional<int64_t> known = constant_of(index); known && *known >= 0 && *known < size) {
    return index;
  }
  return add({.op = Op::kIndex, .value = size, .a = index, .where = where, .subject = std::move(subject)});
}

ExprId Emitter::fitted(ExprId value, const Type& type, std::string subject, Location where) {
  if (type.wraps) {
    return add({.op = Op::kWrap, .value = type.high + 1, .a = value, .where = where, .mod = type.mod});
  }
  return add({.op = Op::kFit, .a = value, .range = type, .where = where, .subject = std::move(subject)});
}

uint32_t Emitter::variable(std::string name, const Type& type, uint32_t size) {
  thread_.variables.push_back({std::move(name), type, size});
  return static_cast<uint32_t>(thread_.variables.size() - 1);
}

uint32_t Emitter::temporary() { return variable("", kEverything); }

uint32_t Emitter::temporary_for(const Type& type) {
  return type.sequence == kNone ? temporary() : variable("", type);
}

Pc Emitter::append(Instruction instruction) {
  builder_.spend_instruction(instruction.where);
  builder_.spend_term(instruction.where, std::ssize(instruction.pick.ids));
  instruction.in_guard = in_guard;
  if (guard_call && is_step(instruction.code)) {
    instruction.where = *guard_call;
  }
  thread_.code.push_back(std::move(instruction));
  return static_cast<Pc>(thread_.code.size() - 1);
}

void Emitter::link(Pc target) {
  if (tail_ != kNone) {
    thread_.code[tail_].next = target;
  }
  tail_ = kNone;
}

Pc Emitter::emit(Instruction instruction) {
  const Pc pc = append(std::move(instruction));
  place(pc);
  return pc;
}

void Emitter::assign(uint32_t variable, ExprId value, Location where, ExprId index) {
  emit({.code = Code::kAssign, .where = where, .variable = variable, .index = index, .value = value});
}

ExprId Emitter::keep(ExprId value, bool may_change) {
  if (value == kNone || constant_of(value) || excess_of(builder_.program, value)) {
    return value;
  }
  const Location where = builder_.program.exprs[value].where;
  if (!may_change) {
    emit({.code = Code::kEvaluate, .where = where, .value = value});
    return value;
  }
  const uint32_t copy = temporary();
  assign(copy, value, where);
  return read(copy, where);
}

Pc Emitter::label(Location where) { return append({.code = Code::kJump, .where = where}); }

void Emitter::place(Pc label) {
  link(label);
  tail_ = label;
}

void Emitter::jump(Pc label) { link(label); }

void Emitter::branch(ExprId condition, Pc if_true, Pc if_false, Location where) {
  finish({.code = Code::kBranch, .where = where, .next = if_true, .other = if_false, .value = condition});
}

Pc Emitter::finish(Instruction instruction) {
  const Pc pc = append(std::move(instruction));
  link(pc);
  return pc;
}

}  // namespace ringcheck::language
