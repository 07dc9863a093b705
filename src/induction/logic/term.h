// Terms and formulas of linear integer arithmetic, with quotients and remainders by constants.
//
// Integers have no bound here. Each function gives a normal form, and equal forms are one node, so `==` asks
// whether two are written alike. A constant that passes 64 bits, or a huge term, throws Unproved.
//
// Nodes belong to the TermPool that lives on the calling thread, and die with it.
#pragma once

#include <concepts>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "induction/logic/effort.h"

namespace ringcheck::induction {

// Both need a positive divisor.
inline int64_t floor_mod(int64_t a, int64_t b) { return a % b + (a % b < 0 ? b : 0); }
inline int64_t floor_div(int64_t a, int64_t b) { return a / b - (a % b < 0 ? 1 : 0); }
inline __int128 magnitude(__int128 number) { return number < 0 ? -number : number; }

struct TermNode {
  enum Kind : uint8_t {
    kSum,     // `number`, plus each part times its factor. No part is a sum.
    kSymbol,  // `number` is its index.
    kMod,     // The part modulo `number`, which is above 1.
    kDiv,     // The part divided by it, rounded down.
    kIte,     // The second part if the first holds, else the third.
    kAtMost,  // The part is 0 or less.
    kZero,
    kNot,
    kAnd,  // With no parts, it is true.
  };
  struct Part {
    const TermNode* node = nullptr;
    int64_t factor = 1;
    bool operator==(const Part&) const = default;
  };

  Kind kind = kSum;
  int64_t number = 0;
  std::vector<Part> parts;
  uint32_t id = 0;          // Nodes are numbered as they are made, so no order depends on an address.
  uint32_t size = 1;        // As a tree.
  uint64_t symbols = 0;     // A bit for each of its symbols' indexes, modulo 64.
  int64_t low = INT64_MIN;  // These two stand for no bound.
  int64_t high = INT64_MAX;
};

class TermPool {
 public:
  // Each node that is made or looked up costs effort.
  explicit TermPool(Effort& effort);
  ~TermPool();
  TermPool(const TermPool&) = delete;
  TermPool& operator=(const TermPool&) = delete;

  struct Contents;

 private:
  std::unique_ptr<Contents> contents_;
  Contents* outer_;
};

class Term {
 public:
  Term() : Term(0) {}
  template <typename Number>
    requires((std::integral<Number> && !std::same_as<Number, bool>) || std::is_enum_v<Number>)
  Term(Number number) : node_(constant_node(static_cast<int64_t>(number))) {}
  explicit Term(const TermNode* node) : node_(node) {}

  const TermNode* node() const { return node_; }
  const TermNode* operator->() const { return node_; }
  bool operator==(const Term&) const = default;

  std::optional<int64_t> constant() const;
  // As a sum: its constant, and the rest.
  int64_t offset() const { return node_->kind == TermNode::kSum ? node_->number : 0; }
  std::vector<TermNode::Part> summands() const;

 private:
  static const TermNode* constant_node(int64_t number);
  const TermNode* node_;
};

class Formula {
 public:
  Formula() : Formula(true) {}
  template <std::same_as<bool> Truth>
  Formula(Truth truth) : node_(truth_node(truth)) {}
  explicit Formula(const TermNode* node) : node_(node) {}

  const TermNode* node() const { return node_; }
  const TermNode* operator->() const { return node_; }
  bool operator==(const Formula&) const = default;

  bool is(bool truth) const { return node_ == truth_node(truth); }
  std::vector<Formula> conjuncts() const;

 private:
  static const TermNode* truth_node(bool truth);
  const TermNode* node_;
};

// A new symbol. With a modulus it is *unwrapped*: it stands for its remainder, and may itself grow for ever.
Term symbol(std::string name, int64_t modulus = 0);
// One that is `low` or more wherever it stands.
Term bounded_symbol(std::string name, int64_t low);
uint32_t symbol_count();
int64_t modulus_of(Term symbol);
// What the symbol stands for.
Term value_of(Term symbol);

Term operator+(Term a, Term b);
Term operator*(int64_t factor, Term term);
inline Term operator-(Term a, Term b) { return a + -1 * b; }
Term mod(Term term, int64_t modulus);
Term div(Term term, int64_t divisor);
// A term with the same remainder, and with as few kMod as possible.
Term unwrapped(Term term, int64_t modulus);
Term ite(Formula condition, Term then, Term otherwise);

Formula operator<=(Term a, Term b);
inline Formula operator<(Term a, Term b) { return a + 1 <= b; }
inline Formula operator>=(Term a, Term b) { return b <= a; }
inline Formula operator>(Term a, Term b) { return b < a; }
Formula equal(Term a, Term b);
Formula operator!(Formula formula);
Formula all(std::span<const Formula> formulas);
Formula operator&&(Formula a, Formula b);
inline Formula operator||(Formula a, Formula b) { return !(!a && !b); }
inline Formula implies(Formula a, Formula b) { return !(a && !b); }
inline Formula differ(Term a, Term b) { return !equal(a, b); }

inline Term min(Term a, Term b) { return ite(a <= b, a, b); }
inline Term max(Term a, Term b) { return ite(a <= b, b, a); }
inline Term as_number(Formula formula) { return ite(formula, 1, 0); }

// The node in normal form, with each part replaced.
const TermNode* rebuilt(const TermNode* node, const std::function<const TermNode*(const TermNode*)>& replace);

// Calls `visit` for the node and all below it.
void for_each_node(const TermNode* node, const std::function<void(const TermNode*)>& visit);

// With `values` by the index of the symbol. A formula gives 0 or 1. Overflow wraps, so no proof may rest on
// it.
int64_t evaluate(const TermNode* node, const int64_t* values);

std::string text_of(const TermNode* node);

}  // namespace ringcheck::induction
