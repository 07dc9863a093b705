#include "induction/logic/z3_stack.h"

#include <z3++.h>

#include <algorithm>
#include <unordered_map>

#include "base/error.h"

namespace ringcheck::induction {
namespace {

// z3's two solvers of arithmetic. The older is quicker on most queries, and the newer ends on more.
constexpr unsigned kSimplex = 2;
constexpr unsigned kNewerSimplex = 6;
constexpr unsigned kFirstTry = 200'000;
constexpr unsigned kLaterTry = 3'000'000;

// True statements that spare z3 the search for a quotient: a difference of two cursors is within a lap of 0.
Formula with_likely_quotients(Formula formula) {
  std::vector<Formula> parts = {formula};
  std::vector<const TermNode*> seen;
  for_each_node(formula.node(), [&](const TermNode* node) {
    if (node->kind != TermNode::kMod || std::ranges::count(seen, node) != 0) return;
    seen.push_back(node);
    const Term dividend(node->parts[0].node);
    for (int64_t laps = -1; laps <= 1 && dividend.summands().size() > 1; ++laps) {
      const Term rest = dividend - laps * Term(node->number);
      parts.push_back(implies(rest >= 0 && rest < node->number, equal(Term(node), rest)));
    }
  });
  return all(parts);
}

}  // namespace

class Z3Stack::Context {
 public:
  Context(Term length, Effort& effort) : effort_(effort), bounds_(z3_.bool_val(true)) {
    if (!length.constant()) {
      bounds_ = of(length.node()) >= z3_.int_val(length->low);
    }
    solver_ = new_solver(kSimplex, kFirstTry, 0);
  }

  void push(Formula formula) { push(of(with_likely_quotients(formula).node())); }

  void pop() {
    stack.pop_back();
    solver_->pop();
  }

  std::optional<std::vector<int64_t>> solve(Formula formula,
                                            const std::function<std::vector<Term>()>& terms) {
    ++queries;
    push(formula);
    z3::solver solver = *solver_;
    z3::check_result answer = check(solver);
    const bool was_cut_short = answer == z3::unknown;
    for (unsigned again = 0; answer == z3::unknown && again < 4; ++again) {
      solver = new_solver(again % 2 == 0 ? kNewerSimplex : kSimplex, kLaterTry, again);
      answer = check(solver);
    }
    if (answer == z3::unknown) throw Unproved(Obstacle::kEffort, "z3 could not decide a step of induction");
    std::optional<std::vector<int64_t>> values;
    if (answer == z3::sat) values = values_in(solver, terms());
    pop();
    if (was_cut_short) renew_solver();
    return values;
  }

 private:
  z3::context z3_;

 public:
  std::vector<z3::expr> stack;
  uint64_t queries = 0;

 private:
  z3::solver new_solver(unsigned arithmetic, unsigned limit, unsigned seed) {
    z3::solver solver(z3_, z3::solver::simple());
    z3::params params(z3_);
    params.set("arith.solver", arithmetic);
    params.set("relevancy", 0U);
    params.set("random_seed", seed);
    params.set("rlimit", limit);
    params.set("ctrl_c", false);
    solver.set(params);
    solver.add(bounds_);
    for (const z3::expr& assertion : stack) solver.add(assertion);
    return solver;
  }

  // No answer rests on what a solver has kept of a query that it gave up.
  void renew_solver() {
    const std::vector<z3::expr> assertions = std::exchange(stack, {});
    solver_ = new_solver(kSimplex, kFirstTry, 0);
    for (const z3::expr& assertion : assertions) push(assertion);
  }

  void push(const z3::expr& assertion) {
    stack.push_back(assertion);
    solver_->push();
    solver_->add(assertion);
  }

  z3::check_result check(z3::solver& solver) {
    const z3::check_result answer = solver.check();
    const z3::stats statistics = solver.statistics();
    for (unsigned row = 0; row < statistics.size(); ++row) {
      if (statistics.key(row) != "rlimit count") continue;
      // It counts for the whole context.
      const uint64_t count = statistics.is_uint(row) ? statistics.uint_value(row)
                                                     : static_cast<uint64_t>(statistics.double_value(row));
      effort_.spend(count - std::exchange(counted_, count));
    }
    return answer;
  }

  std::vector<int64_t> values_in(const z3::solver& solver, std::span<const Term> terms) {
    std::vector<int64_t> values;
    if (terms.empty()) return values;
    const z3::model model = solver.get_model();
    for (const Term term : terms) {
      int64_t value = term.offset();
      if (!term.constant() && !model.eval(of(term.node()), true).is_numeral_i64(value)) {
        throw Unproved(Obstacle::kAlarm, "induction found no bound on a counter");
      }
      values.push_back(value);
    }
    return values;
  }

  z3::expr of(const TermNode* node) {
    if (const auto found = known_.find(node); found != known_.end()) return found->second;
    z3::expr made = translated(node);
    return known_.emplace(node, made).first->second;
  }

  z3::expr translated(const TermNode* node) {
    z3::expr_vector parts(z3_);
    for (const auto& [part, factor] : node->parts) {
      parts.push_back(factor == 1 ? of(part) : z3_.int_val(factor) * of(part));
    }
    switch (node->kind) {
      case TermNode::kSum:
        if (node->number != 0 || parts.empty()) parts.push_back(z3_.int_val(node->number));
        return parts.size() == 1 ? parts[0] : z3::sum(parts);
      case TermNode::kSymbol:
        return z3_.constant(z3_.int_symbol(static_cast<int>(node->number)), z3_.int_sort());
      case TermNode::kMod:
        return z3::mod(parts[0], z3_.int_val(node->number));
      case TermNode::kDiv:
        return parts[0] / z3_.int_val(node->number);
      case TermNode::kIte:
        return z3::ite(parts[0], parts[1], parts[2]);
      case TermNode::kAtMost:
        return parts[0] <= 0;
      case TermNode::kZero:
        return parts[0] == 0;
      case TermNode::kNot:
        return !parts[0];
      case TermNode::kAnd:
        return parts.empty() ? z3_.bool_val(true) : z3::mk_and(parts);
    }
    die("a term has no kind");
  }

  Effort& effort_;
  std::unordered_map<const TermNode*, z3::expr> known_;
  z3::expr bounds_;
  std::optional<z3::solver> solver_;
  uint64_t counted_ = 0;
};

Z3Stack::Z3Stack(Term length, Effort& effort) : context_(std::make_unique<Context>(length, effort)) {}

Z3Stack::~Z3Stack() = default;

void Z3Stack::push(Formula formula) { context_->push(formula); }

void Z3Stack::keep(size_t depth) {
  while (context_->stack.size() > depth) context_->pop();
}

std::optional<std::vector<int64_t>> Z3Stack::solve(Formula formula,
                                                   const std::function<std::vector<Term>()>& terms) {
  try {
    return context_->solve(formula, terms);
  } catch (const z3::exception& failure) {
    throw Unproved(Obstacle::kEffort, std::string("z3 failed: ") + failure.msg());
  }
}

uint64_t Z3Stack::queries() const { return context_->queries; }

}  // namespace ringcheck::induction
