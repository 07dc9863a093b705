#include "language/lowering/settings.h"

#include <algorithm>

#include "language/syntax/diagnostics.h"

namespace ringcheck::language {

Settings::Settings(Context& context, const Scope& scope, const std::vector<Setting>& settings,
                   const std::vector<std::string>& keys)
    : context_(context), scope_(scope), settings_(settings) {
  for (const auto& [key, value] : settings) {
    if (std::ranges::count(keys, key.text) == 0) {
      refuse(key.where, "unknown setting '{}'{}", key.text, suggestion_or_list(key.text, keys));
    }
    if (find(key.text) != &value) {
      refuse(key.where, "'{}' is set twice", key.text);
    }
  }
}

const Node* Settings::find(std::string_view key) const {
  const auto found =
      std::ranges::find_if(settings_, [&](const Setting& each) { return each.key.text == key; });
  return found == settings_.end() ? nullptr : &found->value;
}

int64_t Settings::number(std::string_view key, int64_t fallback) const {
  const Node* node = find(key);
  return node == nullptr ? fallback : context_.constant(*node, scope_);
}

uint32_t Settings::bounded(std::string_view key, uint32_t fallback, int64_t low, int64_t high) const {
  const Node* node = find(key);
  return node == nullptr ? fallback : context_.bounded(*node, scope_, fmt::format("'{}'", key), low, high);
}

size_t Settings::choice(std::string_view key, const std::vector<std::string>& names) const {
  const Node* node = find(key);
  return node == nullptr ? 0 : choice(*node, key, names);
}

size_t Settings::choice(const Node& node, std::string_view key, const std::vector<std::string>& names) const {
  if (node.kind == Node::kOperator && node.op == Op::kCond) {
    const bool holds = context_.constant(node.children[0], scope_) != 0;
    const size_t first = choice(node.children[1], key, names);
    const size_t second = choice(node.children[2], key, names);
    return holds ? first : second;
  }
  const std::string given = node.is_bare_name() ? node.name.text : "";
  const auto found = std::ranges::find(names, given);
  if (found == names.end()) {
    refuse(node.where, "this is not a value of '{}'{}", key, suggestion_or_list(given, names));
  }
  return found - names.begin();
}

}  // namespace ringcheck::language
