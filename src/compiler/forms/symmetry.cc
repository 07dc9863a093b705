// A ring at slot 1 behaves like one at slot 0. A turn adds a step Q to every number of a class, and moves
// words to match, with all that names them in queues. If that commutes with every step of the variant, the
// first gap is kept modulo Q, and the form also stands for all its turns.
//
// Q is the least divisor of P that passes these tests:
//
//   - Each index that takes a residue is evaluated at s and at s + Q, for all values of its variables. All
//     must agree on one permutation, which moves no word that any other index can name.
//   - A `bool` word may be flipped as it moves, as a lap bit is. Each write of it, and each test of it, must
//     agree on that too.
//   - In a variant with one class, a phase grows by Q, modulo M. A phase is a `mod M` word, variable or
//     notice that seems to hold a wrapped count, as a ring's positions often do (merge/phases.h). Each value
//     that is given to one must grow likewise, and none may travel over `srd`.
//   - Any other expression that takes a residue or reads a phase gives the same as before. If it has too many
//     values to try, its modulus must divide Q.
//
// Words do not move if they lie in device memory, can be owned under `ownership`, have old values or order
// dependent loads under `arm`, or are named under `srd` or by a post that waits in a store buffer. A number
// in level 0 is the same in every turn, so a case that gets one, or reads one from a variable, is in doubt,
// and is split into its P / Q turns.
#include "compiler/forms/symmetry.h"

#include <algorithm>
#include <map>
#include <optional>
#include <ranges>

#include "compiler/forms/turn_uses.h"
#include "language/evaluate.h"

namespace ringcheck::compiler {
namespace {

struct Valuation final : Environment {
  int64_t variable(uint32_t variable, uint32_t /*element*/) const override { return values.at(variable); }
  int64_t word(uint32_t /*address*/) const override { return 0; }

  std::map<uint32_t, int64_t> values;
};

class SymmetryFinder {
 public:
  SymmetryFinder(const Plan& plan, const Layout& layout, uint32_t sequence, bool turns_phases)
      : program_(plan.program),
        period_(program_.sequences[sequence].period),
        phases_(program_, turns_phases),
        uses_(plan, layout, phases_, sequence) {}

  Symmetry find() {
    for (step_ = uses_.least_step; step_ < period_; step_ += uses_.least_step) {
      moves_.assign(program_.words, {});
      if (period_ % step_ == 0 &&
          std::ranges::all_of(uses_.all, [&](const TurnUse& use) { return holds(use); })) {
        if (std::optional<std::vector<WordMove>> moves = complete_moves()) {
          return {step_, std::move(*moves), step_ % phases_.modulus == 0 ? 1 : phases_.modulus};
        }
      }
    }
    return {period_};
  }

 private:
  struct PartMove {
    std::optional<uint32_t> to;
    std::optional<bool> flips;
  };

  std::optional<int64_t> value_of(ExprId id, const Valuation& valuation) const {
    const Evaluation result = id == kNone ? Evaluation() : evaluate(program_, id, valuation);
    return result.failure ? std::nullopt : std::optional(result.value);
  }

  template <typename Part>
  static bool agrees(std::optional<Part>& known, Part found) {
    return (known = known.value_or(found)) == found;
  }

  bool holds_at(const TurnUse& use, const Valuation& before, Valuation& after) {
    const std::optional<int64_t> from = value_of(use.word.index, before);
    const std::optional<int64_t> to = value_of(use.word.index, after);
    const std::optional<int64_t> old_value = value_of(use.value, before);
    const std::optional<int64_t> new_value = value_of(use.value, after);
    if (use.kind == TurnUse::kSame) {
      return old_value == new_value;
    }
    if (use.kind == TurnUse::kPhase && old_value && new_value) {
      return (*new_value % phases_.modulus - *old_value % phases_.modulus - step_) % phases_.modulus == 0;
    }
    if (use.word.array == kNone || !from || !to) {
      return from.has_value() == to.has_value() && old_value.has_value() == new_value.has_value();
    }
    const Array& array = program_.arrays[use.word.array];
    const auto fits = [&](int64_t index) {
      return index >= 0 && index + use.offset + use.words <= array.size;
    };
    if (!fits(*from) || !fits(*to)) {
      return fits(*from) == fits(*to);  // No run gets here.
    }
    PartMove* move = &moves_[array.first + *from + use.offset];
    if (use.kind == TurnUse::kWords) {
      return std::ranges::all_of(std::views::iota(0U, use.words), [&](uint32_t word) {
        return agrees<uint32_t>(move[word].to, array.first + *to + word);
      });
    }
    if (!old_value || !new_value) {
      return false;
    }
    if (use.kind == TurnUse::kStore) {
      return (*old_value | *new_value) >> 1 == 0 && agrees(move->flips, old_value != new_value);
    }
    // A test that gives the same for both values says nothing about a flip.
    const bool holds_as_is = (*old_value != 0) == (*new_value != 0);
    if (after.values.contains(use.loaded)) {
      after.values[use.loaded] ^= 1;
    }
    const std::optional<int64_t> flipped = value_of(use.value, after);
    return flipped &&
           (holds_as_is == ((*old_value != 0) == (*flipped != 0)) ? holds_as_is
                                                                  : agrees(move->flips, !holds_as_is));
  }

  bool holds(const TurnUse& use) {
    const std::vector<Variable>& variables = program_.threads[use.thread].variables;
    const auto values_of = [&](uint32_t variable) {
      return values_to_try(program_, variables[variable].type);
    };
    Valuation before;
    for (const uint32_t variable : use.variables) {
      before.values[variable] = values_of(variable).low;
    }
    for (bool is_last = false; !is_last;) {
      Valuation after = before;
      for (auto& [variable, value] : after.values) {
        value = phases_.variables[use.thread][variable]
                    ? (value + step_) % phases_.modulus
                    : value + (variables[variable].type.sequence == kNone ? 0 : step_);
      }
      if (!holds_at(use, before, after)) {
        return false;
      }
      is_last = std::ranges::all_of(use.variables, [&](uint32_t variable) {
        const Type values = values_of(variable);
        int64_t& value = before.values[variable];
        value = value == values.high ? values.low : value + 1;
        return value == values.low;
      });
    }
    return true;
  }

  // A period's worth of them must bring every word back, which also shows that they are a permutation.
  std::optional<std::vector<WordMove>> complete_moves() const {
    std::vector<WordMove> moves;
    moves.reserve(program_.words);
    for (uint32_t address = 0; address < program_.words; ++address) {
      moves.push_back({moves_[address].to.value_or(address), moves_[address].flips.value_or(false)});
    }
    for (uint32_t address = 0; address < program_.words; ++address) {
      const WordMove still{address};
      WordMove whole = still;
      for (int64_t turned = 0; turned < period_; turned += step_) {
        whole = {moves[whole.to].to, whole.flips != moves[whole.to].flips};
      }
      if (whole != still || (uses_.pinned[address] && moves[address] != still)) {
        return std::nullopt;
      }
    }
    return moves;
  }

  const Program& program_;
  int64_t period_;
  const Phases phases_;
  const TurnUses uses_;

  // The step that is being tried.
  int64_t step_ = 0;
  std::vector<PartMove> moves_;
};

}  // namespace

// A class with no stream can be left with no live number, and then nothing tells how far its words have
// turned.
Symmetry find_symmetry(const Plan& plan, const Layout& layout, uint32_t sequence) {
  if (std::ranges::count(plan.program.streams, sequence, &Stream::sequence) == 0) {
    return {plan.program.sequences[sequence].period};
  }
  return std::ranges::min({SymmetryFinder(plan, layout, sequence, false).find(),
                           SymmetryFinder(plan, layout, sequence, true).find()},
                          {}, &Symmetry::step);
}

}  // namespace ringcheck::compiler
