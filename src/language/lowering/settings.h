// Reads a `fabric { }` or `qp { }` block by the rows of tables/settings.h. Throws SourceError.
#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "language/lowering/parameters.h"
#include "language/lowering/program_builder.h"
#include "language/lowering/resources.h"
#include "language/syntax/diagnostics.h"
#include "language/tables/settings.h"

namespace ringcheck::language {

template <typename Row>
int64_t setting_value(ProgramBuilder& builder, const Scope& scope, const Row& row, const Node& node) {
  if (row.kind == Row::kNames) {
    return named_resources(builder, scope, row.name, node);
  }
  if (row.kind != Row::kChoice) {
    return builder.bounded(node, scope, fmt::format("'{}'", row.name), row.low, row.high);
  }
  if (node.kind == Node::kOperator && node.op == Op::kCond) {
    const bool holds = builder.constant(node.children[0], scope) != 0;
    const int64_t first = setting_value(builder, scope, row, node.children[1]);
    const int64_t second = setting_value(builder, scope, row, node.children[2]);
    return holds ? first : second;
  }
  const std::vector<std::string> names(row.choices.begin(), std::ranges::find(row.choices, ""));
  const std::string given = node.is_bare_name() ? node.name.text : "";
  const auto found = std::ranges::find(names, given);
  if (found == names.end()) {
    refuse(node.where, "this is not a value of '{}'{}", row.name, suggestion_or_list(given, names));
  }
  return found - names.begin();
}

template <typename Row>
int64_t defined_value(const Row& row, const std::string& name, const std::string& text) {
  const std::vector<std::string> choices(row.choices.begin(), std::ranges::find(row.choices, ""));
  const int64_t value = parse_define({name}, text, row.name, choices);
  const int64_t low = choices.empty() ? row.low : 0;
  const int64_t high = choices.empty() ? row.high : std::ssize(choices) - 1;
  if (value < low || value > high) {
    refuse({}, "-D {}={}: the value must be from {} to {}", name, value, low, high);
  }
  return value;
}

// For each row, the value that -D or else a block gives it, if any.
using GivenSettings = std::vector<std::optional<int64_t>>;

// Refuses a setting that is given twice, or is in none of the tables.
void check_setting_names(const std::vector<Setting>& block, const auto&... tables) {
  std::vector<std::string> names;
  const auto name = [](const auto& row) { return std::string(row.name); };
  (std::ranges::transform(tables, std::back_inserter(names), name), ...);
  std::set<std::string> seen;
  for (const auto& [key, value] : block) {
    if (std::ranges::count(names, key.text) == 0) {
      refuse(key.where, "unknown setting '{}'{}", key.text, suggestion_or_list(key.text, names));
    }
    if (!seen.insert(key.text).second) {
      refuse(key.where, "'{}' is set twice", key.text);
    }
  }
}

inline const Setting* find_setting(const std::vector<Setting>& block, std::string_view name) {
  const auto found = std::ranges::find_if(block, [&](const Setting& each) { return each.key.text == name; });
  return found == block.end() ? nullptr : &*found;
}

GivenSettings read_settings(ProgramBuilder& builder, const Scope& scope, const std::vector<Setting>& block,
                            const auto& rows) {
  GivenSettings given(rows.size());
  for (size_t index = 0; index < rows.size(); ++index) {
    if (const Setting* setting = find_setting(block, rows[index].name)) {
      given[index] = setting_value(builder, scope, rows[index], setting->value);
    }
    const auto& defines = builder.program.variant.defines;
    const auto define = defines.find(fmt::format("{}{}", kSettingPrefix, rows[index].name));
    if (define != defines.end()) {
      given[index] = defined_value(rows[index], define->first, define->second);
    }
  }
  return given;
}

// Gives each row's field its value in `own`, or else in `shared`, or else its default in that version.
template <typename Owner>
void apply_settings(const auto& rows, const GivenSettings& own, const GivenSettings& shared, uint32_t version,
                    Owner& owner) {
  for (size_t index = 0; index < rows.size(); ++index) {
    const SettingRow<Owner>& row = rows[index];
    const auto derive =
        version <= row.changed_after && row.first_fallback ? row.first_fallback : row.derived_fallback;
    row.field.set(owner, own[index].value_or(shared[index].value_or(derive ? derive(owner) : row.fallback)));
    if (row.stated != nullptr) owner.*row.stated = own[index] || shared[index];
  }
}

// Applies each `-D fabric.NAME.PAIR`, once all the queue pairs have their other settings.
inline void apply_bounds_of_pairs(Program& program) {
  for (const auto& row : kBoundsOfPair) {
    const std::string prefix = fmt::format("{}{}.", kSettingPrefix, row.name);
    for (const auto& [name, text] : program.variant.defines) {
      if (!name.starts_with(prefix)) continue;
      const auto pair = std::ranges::find(program.queue_pairs, name.substr(prefix.size()), &QueuePair::name);
      if (pair == program.queue_pairs.end())
        refuse({}, "-D names the unknown queue pair '{}'", name.substr(prefix.size(), limits::kNameBytes));
      row.field.set(*pair, defined_value(row, name, text));
      if (row.stated != nullptr) (*pair).*row.stated = true;
    }
  }
}

}  // namespace ringcheck::language
