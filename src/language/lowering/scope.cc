#include "language/lowering/scope.h"

#include <array>

#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

// The constants that are newer than the first release. They lie outside every scope, so a variant's own name
// wins.
const Symbol* newer_constant(const std::string& name) {
  static const std::map<std::string, Symbol> kConstants = {{"RNR_EXC", {.value = kRefusedStatus}},
                                                           {"ACCESS", {.value = 4}}};
  const auto found = kConstants.find(name);
  return found == kConstants.end() ? nullptr : &found->second;
}

}  // namespace

std::string_view describe(Symbol::Kind kind) {
  constexpr std::array kNames = {
      "a constant",         "an enum",  "a host",   "a word",    "a variable",         "a queue pair",
      "a queue pair",       "a stream", "a thread", "a routine", "a completion queue", "a region",
      "a pool of receives", "a record", "a lock",   "a timer"};
  return kNames[kind];
}

template <typename Visit>
void Scope::walk(Visit visit) const {
  size_t visible = SIZE_MAX;
  for (const Scope* scope = this; scope != nullptr; scope = scope->parent_) {
    if ((scope->parent_ == nullptr && words_ != nullptr && visit(*words_, SIZE_MAX)) ||
        visit(*scope, visible)) {
      return;
    }
    visible = scope->visible_;
  }
}

void Scope::declare(const Name& name, Symbol symbol) {
  symbol.home = this;
  symbol.order = symbols_.size();
  symbol.where = name.where;
  const auto [found, added] = symbols_.emplace(name.text, std::move(symbol));
  if (added) {
    return;
  }
  const Location first = found->second.where;
  refuse(name.where, "'{}' is already declared {}", name.text,
         first.line == 0                 ? "by the language"
         : first.file == name.where.file ? fmt::format("on line {}", first.line)
                                         : fmt::format("on line {} of another file", first.line));
}

const Symbol* Scope::find(const std::string& name, std::optional<Symbol::Kind> kind) const {
  const Symbol* result = nullptr;
  walk([&](const Scope& scope, size_t visible) {
    const auto found = scope.symbols_.find(name);
    if (found != scope.symbols_.end() && found->second.order < visible &&
        (!kind || found->second.kind == *kind)) {
      result = &found->second;
    }
    return result != nullptr;
  });
  return result == nullptr && (!kind || kind == Symbol::kConstant) ? newer_constant(name) : result;
}

const Symbol& Scope::get(const Name& name) const {
  const Symbol* symbol = find(name.text);
  if (symbol == nullptr) {
    refuse(name.where, "unknown name '{}'{}", name.text, suggestion(name.text, visible_names()));
  }
  return *symbol;
}

const Symbol& Scope::get(const Name& name, Symbol::Kind kind) const {
  if (const Symbol* symbol = find(name.text, kind)) {
    return *symbol;
  }
  if (const Symbol* other = find(name.text)) {
    refuse(name.where, "'{}' is {}, not {}", name.text, describe(other->kind), describe(kind));
  }
  const std::string_view noun = describe(kind).substr(describe(kind).find(' ') + 1);
  refuse(name.where, "unknown {} '{}'{}", noun, name.text, suggestion(name.text, visible_names(kind)));
}

std::vector<std::string> Scope::visible_names(std::optional<Symbol::Kind> kind) const {
  std::vector<std::string> names;
  walk([&](const Scope& scope, size_t visible) {
    for (const auto& [name, symbol] : scope.symbols_) {
      if (symbol.order < visible && (!kind || symbol.kind == *kind)) {
        names.push_back(name);
      }
    }
    return false;
  });
  return names;
}

}  // namespace ringcheck::language
