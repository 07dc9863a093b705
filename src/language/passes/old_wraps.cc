// What `-D fabric.wrap=K` means in traces up to fabric 7. No search uses it.
//
// Every value stays as it is, and counts from the start. Only what a wrap can change is rewritten:
// an order or a difference of two counters, or of a counter and a plain count, and a remainder by a number
// that does not divide the modulus. There, a counter of modulus M that has reached K reads as M less. Both
// sides of a comparison are then off by the same M - K from their real values.
//
// A wide type may also hold a length or a difference, which does not start near any wrap. So a counter is
// only what counts up, or gets another counter or a count. In doubt it is none, and a bug is missed.
#include <algorithm>
#include <set>

#include "language/passes/passes.h"
#include "language/tables/settings.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

// A wider counter stands for one that never wraps.
constexpr int64_t kMostWrappingModulus = int64_t{1} << 40U;

bool is_wide(const Type& type) {
  return type.wraps && type.high >= kLeastWideModulus - 1 && type.high < kMostWrappingModulus;
}

// A sum, by its terms.
struct WrapTerms {
  struct Term {
    ExprId id = kNone;
    int sign = 1;
    Type counter;  // It wraps only if the term is a counter's value.
  };

  int counters() const {
    return static_cast<int>(std::ranges::count_if(all, [](const Term& term) { return term.counter.wraps; }));
  }
  bool is_difference() const { return counters() > 0 && (degree == 0 || degree + counts == 0); }

  std::vector<Term> all;
  int degree = 0;  // The sum of the counters' signs,
  int counts = 0;  // and of the plain counts'.
};

class NearWrap {
 public:
  NearWrap(Program& program, int64_t wrap) : program_(program), wrap_(wrap) {}

  void apply() {
    for (size_t known = SIZE_MAX; std::exchange(known, vetoed_.size()) != vetoed_.size();) {
      counters_.clear();
      for (size_t found = SIZE_MAX;
           std::exchange(found, counters_.size() + notifies_) != counters_.size() + notifies_;)
        for_each_instruction([&](Instruction& at) { note_stores(at); });
    }
    for_each_instruction([&](Instruction& at) {
      if (!is_in_assertion(at)) for_each_operand(at, [&](ExprId& id) { id = rewritten(id); });
    });
  }

 private:
  void for_each_instruction(const auto& visit) {
    for (Thread& thread : program_.threads) {
      thread_ = &thread;
      std::ranges::for_each(thread.code, visit);
    }
  }

  // An assertion, like a property, is the model's own bookkeeping. Its short circuits are steps on its line.
  bool is_in_assertion(const Instruction& at) const {
    return std::ranges::any_of(thread_->code, [&](const Instruction& assertion) {
      return assertion.code == Code::kAssert && assertion.where <= at.where &&
             assertion.where.file == at.where.file && assertion.where.line == at.where.line;
    });
  }

  const Expr& expr(ExprId id) const { return program_.exprs[id]; }
  Type type_of(const WordRef& word) const {
    return word.array == kNone ? Type{} : program_.arrays[word.array].type;
  }

  // What it reduces its operand by, or 0.
  int64_t divisor_of(const Expr& of) const {
    if (of.op == Op::kWrap) return of.value;
    if (of.remainder == kNone || expr(of.b).op != Op::kConst) return 0;
    return expr(of.b).value + (of.op == Op::kBitAnd ? 1 : 0);
  }

  // Of a variable or a word whose value it is. A temporary has that of the word that is loaded into it.
  Type declared_type(ExprId id) const {
    if (expr(id).op != Op::kVar) return {};
    const Variable& variable = thread_->variables[expr(id).value];
    const auto given = std::ranges::find(thread_->code, expr(id).value, &Instruction::variable);
    if (variable.type.wraps || !variable.name.empty() || given == thread_->code.end()) return variable.type;
    return type_of(given->word);
  }

  // A plain variable that rises, and either does nothing else or has the range of a stream's messages.
  bool is_count(ExprId id) const {
    if (expr(id).op != Op::kVar || declared_type(id).wraps) return false;
    bool rises = false;
    bool only_rises = true;
    for (const Instruction& at : thread_->code) {
      if (at.variable != expr(id).value) continue;
      const ExprId given = at.code == Code::kAssign ? at.value : id;
      const Expr& value = expr(expr(given).op == Op::kFit ? expr(given).a : given);
      const bool adds =
          value.op == Op::kAdd && expr(value.a).op == Op::kVar && expr(value.a).value == at.variable;
      rises |= adds;
      only_rises &= expr(adds ? value.b : id).op == Op::kConst || value.op == Op::kConst;
    }
    const int64_t high = declared_type(id).high;
    return rises && (only_rises || std::ranges::any_of(program_.streams, [&](const Stream& stream) {
                       return high >= stream.messages;
                     }));
  }

  void add_terms(ExprId id, int sign, WrapTerms& terms) const {
    const Expr& sum = expr(id);
    if (sum.op == Op::kAdd || sum.op == Op::kSub) {
      add_terms(sum.a, sign, terms);
      return add_terms(sum.b, sum.op == Op::kSub ? -sign : sign, terms);
    }
    Type counter = declared_type(id);
    if (!counters_.contains(counter.mod)) counter = {};
    if (const int64_t divisor = divisor_of(sum); divisor >= kLeastWideModulus) {
      const WrapTerms reduced = terms_of(sum.a);
      for (const WrapTerms::Term& term : reduced.all) {
        if (term.counter.wraps && reduced.degree == 1 && !reduced.is_difference())
          counter = {
              .high = std::min(divisor - 1, term.counter.high), .wraps = true, .mod = term.counter.mod};
      }
    }
    terms.all.push_back({id, sign, counter});
    terms.degree += counter.wraps ? sign : 0;
    terms.counts += is_count(id) ? sign : 0;
  }

  WrapTerms terms_of(ExprId id, ExprId less = kNone) const {
    WrapTerms terms;
    add_terms(id, 1, terms);
    if (less != kNone) add_terms(less, -1, terms);
    return terms;
  }

  void note_counter(const Type& type) {
    if (is_wide(type) && !vetoed_.contains(type.mod)) counters_.insert(type.mod);
  }

  void note_store(const Type& type, ExprId value) {
    if (!is_wide(type)) return;
    const WrapTerms terms = terms_of(value);
    const auto has = [&](const auto& test) { return std::ranges::any_of(terms.all, test); };
    const bool changes_itself =
        terms.all.size() > 1 && has([&](const auto& term) { return declared_type(term.id).mod == type.mod; });
    const bool is_notice = has([&](const auto& term) {
      return expr(term.id).op == Op::kVar && std::ranges::any_of(thread_->code, [&](const Instruction& at) {
               return at.code == Code::kRecv && at.variable == expr(term.id).value;
             });
    });
    if (terms.is_difference() || (changes_itself && has([](const auto& term) { return term.sign < 0; }))) {
      vetoed_.insert(type.mod);
    } else if (changes_itself || terms.degree == 1 || terms.counts == 1 || (is_notice && notifies_ != 0)) {
      note_counter(type);
    }
  }

  void note_stores(const Instruction& at) {
    if (at.value != kNone && expr(at.value).op == Op::kWrap)
      note_store({.high = expr(at.value).value - 1, .wraps = true, .mod = expr(at.value).mod},
                 expr(at.value).a);
    if (at.code == Code::kCpuFetchAdd) note_addition(type_of(at.word), at.value);
    if (at.code != Code::kPost) return;
    const Post& post = at.post;
    const Type remote = type_of(post.remote);
    const Type local = type_of(post.local);
    if (post.notice != kNone && terms_of(post.notice).degree == 1) notifies_ = 1;
    if (counters_.contains((has_source(post.verb) ? local : remote).mod))
      note_counter(has_source(post.verb) ? remote : local);
    for (const ExprId value : post.values)
      post.verb == Verb::kFetchAdd ? note_addition(remote, value) : note_store(remote, value);
  }

  void note_addition(const Type& type, ExprId addend) {
    if (is_wide(type) &&
        (expr(addend).op == Op::kNeg || (expr(addend).op == Op::kConst && expr(addend).value < 0)))
      vetoed_.insert(type.mod);
    note_counter(type);
  }

  ExprId add(Expr added) {
    if (added.op == Op::kConst) added.range = {added.value, added.value};
    program_.exprs.push_back(std::move(added));
    return program_.exprs.size() - 1;
  }

  // `terms` are those of a sum that `id` is part of.
  ExprId sum_rewritten(ExprId id, const WrapTerms& terms, bool feels_wrap) {
    Expr sum = expr(id);
    if (sum.op == Op::kAdd || sum.op == Op::kSub) {
      sum.a = sum_rewritten(sum.a, terms, feels_wrap);
      sum.b = sum_rewritten(sum.b, terms, feels_wrap);
      return add(std::move(sum));
    }
    const Type counter = std::ranges::find(terms.all, id, &WrapTerms::Term::id)->counter;
    if (!feels_wrap || !counter.wraps) return rewritten(id);
    const auto with = [&](Op op, int64_t number) {
      return add({.op = op, .a = id, .b = add({.value = number, .where = sum.where}), .where = sum.where});
    };
    return add({.op = Op::kCond,
                .a = with(Op::kGe, wrap_),
                .b = with(Op::kSub, counter.high + 1),
                .c = id,
                .where = sum.where});
  }

  ExprId rewritten(ExprId id) {
    if (id == kNone) return id;
    Expr made = expr(id);
    if (made.op == Op::kAdd || made.op == Op::kSub) {
      const WrapTerms terms = terms_of(id);
      return sum_rewritten(id, terms, terms.is_difference());
    }
    if (const int64_t divisor = divisor_of(made); divisor > 0) {
      const WrapTerms terms = terms_of(made.a);
      const bool jumps = std::ranges::any_of(terms.all, [&](const WrapTerms::Term& term) {
        return term.counter.wraps && (term.counter.high + 1) % divisor != 0;
      });
      made.a = sum_rewritten(made.a, terms, jumps && (terms.is_difference() || divisor < kLeastWideModulus));
    } else if (made.op >= Op::kEq && made.op <= Op::kGe) {
      const WrapTerms terms = terms_of(made.a, made.b);
      const bool is_equality = made.op == Op::kEq || made.op == Op::kNe;
      const bool feels_wrap =
          terms.is_difference() && (!is_equality || (terms.degree == 0 && terms.all.size() > 2));
      made.a = sum_rewritten(made.a, terms, feels_wrap);
      made.b = sum_rewritten(made.b, terms, feels_wrap);
    } else {
      for (ExprId* operand : {&made.a, &made.b, &made.c}) *operand = rewritten(*operand);
    }
    return add(std::move(made));
  }

  Program& program_;
  const int64_t wrap_;
  const Thread* thread_ = nullptr;
  std::set<uint32_t> counters_;  // These two are indices in Points::mods.
  std::set<uint32_t> vetoed_;
  size_t notifies_ = 0;  // It is 1 once some notice is known to carry a counter.
};

}  // namespace

void start_near_old_wraps(Program& program, int64_t wrap) { NearWrap(program, wrap).apply(); }

}  // namespace ringcheck::language
