// Counts of faults, and how results and advice write them. Thread-safe.
#pragma once

#include <string>

#include "language/program.h"

namespace ringcheck {

// By Budget, as the fabric block and `may_abort` name them.
inline constexpr std::array<std::string_view, kBudgets> kBudgetNames = {"loss", "link_failures",
                                                                        "nic_failures", "crashes"};

// Of a Program, its budgets. Of a literal state, what is left of them.
FaultCounts budgets_of(const auto& owner) {
  return {owner.loss, owner.link_failures, owner.nic_failures, owner.crashes};
}

// "1 loss and 2 link failures", or "no fault".
std::string in_words(const FaultCounts& counts);

// "loss >= 1 && link_failures >= 2".
std::string as_condition(const FaultCounts& counts);

}  // namespace ringcheck
