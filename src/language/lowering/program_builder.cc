#include "language/lowering/program_builder.h"

#include <algorithm>
#include <functional>
#include <numeric>

#include "language/evaluate.h"
#include "language/limits.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {

uint32_t elements_of(const std::vector<uint32_t>& shape) {
  return std::accumulate(shape.begin(), shape.end(), 1U, std::multiplies<>());
}

std::optional<Symbol::Kind> passed_by_name(const TypeSyntax& syntax, const Scope& scope) {
  if (syntax.kind == TypeSyntax::kQueuePair) {
    return Symbol::kEnd;
  }
  static const std::map<std::string, Symbol::Kind> kKinds = {
      {"host", Symbol::kHost},     {"stream", Symbol::kStream},
      {"receives", Symbol::kPool}, {"completions", Symbol::kCompletionQueue},
      {"region", Symbol::kRegion}, {"lock", Symbol::kLock},
      {"timer", Symbol::kTimer}};
  const auto found =
      syntax.kind == TypeSyntax::kEnum ? kKinds.find(syntax.operands[0].name.text) : kKinds.end();
  // These words are not reserved, so a variant's own type of that name wins.
  if (found == kKinds.end() || scope.find(found->first, Symbol::kEnum) != nullptr ||
      record_of(syntax, scope) != nullptr) {
    return std::nullopt;
  }
  return found->second;
}

void check_callable_name(const Name& name, Symbol::Kind kind) {
  // This list does not grow: a routine hides any other built-in call, so that adding one breaks no variant.
  constexpr std::array kReserved = {"write",      "write_from", "read",    "fetch_add", "compare_swap",
                                    "flush",      "send",       "poll",    "recv",      "has_completion",
                                    "has_notice", "failed",     "drained", "close",     "settle",
                                    "deliver",    "assert",     "any",     "min",       "max"};
  if (std::ranges::count(kReserved, name.text) != 0) {
    refuse(name.where, "'{}' is built in, so it cannot name {}", name.text, describe(kind));
  }
}

void ProgramBuilder::spend_term(Location where, int64_t count) {
  terms_ += count;
  if (terms_ > limits::kTerms) {
    refuse(where,
           "with its arrays expanded and its routines inlined, the variant is past the limit of {} terms",
           limits::kTerms);
  }
}

// Each quantifier and operator around a term looks at it once, so only far more looks show too many terms.
void ProgramBuilder::spend_look(Location where) {
  constexpr int64_t kLooksForEachTerm = 8;
  if (++looks_ > kLooksForEachTerm * limits::kTerms) {
    spend_term(where);
  }
}

void ProgramBuilder::spend_instruction(Location where) {
  if (++instructions_ > limits::kInstructions) {
    refuse(
        where,
        "with its arrays expanded and its routines inlined, the variant is past the limit of {} instructions",
        limits::kInstructions);
  }
}

int64_t ProgramBuilder::fixed(Linear value, Location where) const {
  if (value.lengths != 0) {
    refuse(where, "{} cannot be 'any', because this depends on it, and must be one number", length.name);
  }
  return value.offset;
}

void ProgramBuilder::declare_constant(const Binding& binding, Scope& scope) {
  const Linear value = linear(*binding.value, scope);
  Symbol constant{.value = value.offset, .lengths = value.lengths};
  constant.type.notation = notation_of_constant(*binding.value, scope);
  check_constant_record(constant.type.notation, *binding.value, scope);
  scope.declare(binding.name, std::move(constant));
}

void ProgramBuilder::check_constant_record(uint32_t wanted, const Node& source, const Scope& scope) const {
  refuse_other_record(program, wanted, source,
                      [&](const Node& node) { return notation_of_constant(node, scope); });
}

Linear ProgramBuilder::fold(const Node& node, const Scope& scope, bool live) {
  spend_term(node.where);
  if (node.kind == Node::kNumber) {
    return {node.number};
  }
  if (node.is_unowned()) {
    const Symbol& symbol = scope.get(node.name);
    if (symbol.kind != Symbol::kConstant) {
      refuse(node.where, "'{}' is {}, but a constant is needed here", node.name.text, describe(symbol.kind));
    }
    if (!node.children.empty()) {
      refuse(node.where, "'{}' is not an array", node.name.text);
    }
    return {symbol.value, live ? symbol.lengths : 0};
  }
  if (node.kind == Node::kQuantifier) {
    const bool all = node.op == Op::kAnd;
    const Unrolled values = unrolled(node.children[1], node.children[2], scope);
    bool decided = false;
    for (int64_t i = 0; i < values.count; ++i) {
      Scope inner(&scope);
      inner.declare(node.name, {.value = values.first + i});
      decided = length.is_true(fold(node.children[0], inner, live && !decided), node.where) != all || decided;
    }
    return {decided != all ? 1 : 0};
  }
  if (const Record* record = record_made_by(node, scope)) {
    int64_t packed = 0;
    for (const auto& [field, given] : given_fields(*record, node)) {
      const int64_t value = fixed(fold(*given, scope, live), given->where);
      const std::optional<int64_t> fitted = fit(field->type, value);
      if (!fitted && live) {
        refuse(given->where, "{} does not fit '{}', which holds {}", value, field->name,
               to_string(field->type));
      }
      if (field->packed != kNone && fitted != field->type.low && live) {
        refuse(given->where, "{} cannot be 'any', because this constant is a record with a count",
               length.name);
      }
      packed += (fitted.value_or(field->type.low) - field->type.low) * field->stride;
    }
    return {packed};
  }
  if (node.kind != Node::kOperator) {
    refuse(node.where, "a constant is needed here");
  }
  return fold_operator(node, scope, live);
}

Linear ProgramBuilder::fold_operator(const Node& node, const Scope& scope, bool live) {
  const Linear a = fold(node.children[0], scope, live);
  const auto holds = [&] { return length.is_true(a, node.where); };
  if (node.op == Op::kCond) {
    const Linear b = fold(node.children[1], scope, live && holds());
    const Linear c = fold(node.children[2], scope, live && !holds());
    return holds() ? b : c;
  }
  const bool skips = (node.op == Op::kAnd && !holds()) || (node.op == Op::kOr && holds());
  const Linear b = node.children.size() > 1 ? fold(node.children[1], scope, live && !skips) : Linear{};
  if (a.lengths != 0 || b.lengths != 0) {
    return length.apply(node.op, a, b, node.where);
  }
  const std::optional<int64_t> value = apply(node.op, a.offset, b.offset);
  if (!value && live) {
    refuse(node.where, "{}, in a constant", why_undefined(node.op, b.offset));
  }
  return {value.value_or(0)};
}

int64_t ProgramBuilder::bounded(const Node& node, const Scope& scope, std::string_view what, int64_t low,
                                int64_t high) {
  const int64_t value = constant(node, scope);
  if (value < low) {
    refuse(node.where, "{} is {}, but must be at least {}", what, value, low);
  }
  if (value > high) {
    refuse(node.where, "{} is {}, past the limit of {}", what, value, high);
  }
  return value;
}

Type ProgramBuilder::type(const TypeSyntax& syntax, const Scope& scope) {
  spend_term(syntax.where);
  switch (syntax.kind) {
    case TypeSyntax::kBool:
      return {0, 1};
    case TypeSyntax::kMod: {
      const int64_t modulus = constant(syntax.operands[0], scope);
      if (modulus < 1) {
        refuse(syntax.where, "the type mod {} is empty", modulus);
      }
      return {0, (narrowing ? narrowing->modulus_at(syntax.where, modulus) : modulus) - 1, true};
    }
    case TypeSyntax::kRange: {
      const int64_t low = constant(syntax.operands[0], scope);
      const Linear high = linear(syntax.operands[1], scope);
      if (high.lengths != 0) {
        return length.range_to(low, high, syntax.where);
      }
      const Type range{low, high.offset};
      if (range.low > range.high) {
        refuse(syntax.where, "the type {} is empty", to_string(range));
      }
      return range;
    }
    case TypeSyntax::kEnum: {
      const Name& name = syntax.operands[0].name;
      if (const Symbol* symbol = scope.find(name.text, Symbol::kEnum)) {
        return symbol->type;
      }
      if (const Record* record = record_of(syntax, scope)) {
        return record->type();
      }
      if (passed_by_name(syntax, scope)) {
        refuse(name.where, "only a routine's parameter can have the type {}", name.text);
      }
      std::vector<std::string> types = scope.visible_names(Symbol::kEnum);
      std::ranges::copy(scope.visible_names(Symbol::kRecord), std::back_inserter(types));
      types.emplace_back("bool");
      const std::string hint = suggestion(name.text, types);
      refuse(name.where, "unknown type '{}'{}", name.text,
             hint.empty() ? "; a type is LOW..HIGH, bool, mod K, an enum or a record" : hint);
    }
    case TypeSyntax::kQueuePair:
      break;
  }
  refuse(syntax.where, "only a routine's parameter can have the type qp");
}

Type ProgramBuilder::stored_type(const TypeSyntax& syntax, const Scope& scope, std::string name) {
  Type stored = type(syntax, scope);
  if (stored.wraps) {
    std::vector<Points::Mod>& mods = program.points.mods;
    const Location where = syntax.where;
    stored.mod = mods_.try_emplace({where.file, where.line, where.column}, mods.size()).first->second;
    if (stored.mod == mods.size()) {
      mods.push_back({std::move(name), where, stored.high == 0});
    }
  }
  return stored;
}

uint32_t ProgramBuilder::remainder_at(Op op, Location where) {
  std::vector<Points::Remainder>& remainders = program.points.remainders;
  const auto [known, is_new] = remainders_.try_emplace(where, remainders.size());
  if (is_new) remainders.push_back({where, op});
  return known->second;
}

std::vector<uint32_t> ProgramBuilder::shape(const Binding& binding, const Scope& scope, int64_t& total) {
  std::vector<uint32_t> dimensions;
  dimensions.reserve(binding.shape.size());
  for (const Node& size : binding.shape) {
    dimensions.push_back(
        bounded(size, scope, fmt::format("the size of '{}'", binding.name.text), 1, limits::kElements));
  }
  total += elements_of(dimensions);
  if (total > limits::kElements) {
    refuse(binding.name.where, "'{}' takes the variant past the limit of {} elements", binding.name.text,
           limits::kElements);
  }
  return dimensions;
}

Unrolled ProgramBuilder::unrolled(const Node& first, const Node& last, const Scope& scope) {
  const int64_t low = constant(first, scope);
  const __int128 count = std::max<__int128>(__int128{constant(last, scope)} - low + 1, 0);
  if (count > Unrolled::kMost) {
    refuse(first.where, "this range is unrolled, and has more than the limit of {} values", Unrolled::kMost);
  }
  spend_term(first.where, static_cast<int64_t>(count));
  return {low, static_cast<int64_t>(count)};
}

void ProgramBuilder::declare_elements(const Declaration& declaration, Symbol::Kind kind, size_t existing,
                                      int64_t limit, std::string_view plural,
                                      const std::function<void(std::string, const Scope&)>& add) {
  const std::string& name = declaration.name.text;
  Symbol symbol{.kind = kind, .id = static_cast<uint32_t>(existing)};
  if (declaration.count) {
    symbol.shape.push_back(
        bounded(*declaration.count, globals, fmt::format("the size of '{}'", name), 1, limit));
  }
  const uint32_t count = elements_of(symbol.shape);
  if (symbol.id + count > limit) {
    refuse(declaration.name.where, "the variant has more than the limit of {} {}", limit, plural);
  }
  globals.declare(declaration.name, std::move(symbol));
  for (uint32_t i = 0; i < count; ++i) {
    Scope scope(&globals);
    if (!declaration.index.text.empty()) {
      scope.declare(declaration.index, {.value = i});
    }
    add(declaration.count ? fmt::format("{}[{}]", name, i) : name, scope);
  }
}

uint32_t ProgramBuilder::element(const Node& node, const Scope& scope, Symbol::Kind kind) {
  if (!node.is_unowned()) {
    refuse(node.where, "expected the name of {}", describe(kind));
  }
  const Symbol& symbol = scope.get(node.name, kind);
  if (node.children.size() != symbol.shape.size()) {
    refuse(node.where, "'{}' {}", node.name.text,
           symbol.shape.empty() ? "is not an array" : "is an array, and needs one index");
  }
  if (symbol.shape.empty()) {
    return symbol.id;
  }
  const int64_t index = constant(node.children[0], scope);
  if (index < 0 || index >= symbol.shape[0]) {
    refuse(node.where, "the index {} is outside '{}', which has 0..{}", index, node.name.text,
           symbol.shape[0] - 1);
  }
  return symbol.id + static_cast<uint32_t>(index);
}

void ProgramBuilder::declare_routine(const Routine& routine, Scope& scope) {
  check_callable_name(routine.name, Symbol::kRoutine);
  Scope parameters;
  for (const Binding& parameter : routine.parameters) {
    spend_term(parameter.name.where);
    parameters.declare(parameter.name, {});
    if (!passed_by_name(*parameter.type, scope)) {
      type(*parameter.type, scope);
    }
  }
  if (routine.result) {
    type(*routine.result, scope);
  }
  spend_term(routine.name.where);
  scope.declare(routine.name, {.kind = Symbol::kRoutine, .routine = &routine});
}

uint32_t ProgramBuilder::statement_mark(Location where) {
  const auto [found, added] =
      statement_marks_.try_emplace({where.file, where.line, where.column}, marks.size());
  if (added) {
    marks.push_back({where});
  }
  return found->second;
}

uint32_t ProgramBuilder::goal_mark(const Name& name) {
  if (name.text.empty()) {
    refuse(name.where, "a cover needs a name");
  }
  const auto [found, added] = goal_marks_.try_emplace(name.text, marks.size());
  if (added) {
    marks.push_back({name.where, true, name.text});
  }
  return found->second;
}

uint32_t ProgramBuilder::assumption_mark(uint32_t assumption, bool holds) {
  marks.push_back({.assumption = assumption, .holds = holds});
  return marks.size() - 1;
}

uint32_t ProgramBuilder::add_assumption(Location where) {
  program.points.assumptions.push_back({where});
  return program.points.assumptions.size() - 1;
}

}  // namespace ringcheck::language
