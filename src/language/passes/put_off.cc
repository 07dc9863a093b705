#include "language/passes/put_off.h"

#include <algorithm>
#include <set>

#include "language/traverse.h"

namespace ringcheck::language {

// The queue pairs of a pick follow each other, and the first end of a completion queue stands for it.
Touched tested_cell(const Program& program, Code test, const Instruction& at) {
  return {.is_word = true,
          .array = static_cast<uint32_t>(program.arrays.size()) + static_cast<uint32_t>(test),
          .index = at.pick.index,
          .first = at.pick.ids.front() / 2,
          .count = at.pick.index == kNone ? 1 : static_cast<uint32_t>(at.pick.ids.size())};
}

Touched cell_of(const Program& program, const Thread& thread, const Instruction& at) {
  if (is_test(at.code)) {
    return tested_cell(program, at.code, at);
  }
  if (at.word.array != kNone) {
    return {true, at.word.array, at.word.index, writes_word(at.code)};
  }
  if (at.code != Code::kAssign) {
    return {};
  }
  if (thread.variables[at.variable].size > 1) {
    return {false, at.variable, at.index, true};
  }
  const Expr& value = program.exprs[at.value];
  return value.op == Op::kVar && value.a != kNone
             ? Touched{false, static_cast<uint32_t>(value.value), value.a}
             : Touched{};
}

std::optional<bool> clash(const Program& program, const Touched& a, const Touched& b) {
  // Others can write a word between two loads, so those keep their order too.
  if (a.array == kNone || a.array != b.array || a.is_word != b.is_word ||
      !(a.is_word || a.is_written || b.is_written) || a.first >= b.first + b.count ||
      b.first >= a.first + a.count) {
    return false;
  }
  if (a.is_word && a.array >= program.arrays.size()) {
    return a.count == 1 && b.count == 1 ? std::optional(true) : std::nullopt;
  }
  if (a.index == kNone || b.index == kNone) {
    return true;
  }
  const Expr& one = program.exprs[a.index];
  const Expr& other = program.exprs[b.index];
  return one.op == Op::kConst && other.op == Op::kConst ? std::optional(one.value == other.value)
                                                        : std::nullopt;
}

std::vector<uint32_t> scalars_read(const Program& program, const Thread& thread, const Instruction& at) {
  std::set<uint32_t> read;
  for_each_operand(at, [&](ExprId operand) {
    for_each_part(program, operand, [&](const Expr& part) {
      if (part.op == Op::kVar && thread.variables[part.value].size == 1) {
        read.insert(part.value);
      }
    });
  });
  return {read.begin(), read.end()};
}

Pc end_of_selection(std::span<const Instruction> code, Pc branch) {
  const auto last =
      std::ranges::find(code.rbegin(), code.rend(), code[branch].number, &Instruction::variable);
  return last == code.rend() ? kNone : static_cast<Pc>(code.rend() - last - 1);
}

std::optional<size_t> Backlog::giving(uint32_t copy) const {
  const auto found = std::ranges::find(items_, copy, &Item::result);
  return found == items_.end() ? std::nullopt : std::optional<size_t>(found - items_.begin());
}

std::optional<size_t> Backlog::owing(const std::vector<uint32_t>& scalars) const {
  const auto found = std::ranges::find_if(scalars, [&](uint32_t each) { return owed_.contains(each); });
  return found == scalars.end() ? std::nullopt : giving(owed_.at(*found));
}

std::optional<size_t> Backlog::owing(const std::vector<uint32_t>& scalars, const Item& item) const {
  for (const uint32_t scalar : scalars) {
    if (const std::optional<size_t> giver = giving(item.names.at(scalar))) {
      return giver;
    }
  }
  return std::nullopt;
}

uint32_t Backlog::unused_copy(Appender& out, uint32_t variable) const {
  for (uint32_t number = 0;; ++number) {
    const uint32_t copy = out.spare(variable, number);
    const auto uses = [&](const Item& item) {
      return item.result == copy || (item.names.contains(variable) && item.names.at(variable) == copy);
    };
    if (std::ranges::none_of(items_, uses)) {
      return copy;
    }
  }
}

void Backlog::put_off(Appender& out, Item item) {
  const Location where = out.thread().code[item.pc].where;
  std::set<uint32_t> read;
  for (Pc pc = item.last + 1; pc-- > item.pc;) {
    const Instruction& at = out.thread().code[pc];
    read.erase(at.variable);
    for (const uint32_t scalar : scalars_read(out.program(), out.thread(), at)) {
      read.insert(scalar);
    }
  }
  Item& added = items_.emplace_back(std::move(item));
  for (const uint32_t scalar : read) {
    const bool is_owed = owed_.contains(scalar);
    const uint32_t copy = is_owed ? owed_.at(scalar) : unused_copy(out, scalar);
    added.names[scalar] = copy;
    if (!is_owed) {
      out.copy(scalar, copy, where);
    }
  }
  if (const uint32_t set = out.thread().code[added.last].variable;
      set != kNone && out.thread().variables[set].size == 1) {
    added.variable = set;
    owed_[set] = added.result = unused_copy(out, set);
  }
}

void Backlog::run(Appender& out, size_t index, Instruction at) {
  Item& item = items_[index];
  const Location where = at.where;
  at.is_late = item.is_passed;
  if (item.is_selection && at.variable != item.variable) {
    if (at.variable != kNone) {
      const uint32_t copy = unused_copy(out, at.variable);
      item.names[at.variable] = copy;
      at.variable = copy;
    }
    move_on(index, at.next);
    return out.emit(std::move(at));
  }
  at.variable = item.variable == kNone ? at.variable : item.result;
  out.emit(std::move(at));
  if (const auto owed = owed_.find(item.variable); owed != owed_.end() && owed->second == item.result) {
    out.copy(item.result, item.variable, where);
    owed_.erase(owed);
  }
  remove(index);
}

void Backlog::move_on(size_t index, Pc pc) {
  items_[index].pc = pc;
  items_[index].clashes.clear();
  items_[index].forwards.reset();
}

void Backlog::remove(size_t index) {
  items_.erase(items_.begin() + static_cast<std::ptrdiff_t>(index));
  for (Item& item : items_) {
    std::map<size_t, bool> clashes;
    for (const auto& [older, is_same] : item.clashes) {
      if (older != index) {
        clashes[older > index ? older - 1 : older] = is_same;
      }
    }
    item.clashes = std::move(clashes);
  }
}

}  // namespace ringcheck::language
