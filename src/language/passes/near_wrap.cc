// With `-D fabric.wrap=K`, each wide counter starts K short of its wrap, and has its real value from there
// on. That tries a counter which no number of messages brings to its wrap, such as an epoch.
//
// A variant may rely on its counters' start, as when one numbers the messages, or stands against a loop's
// variable. So where a counter meets a plain value, the distance between their starts is put in. A job checks
// that this has left the variant as it was: with a K that no run reaches, it must have no violation.
#include <fmt/core.h>

#include <algorithm>
#include <bit>

#include "base/error.h"
#include "language/counters.h"
#include "language/intervals.h"
#include "language/passes/passes.h"
#include "language/syntax/lexer.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

class MovedStart {
 public:
  MovedStart(Program& program, int64_t wrap)
      : before_(program), flow_(before_), program_(program), wrap_(wrap) {}

  void apply() {
    for (uint32_t array = 0; array < program_.arrays.size(); ++array) move_start_of(array);
    for (thread_ = 0; thread_ < program_.threads.size(); ++thread_) {
      std::vector<bool> is_declared(program_.threads[thread_].variables.size());
      for (Instruction& at : program_.threads[thread_].code) {
        rewrite(at);
        if (at.code == Code::kAssign && !is_declared[at.variable]) move_start_of(at);
        if (at.variable != kNone) is_declared[at.variable] = true;
      }
    }
    thread_ = kNone;
    is_bookkeeping_ = true;
    for (auto* properties :
         {&program_.invariants, &program_.finals, &program_.covers, &program_.exemptions}) {
      for (Property& property : *properties) property.holds = moved(property.holds);
    }
  }

 private:
  int64_t start_of(int64_t value, int64_t modulus) const {
    return (value % modulus - wrap_ % modulus + 2 * modulus) % modulus;
  }

  void move_start_of(uint32_t index) {
    Array& array = program_.arrays[index];
    const CounterShape& shape = flow_.of_array(index);
    if (shape.is_counter() && array.type.notation == kNone) {
      array.initial = std::clamp(start_of(array.initial, shape.modulus), array.type.low, array.type.high);
    } else if (shape.wraps() && array.type.notation != kNone) {
      int64_t stride = 1;
      for (const auto& [name, type] : program_.notations[array.type.notation].fields) {
        const int64_t values = type.high - type.low + 1;
        const int64_t digit = array.initial / stride % values;
        if (type.wraps && flow_.found().types.contains(program_.points.mods[type.mod].where))
          array.initial += (start_of(digit, values) - digit) * stride;
        stride *= values;
      }
    }
  }

  // Any later constant is a reset, which sets the real value.
  void move_start_of(Instruction& declaration) {
    const Variable& variable = program_.threads[thread_].variables[declaration.variable];
    const CounterShape& shape = flow_.of_variable(thread_, declaration.variable);
    const Expr& given = program_.exprs[declaration.value];
    const Expr& value = given.op == Op::kWrap || given.op == Op::kFit ? program_.exprs[given.a] : given;
    if (!shape.is_counter() || variable.given == Variable::Given::kByNoVar || value.op != Op::kConst) return;
    declaration.value = constant(
        std::clamp(start_of(value.value, shape.modulus), variable.type.low, variable.type.high), value.where);
  }

  void rewrite(Instruction& at) {
    is_bookkeeping_ = flow_.assertion_at(at.where).has_value();
    const Post& post = at.post;
    for_each_operand(at, [&](ExprId& operand) {
      const bool is_data =
          std::ranges::any_of(post.values, [&](const ExprId& id) { return &id == &operand; });
      if (is_data && post.verb != Verb::kFetchAdd) {
        operand = moved_into(operand, program_.arrays[post.remote.array].type);
      } else {
        operand =
            at.code == Code::kDeliver || at.code == Code::kAssert ? from_start(operand) : moved(operand);
      }
    });
  }

  ExprId add(Expr added) {
    program_.exprs.push_back(std::move(added));
    return program_.exprs.size() - 1;
  }

  ExprId constant(int64_t value, Location where) {
    return add({.value = value, .range = {value, value}, .where = where});
  }

  ExprId with(ExprId id, Op op, int64_t number) {
    const Location where = program_.exprs[id].where;
    return add({.op = op,
                .a = id,
                .b = constant(number, where),
                .range = kEverything,
                .may_fail = true,
                .where = where});
  }

  // Until its counters wrap, that sum is then what it was.
  ExprId less_start(ExprId id, const CounterShape& sum) {
    return sum.counters == 0 || sum.is_opaque ? id : with(id, Op::kSub, sum.counters * (sum.modulus - wrap_));
  }

  // The value that it would have, had its counters started as written.
  ExprId from_start(ExprId id) {
    if (id == kNone) return id;
    Expr expr = before_.exprs[id];
    const CounterShape shape = flow_.of(thread_, id);
    const bool is_field = expr.op == Op::kMod && expr.remainder == kNone;
    const bool is_read = expr.op == Op::kVar || expr.op == Op::kWord || is_field;
    if (is_read && shape.is_counter()) return with(with(moved(id), Op::kAdd, wrap_), Op::kMod, shape.modulus);
    if (is_read) return moved(id);
    for (ExprId* operand : {&expr.a, &expr.b, &expr.c}) *operand = from_start(*operand);
    return add(std::move(expr));
  }

  ExprId moved_into(ExprId id, const Type& type) {
    const CounterShape shape = flow_.of(thread_, id);
    if (!is_narrow(type)) {
      const bool becomes_counter = type.wraps && is_wide_modulus(type.high + 1) && shape.counts == 1;
      return becomes_counter ? with(moved(id), Op::kSub, wrap_) : moved(id);
    }
    if (type.wraps) return less_start(moved(id), shape);
    return shape.is_counter() ? from_start(id) : moved(id);
  }

  bool has_wide_constant(ExprId id) const {
    return before_.exprs[id].op == Op::kConst && is_wide_constant(before_.exprs[id].value);
  }

  // As `taken / SLOTS`, which must stay in phase with plain counts. The top bits are no lap.
  bool is_lap(const Expr& expr) const {
    if ((expr.op != Op::kDiv && expr.op != Op::kShr) || before_.exprs[expr.b].op != Op::kConst) return false;
    const int64_t by = before_.exprs[expr.b].value;
    const int64_t quarter = flow_.of(thread_, expr.a).modulus / 4;
    return by > 0 && (expr.op == Op::kDiv
                          ? by < quarter
                          : by < static_cast<int64_t>(std::bit_width(static_cast<uint64_t>(quarter))) - 1);
  }

  ExprId moved(ExprId id) {
    if (id == kNone) return id;
    Expr expr = before_.exprs[id];
    const bool compares = expr.op >= Op::kEq && expr.op <= Op::kGe;
    if (compares && is_bookkeeping_) return from_start(id);
    if (const int64_t divisor = divisor_of(before_, expr)) {
      expr.a = moved_into(expr.a, {0, divisor - 1, true});
    } else if (is_lap(expr)) {
      expr.a = less_start(moved(expr.a), flow_.of(thread_, expr.a));
    } else if (expr.op == Op::kFit || expr.op == Op::kIndex) {
      expr.a = moved_into(expr.a, expr.op == Op::kFit ? expr.range : Type{0, expr.value - 1});
    } else {
      const CounterShape sum = compares || expr.op == Op::kAdd || expr.op == Op::kSub
                                   ? flow_.sum_of(thread_, expr.a, expr.b, expr.op == Op::kAdd ? 1 : -1)
                                   : CounterShape();
      const bool meets_count = sum.counters != 0 && sum.counters + sum.counts == 0;
      if (compares && sum.counters != 0 && !meets_count && !sum.is_opaque && !has_wide_constant(expr.a) &&
          !has_wide_constant(expr.b))
        return from_start(id);
      for (ExprId* operand : {&expr.a, &expr.b, &expr.c}) *operand = moved(*operand);
      if (meets_count) expr.a = less_start(expr.a, sum);
    }
    return add(std::move(expr));
  }

  const Program before_;
  const CounterFlow flow_;
  Program& program_;
  const int64_t wrap_;
  uint32_t thread_ = kNone;
  bool is_bookkeeping_ = false;
};

}  // namespace

std::optional<int64_t> wrap_number_of(const Variant& variant, std::string_view define) {
  const auto given = variant.defines.find(std::string(define));
  if (given == variant.defines.end()) return {};
  const std::optional<int64_t> number = parse_integer(given->second);
  if (number.value_or(0) < 1 || *number > kMostWideModulus)
    throw InputError(fmt::format("error: -D {} must be a number from 1 to {}", define, kMostWideModulus));
  return number;
}

void start_near_wraps(Program& program) {
  const std::optional<int64_t> wrap = wrap_number_of(program.variant, kWrapDefine);
  if (!wrap) return;
  constexpr uint32_t kLastFabricWithOldWraps = 7;
  if (program.variant.fabric <= kLastFabricWithOldWraps) {
    start_near_old_wraps(program, *wrap);
  } else {
    MovedStart(program, *wrap).apply();
  }
}

}  // namespace ringcheck::language
