#include "language/lowering/parameters.h"

#include <algorithm>
#include <set>

#include "language/counters.h"
#include "language/evaluate.h"
#include "language/length/length.h"
#include "language/limits.h"
#include "language/setting_defines.h"
#include "language/syntax/diagnostics.h"
#include "language/syntax/lexer.h"
#include "language/tables/settings.h"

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

std::vector<std::string> members_of(const Declaration* enumeration) {
  std::vector<std::string> members;
  if (enumeration != nullptr) {
    std::ranges::transform(enumeration->members, std::back_inserter(members), &Name::text);
  }
  return members;
}

std::vector<std::string> setting_defines() {
  std::vector<std::string> names;
  const auto add = [&](const auto& row) {
    if (row.kind != row.kNames) {  // Only the variant's text can name a pool or a completion queue.
      names.push_back(fmt::format("{}{}", kSettingPrefix, row.name));
    }
  };
  std::ranges::for_each(kFabricSettings, add);
  std::ranges::for_each(kQueuePairSettings, add);
  return names;
}

void check_setting_define(const std::string& name) {
  if (is_setting_define(name)) return;
  refuse({}, "-D names the unknown setting '{}'{}", name.substr(0, limits::kNameBytes),
         suggestion_or_list(name, setting_defines()));
}

// A proof for all lengths also holds for those that the parameter's type allows.
void declare_length(ProgramBuilder& builder, const Name& name, const std::optional<Type>& type) {
  if (!builder.length.name.empty()) {
    refuse(name.where, "only one parameter can be 'any', and {} already is", builder.length.name);
  }
  builder.length.name = name.text;
  if (type) {
    builder.length.is_at_most({type->low}, {0, 1}, name.where);
  }
  builder.globals.declare(name, {.lengths = 1});
  builder.program.params.emplace(builder.program.params.begin(), name.text, kAnyLength);
}

// One whose default follows the length, as in `param REPLIES = MESSAGES;`.
void declare_follower(ProgramBuilder& builder, const Name& name, Linear value,
                      const std::optional<Type>& type) {
  const std::string& length = builder.length.name;
  if (type) {
    refuse(name.where, "{} cannot be 'any', because '{}' depends on it, and has a type", length, name.text);
  }
  builder.globals.declare(name, {.value = value.offset, .lengths = value.lengths});
  builder.program.params.emplace_back(
      name.text, fmt::format("{}{}{}", value.lengths == 1 ? "" : fmt::format("{}*", value.lengths), length,
                             value.offset == 0 ? "" : fmt::format("{:+}", value.offset)));
}

}  // namespace

bool is_setting_define(const std::string& name) {
  if (name == kWrapDefine || name == kModulusDefine || name == kOneClassDefine) return true;
  const auto names_pair = [&](const auto& row) {
    return name.starts_with(fmt::format("{}{}.", kSettingPrefix, row.name));
  };
  return std::ranges::count(setting_defines(), name) != 0 || std::ranges::any_of(kBoundsOfPair, names_pair);
}

int64_t parse_define(const Name& name, const std::string& text, std::string_view type,
                     const std::vector<std::string>& members) {
  if (const std::optional<int64_t> number = parse_integer(text)) {
    return *number;
  }
  const std::string_view shown = std::string_view(text).substr(0, limits::kNameBytes);
  if (members.empty()) {
    if (text != "true" && text != "false") {
      refuse(name.where, "-D {}={}: the value must be a 64-bit integer, true or false", name.text, shown);
    }
    return text == "true" ? 1 : 0;
  }
  const auto found = std::ranges::find(members, text);
  if (found == members.end()) {
    refuse(name.where, "-D {}={}: '{}' has no such member{}", name.text, shown, type,
           suggestion_or_list(text, members));
  }
  return found - members.begin();
}

void refuse_failover(Location where) {
  refuse(where,
         "there is no setting 'failover'; say at top level after which faults the variant may give up, as "
         "in `may_abort link_failures > 0;`");
}

void check_defines(Program& program, const std::vector<Declaration>& declarations) {
  std::set<std::string> names;
  for (const Declaration& declaration : declarations) {
    if (declaration.kind == Declaration::kParam) {
      names.insert(declaration.bindings[0].name.text);
    }
  }
  for (const auto& [name, value] : program.variant.defines) {
    if (name.starts_with(kSettingPrefix)) {
      if (name != "fabric.failover") {
        check_setting_define(name);
      } else if (!program.old.infers_intent) {
        refuse_failover({});
      }
      program.params.emplace_back(name, value.substr(0, limits::kNameBytes));
    } else if (!names.contains(name)) {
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
  const Linear given = builder.linear(*parameter.value, builder.globals);
  if (define == defines.end() && given.lengths != 0) {
    return declare_follower(builder, name, given, type);
  }
  if (define != defines.end() && define->second == kAnyLength && enumeration == nullptr) {
    return declare_length(builder, name, type);
  }
  int64_t value = given.offset;
  if (define != defines.end()) {
    value = parse_define(name, define->second, enumeration == nullptr ? "" : enumeration->name.text,
                         members_of(enumeration));
  }
  if (type && (value < type->low || value > type->high)) {
    refuse(name.where, "'{}' is {}, outside its type {}", name.text, value, to_string(*type));
  }
  if (type && type->sequence != kNone) {
    builder.length.is_at_most({value}, {type->excess, 1}, name.where);
  }
  Symbol symbol{.value = value, .members = enumeration};
  if (enumeration == nullptr) {
    symbol.type.notation = type ? type->notation : notation_of_constant(*parameter.value, builder.globals);
    builder.check_constant_record(symbol.type.notation, *parameter.value, builder.globals);
  }
  builder.globals.declare(name, std::move(symbol));
  builder.program.params.emplace_back(
      name.text, enumeration != nullptr ? enumeration->members[value].text : std::to_string(value));
}

}  // namespace ringcheck::language
