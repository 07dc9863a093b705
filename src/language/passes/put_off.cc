#include "language/passes/put_off.h"

#include <algorithm>
#include <iterator>

#include "language/intervals.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

constexpr Backlog::Items item_bit(size_t index) { return Backlog::Items{1} << index; }

// Closes the gap that item `index` leaves.
constexpr Backlog::Items without_item(Backlog::Items items, size_t index) {
  const Backlog::Items older = item_bit(index) - 1;
  return (items & older) | (items >> 1 & ~older);
}

}  // namespace

Pc Appender::label() {
  thread_.code.emplace_back();
  return static_cast<Pc>(thread_.code.size() - 1);
}

void Appender::emit(Instruction instruction) {
  const Pc pc = label();
  instruction.in_guard = false;
  thread_.code[pc] = std::move(instruction);
  jump(pc);
  resume(pc);
}

void Appender::branch(ExprId condition, Pc if_true, Pc if_false, Location where) {
  emit({.code = Code::kBranch, .where = where, .next = if_true, .other = if_false, .value = condition});
}

void Appender::either(std::string question, Pc yes, Pc no, Location where) {
  const auto answer = static_cast<uint32_t>(thread_.variables.size());
  thread_.variables.push_back({"", {0, 1}});
  emit({.code = Code::kAny,
        .where = where,
        .variable = answer,
        .value = constant(0, where),
        .last = constant(1, where),
        .text = std::move(question)});
  branch(add({.op = Op::kVar, .value = answer, .where = where}), yes, no, where);
}

void Appender::copy(uint32_t from, uint32_t to, Location where) {
  const uint32_t size = thread_.variables[from].size;
  // The first assignment is to the whole, which shows that the old value is dead.
  for (uint32_t element = 0; element < size; ++element) {
    const ExprId index = size == 1 ? kNone : constant(element, where);
    emit({.code = Code::kAssign,
          .where = where,
          .variable = to,
          .index = element == 0 ? kNone : index,
          .value = add({.op = Op::kVar, .value = from, .a = index, .where = where})});
  }
}

ExprId Appender::constant(int64_t value, Location where) {
  program_.exprs.push_back({.value = value, .range = {value, value}, .where = where});
  return static_cast<ExprId>(program_.exprs.size() - 1);
}

ExprId Appender::add(Expr expr) {
  expr.range = kEverything;
  expr.may_fail = true;
  program_.exprs.push_back(std::move(expr));
  return static_cast<ExprId>(program_.exprs.size() - 1);
}

ExprId Appender::renamed(ExprId id, const std::map<uint32_t, uint32_t>& names) {
  if (id == kNone || program_.exprs[id].op == Op::kConst) {
    return id;
  }
  Expr expr = program_.exprs[id];
  for (ExprId* operand : {&expr.a, &expr.b, &expr.c}) {
    *operand = renamed(*operand, names);
  }
  if (expr.op == Op::kVar) {
    expr.value = names.at(expr.value);
  }
  program_.exprs.push_back(std::move(expr));
  return static_cast<ExprId>(program_.exprs.size() - 1);
}

uint32_t Appender::spare(uint32_t variable, uint32_t number) {
  const auto [entry, is_new] = spares_.try_emplace({variable, number}, thread_.variables.size());
  if (is_new) {
    thread_.variables.push_back({"", thread_.variables[variable].type, thread_.variables[variable].size});
  }
  return entry->second;
}

std::vector<uint32_t> variables_read(const Program& program, const Instruction& at) {
  std::set<uint32_t> read;
  for_each_operand(at, [&](ExprId operand) {
    for_each_part(program, operand, [&](const Expr& part) {
      if (part.op == Op::kVar) {
        read.insert(part.value);
      }
    });
  });
  if (at.code == Code::kAssign && at.index != kNone) {
    read.insert(at.variable);
  }
  return {read.begin(), read.end()};
}

std::vector<uint32_t> variables_read(const Program& program, const std::vector<Instruction>& code,
                                     Stretch stretch) {
  std::set<uint32_t> read;
  for (Pc pc = stretch.last + 1; pc-- > stretch.pc;) {
    read.erase(code[pc].variable);
    std::ranges::copy(variables_read(program, code[pc]), std::inserter(read, read.end()));
  }
  return {read.begin(), read.end()};
}

Backlog::Items Backlog::having(const Thread& thread, Code code) const {
  Items found = 0;
  for (size_t index = 0; index < items_.size(); ++index) {
    found |= thread.code[items_[index].pc].code == code ? item_bit(index) : 0;
  }
  return found;
}

Backlog::Items Backlog::feeding(const std::vector<uint32_t>& variables) const {
  Items found = 0;
  for (const uint32_t variable : variables) {
    if (const auto owed = owed_.find(variable); owed != owed_.end()) {
      found |= item_bit(std::ranges::find(items_, owed->second, &Item::result) - items_.begin());
    }
  }
  return found;
}

uint32_t Backlog::unused_copy(Appender& out, uint32_t variable, const Item& newest) const {
  for (uint32_t number = 0;; ++number) {
    const uint32_t copy = out.spare(variable, number);
    const auto uses = [&](const Item& item) {
      return item.result == copy || (item.names.contains(variable) && item.names.at(variable) == copy);
    };
    if (!uses(newest) && std::ranges::none_of(items_, uses)) {
      return copy;
    }
  }
}

void Backlog::put_off(Appender& out, Stretch stretch, Items needs, bool is_root) {
  const Instruction at = out.thread().code[stretch.last];
  Item item{stretch, needs, {}, kNone, is_root};
  for (const uint32_t variable : variables_read(out.program(), out.thread().code, stretch)) {
    const bool is_owed = owed_.contains(variable);
    const uint32_t copy = is_owed ? owed_.at(variable) : unused_copy(out, variable, item);
    item.names[variable] = copy;
    if (!is_owed) {
      out.copy(variable, copy, at.where);
    }
  }
  if (at.variable != kNone) {
    item.result = unused_copy(out, at.variable, item);
    owed_[at.variable] = item.result;
  }
  items_.push_back(std::move(item));
}

void Backlog::note_passed() {
  for (Item& item : items_) {
    item.is_passed = true;
  }
}

Backlog::Items Backlog::with_needs(Items wanted) const {
  for (size_t index = items_.size(); index-- > 0;) {
    wanted |= (wanted & item_bit(index)) != 0 ? items_[index].needs : 0;
  }
  return wanted;
}

void Backlog::run(Appender& out, Items wanted) {
  wanted = with_needs(wanted);
  for (size_t index = 0; index < items_.size();) {
    if ((wanted & item_bit(index)) == 0 && (items_[index].needs != 0 || items_[index].is_root)) {
      ++index;
      continue;
    }
    emit(out, items_[index]);
    items_.erase(items_.begin() + index);
    wanted = without_item(wanted, index);
    for (Item& item : items_) {
      item.needs = without_item(item.needs, index);
    }
  }
}

void Backlog::emit_instructions(Appender& out, const Item& item) {
  const uint32_t result = out.thread().code[item.last].variable;
  std::map<uint32_t, uint32_t> names = item.names;
  const bool branches = item.pc != item.last;
  std::vector<Pc> behind(branches ? item.last - item.pc + 1 : 0);  // A label for each instruction.
  std::ranges::generate(behind, [&] { return out.label(); });
  for (Pc pc = item.pc; pc <= item.last; ++pc) {
    Instruction at = out.thread().code[pc];
    for_each_operand(at, [&](ExprId& operand) { operand = out.renamed(operand, names); });
    if (at.variable == result) {
      at.variable = item.result;
    } else if (at.variable != kNone) {
      // Dead behind the item, so all items share it.
      const uint32_t copy = out.spare(at.variable, kNone);
      names[at.variable] = copy;
      at.variable = copy;
    }
    at.is_late = item.is_passed;
    if (branches) {
      for_each_target(at, [&](Pc& target) { target = behind[target - item.pc - 1]; });
    }
    out.emit(std::move(at));
    if (branches) {
      out.resume(behind[pc - item.pc]);
    }
  }
}

void Backlog::emit(Appender& out, const Item& item) {
  const Instruction at = out.thread().code[item.last];
  const uint32_t variable = at.variable;
  const Location where = at.where;
  if (at.code == Code::kAssign && at.index != kNone) {
    out.copy(item.names.at(variable), item.result, where);
  }
  emit_instructions(out, item);
  if (const auto owed = owed_.find(variable); owed != owed_.end() && owed->second == item.result) {
    out.copy(item.result, variable, where);
    owed_.erase(owed);
  }
}

}  // namespace ringcheck::language
