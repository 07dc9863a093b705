#include "induction/check/saved_invariant.h"

#include <unordered_map>

namespace ringcheck::induction {
namespace {

std::vector<Term> symbols_of_state(const System& system) {
  std::vector<Term> symbols = {system.length};
  for (const StateVariable& variable : system.variables) symbols.push_back(variable.symbol);
  return symbols;
}

std::vector<Term> all_symbols(const System& system) {
  std::vector<Term> symbols = symbols_of_state(system);
  for (const View& view : system.views) symbols.insert(symbols.end(), view.fields.begin(), view.fields.end());
  return symbols;
}

class Saver {
 public:
  explicit Saver(const System& system) : symbols_(all_symbols(system)) {}

  uint32_t number_of(const TermNode* node) {
    if (const auto found = numbers_.find(node); found != numbers_.end()) return found->second;
    SavedInvariant::Node plain{node->kind, node->number};
    if (node->kind == TermNode::kSymbol)
      plain.number = std::ranges::find(symbols_, Term(node)) - symbols_.begin();
    for (const auto& [part, factor] : node->parts) plain.parts.emplace_back(number_of(part), factor);
    saved.nodes.push_back(std::move(plain));
    return numbers_[node] = saved.nodes.size() - 1;
  }

  SavedInvariant saved;

 private:
  std::vector<Term> symbols_;
  std::unordered_map<const TermNode*, uint32_t> numbers_;
};

void demand_form(bool holds) {
  if (!holds) throw Unproved(Obstacle::kAlarm, "the invariant does not fit the counters");
}

}  // namespace

SavedInvariant saved(const System& system, const Invariant& invariant) {
  Saver saver(system);
  for (const Term split : invariant.splits) saver.saved.splits.push_back(saver.number_of(split.node()));
  for (const auto& [control, facts] : invariant.facts) {
    std::vector<uint32_t> numbers = {saver.number_of(facts.state.node())};
    for (const Formula of_view : facts.views) numbers.push_back(saver.number_of(of_view.node()));
    saver.saved.facts[control] = std::move(numbers);
  }
  return std::move(saver.saved);
}

Invariant loaded(const System& system, const SavedInvariant& saved) {
  const std::vector<Term> symbols = all_symbols(system);
  std::vector<const TermNode*> nodes;
  for (const SavedInvariant::Node& plain : saved.nodes) {
    if (plain.kind == TermNode::kSymbol) {
      demand_form(plain.number < std::ssize(symbols));
      nodes.push_back(symbols.at(plain.number).node());
      continue;
    }
    TermNode node{plain.kind, plain.number};
    for (const auto& [part, factor] : plain.parts) node.parts.push_back({nodes.at(part), factor});
    nodes.push_back(rebuilt(&node, std::identity()));
  }
  std::vector<bool> is_of_state(symbol_count());
  for (const Term symbol : symbols_of_state(system)) {
    if (!symbol.constant()) is_of_state[symbol->number] = true;
  }
  const auto checked = [&](uint32_t number, std::span<const Term> fields = {}) {
    for_each_node(nodes.at(number), [&](const TermNode* node) {
      demand_form(node->kind != TermNode::kSymbol || is_of_state[node->number] ||
                  std::ranges::count(fields, Term(node)) != 0);
    });
    return nodes[number];
  };
  Invariant invariant;
  for (const uint32_t split : saved.splits) invariant.splits.emplace_back(checked(split));
  for (const auto& [control, numbers] : saved.facts) {
    demand_form(control.size() == saved.splits.size() && numbers.size() == 1 + system.views.size());
    Facts& facts = invariant.facts[control] = {Formula(checked(numbers[0]))};
    for (size_t view = 0; view < system.views.size(); ++view)
      facts.views.emplace_back(checked(numbers[1 + view], system.views[view].fields));
  }
  return invariant;
}

}  // namespace ringcheck::induction
