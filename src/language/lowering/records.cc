#include "language/lowering/records.h"

#include <algorithm>
#include <span>

#include "language/lowering/program_builder.h"
#include "language/sequences.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

constexpr int kRecordBits = 62;
constexpr size_t kRecordFields = 64;

const Record* record_named(const std::string& name, const Scope& scope) {
  const Symbol* symbol = scope.find(name, Symbol::kRecord);
  return symbol == nullptr ? nullptr : symbol->record;
}

// The operands of which an expression gives one, or a sum or a difference. It is of their record.
std::span<const Node> parts_that_give(const Node& node) {
  if (node.kind == Node::kCall && node.name.text == "any") return node.children;
  if (node.kind != Node::kOperator) return {};
  if (node.op == Op::kCond) return std::span(node.children).subspan(1);
  if (node.op == Op::kMin || node.op == Op::kMax || node.op == Op::kAdd || node.op == Op::kSub)
    return node.children;
  return {};
}

}  // namespace

const Field& Record::field(const Name& wanted) const {
  const auto found = std::ranges::find(fields, wanted.text, &Field::name);
  if (found == fields.end()) {
    std::vector<std::string> names;
    std::ranges::transform(fields, std::back_inserter(names), &Field::name);
    refuse(wanted.where, "'{}' has no field '{}'{}", name, wanted.text,
           suggestion_or_list(wanted.text, names));
  }
  return *found;
}

Type Record::type() const {
  const auto count = std::ranges::find_if(fields, &Field::is_count);
  if (count == fields.end()) return {.high = values - 1, .notation = notation};
  return {.high = limits::kLongestLength,
          .sequence = count->type.sequence,
          .excess = static_cast<int32_t>(std::min<int64_t>(count->type.excess - count->type.low, 0)),
          .notation = notation};
}

void declare_record(ProgramBuilder& builder, const Declaration& declaration) {
  check_callable_name(declaration.name, Symbol::kRecord);
  Record& record = builder.records.emplace_back(Record{declaration.name.text});
  if (declaration.bindings.size() > kRecordFields) {
    refuse(declaration.name.where, "'{}' has more than the limit of {} fields", record.name, kRecordFields);
  }
  Notation notation{record.name};
  Scope names;
  for (const Binding& binding : declaration.bindings) {
    names.declare(binding.name, {});
    if (record_of(*binding.type, builder.globals) != nullptr) {
      refuse(binding.type->where, "a field cannot be a record");
    }
    const Type type =
        builder.stored_type(*binding.type, builder.globals, record.name + "." + binding.name.text);
    const __int128 values = (type.sequence != kNone ? 1 : __int128{type.high} - type.low + 1) * record.values;
    if (values > int64_t{1} << kRecordBits) {
      refuse(binding.name.where, "'{}' takes '{}' past the limit of {} bits", binding.name.text, record.name,
             kRecordBits);
    }
    record.fields.push_back({binding.name.text, type, record.values});
    record.values = static_cast<int64_t>(values);
    notation.fields.emplace_back(binding.name.text, type);
  }
  record.notation = builder.program.notations.size();
  const int64_t counts = std::ranges::count_if(record.fields, &Field::is_count);
  if (counts > 1 || (counts == 1 && record.values > kMostTags)) {
    refuse(declaration.name.where, "{} cannot be 'any', because '{}' has {}", builder.length.name,
           record.name,
           counts > 1 ? "more than one count" : "a count beside more than 24 bits of other fields");
  }
  for (Field& field : record.fields) field.packed = counts == 0 ? kNone : record.notation;
  builder.program.notations.push_back(std::move(notation));
  builder.globals.declare(declaration.name, {.kind = Symbol::kRecord, .record = &record});
}

const Record* record_of(const TypeSyntax& syntax, const Scope& scope) {
  return syntax.kind == TypeSyntax::kEnum ? record_named(syntax.operands[0].name.text, scope) : nullptr;
}

const Record* record_made_by(const Node& node, const Scope& scope) {
  const bool may_be = node.kind == Node::kCall && scope.find(node.name.text, Symbol::kRoutine) == nullptr;
  return may_be ? record_named(node.name.text, scope) : nullptr;
}

std::vector<std::pair<const Field*, const Node*>> given_fields(const Record& record, const Node& call) {
  std::vector<std::pair<const Field*, const Node*>> given;
  for (const Node& argument : call.children) {
    if (argument.kind != Node::kOption) {
      refuse(argument.where, "a field is given by name, as in {}({} = E)", record.name,
             record.fields[0].name);
    }
    const Field* field = &record.field(argument.name);
    if (std::ranges::any_of(given, [&](const auto& earlier) { return earlier.first == field; })) {
      refuse(argument.where, "the field '{}' is given twice", field->name);
    }
    given.emplace_back(field, argument.children.data());
  }
  return given;
}

uint32_t notation_of_constant(const Node& node, const Scope& scope) {
  for (const Node& part : parts_that_give(node)) {
    if (const uint32_t notation = notation_of_constant(part, scope); notation != kNone) return notation;
  }
  if (const Record* record = record_made_by(node, scope)) {
    return record->notation;
  }
  return node.is_bare_name() ? scope.get(node.name).type.notation : kNone;
}

void refuse_other_record(const Program& program, uint32_t wanted, const Node& source,
                         const std::function<uint32_t(const Node&)>& notation_of) {
  const std::vector<Notation>& notations = program.notations;
  const auto is_record = [&](uint32_t notation) {
    return notation != kNone && !notations[notation].fields.empty();
  };
  if (!is_record(wanted) || program.old.records_mix) {
    return;
  }
  for (const Node& part : parts_that_give(source)) refuse_other_record(program, wanted, part, notation_of);
  if (const uint32_t given = notation_of(source); is_record(given) && given != wanted) {
    refuse(source.where, "this is the record '{}', but '{}' is needed here", notations[given].name,
           notations[wanted].name);
  }
}

}  // namespace ringcheck::language
