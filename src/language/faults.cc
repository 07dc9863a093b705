#include "language/faults.h"

#include <fmt/format.h>

namespace ringcheck {

std::string in_words(const FaultCounts& counts) {
  constexpr std::array<std::array<std::string_view, 2>, kBudgets> kNouns = {
      {{"loss", "losses"},
       {"link failure", "link failures"},
       {"adapter failure", "adapter failures"},
       {"crash", "crashes"}}};
  std::vector<std::string> parts;
  for (size_t kind = 0; kind < kBudgets; ++kind) {
    if (counts[kind] > 0)
      parts.push_back(fmt::format("{} {}", counts[kind], kNouns[kind][counts[kind] == 1 ? 0 : 1]));
  }
  return parts.empty() ? "no fault" : fmt::format("{}", fmt::join(parts, " and "));
}

std::string as_condition(const FaultCounts& counts) {
  std::vector<std::string> parts;
  for (size_t kind = 0; kind < kBudgets; ++kind) {
    if (counts[kind] > 0) parts.push_back(fmt::format("{} >= {}", kBudgetNames[kind], counts[kind]));
  }
  return fmt::format("{}", fmt::join(parts, " && "));
}

}  // namespace ringcheck
