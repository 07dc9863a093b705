// Reads a `fabric { }` or `qp { }` block by the rows of tables/settings.h. Throws SourceError.
#pragma once

#include <algorithm>
#include <string>
#include <vector>

#include "language/lowering/program_builder.h"
#include "language/syntax/diagnostics.h"
#include "language/tables/settings.h"

namespace ringcheck::language {

template <typename Row>
int64_t setting_value(ProgramBuilder& builder, const Scope& scope, const Row& row, const Node& node) {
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

// Gives each row's field its value in the block, or else its default.
template <typename Owner>
void read_settings(ProgramBuilder& builder, const Scope& scope, const std::vector<Setting>& block,
                   const auto& rows, Owner& owner) {
  const auto find = [&](std::string_view name) {
    return std::ranges::find_if(block, [&](const Setting& each) { return each.key.text == name; });
  };
  std::vector<std::string> names(rows.size());
  std::ranges::transform(rows, names.begin(), &SettingRow<Owner>::name);
  for (const auto& [key, value] : block) {
    if (std::ranges::count(names, key.text) == 0) {
      refuse(key.where, "unknown setting '{}'{}", key.text, suggestion_or_list(key.text, names));
    }
    if (&find(key.text)->value != &value) {
      refuse(key.where, "'{}' is set twice", key.text);
    }
  }
  for (const SettingRow<Owner>& row : rows) {
    const auto given = find(row.name);
    row.field.set(owner,
                  given == block.end() ? row.fallback : setting_value(builder, scope, row, given->value));
  }
}

}  // namespace ringcheck::language
