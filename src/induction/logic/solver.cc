#include "induction/logic/solver.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_map.hpp>
#include <ranges>

#include "induction/logic/z3_stack.h"

namespace ringcheck::induction {

class Solver::Scopes {
 public:
  Scopes(Term length, Effort& effort) : z3(length, effort) { scopes_.emplace_back(); }

  void push(Formula formula) {
    scopes_.emplace_back();
    std::vector<Formula> rest;
    for (const Formula part : formula.conjuncts()) {
      // Other equations would only be simplified twice.
      if (part->kind != TermNode::kZero || !define(Formula(simplified(part.node())))) rest.push_back(part);
    }
    Scope& scope = scopes_.back();
    scope.assumed = Formula(simplified(all(rest).node()));
    scope.mentioned.resize(symbol_count());
    for_each_node(scope.assumed.node(), [&](const TermNode* node) {
      if (node->kind == TermNode::kSymbol) scope.mentioned[node->number] = true;
    });
    for (const Formula part : scope.assumed.conjuncts()) {
      const auto [form, offset] = split(part);
      int64_t& strongest = scope.offsets.try_emplace(form, offset).first->second;
      strongest = std::max(strongest, offset);
    }
  }

  void pop() {
    scopes_.pop_back();
    in_z3_ = std::min(in_z3_, scopes_.size());
  }

  const TermNode* simplified(const TermNode* node) {
    // A scope that defines nothing simplifies as the one around it does.
    const auto defines = [](const Scope& scope) { return !scope.definitions.empty(); };
    const auto inner = std::ranges::find_if(scopes_ | std::views::reverse, defines);
    return inner == scopes_.rend() ? node : simplified(node, inner->simplified);
  }

  std::optional<Values> refute(Formula goal, std::span<const Term> terms, const Substitution& effect) {
    if (std::ranges::any_of(scopes_, [](const Scope& scope) { return scope.assumed.is(false); })) {
      return std::nullopt;
    }
    std::vector<Formula> open = Formula(simplified(effect(goal).node())).conjuncts();
    std::erase_if(open, [&](Formula part) { return is_assumed(part); });
    if (open.empty()) return std::nullopt;
    z3.keep(in_z3_);
    for (; in_z3_ < scopes_.size(); ++in_z3_) z3.push(scopes_[in_z3_].assumed);
    return z3.solve(!all(open), [&] {
      std::vector<Term> wanted;
      wanted.reserve(terms.size());
      for (const Term term : terms) wanted.emplace_back(simplified(effect(term).node()));
      return wanted;
    });
  }

  Z3Stack z3;

 private:
  using Nodes = boost::unordered_flat_map<const TermNode*, const TermNode*>;

  struct Scope {
    Nodes definitions;  // A value may use symbols that were defined later.
    Nodes simplified;
    Formula assumed;
    std::vector<bool> mentioned;                                  // By symbol.
    boost::unordered_flat_map<const TermNode*, int64_t> offsets;  // See split().
  };

  // A bound as its sum and its constant, of which a greater one says more. Any other formula as itself.
  static std::pair<const TermNode*, int64_t> split(Formula formula) {
    if (formula->kind != TermNode::kAtMost) return {formula.node(), 0};
    const Term sum(formula->parts[0].node);
    return {(sum - sum.offset()).node(), sum.offset()};
  }

  bool is_assumed(Formula formula) const {
    const auto [form, offset] = split(formula);
    return std::ranges::any_of(scopes_, [form = form, offset = offset](const Scope& scope) {
      const auto found = scope.offsets.find(form);
      return found != scope.offsets.end() && found->second >= offset;
    });
  }

  // Solves the equation for its newest symbol that stands in it once, and in no assumption.
  bool define(Formula equation) {
    if (equation->kind != TermNode::kZero) return false;
    const Term sum(equation->parts[0].node);
    const std::vector<TermNode::Part> parts = sum.summands();
    for (const TermNode::Part& part : parts | std::views::reverse) {
      const auto mentions = [&](const Scope& scope) {
        return part.node->number < std::ssize(scope.mentioned) && scope.mentioned[part.node->number];
      };
      if (part.node->kind != TermNode::kSymbol || part.node->low != INT64_MIN || std::abs(part.factor) != 1 ||
          std::ranges::any_of(scopes_, mentions)) {
        continue;
      }
      int uses = 0;
      for_each_node(sum.node(), [&](const TermNode* node) { uses += node == part.node ? 1 : 0; });
      if (uses > 1) continue;
      scopes_.back().definitions[part.node] = (Term(part.node) - part.factor * sum).node();
      scopes_.back().simplified.clear();
      return true;
    }
    return false;
  }

  const TermNode* simplified(const TermNode* node, Nodes& memory) {
    if (node->symbols == 0) return node;
    if (const auto found = memory.find(node); found != memory.end()) return found->second;
    if (node->kind != TermNode::kSymbol) {
      const TermNode* const result =
          rebuilt(node, [&](const TermNode* part) { return simplified(part, memory); });
      return memory[node] = result;
    }
    for (const Scope& scope : scopes_) {
      if (const auto found = scope.definitions.find(node); found != scope.definitions.end()) {
        const TermNode* const result = simplified(found->second, memory);
        return memory[node] = result;
      }
    }
    return memory[node] = node;
  }

  std::vector<Scope> scopes_;
  size_t in_z3_ = 0;  // So many of the first are on its stack.
};

Solver::Solver(Term length, Effort& effort) : scopes_(std::make_unique<Scopes>(length, effort)) {}

Solver::~Solver() = default;

Solver::Assumption::Assumption(Solver& solver, Formula formula) : solver_(solver) {
  solver.scopes_->push(formula);
}

Solver::Assumption::~Assumption() { solver_.scopes_->pop(); }

Term Solver::simplified(Term term) { return Term(scopes_->simplified(term.node())); }

Formula Solver::simplified(Formula formula) { return Formula(scopes_->simplified(formula.node())); }

std::optional<Solver::Values> Solver::refute(Formula goal, std::span<const Term> terms,
                                             const Substitution& effect) {
  return scopes_->refute(goal, terms, effect);
}

uint64_t Solver::queries() const { return scopes_->z3.queries(); }

}  // namespace ringcheck::induction
