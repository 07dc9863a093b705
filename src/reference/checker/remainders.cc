// `a % m` has wrapped once it has been seen with two values of `a / m`. That also holds where the code adds a
// multiple of m to stay above 0, as in `(tail - head + m) % m`. A search cannot tell, since it forgets the
// part of a value that only a remainder reads, so this asks random runs. Each wrap that they see is real.
#include "reference/checker/remainders.h"

#include <map>
#include <random>

#include "base/interruption.h"
#include "language/evaluate.h"
#include "language/intervals.h"
#include "language/length/length.h"
#include "reference/fabric/fabric.h"
#include "reference/fabric/sample_steps.h"

namespace ringcheck {
namespace {

constexpr uint64_t kRemainderRuns = 24;
constexpr uint64_t kStepsWithoutRise = 500;
constexpr int64_t kMostRemainderWork = 3'000'000;  // In steps that were listed.
constexpr int64_t kVariablesOfAStep = 32;

int64_t modulus_of(const Expr& remainder, int64_t b) { return remainder.op == Op::kBitAnd ? b + 1 : b; }

// Those whose ranges leave room for two quotients.
std::set<uint32_t> remainders_that_may_wrap(const Program& program) {
  std::set<uint32_t> open;
  for (const Expr& expr : program.exprs) {
    if (expr.remainder == kNone) continue;
    const Type& b = program.exprs[expr.b].range;
    const Type quotients = language::range_of(Op::kDiv, program.exprs[expr.a].range,
                                              {modulus_of(expr, b.low), modulus_of(expr, b.high)}, {});
    if (quotients.low != 0 || quotients.high != 0) open.insert(expr.remainder);
  }
  return open;
}

class RemainderWitness final : Observer {
 public:
  explicit RemainderWitness(const Program& program)
      : fabric_(program), open_(remainders_that_may_wrap(program)), random_(program.words) {}

  // Faults that fire at once would keep the code behind them from ever seeing a later lap.
  std::set<uint32_t> find() && {
    uint64_t calm_steps = 0;
    for (uint64_t run = 0; run < kRemainderRuns && !open_.empty(); ++run) {
      if (run < 2) {
        calm_steps = std::max(calm_steps, walk(UINT64_MAX));
      } else {
        walk(random_() % (calm_steps + 1));
      }
    }
    return std::move(wrapping_);
  }

 private:
  // Gives the number of steps up to the last that raised a variable higher than before.
  uint64_t walk(uint64_t first_fault) {
    State state;
    bool running = fabric_.start(state, this).ok();
    State highest = state;
    uint64_t last_rise = 0;
    for (uint64_t taken = 0; running && !open_.empty() && work_ > 0 && taken - last_rise < kStepsWithoutRise;
         ++taken) {
      Interruptible::end_if_stopped();
      std::vector<Step> steps = sample_steps(fabric_, state, random_);
      work_ -= std::ssize(steps) + std::ssize(state.threads) + std::ssize(state.ends);
      if (taken < first_fault) std::erase_if(steps, [](Step step) { return is_fault(step.kind); });
      if (steps.empty()) break;
      const Step step = steps[random_() % steps.size()];
      running = fabric_.apply(state, step, this).ok();
      if (step.kind == StepKind::kThread && raise(highest.threads[step.actor], state.threads[step.actor]))
        last_rise = taken;
    }
    return last_rise;
  }

  bool raise(ThreadState& highest, const ThreadState& now) {
    work_ -= std::ssize(now.variables) / kVariablesOfAStep;
    bool rose = false;
    for (size_t each = 0; each < now.variables.size(); ++each) {
      rose = rose || now.variables[each] > highest.variables[each];
      highest.variables[each] = std::max(highest.variables[each], now.variables[each]);
    }
    return rose;
  }

  void reached(uint32_t /*point*/) override { --work_; }

  void took_remainder(const Expr& remainder, int64_t a, int64_t b) override {
    if (!open_.contains(remainder.remainder)) return;
    const int64_t quotient = *apply(Op::kDiv, a, modulus_of(remainder, b));
    if (first_quotients_.try_emplace(remainder.remainder, quotient).first->second != quotient) {
      open_.erase(remainder.remainder);
      wrapping_.insert(remainder.remainder);
    }
  }

  const Fabric fabric_;
  std::set<uint32_t> open_;
  std::set<uint32_t> wrapping_;
  std::map<uint32_t, int64_t> first_quotients_;
  std::mt19937_64 random_;
  int64_t work_ = kMostRemainderWork;
};

}  // namespace

std::set<uint32_t> wrapping_remainders(const Program& program) {
  if (program.points.remainders.empty()) return {};
  if (!has_any_length(program)) return RemainderWitness(program).find();

  std::set<uint32_t> wrapping;
  if (const std::optional<Program> fixed = program_at_length(program, 4 * telling_length(program))) {
    for (const uint32_t seen : wrapping_remainders(*fixed)) {
      const auto& all = program.points.remainders;
      const auto same =
          std::ranges::find(all, fixed->points.remainders[seen].where, &Points::Remainder::where);
      if (same != all.end()) wrapping.insert(same - all.begin());
    }
  }
  return wrapping;
}

}  // namespace ringcheck
