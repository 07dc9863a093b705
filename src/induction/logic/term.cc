#include "induction/logic/term.h"

#include <fmt/format.h>

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <deque>
#include <numeric>
#include <utility>

#include "base/error.h"
#include "induction/logic/unproved.h"

namespace ringcheck::induction {

using Part = TermNode::Part;

struct TermPool::Contents {
  struct Hash {
    size_t operator()(const TermNode* node) const {
      uint64_t hash = static_cast<uint64_t>(node->number) * 16 + node->kind;
      for (const Part& part : node->parts) {
        hash = (hash ^ hash >> 29U) * 0x9e3779b97f4a7c15 + (uint64_t{part.node->id} << 24U) + part.factor;
      }
      return hash;
    }
  };
  struct Alike {
    bool operator()(const TermNode* a, const TermNode* b) const {
      return a->kind == b->kind && a->number == b->number && a->parts == b->parts;
    }
  };
  struct Symbol {
    std::string name;
    int64_t modulus = 0;
  };

  Effort* effort = nullptr;
  std::deque<TermNode> nodes;
  boost::unordered_flat_set<const TermNode*, Hash, Alike> known;
  std::vector<Symbol> symbols;
  const TermNode* truths[2] = {};
};

namespace {

constexpr uint32_t kLargestTerm = 200'000;
constexpr size_t kMostNodes = 4'000'000;

thread_local TermPool::Contents* pool = nullptr;

int64_t exact(__int128 number) {
  if (number <= INT64_MIN || number >= INT64_MAX) refuse("a constant near the limit of 64 bits");
  return static_cast<int64_t>(number);
}

void bound_sum(TermNode& sum) {
  constexpr int64_t kFar = int64_t{1} << 61;
  __int128 ends[2] = {sum.number, sum.number};
  bool is_open[2] = {false, false};
  for (const auto& [node, factor] : sum.parts) {
    for (const int side : {0, 1}) {
      const int64_t end = (factor > 0) == (side == 0) ? node->low : node->high;
      is_open[side] = is_open[side] || end < -kFar || end > kFar;
      ends[side] += is_open[side] ? 0 : __int128{end} * factor;
      is_open[side] = is_open[side] || ends[side] < -kFar || ends[side] > kFar;
    }
  }
  sum.low = is_open[0] ? INT64_MIN : static_cast<int64_t>(ends[0]);
  sum.high = is_open[1] ? INT64_MAX : static_cast<int64_t>(ends[1]);
}

const TermNode* intern(TermNode&& node) {
  if (pool->effort != nullptr) pool->effort->spend(1);
  if (const auto found = pool->known.find(&node); found != pool->known.end()) return *found;
  for (const Part& part : node.parts) {
    node.symbols |= part.node->symbols;
    node.size += part.node->size;
    if (node.size > kLargestTerm) throw Unproved(Obstacle::kEffort, "a formula of induction is too large");
  }
  if (pool->nodes.size() == kMostNodes)
    throw Unproved(Obstacle::kEffort, "induction needs too many formulas");
  if (node.kind == TermNode::kSum) bound_sum(node);
  node.id = pool->nodes.size();
  return *pool->known.insert(&pool->nodes.emplace_back(std::move(node))).first;
}

// A sum under construction.
struct Sum {
  int64_t number = 0;
  std::vector<Part> parts;

  void add(const TermNode* node, int64_t factor) {
    if (node->kind != TermNode::kSum) return parts.push_back({node, factor});
    number = exact(number + __int128{node->number} * factor);
    for (const Part& part : node->parts) parts.push_back({part.node, exact(__int128{part.factor} * factor)});
  }

  Term finish() {
    std::ranges::sort(parts, {}, [](const Part& part) { return part.node->id; });
    size_t kept = 0;
    for (const Part& part : parts) {
      if (kept > 0 && parts[kept - 1].node == part.node) {
        parts[kept - 1].factor = exact(__int128{parts[kept - 1].factor} + part.factor);
      } else {
        parts[kept++] = part;
      }
    }
    parts.resize(kept);
    std::erase_if(parts, [](const Part& part) { return part.factor == 0; });
    if (number == 0 && parts.size() == 1 && parts[0].factor == 1) return Term(parts[0].node);
    return Term(intern({.kind = TermNode::kSum, .number = number, .parts = std::move(parts)}));
  }
};

// Divides the factors by their greatest common divisor, and gives that.
int64_t reduce_factors(std::vector<Part>& parts) {
  int64_t divisor = 0;
  for (const Part& part : parts) divisor = std::gcd(divisor, part.factor);
  for (Part& part : parts) part.factor /= divisor;
  return divisor;
}

// If the term only chooses between two constants: the test, for each of them.
std::optional<Formula> test_of_choice(Term term, Formula (*test)(Term, Term)) {
  const std::vector<Part> parts = term.summands();
  if (parts.size() != 1 || parts[0].node->kind != TermNode::kIte) return std::nullopt;
  const Formula condition(parts[0].node->parts[0].node);
  const Term then(parts[0].node->parts[1].node);
  const Term otherwise(parts[0].node->parts[2].node);
  if (!then.constant() || !otherwise.constant()) return std::nullopt;
  const auto holds = [&](Term arm) { return test(parts[0].factor * arm + term.offset(), 0); };
  const Formula first = holds(then);
  return first == holds(otherwise) ? first : first.is(true) ? condition : !condition;
}

Term new_symbol(std::string name, int64_t modulus, int64_t low) {
  const int64_t index = std::ssize(pool->symbols);
  pool->symbols.push_back({std::move(name), modulus});
  return Term(intern(
      {.kind = TermNode::kSymbol, .number = index, .symbols = uint64_t{1} << (index % 64), .low = low}));
}

}  // namespace

TermPool::TermPool(Effort& effort)
    : contents_(std::make_unique<Contents>()), outer_(std::exchange(pool, contents_.get())) {
  pool->truths[1] = intern({.kind = TermNode::kAnd});
  pool->truths[0] = intern({.kind = TermNode::kNot, .parts = {{pool->truths[1]}}});
  pool->effort = &effort;
}

TermPool::~TermPool() { pool = outer_; }

const TermNode* Term::constant_node(int64_t number) { return intern({.number = exact(number)}); }

const TermNode* Formula::truth_node(bool truth) { return pool->truths[truth ? 1 : 0]; }

std::optional<int64_t> Term::constant() const {
  return node_->kind == TermNode::kSum && node_->parts.empty() ? std::optional(node_->number) : std::nullopt;
}

std::vector<Part> Term::summands() const {
  return node_->kind == TermNode::kSum ? node_->parts : std::vector<Part>{{node_, 1}};
}

std::vector<Formula> Formula::conjuncts() const {
  if (node_->kind != TermNode::kAnd) return {*this};
  std::vector<Formula> formulas;
  formulas.reserve(node_->parts.size());
  for (const Part& part : node_->parts) formulas.emplace_back(part.node);
  return formulas;
}

Term symbol(std::string name, int64_t modulus) { return new_symbol(std::move(name), modulus, INT64_MIN); }

Term bounded_symbol(std::string name, int64_t low) { return new_symbol(std::move(name), 0, low); }

uint32_t symbol_count() { return pool->symbols.size(); }

int64_t modulus_of(Term symbol) { return pool->symbols[symbol->number].modulus; }

Term value_of(Term symbol) { return modulus_of(symbol) == 0 ? symbol : mod(symbol, modulus_of(symbol)); }

Term operator+(Term a, Term b) {
  Sum sum;
  sum.add(a.node(), 1);
  sum.add(b.node(), 1);
  return sum.finish();
}

Term operator*(int64_t factor, Term term) {
  Sum sum;
  sum.add(term.node(), factor);
  return sum.finish();
}

Term unwrapped(Term term, int64_t modulus) {
  Sum sum{term.offset()};
  for (const auto& [node, factor] : term.summands()) {
    // k * (x mod n) differs from k * x by a multiple of k * n.
    const bool vanishes = node->kind == TermNode::kMod && __int128{node->number} * factor % modulus == 0;
    sum.add(vanishes ? unwrapped(Term(node->parts[0].node), node->number).node() : node, factor);
  }
  return sum.finish();
}

Term mod(Term term, int64_t modulus) {
  ensure(modulus > 0, "a modulus must be positive");
  if (term->low >= 0 && term->high < modulus) return term;
  const Term congruent = unwrapped(term, modulus);
  Sum rest{floor_mod(congruent.offset(), modulus), congruent.summands()};
  std::erase_if(rest.parts, [&](const Part& part) { return part.factor % modulus == 0; });
  if (rest.parts.empty()) return rest.number;
  rest.number -= rest.number > modulus / 2 ? modulus : 0;
  return Term(intern({.kind = TermNode::kMod,
                      .number = modulus,
                      .parts = {{rest.finish().node()}},
                      .low = 0,
                      .high = modulus - 1}));
}

Term div(Term term, int64_t divisor) {
  ensure(divisor > 0, "a divisor must be positive");
  Sum whole{floor_div(term.offset(), divisor)};
  Sum rest{floor_mod(term.offset(), divisor)};
  for (const auto& [node, factor] : term.summands()) {
    factor % divisor == 0 ? whole.add(node, factor / divisor) : rest.add(node, factor);
  }
  const Term left = rest.finish();
  if (left->low < 0 || left->high >= divisor) {
    whole.add(intern({.kind = TermNode::kDiv, .number = divisor, .parts = {{left.node()}}}), 1);
  }
  return whole.finish();
}

Term ite(Formula condition, Term then, Term otherwise) {
  if (condition.is(true) || then == otherwise) return then;
  if (condition.is(false)) return otherwise;
  return Term(intern({.kind = TermNode::kIte,
                      .parts = {{condition.node()}, {then.node()}, {otherwise.node()}},
                      .low = std::min(then->low, otherwise->low),
                      .high = std::max(then->high, otherwise->high)}));
}

Formula operator<=(Term a, Term b) {
  const Term excess = a - b;
  if (const std::optional<int64_t> number = excess.constant()) return *number <= 0;
  if (excess->high <= 0 || excess->low > 0) return excess->high <= 0;
  if (const auto test = test_of_choice(excess, operator<=)) return *test;
  Sum sum{0, excess.summands()};
  sum.number = -floor_div(-excess.offset(), reduce_factors(sum.parts));
  return Formula(intern({.kind = TermNode::kAtMost, .parts = {{sum.finish().node()}}}));
}

Formula equal(Term a, Term b) {
  const Term excess = a - b;
  if (const std::optional<int64_t> number = excess.constant()) return *number == 0;
  if (excess->high < 0 || excess->low > 0) return false;
  if (const auto test = test_of_choice(excess, equal)) return *test;
  Sum sum{0, excess.summands()};
  const int64_t divisor = reduce_factors(sum.parts);
  if (excess.offset() % divisor != 0) return false;
  sum.number = excess.offset() / divisor;
  if (sum.number == 0 && sum.parts.size() == 2 && sum.parts[0].factor == -sum.parts[1].factor) {
    const TermNode* const one = sum.parts[0].node;
    const TermNode* const other = sum.parts[1].node;
    if (one->kind == TermNode::kMod && other->kind == TermNode::kMod && one->number == other->number) {
      return equal(mod(Term(one) - Term(other), one->number), 0);
    }
  }
  const int64_t sign = sum.parts[0].factor < 0 ? -1 : 1;
  return Formula(intern({.kind = TermNode::kZero, .parts = {{(sign * sum.finish()).node()}}}));
}

Formula operator!(Formula formula) {
  if (formula->kind == TermNode::kNot) return Formula(formula->parts[0].node);
  if (formula->kind == TermNode::kAtMost) return Term(formula->parts[0].node) > 0;
  return Formula(intern({.kind = TermNode::kNot, .parts = {{formula.node()}}}));
}

Formula all(std::span<const Formula> formulas) {
  std::vector<Part> parts;
  for (const Formula formula : formulas) {
    if (formula.is(false)) return false;
    if (formula->kind == TermNode::kAnd) {
      parts.insert(parts.end(), formula->parts.begin(), formula->parts.end());
    } else {
      parts.push_back({formula.node()});
    }
  }
  std::ranges::sort(parts, {}, [](const Part& part) { return part.node->id; });
  parts.erase(std::unique(parts.begin(), parts.end()), parts.end());
  return Formula(parts.size() == 1 ? parts[0].node
                                   : intern({.kind = TermNode::kAnd, .parts = std::move(parts)}));
}

Formula operator&&(Formula a, Formula b) { return all(std::array{a, b}); }

const TermNode* rebuilt(const TermNode* node,
                        const std::function<const TermNode*(const TermNode*)>& replace) {
  const auto term = [&](size_t part) { return Term(replace(node->parts[part].node)); };
  const auto formula = [&](size_t part) { return Formula(replace(node->parts[part].node)); };
  switch (node->kind) {
    case TermNode::kSum: {
      Sum sum{node->number};
      for (const Part& part : node->parts) sum.add(replace(part.node), part.factor);
      return sum.finish().node();
    }
    case TermNode::kSymbol:
      return node;
    case TermNode::kMod:
      return mod(term(0), node->number).node();
    case TermNode::kDiv:
      return div(term(0), node->number).node();
    case TermNode::kIte: {
      const Formula condition = formula(0);
      const Term then = term(1);
      return ite(condition, then, term(2)).node();
    }
    case TermNode::kAtMost:
      return (term(0) <= 0).node();
    case TermNode::kZero:
      return equal(term(0), 0).node();
    case TermNode::kNot:
      return (!formula(0)).node();
    case TermNode::kAnd: {
      std::vector<Formula> formulas;
      formulas.reserve(node->parts.size());
      for (size_t part = 0; part < node->parts.size(); ++part) formulas.push_back(formula(part));
      return all(formulas).node();
    }
  }
  die("a term has no kind");
}

void for_each_node(const TermNode* node, const std::function<void(const TermNode*)>& visit) {
  visit(node);
  for (const Part& part : node->parts) for_each_node(part.node, visit);
}

int64_t evaluate(const TermNode* node, const int64_t* values) {
  const auto of = [&](const Part& part) {
    return part.node->kind == TermNode::kSymbol ? values[part.node->number] : evaluate(part.node, values);
  };
  switch (node->kind) {
    case TermNode::kSum: {
      uint64_t sum = node->number;
      for (const Part& part : node->parts) sum += static_cast<uint64_t>(of(part)) * part.factor;
      return static_cast<int64_t>(sum);
    }
    case TermNode::kSymbol:
      return values[node->number];
    case TermNode::kMod:
      return floor_mod(of(node->parts[0]), node->number);
    case TermNode::kDiv:
      return floor_div(of(node->parts[0]), node->number);
    case TermNode::kIte:
      return of(node->parts[of(node->parts[0]) != 0 ? 1 : 2]);
    case TermNode::kAtMost:
      return of(node->parts[0]) <= 0 ? 1 : 0;
    case TermNode::kZero:
    case TermNode::kNot:
      return of(node->parts[0]) == 0 ? 1 : 0;
    case TermNode::kAnd:
      return std::ranges::all_of(node->parts, of) ? 1 : 0;
  }
  die("a term has no kind");
}

std::string text_of(const TermNode* node) {
  std::vector<std::string> parts;
  parts.reserve(node->parts.size());
  for (const auto& [part, factor] : node->parts) {
    parts.push_back((factor == 1 ? "" : factor == -1 ? "-" : fmt::format("{}*", factor)) + text_of(part));
  }
  switch (node->kind) {
    case TermNode::kSum:
      if (node->number != 0 || parts.empty()) parts.push_back(std::to_string(node->number));
      return fmt::format("{}", fmt::join(parts, " + "));
    case TermNode::kSymbol:
      return pool->symbols[node->number].name;
    case TermNode::kMod:
      return fmt::format("({})%{}", parts[0], node->number);
    case TermNode::kDiv:
      return fmt::format("({})/{}", parts[0], node->number);
    case TermNode::kIte:
      return fmt::format("({} ? {} : {})", parts[0], parts[1], parts[2]);
    case TermNode::kAtMost:
      return parts[0] + " <= 0";
    case TermNode::kZero:
      return parts[0] + " == 0";
    case TermNode::kNot:
      return fmt::format("!({})", parts[0]);
    case TermNode::kAnd:
      return parts.empty() ? "true" : fmt::format("{}", fmt::join(parts, " && "));
  }
  die("a term has no kind");
}

}  // namespace ringcheck::induction
