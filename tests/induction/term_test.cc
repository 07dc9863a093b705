// Normal forms and the solver keep the meaning of random terms.
#include "induction/logic/term.h"

#include <gtest/gtest.h>

#include "compiler/walk/dice.h"
#include "induction/logic/solver.h"
#include "induction/logic/substitution.h"
#include "language/evaluate.h"

namespace ringcheck::induction {
namespace {

class RandomTerms : public testing::Test {
 protected:
  // With the value that the language's own operators give it.
  struct Valued {
    Term term;
    int64_t value = 0;
  };

  int64_t small(int64_t low, int64_t high) { return low + static_cast<int64_t>(dice_.below(high - low + 1)); }

  void draw_values() { values_ = {small(1, 5), small(-30, 30), small(-30, 30), small(-30, 30)}; }

  Valued draw(int depth) {
    if (depth == 0) {
      const int64_t number = small(-9, 9);
      const size_t index = dice_.below(symbols_.size());
      return dice_.one_in(4) ? Valued{number, number} : Valued{symbols_[index], values_[index]};
    }
    const Valued a = draw(depth - 1);
    const Valued b = draw(static_cast<int>(dice_.below(depth)));
    const int64_t by = small(1, 4) * small(1, 3);
    const auto flag = [](Formula formula, bool holds) { return Valued{as_number(formula), holds ? 1 : 0}; };
    // clang-format off
    switch (dice_.below(10)) {
      case 0: return {a.term + b.term, a.value + b.value};
      case 1: return {a.term - b.term, a.value - b.value};
      case 2: return {(by - 5) * a.term, (by - 5) * a.value};
      case 3: case 4: return {mod(a.term, by), *apply(Op::kMod, a.value, by)};
      case 5: return {div(a.term, by), *apply(Op::kDiv, a.value, by)};
      case 6: return {min(a.term, b.term), std::min(a.value, b.value)};
      case 7: return flag(a.term < b.term || equal(a.term, by), a.value < b.value || a.value == by);
      case 8: return flag(equal(mod(a.term, by), mod(b.term, by)), (a.value - b.value) % by == 0);
      default: return flag(differ(a.term, b.term) && a.term >= 0, a.value != b.value && a.value >= 0);
    }
    // clang-format on
  }

  Effort effort_{UINT64_MAX};
  TermPool pool_{effort_};
  walking::Dice dice_{1};
  std::vector<Term> symbols_ = {bounded_symbol("length", 1), symbol("x"), symbol("y"), symbol("z")};
  std::vector<int64_t> values_;
};

TEST_F(RandomTerms, KeepTheirValues) {
  for (int round = 0; round < 30'000; ++round) {
    draw_values();
    const auto [term, value] = draw(4);
    ASSERT_EQ(evaluate(term.node(), values_.data()), value) << text_of(term.node());
    ASSERT_EQ((evaluate(unwrapped(term, 4).node(), values_.data()) - value) % 4, 0) << text_of(term.node());
    Substitution shifted;
    shifted.bind(symbols_[1], symbols_[2] + (values_[1] - values_[2]));
    ASSERT_EQ(evaluate(shifted(term).node(), values_.data()), value) << text_of(term.node());
  }
}

TEST_F(RandomTerms, TheSolverProvesNothingThatIsFalse) {
  Solver solver(symbols_[0], effort_);
  const auto truth = [&] {
    const auto [term, value] = draw(static_cast<int>(small(1, 2)));
    return dice_.one_in(2) ? equal(term, value) : term <= value + small(0, 2);
  };
  for (int round = 0; round < 1000; ++round) {
    draw_values();
    const Formula first = truth();
    const Solver::Assumption outer(solver, first && truth());
    const Formula second = truth();
    const Solver::Assumption inner(solver, second && truth());
    const Formula goal = !truth();
    const std::optional<Solver::Values> values = solver.refute(goal, symbols_);
    ASSERT_TRUE(values) << text_of(goal.node());
    ASSERT_EQ(evaluate((first && second && !goal).node(), values->data()), 1);
    ASSERT_TRUE(solver.proves(first || goal));
  }
}

}  // namespace
}  // namespace ringcheck::induction
