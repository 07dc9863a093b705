// The values of a `fabric { }` or `qp { }` block. Every member function may throw SourceError.
#pragma once

#include <string>
#include <vector>

#include "language/lowering/context.h"

namespace ringcheck::language {

class Settings {
 public:
  // Refuses a key that is not among `keys`, or that is set twice. The arguments must outlive it.
  Settings(Context& context, const Scope& scope, const std::vector<Setting>& settings,
           const std::vector<std::string>& keys);

  int64_t number(std::string_view key, int64_t fallback) const;
  uint32_t bounded(std::string_view key, uint32_t fallback, int64_t low, int64_t high) const;
  // The position of the value among `names`. The first is the default.
  size_t choice(std::string_view key, const std::vector<std::string>& names) const;

 private:
  const Node* find(std::string_view key) const;
  size_t choice(const Node& node, std::string_view key, const std::vector<std::string>& names) const;

  Context& context_;
  const Scope& scope_;
  const std::vector<Setting>& settings_;
};

}  // namespace ringcheck::language
