#include <algorithm>

#include "language/lowering/apart.h"
#include "language/lowering/lowering.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {

ExprId Lowering::lower_property(ProgramBuilder& builder, const Node& node, const Scope& scope) {
  Thread nobody{.host = kNone};
  Scope inner(&scope);
  return Lowering(builder, nobody, inner).value(node);
}

bool Lowering::is_constant(const Node& node) {
  if (node.kind == Node::kReference) {
    return node.owner.empty() && resolve(node).kind == Symbol::kConstant;
  }
  return node.kind == Node::kNumber ||
         (node.kind == Node::kOperator &&
          std::ranges::all_of(node.children, [&](const Node& child) { return is_constant(child); }));
}

bool Lowering::takes_step(const Node& node, bool is_repeated) {
  if (is_property()) {
    return false;
  }
  if (is_repeated) {
    builder_.spend_look(node.where);
  }
  if (node.kind == Node::kQuantifier) {
    const Unrolled values = unrolled(node);
    bool found = false;
    for (int64_t i = 0; i < values.count && !found; ++i) {
      found = with_constant(node.name, values.first + i, [&] { return takes_step(node.children[0], true); });
    }
    return found;
  }
  if (field_of(node) != nullptr) {
    return takes_step(node.owner[0], is_repeated);
  }
  // A `mod` field takes an instruction of its own, which a short circuit must skip as it would a step.
  const Record* made = record_made_by(node, *scope_);
  const auto wraps = [](const Field& field) { return field.type.wraps; };
  if ((node.kind == Node::kCall && (made == nullptr || std::ranges::any_of(made->fields, wraps))) ||
      (node.kind == Node::kReference && resolve(node).kind == Symbol::kWord)) {
    return true;
  }
  return std::ranges::any_of(node.children,
                             [&](const Node& child) { return takes_step(child, is_repeated); });
}

bool Lowering::sets_variable(const Node& node) {
  if (out_.in_guard) {
    return false;
  }
  if (node.kind == Node::kCall &&
      ((node.name.text == "poll" && node.children.size() > 1) || routine_of(node) != nullptr)) {
    return true;
  }
  return arguments_set_variable(node) || (!node.owner.empty() && sets_variable(node.owner[0]));
}

bool Lowering::arguments_set_variable(const Node& call) {
  return std::ranges::any_of(call.children, [&](const Node& child) { return sets_variable(child); });
}

ExprId Lowering::value(const Node& node) {
  if (builder_.narrowing && is_constant(node)) {
    Linear constant = builder_.linear(node, *scope_);
    constant.offset = builder_.narrowing->constant(constant.offset);
    return out_.constant(constant, node.where);
  }
  switch (node.kind) {
    case Node::kNumber:
      return out_.constant(node.number, node.where);
    case Node::kReference:
      return reference(node);
    case Node::kOperator:
      return operation(node);
    case Node::kCall:
      return call_value(node);
    case Node::kQuantifier:
      return needs_branches(node) ? select(node) : quantified(node, unrolled(node));
    case Node::kOption:
      refuse(node.where, "expected a value, found the option '{}'", node.name.text);
    default:
      refuse(node.where, "expected a value, found {}", node.kind == Node::kString ? "a string" : "a list");
  }
}

ExprId Lowering::right_side(const Node& node) {
  if (node.kind != Node::kCall) {
    return value(node);
  }
  if (const Symbol* routine = routine_of(node)) {
    return inline_routine(*routine, node, true);
  }
  return node.name.text == "any" ? any(node) : value(node);
}

ExprId Lowering::operation(const Node& node) {
  const std::vector<Node>& operands = node.children;
  const bool steps_follow =
      std::any_of(operands.begin() + 1, operands.end(), [&](const Node& each) { return takes_step(each); });
  if ((node.op == Op::kAnd || node.op == Op::kOr || node.op == Op::kCond) &&
      (steps_follow || (is_apart() && !is_constant(node)))) {
    return select(node);
  }
  ExprId a = value(operands[0]);
  if (steps_follow) {
    a = out_.keep(a, sets_variable(operands[1]));
  }
  const ExprId b = operands.size() > 1 ? value(operands[1]) : kNone;
  const ExprId c = operands.size() > 2 ? value(operands[2]) : kNone;
  return out_.written_operation(node.op, node.where, a, b, c);
}

// One that takes no step. Halving keeps the expression shallow.
ExprId Lowering::quantified(const Node& node, Unrolled values) {
  if (values.count == 0) {
    return out_.constant(node.op == Op::kAnd ? 1 : 0, node.where);
  }
  if (values.count == 1) {
    return with_constant(node.name, values.first,
                         [&] { return out_.truth(value(node.children[0]), node.where); });
  }
  const int64_t half = values.count / 2;
  const ExprId lower = quantified(node, {values.first, half});
  const ExprId upper = quantified(node, {values.first + half, values.count - half});
  return out_.operation(node.op, node.where, lower, upper);
}

bool Lowering::needs_branches(const Node& node) { return is_apart() ? !is_constant(node) : takes_step(node); }

// A short circuit that may skip a step, or any where values are apart.
ExprId Lowering::select(const Node& node) {
  const bool is_conditional = node.op == Op::kCond;
  if (const Record* record = record_in(node);
      record != nullptr && !builder_.program.old.loads_have_no_dates) {
    Picked picked = pick_record(*record, node, out_.constant(1, node.where));
    fields_of_[picked.whole] = std::move(picked.fields);
    return picked.whole;
  }
  const auto decide = [&](Pc if_true, Pc if_false, uint32_t result) {
    branch_on(is_conditional ? node.children[0] : node, if_true, if_false, result);
  };
  const auto give = [&](bool truth) {
    return is_conditional ? value(node.children[truth ? 1 : 2]) : out_.constant(truth ? 1 : 0, node.where);
  };
  return selection(decide, give, node.where);
}

ExprId Lowering::selection(const Decide& decide, const std::function<ExprId(bool)>& give, Location where) {
  const uint32_t result = out_.temporary();
  const Pc if_true = out_.label(where);
  const Pc if_false = out_.label(where);
  const Pc after = out_.label(where);
  decide(if_true, if_false, result);
  const auto set_result = [&](ExprId given) {
    out_.emit({.code = Code::kAssign,
               .where = where,
               .variable = result,
               .value = given,
               .text = std::string(fields_of_.contains(given) ? kPacks : "")});
  };
  out_.place(if_true);
  set_result(give(true));
  out_.jump(after);
  out_.place(if_false);
  set_result(give(false));
  out_.place(after);
  return out_.read(result, where);
}

ExprId Lowering::either(ExprId condition, const std::function<ExprId(bool)>& give, Location where) {
  const auto decide = [&](Pc if_true, Pc if_false, uint32_t result) {
    branch(condition, if_true, if_false, result, where);
  };
  return selection(decide, give, where);
}

ExprId Lowering::only_if(ExprId condition, const std::function<ExprId()>& give, Location where) {
  return either(condition, [&](bool holds) { return holds ? give() : out_.constant(0, where); }, where);
}

void Lowering::branch(ExprId condition, Pc if_true, Pc if_false, uint32_t selection, Location where) {
  Instruction test{
      .code = Code::kBranch, .where = where, .next = if_true, .other = if_false, .value = condition};
  if (is_apart() && selection != kNone) {
    test.number = selection;
    test.text = kSelects;
  }
  out_.finish(std::move(test));
}

void Lowering::branch_on(const Node& node, Pc if_true, Pc if_false, uint32_t selection) {
  const bool is_logical = node.op == Op::kAnd || node.op == Op::kOr || node.op == Op::kNot;
  if (!is_logical || !needs_branches(node)) {
    branch(value(node), if_true, if_false, selection, node.where);
  } else if (node.kind == Node::kQuantifier) {
    const bool all = node.op == Op::kAnd;
    const Unrolled values = unrolled(node);
    for (int64_t i = 0; i < values.count; ++i) {
      const Pc next = out_.label(node.where);
      with_constant(node.name, values.first + i, [&] {
        branch_on(node.children[0], all ? next : if_true, all ? if_false : next, selection);
      });
      out_.place(next);
    }
    out_.jump(all ? if_true : if_false);
  } else if (node.op == Op::kNot) {
    branch_on(node.children[0], if_false, if_true, selection);
  } else {
    const Pc second = out_.label(node.where);
    branch_on(node.children[0], node.op == Op::kAnd ? second : if_true,
              node.op == Op::kAnd ? if_false : second, selection);
    out_.place(second);
    branch_on(node.children[1], if_true, if_false, selection);
  }
}

const Symbol& Lowering::resolve(const Node& node) {
  if (field_of(node) != nullptr) {
    refuse(node.where, "'{}' is a field, but the whole of '{}' is needed here", node.name.text,
           node.owner[0].name.text);
  }
  if (!node.owner.empty()) {
    return builder_.words[builder_.element(node.owner[0], *scope_, Symbol::kHost)].get(node.name,
                                                                                       Symbol::kWord);
  }
  if (const Symbol* symbol = scope_->find(node.name.text)) {
    return *symbol;
  }
  for (size_t host = 0; host < builder_.words.size(); ++host) {
    if (builder_.words[host].find(node.name.text) != nullptr) {
      refuse(node.where, "unknown name '{0}'; did you mean '{1}.{0}'?", node.name.text,
             builder_.program.hosts[host]);
    }
  }
  return scope_->get(node.name);
}

ExprId Lowering::index_into(const Symbol& symbol, const Node& node) {
  const std::string subject = fmt::format("'{}'", node.name.text);
  const std::vector<uint32_t>& shape = symbol.shape;
  if (node.children.size() != shape.size()) {
    refuse(node.where, "{} {}", subject,
           shape.empty()       ? "is not an array"
           : shape.size() == 1 ? "is an array, and needs one index"
                               : "is an array, and needs two indices");
  }
  if (shape.empty()) {
    return kNone;
  }
  ExprId row = out_.checked_index(value(node.children[0]), shape[0], subject, node.where);
  if (shape.size() == 1) {
    return row;
  }
  if (takes_step(node.children[1])) {
    row = out_.keep(row, sets_variable(node.children[1]));
  }
  const ExprId start = out_.operation(Op::kMul, node.where, row, out_.constant(shape[1], node.where));
  return out_.operation(Op::kAdd, node.where, start,
                        out_.checked_index(value(node.children[1]), shape[1], subject, node.where));
}

Lowering::Place Lowering::own_place(const Node& node) {
  const Symbol& symbol = resolve(node);
  if (symbol.kind != Symbol::kVariable && symbol.kind != Symbol::kWord) {
    refuse(node.where, "'{}' is {}, not a variable or a word", node.name.text, describe(symbol.kind));
  }
  if (symbol.kind == Symbol::kWord && !is_property() &&
      builder_.program.arrays[symbol.id].host != thread_.host) {
    refuse(node.where, "'{}' runs on '{}', so only a verb can reach the words of '{}'", thread_.name,
           builder_.program.hosts[thread_.host],
           builder_.program.hosts[builder_.program.arrays[symbol.id].host]);
  }
  return {&symbol, index_into(symbol, node)};
}

ExprId Lowering::reference(const Node& node) {
  if (const Field* field = field_of(node)) {
    return field_value(reference(node.owner[0]), *field, node.where);
  }
  if (const Symbol& symbol = resolve(node); symbol.kind == Symbol::kConstant) {
    return out_.constant(builder_.linear(node, *scope_), node.where);
  }
  const Place place = own_place(node);
  if (place.symbol->kind == Symbol::kWord && !is_property()) {
    out_.keep(place.index, false);
  }
  return read(place, node.where);
}

ExprId Lowering::read(const Place& place, Location where) {
  if (place.symbol->kind == Symbol::kVariable) {
    return read_variable(place, where);
  }
  const WordRef word{place.symbol->id, place.index};
  if (is_property()) {
    return out_.word(word, where);
  }
  const uint32_t loaded = out_.temporary_for(place.symbol->type);
  out_.emit({.code = Code::kLoad, .where = where, .variable = loaded, .word = word});
  return out_.read(loaded, where);
}

}  // namespace ringcheck::language
