#include "compiler/forms/turn_uses.h"

#include <algorithm>
#include <bit>
#include <numeric>

#include "language/sequences.h"
#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

constexpr uint64_t kMostValuations = 1 << 16;    // Of one use.
constexpr int64_t kLeastCount = 4 * kMostPlain;  // So that no count that is tried is negative.

class UseLister {
 public:
  UseLister(const Plan& plan, const Phases& phases, uint32_t sequence, TurnUses& uses)
      : plan_(plan),
        program_(plan.program),
        phases_(phases),
        sequence_(sequence),
        period_(program_.sequences[sequence].period),
        uses_(uses) {
    for (uint32_t id = 0; id < program_.arrays.size(); ++id) {
      can_flip_.push_back(program_.arrays[id].type.low == 0 && program_.arrays[id].type.high == 1 &&
                          !phases.arrays[id]);
    }
  }

  // The words that the index can name, or all of the array, must stay as they are.
  void pin(const WordRef& word, uint32_t words = 1) {
    const Array& array = program_.arrays[word.array];
    const Type range = word.index == kNone ? Type{0, array.size} : program_.exprs[word.index].range;
    for (int64_t index = std::max<int64_t>(range.low, 0); index < array.size && index - words < range.high;
         ++index) {
      uses_.pinned[array.first + index] = true;
    }
  }

  void run() {
    uses_.least_step = 1;
    uses_.all.clear();
    for (thread_ = 0; thread_ < program_.threads.size(); ++thread_) {
      note_thread();
    }
    thread_ = kNone;
    for (const auto* properties : {&program_.invariants, &program_.finals, &program_.covers}) {
      for (const Property& property : *properties) {
        note_same(property.holds);
      }
    }
  }

 private:
  const std::vector<Instruction>& code() const { return program_.threads[thread_].code; }
  bool is_ours(ExprId id) const { return id != kNone && program_.exprs[id].range.sequence == sequence_; }
  bool is_phase(const Expr& expr) const {
    return expr.op == Op::kWord ? phases_.arrays[expr.value]
                                : expr.op == Op::kVar && phases_.variables[thread_][expr.value];
  }
  bool reduces_ours(const Expr& expr) const {
    return takes_residue(expr.op) && (is_ours(expr.a) || is_ours(expr.b));
  }

  void divide_step(int64_t modulus) {
    uses_.least_step = std::lcm(uses_.least_step, modulus > 0 && period_ % modulus == 0 ? modulus : period_);
  }

  int64_t modulus_of(const Expr& expr) const {
    const int64_t b =
        expr.b != kNone && program_.exprs[expr.b].op == Op::kConst ? program_.exprs[expr.b].value : -1;
    if (expr.op == Op::kBitAnd && b >= 0 && b < period_) {
      return static_cast<int64_t>(std::bit_ceil<uint64_t>(b + 1));
    }
    return expr.op == Op::kWrap ? expr.value : expr.op == Op::kMod ? b : period_;
  }

  // Gives false unless it reads only scalars, and sees of sequences only residues of sums of ours.
  bool add_variables(ExprId id, std::set<uint32_t>& variables, bool is_reduced) const {
    if (id == kNone) {
      return true;
    }
    const Expr& expr = program_.exprs[id];
    const bool is_wide = expr.range.sequence != kNone;
    const bool is_sum =
        expr.op == Op::kVar || expr.op == Op::kAdd || expr.op == Op::kSub || expr.op == Op::kNeg;
    if ((is_wide && !(is_reduced && is_ours(id) && is_sum)) || expr.op == Op::kWord ||
        (expr.op == Op::kVar && expr.a != kNone)) {
      return false;
    }
    if (expr.op == Op::kVar) {
      variables.insert(expr.value);
    }
    return std::ranges::all_of(std::array{expr.a, expr.b, expr.c}, [&](ExprId operand) {
      return add_variables(operand, variables, is_wide || takes_residue(expr.op));
    });
  }

  // Gives false if it cannot be checked by evaluating it.
  bool add(TurnUse use) {
    use.thread = thread_;
    if (thread_ == kNone || !add_variables(use.word.index, use.variables, false) ||
        use.variables.contains(use.loaded) ||
        !add_variables(use.value, use.variables, use.kind == TurnUse::kPhase)) {
      return false;
    }
    uint64_t valuations = 1;
    for (const uint32_t variable : use.variables) {
      const Type values = values_to_try(program_, program_.threads[thread_].variables[variable].type);
      valuations *= std::min(static_cast<uint64_t>(values.high) - values.low, kMostValuations) + 1;
      if (valuations > kMostValuations) {
        return false;
      }
    }
    uses_.all.push_back(std::move(use));
    return true;
  }

  // It must give the same after a turn; or if it is wide, just what the shift makes of it.
  void note_same(ExprId id, TurnUse::Kind kind = TurnUse::kSame) {
    bool may_change = false;
    for_each_part(program_, id, [&](const Expr& part) {
      may_change |= part.op == Op::kWord || is_phase(part) || reduces_ours(part);
    });
    if (!may_change || add({kind, id})) {
      return;
    }
    const Expr& expr = program_.exprs[id];
    if (expr.op == Op::kWord) {
      pin({static_cast<uint32_t>(expr.value), expr.a});
    }
    divide_step(is_phase(expr) ? phases_.modulus : reduces_ours(expr) ? modulus_of(expr) : 1);
    for (const ExprId operand : {expr.a, expr.b, expr.c}) {
      note_same(operand);
    }
  }

  void note_phase(const ExprId& value) {
    if (!add({TurnUse::kPhase, value})) {
      divide_step(period_);
    }
    noted_.insert(&value);
  }

  void note_words(const WordRef& word, uint32_t words, bool can_move) {
    if (word.array != kNone && can_move && add({TurnUse::kWords, kNone, word, words})) {
      noted_.insert(&word.index);
    } else if (word.array != kNone) {
      pin(word, words);
    }
  }

  bool note_flip(const TurnUse& use, const ExprId& value) {
    can_flip_[use.word.array] = can_flip_[use.word.array] && add(use);
    return can_flip_[use.word.array] && noted_.insert(&value).second;
  }

  void note_write(const WordRef& word, uint32_t offset, const ExprId& value) {
    const Type& target = program_.arrays[word.array].type;
    if (phases_.arrays[word.array]) {
      note_phase(value);
    } else if (!note_flip({TurnUse::kStore, value, word, 1, offset}, value) && target.wraps &&
               is_ours(value)) {
      divide_step(target.high + 1);
    }
  }

  // Whether the load is the only way to a branch, which is all that its value decides.
  bool is_only_tested(const Instruction& load) const {
    const Instruction& use = code()[load.next];
    int ways = load.next == 0 ? 1 : 0;
    for (const Instruction& at : code()) {
      for_each_target(at, [&](Pc next) { ways += next == load.next ? 1 : 0; });
    }
    return load.variable != kNone && use.code == Code::kBranch && ways == 1 &&
           !plan_.liveness.live(thread_, use.next, load.variable) &&
           !plan_.liveness.live(thread_, use.other, load.variable);
  }

  void note_post(Pc pc) {
    const Instruction& at = code()[pc];
    const Post& post = at.post;
    const auto has_pieces = [&](EndId end) { return program_.queue_pair_of(end).has_pieces(); };
    for (const WordRef* word : {&post.remote, &post.local}) {
      // A turn does not move the range of a flush.
      note_words(*word, std::max(post.words, post.covers),
                 post.covers == 0 && !plan_.buffered_posts[thread_].contains(pc) &&
                     std::ranges::none_of(at.pick.ids, has_pieces));
      if (word->array != kNone && !is_inline(post.verb)) {
        can_flip_[word->array] = false;
      }
    }
    for (uint32_t word = 0; is_inline(post.verb) && word < post.words; ++word) {
      note_write(post.remote, word, post.values[word]);
    }
    if (post.notice != kNone && phases_.notices[at.pick.ids[0]]) {
      note_phase(post.notice);
    }
  }

  void note_access(const Instruction& at) {
    note_words(at.word, 1, true);
    if (at.code == Code::kStore) {
      note_write(at.word, 0, at.value);
    } else if (at.code == Code::kLoad && is_only_tested(at)) {
      const ExprId& test = code()[at.next].value;
      note_flip({TurnUse::kTest, test, at.word, 1, 0, at.variable}, test);
    } else {
      can_flip_[at.word.array] = false;
    }
  }

  void note_thread() {
    const std::vector<bool> at_start = runs_only_at_start(program_.threads[thread_]);
    noted_.clear();
    for (Pc pc = 0; pc < code().size(); ++pc) {
      const Instruction& at = code()[pc];
      if (is_undeclared(at.code)) {
        divide_step(period_);
      } else if (at_start[pc]) {
        for_each_operand(at, [&](const ExprId& operand) { noted_.insert(&operand); });
      } else if (at.code == Code::kPost) {
        note_post(pc);
      } else if (at.word.array != kNone) {
        note_access(at);
      } else if (at.code == Code::kAssign && phases_.variables[thread_][at.variable] &&
                 plan_.liveness.live(thread_, at.next, at.variable)) {
        note_phase(at.value);
      }
    }
    for (const Instruction& at : code()) {
      const bool is_unused =
          at.code == Code::kEvaluate ||
          (at.code == Code::kAssign && !plan_.liveness.live(thread_, at.next, at.variable));
      for_each_operand(at, [&](const ExprId& operand) {
        note_same(noted_.contains(&operand) ? kNone : operand,
                  is_unused ? TurnUse::kFailure : TurnUse::kSame);
      });
    }
  }

  const Plan& plan_;
  const Program& program_;
  const Phases& phases_;
  uint32_t sequence_;
  int64_t period_;
  TurnUses& uses_;

  std::vector<bool> can_flip_;  // By array.
  uint32_t thread_ = 0;
  std::set<const ExprId*> noted_;  // The operands of that thread that are taken care of.
};

}  // namespace

TurnUses::TurnUses(const Plan& plan, const Layout& layout, const Phases& phases, uint32_t sequence)
    : pinned(plan.program.words) {
  UseLister lister(plan, phases, sequence, *this);
  for (uint32_t array = 0; array < plan.program.arrays.size(); ++array) {
    const auto lends = [&](const DirectionLayout& direction) { return direction.lent.has(array); };
    if (plan.program.arrays[array].device || layout.keeps_old_values(array) || plan.stale.is_dated(array) ||
        std::ranges::any_of(layout.directions, lends)) {
      lister.pin({array});
    }
  }
  lister.run();  // This only finds out which arrays cannot be flipped.
  lister.run();
}

Type values_to_try(const Program& program, const Type& type) {
  return type.sequence == kNone
             ? type
             : Type{kLeastCount, kLeastCount + program.sequences[type.sequence].period - 1};
}

}  // namespace ringcheck::compiler
