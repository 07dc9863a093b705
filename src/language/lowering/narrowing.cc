#include "language/lowering/narrowing.h"

#include <algorithm>
#include <bit>

namespace ringcheck::language {
namespace {

constexpr int64_t kQuarters = 4;

bool is_power_of_two(int64_t number) { return std::has_single_bit(static_cast<uint64_t>(number)); }
int64_t bits_of(int64_t power) { return std::countr_zero(static_cast<uint64_t>(power)); }

void add_names(const Node& node, std::set<std::string>& names) {
  if (node.is_bare_name()) names.insert(node.name.text);
  for (const Node& child : node.children) add_names(child, names);
}

}  // namespace

Narrowing::Narrowing(const WideCounters& counters, int64_t least)
    : checks_(counters.checks), types_(counters.types) {
  std::set<int64_t> divisors = counters.divisors;
  divisors.insert({2, kQuarters});
  for (const int64_t modulus : counters.moduli) {
    const auto is_alike = [&](int64_t small) {
      return is_power_of_two(small) == is_power_of_two(modulus) &&
             std::ranges::all_of(divisors,
                                 [&](int64_t by) { return (small % by == 0) == (modulus % by == 0); });
    };
    int64_t small = constant(modulus);  // It may be spelt by a smaller one.
    if (small == modulus) small = std::max(least, 2 * largest());
    while (!is_wide_constant(small) && !is_alike(small)) ++small;
    if (!is_wide_constant(small)) small_[modulus] = small;
  }
  // A constant that stays wide would mean something else beside a small modulus.
  if (std::ranges::any_of(counters.wide_constants, [&](int64_t value) { return constant(value) == value; }))
    small_.clear();
}

int64_t Narrowing::modulus_at(Location type, int64_t modulus) const {
  return types_.contains(type) && small_.contains(modulus) ? small_.at(modulus) : modulus;
}

int64_t Narrowing::constant(int64_t value) const {
  constexpr int64_t kMostModuli = 4;
  constexpr int64_t kMostDistance = 1024;
  if (const auto same = small_.find(value); same != small_.end()) return same->second;
  for (const auto& [modulus, small] : small_) {
    if (value > (kMostModuli + 1) * modulus || value < -(kMostModuli + 1) * modulus) continue;
    const int64_t quarters = (kQuarters * value + (value < 0 ? -modulus : modulus) / 2) / modulus;
    const int64_t distance = value - quarters * modulus / kQuarters;
    if (quarters != 0 && std::abs(distance) <= kMostDistance) return quarters * small / kQuarters + distance;
  }
  return value;
}

// A check that takes counters for counts holds only until they wrap.
void Narrowing::finish(Program& program) const {
  narrow_shifts(program);
  const auto drop = [&](Location where, ExprId& holds) {
    if (!checks_.contains(where)) return;
    holds = program.exprs.size();
    program.exprs.push_back({.value = 1, .range = {1, 1}, .where = where});
  };
  for (Thread& thread : program.threads) {
    for (Instruction& at : thread.code) {
      if (at.code == Code::kAssert) drop(at.where, at.value);
    }
  }
  for (auto* properties : {&program.invariants, &program.finals}) {
    for (Property& property : *properties) drop(property.where, property.holds);
  }
}

// A shift by the width or by one less, and `(x << 48) >> 48`, which extends a sign.
void Narrowing::narrow_shifts(Program& program) const {
  constexpr int64_t kWordBits = 64;
  const std::vector<Expr> before = program.exprs;
  const auto count_of = [&](const Expr& shift) {
    const bool is_fixed = (shift.op == Op::kShl || shift.op == Op::kShr) && before[shift.b].op == Op::kConst;
    return is_fixed ? before[shift.b].value : -1;
  };
  const auto set = [&](const Expr& shift, int64_t count) {
    program.exprs[shift.b] = {.value = count, .range = {count, count}, .where = shift.where};
  };
  for (const Expr& shift : before) {
    const int64_t count = count_of(shift);
    for (const auto& [modulus, small] : small_) {
      if (count < 0 || !is_power_of_two(modulus)) continue;
      const int64_t fewer = bits_of(modulus) - bits_of(small);
      const Expr& inner = before[shift.a];
      if (shift.op == Op::kShr && inner.op == Op::kShl && count_of(inner) == count &&
          count == kWordBits - bits_of(modulus)) {
        set(inner, count + fewer);
        set(shift, count + fewer);
      } else if (shift.op == Op::kShl && inner.op == Op::kSub && count == kWordBits - bits_of(modulus)) {
        set(shift, count + fewer);
      } else if (count == bits_of(modulus) || count == bits_of(modulus) - 1) {
        set(shift, count - fewer);
      }
    }
  }
}

void open_sizes(std::vector<Declaration>& declarations) {
  std::set<std::string> sizes;
  for (const Declaration& declaration : declarations) {
    const bool has_size =
        declaration.kind == Declaration::kStream || declaration.kind == Declaration::kReceives;
    if (has_size && declaration.value) add_names(*declaration.value, sizes);
    for (const Binding& binding : declaration.bindings) {
      for (const Node& size : binding.shape) add_names(size, sizes);
    }
  }
  for (Declaration& declaration : declarations) {
    if (declaration.kind != Declaration::kConst) continue;
    const Binding& constant = declaration.bindings[0];
    if (sizes.contains(constant.name.text) && constant.value && constant.value->kind == Node::kNumber)
      declaration.kind = Declaration::kParam;
  }
}

}  // namespace ringcheck::language
