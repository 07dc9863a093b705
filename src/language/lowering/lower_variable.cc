// How a thread's variables are kept, read and set. apart.h says what differs under `cpu = arm`.
#include "language/lowering/lowering.h"

namespace ringcheck::language {

void Lowering::add_variable(Symbol& symbol, const std::string& name) {
  symbol.id = thread_.variables.size();
  if (!is_split(symbol)) {
    name.empty() ? out_.temporary() : out_.variable(name, symbol.type, elements_of(symbol.shape));
    return;
  }
  for (const Field& field : symbol.record->fields) {
    Type type = field.type;
    type.wraps = false;
    type.mod = kNone;
    out_.variable(name.empty() ? name : name + "." + field.name, type, elements_of(symbol.shape));
  }
}

ExprId Lowering::read_variable(const Place& place, Location where) {
  const Symbol& symbol = *place.symbol;
  if (is_apart()) {
    out_.keep(place.index, false);
  }
  if (!is_split(symbol)) {
    return read_element(symbol.id, place.index, where);
  }
  std::map<const Field*, ExprId> fields;
  ExprId sum = out_.constant(0, where);
  for (const Field& field : symbol.record->fields) {
    const ExprId value = read_element(symbol.id + fields.size(), place.index, where);
    fields[&field] = value;
    sum = with_field(sum, value, field, where);
  }
  fields_of_[sum] = std::move(fields);
  return sum;
}

ExprId Lowering::read_element(uint32_t variable, ExprId index, Location where) {
  if (!is_apart()) {
    return out_.read(variable, where, index);
  }
  if (thread_.variables[variable].size == 1) {
    return out_.read(variable, where);
  }
  const uint32_t element = out_.temporary_for(Type(thread_.variables[variable].type));
  out_.assign(element, out_.read(variable, where, index), where);
  return out_.read(element, where);
}

void Lowering::set_variable(const Place& place, ExprId value, std::string subject, Location where) {
  const Symbol& symbol = *place.symbol;
  const ExprId fitted = out_.fitted(value, symbol.type, std::move(subject), where);
  if (!is_split(symbol)) {
    return set_element(symbol.id, place.index, fitted, where);
  }
  // All fields are computed before any is set.
  const std::vector<Field>& fields = symbol.record->fields;
  const auto known = fields_of_.find(value);
  const bool has_fields = known != fields_of_.end() && known->second.contains(fields.data());
  const ExprId whole = has_fields ? value : out_.keep(fitted, true);
  if (has_fields && builder_.program.exprs[value].op == Op::kVar) {
    out_.keep(fitted, false);  // A `?:` gave it, whose other arm may be any number.
  }
  std::vector<ExprId> values;
  values.reserve(fields.size());
  for (const Field& field : fields) {
    const ExprId part = field_value(whole, field, where);
    values.push_back(has_fields ? out_.keep(part, true) : part);
  }
  for (uint32_t i = 0; i < values.size(); ++i) {
    set_element(symbol.id + i, place.index, values[i], where);
  }
}

void Lowering::set_element(uint32_t variable, ExprId index, ExprId value, Location where) {
  out_.assign(variable, value, where, is_apart() && thread_.variables[variable].size == 1 ? kNone : index);
}

}  // namespace ringcheck::language
