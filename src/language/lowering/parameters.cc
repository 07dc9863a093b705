#include "language/lowering/parameters.h"

#include <algorithm>
#include <set>

#include "language/evaluate.h"
#include "language/limits.h"
#include "language/syntax/diagnostics.h"
#include "language/syntax/lexer.h"

namespace ringcheck::language {
namespace {

// The enum that is the parameter's type, or that its default belongs to.
const Declaration* enum_of(const Scope& globals, const Binding& parameter) {
  if (parameter.type) {
    return parameter.type->kind == TypeSyntax::kEnum ? globals.get(parameter.type->operands[0].name).members
                                                     : nullptr;
  }
  return parameter.value->is_bare_name() ? globals.get(parameter.value->name).members : nullptr;
}

int64_t parse_define(const Name& name, const std::string& text, const Declaration* enumeration) {
  if (const std::optional<int64_t> number = parse_integer(text)) {
    return *number;
  }
  const std::string_view shown = std::string_view(text).substr(0, limits::kNameBytes);
  if (enumeration == nullptr) {
    if (text != "true" && text != "false") {
      refuse(name.where, "-D {}={}: the value must be a 64-bit integer, true or false", name.text, shown);
    }
    return text == "true" ? 1 : 0;
  }
  std::vector<std::string> members;
  for (const Name& member : enumeration->members) {
    if (member.text == text) {
      return std::ssize(members);
    }
    members.push_back(member.text);
  }
  refuse(name.where, "-D {}={}: '{}' has no such member{}", name.text, shown, enumeration->name.text,
         suggestion_or_list(text, members));
}

}  // namespace

void check_defines(const Variant& variant, const std::vector<Declaration>& declarations) {
  std::set<std::string> names;
  for (const Declaration& declaration : declarations) {
    if (declaration.kind == Declaration::kParam) {
      names.insert(declaration.bindings[0].name.text);
    }
  }
  for (const auto& [name, value] : variant.defines) {
    if (!names.contains(name)) {
      refuse(
          {}, "-D names the unknown parameter '{}'{}", name.substr(0, limits::kNameBytes),
          names.empty() ? "; this variant has none" : suggestion_or_list(name, {names.begin(), names.end()}));
    }
  }
}

void declare_parameter(ProgramBuilder& builder, const Binding& parameter) {
  const Name& name = parameter.name;
  std::optional<Type> type;
  if (parameter.type) {
    type = builder.type(*parameter.type, builder.globals);
  }
  const Declaration* enumeration = enum_of(builder.globals, parameter);
  if (enumeration != nullptr) {
    type = Type{0, std::ssize(enumeration->members) - 1};
  }
  const auto& defines = builder.program.variant.defines;
  const auto define = defines.find(name.text);
  int64_t value = builder.constant(*parameter.value, builder.globals);
  if (define != defines.end()) {
    value = parse_define(name, define->second, enumeration);
  }
  if (type && (value < type->low || value > type->high)) {
    refuse(name.where, "'{}' is {}, outside its type {}", name.text, value, to_string(*type));
  }
  builder.globals.declare(name, {.value = value, .members = enumeration});
  builder.program.params.emplace_back(
      name.text, enumeration != nullptr ? enumeration->members[value].text : std::to_string(value));
}

}  // namespace ringcheck::language
