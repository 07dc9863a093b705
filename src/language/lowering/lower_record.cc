#include <algorithm>

#include "language/lowering/lowering.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {

const Field* Lowering::field_of(const Node& node) {
  if (node.owner.empty()) {
    return nullptr;
  }
  const Node& owner = node.owner[0];
  if (owner.owner.empty()) {
    const Symbol* symbol = scope_->find(owner.name.text);
    const Symbol* host = scope_->find(owner.name.text, Symbol::kHost);
    const bool is_host = host != nullptr;
    if (symbol != nullptr && symbol->kind == Symbol::kConstant && !is_host) {
      refuse(owner.where, "'{}' is a constant, but only a word or variable has fields", owner.name.text);
    }
    const bool is_stored =
        symbol != nullptr && (symbol->kind == Symbol::kVariable || symbol->kind == Symbol::kWord);
    if (!is_stored || (symbol->record == nullptr && is_host)) {
      return nullptr;
    }
    if (is_host && !builder_.program.old.records_hide_hosts &&
        builder_.words[host->id].find(node.name.text) != nullptr) {
      if (std::ranges::count(symbol->record->fields, node.name.text, &Field::name) != 0) {
        refuse(owner.where,
               "'{0}.{1}' is both a word of the host '{0}' and a field of the record '{0}'; rename one",
               owner.name.text, node.name.text);
      }
      return nullptr;
    }
  }
  const Record* record = resolve(owner).record;
  if (record == nullptr) {
    refuse(node.name.where, "'{}' is not a record, so it has no field '{}'", owner.name.text, node.name.text);
  }
  if (!node.children.empty()) {
    refuse(node.name.where, "'{}' is not an array", node.name.text);
  }
  return &record->field(node.name);
}

ExprId Lowering::field_value(ExprId record, const Field& field, Location where) {
  if (const auto known = fields_of_.find(record);
      known != fields_of_.end() && known->second.contains(&field)) {
    return known->second.at(&field);
  }
  ExprId digit = record;
  if (field.packed != kNone)
    digit = out_.part_of(field.is_count() ? Op::kCountOf : Op::kTagOf, field.packed, record, where);
  if (!field.is_count()) {
    const ExprId shifted = out_.operation(Op::kDiv, where, digit, out_.constant(field.stride, where));
    digit = out_.operation(Op::kMod, where, shifted, out_.constant(field.values(), where));
  }
  return out_.operation(Op::kAdd, where, digit, out_.constant(field.type.low, where));
}

ExprId Lowering::fitted_field(ExprId value, const Field& field, Location where) {
  if (field.type.wraps && is_property()) {
    return out_.operation(Op::kMod, where, value, out_.constant(field.values(), where));
  }
  const ExprId fitted = out_.fitted(value, field.type, fmt::format("'{}'", field.name), where);
  // A wrap is noted only as the whole value of an instruction.
  return field.type.wraps || is_apart() ? out_.keep(fitted, true) : fitted;
}

ExprId Lowering::field_share(ExprId fitted, const Field& field, Location where) {
  const ExprId digit = out_.operation(Op::kSub, where, fitted, out_.constant(field.type.low, where));
  return field.is_count() ? digit
                          : out_.operation(Op::kMul, where, digit, out_.constant(field.stride, where));
}

ExprId Lowering::with_field(ExprId record, ExprId fitted, const Field& field, Location where) {
  const ExprId share = field_share(fitted, field, where);
  if (field.packed == kNone) return out_.operation(Op::kAdd, where, record, share);
  const Expr so_far = builder_.program.exprs[record];
  const bool is_open = so_far.op == Op::kPack;
  const ExprId digit = is_open ? so_far.a : out_.part_of(Op::kCountOf, field.packed, record, where);
  const ExprId tag = is_open ? so_far.b : out_.part_of(Op::kTagOf, field.packed, record, where);
  return field.is_count()
             ? out_.pack(field.packed, share, tag, where)
             : out_.pack(field.packed, digit, out_.operation(Op::kAdd, where, tag, share), where);
}

ExprId Lowering::make_record(const Record& record, const Node& call) {
  ExprId sum = out_.constant(0, call.where);
  std::map<const Field*, ExprId> fields;
  for (const auto& [field, given] : given_fields(record, call)) {
    if (takes_step(*given)) {
      sum = out_.keep(sum, sets_variable(*given));
    }
    fields[field] = fitted_field(value(*given), *field, given->where);
    sum = with_field(sum, fields[field], *field, given->where);
  }
  if (is_apart()) {
    for (const Field& field : record.fields) {
      fields.try_emplace(&field, out_.constant(field.type.low, call.where));
    }
    fields_of_[sum] = std::move(fields);
  }
  return sum;
}

const Record* Lowering::record_in(const Node& node) {
  builder_.spend_term(node.where);
  if (!is_apart()) {
    return nullptr;
  }
  if (node.kind == Node::kOperator && node.op == Op::kCond) {
    const Record* first = record_in(node.children[1]);
    return first != nullptr ? first : record_in(node.children[2]);
  }
  if (node.kind == Node::kReference && node.owner.empty()) {
    const Symbol* symbol = scope_->find(node.name.text);
    return symbol != nullptr && is_split(*symbol) ? symbol->record : nullptr;
  }
  if (const Symbol* symbol = node.kind == Node::kCall ? routine_of(node) : nullptr) {
    const auto& result = symbol->routine->result;
    return result ? record_of(*result, Scope(symbol->home, symbol->home->words(), symbol->order)) : nullptr;
  }
  const auto is_fixed = [&](const Node& given) {
    return given.kind == Node::kOption && is_constant(given.children[0]);
  };
  return std::ranges::all_of(node.children, is_fixed) ? nullptr : record_made_by(node, *scope_);
}

// A selection gives one value, so each field has its own, and so has each part of an arm that is evaluated.
Lowering::Picked Lowering::pick_record(const Record& record, const Node& node, ExprId runs) {
  const Location where = node.where;
  Picked picked;
  if (record_in(node) != &record) {
    picked.whole = only_if(runs, [&] { return value(node); }, where);
    for (const Field& field : record.fields) {
      picked.fields[&field] = field_value(picked.whole, field, where);
    }
  } else if (node.kind != Node::kOperator) {
    picked = {out_.constant(0, where), fields_of_arm(record, node, runs)};
    for (const Field& field : record.fields) {
      picked.whole = with_field(picked.whole, picked.fields[&field], field, where);
    }
  } else {
    const ExprId holds = only_if(runs, [&] { return out_.truth(value(node.children[0]), where); }, where);
    const Picked yes = pick_record(record, node.children[1], holds);
    const Picked no = pick_record(record, node.children[2], out_.operation(Op::kGt, where, runs, holds));
    picked.whole = either(holds, [&](bool truth) { return (truth ? yes : no).whole; }, where);
    for (const Field& field : record.fields) {
      picked.fields[&field] =
          either(holds, [&](bool truth) { return (truth ? yes : no).fields.at(&field); }, where);
    }
  }
  return picked;
}

// The routine runs only once, so its fields outlast that selection. They have names, since a selection that
// sets a named variable is never put off.
Lowering::Fields Lowering::fields_of_result(const Record& record, const Node& call, ExprId runs) {
  const Location where = call.where;
  Symbol result{.kind = Symbol::kVariable, .record = &record};
  add_variable(result, call.name.text + "()");
  const auto set_fields = [&](ExprId whole) {
    for (uint32_t variable = result.id; const Field& field : record.fields) {
      out_.assign(variable++, field_value(whole, field, where), where);
    }
  };
  set_fields(out_.constant(0, where));  // So that they are not live before the guard.
  const auto run = [&] {
    set_fields(value(call));
    return out_.constant(0, where);
  };
  only_if(runs, run, where);
  Fields fields;
  for (uint32_t variable = result.id; const Field& field : record.fields) {
    fields[&field] = out_.read(variable++, where);
  }
  return fields;
}

Lowering::Fields Lowering::fields_of_arm(const Record& record, const Node& arm, ExprId runs) {
  if (arm.kind == Node::kCall && routine_of(arm) != nullptr) {
    return fields_of_result(record, arm, runs);
  }
  const Location where = arm.where;
  Fields fields;
  if (arm.kind == Node::kCall) {
    for (const auto& given : given_fields(record, arm)) {
      const auto give = [&] { return fitted_field(value(*given.second), *given.first, given.second->where); };
      fields[given.first] = only_if(runs, give, where);
    }
    for (const Field& field : record.fields) {
      fields.try_emplace(&field, out_.constant(field.type.low, where));
    }
    return fields;
  }
  const Symbol& symbol = resolve(arm);
  const bool is_array = !symbol.shape.empty() || !arm.children.empty();
  const ExprId index = is_array ? only_if(runs, [&] { return index_into(symbol, arm); }, where) : kNone;
  for (const Field& field : record.fields) {
    const uint32_t variable = symbol.id + fields.size();
    const auto give = [&] { return read_element(variable, index, where); };
    fields[&field] = is_array ? only_if(runs, give, where) : give();
  }
  return fields;
}

void Lowering::assign_field(const Field& field, const Statement& statement) {
  const Node& target = statement.operands[0].owner[0];
  const Node& source = statement.operands[1];
  const Location where = statement.where;
  const bool may_change = sets_variable(source);
  Place place = own_place(target);
  place.index = out_.keep(place.index, may_change);
  ExprId whole = kNone;
  ExprId result = kNone;
  if (statement.op == Op::kConst) {
    result = right_side(source);
  } else {
    whole = read(place, target.where);
    const ExprId old = out_.keep(field_value(whole, field, where), may_change);
    result = out_.operation(statement.op, where, old, right_side(source));
  }
  result = fitted_field(result, field, where);
  if (const Symbol& symbol = *place.symbol; is_split(symbol)) {
    check_settable(symbol, target.name);
    return set_element(symbol.id + (&field - symbol.record->fields.data()), place.index, result, where);
  }
  const ExprId share = out_.keep(field_share(result, field, where), false);
  // The right side may have set the other fields, and those of a word can change at any step.
  if (whole == kNone || may_change ||
      (place.symbol->kind == Symbol::kWord && !builder_.program.old.field_updates_load_once)) {
    whole = read(place, target.where);
  }
  if (field.packed != kNone) {
    ExprId changed = out_.constant(0, where);
    for (const Field& each : place.symbol->record->fields)
      changed = with_field(changed, &each == &field ? result : field_value(whole, each, where), each, where);
    return store(place, changed, target.name, where);
  }
  const ExprId below = out_.operation(Op::kMod, where, whole, out_.constant(field.stride, where));
  const ExprId next_stride = out_.constant(field.stride * field.values(), where);
  const ExprId above =
      out_.operation(Op::kMul, where, out_.operation(Op::kDiv, where, whole, next_stride), next_stride);
  const ExprId others = out_.operation(Op::kAdd, where, below, above);
  store(place, out_.operation(Op::kAdd, where, others, share), target.name, where);
}

uint32_t Lowering::notation_of(const Node& node) {
  if (node.kind == Node::kReference) {
    const Field* field = field_of(node);
    return (field != nullptr ? field->type : resolve(node).type).notation;
  }
  if (node.kind == Node::kCall && routine_of(node) == nullptr && !node.children.empty()) {
    const std::optional<Code> code = kInstructions.find(node.name.text);
    if (code && is_cpu_atomic(*code)) return notation_of(node.children[0]);
  }
  const Record* record = record_made_by(node, *scope_);
  if (const Symbol* called = node.kind == Node::kCall ? routine_of(node) : nullptr) {
    record = record_of(*called->routine->result, *called->home);
  }
  return record == nullptr ? kNone : record->notation;
}

void Lowering::check_record(const Type& target, const Node& source) {
  refuse_other_record(builder_.program, target.notation, source,
                      [this](const Node& node) { return notation_of(node); });
}

}  // namespace ringcheck::language
