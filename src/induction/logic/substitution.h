// Replaces symbols by terms, all at once.
#pragma once

#include <map>

#include "induction/logic/term.h"

namespace ringcheck::induction {

class Substitution {
 public:
  void bind(Term symbol, Term value) {
    values_.insert_or_assign(symbol->number, value);
    symbols_ |= symbol->symbols;
  }
  void bind(std::span<const Term> symbols, std::span<const Term> values) {
    for (size_t index = 0; index < symbols.size(); ++index) bind(symbols[index], values[index]);
  }

  Term operator()(Term term) const { return Term(applied(term.node())); }
  Formula operator()(Formula formula) const { return Formula(applied(formula.node())); }

 private:
  const TermNode* applied(const TermNode* node) const {
    if ((node->symbols & symbols_) == 0) return node;
    if (node->kind != TermNode::kSymbol) {
      return rebuilt(node, [this](const TermNode* part) { return applied(part); });
    }
    const auto found = values_.find(node->number);
    return found == values_.end() ? node : found->second.node();
  }

  std::map<int64_t, Term> values_;
  uint64_t symbols_ = 0;
};

}  // namespace ringcheck::induction
