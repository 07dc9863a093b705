#include "induction/mapping/literal_run.h"

#include <fmt/format.h>

#include "compiler/walk/dice.h"
#include "merge/usage.h"

namespace ringcheck::induction {

LiteralRun::LiteralRun(const Fabric& fabric) : fabric(fabric), seen(fabric.program().threads.size()) {
  is_violation = !fabric.start(state).ok() || is_broken();
}

std::vector<Step> LiteralRun::enabled_steps() const {
  std::vector<Step> steps;
  if (!is_violation) fabric.list_all(state, steps);
  return steps;
}

void LiteralRun::take(Step step) {
  const Instruction* const at =
      step.kind == StepKind::kThread ? &fabric.instruction(state, step.actor) : nullptr;
  result_ = at != nullptr && at->code == Code::kChoose ? std::optional<int64_t>(step.which) : std::nullopt;
  const Outcome outcome = fabric.apply(state, step, this);
  // An abort that is permitted is a hazard too.
  is_violation = !outcome.ok() || is_broken();
  steps_.emplace_back(step, SeenStep{at, result_});
  if (at == nullptr) return;
  seen[step.actor].push_back({at, result_});
  is_amid_guard_[step.actor] = !is_violation && tries_guard(*at) && !outcome.retried && !outcome.moved &&
                               fabric.instruction(state, step.actor).in_guard;
}

bool LiteralRun::waits(uint32_t thread) const {
  std::vector<State> states = {state};
  for (size_t done = 0; done < states.size(); ++done) {
    std::vector<Step> steps;
    fabric.list(states[done], StepKind::kThread, thread, steps);
    for (const Step step : steps) {
      State next = states[done];
      const Outcome outcome = fabric.apply(next, step);
      if (!outcome.ok() || outcome.moved || states.size() > 100) return false;
      if (outcome.retried) continue;
      if (!fabric.instruction(next, thread).in_guard) return false;
      states.push_back(std::move(next));
    }
  }
  return !is_amid_guard_[thread];
}

std::string LiteralRun::account() const {
  std::string text;
  for (const auto& [step, seen_step] : steps_) {
    const auto& [at, result] = seen_step;
    text += fmt::format("  {} {} {}", kSteps[step.kind].name, step.actor, step.which);
    if (at != nullptr)
      text += fmt::format(": {} at line {} gives {}", kInstructions[at->code].name, at->where.line,
                          result.value_or(0));
    text += '\n';
  }
  return text;
}

bool LiteralRun::is_broken() const {
  return fabric.broken_invariant(state) ||
         (fabric.done(state) && fabric.quiet(state) && fabric.broken_final(state));
}

LiteralRun random_run(const Fabric& fabric, uint64_t seed) {
  LiteralRun run(fabric);
  walking::Dice dice(seed);
  const auto take_any = [&](const auto& weight) {
    std::optional<Step> drawn;
    uint64_t total = 0;
    for (const Step step : run.enabled_steps()) {
      const uint64_t share = weight(step);
      total += share;
      if (share != 0 && dice.below(total) < share) drawn = step;
    }
    if (drawn) run.take(*drawn);
    return drawn.has_value();
  };
  const uint64_t fault_odds = 1 + dice.below(40);
  const uint64_t pace = dice.roll();
  for (uint64_t steps = dice.any_scale(3, 10); steps > 0; --steps) {
    // Each kind of step of each actor has its own weight.
    const auto weight = [&](Step step) -> uint64_t {
      if (is_fault(step.kind)) return dice.one_in(fault_odds) ? 200 : 0;
      const uint64_t mixed = walking::mix(pace + steps / 64, step.actor * 256 + static_cast<int>(step.kind));
      return uint64_t{1} << 3 * (mixed % 3);
    };
    if (!take_any(weight)) break;
  }
  const auto is_due = [&](Step step) -> uint64_t {
    return step.kind == StepKind::kThread ? run.is_amid_guard(step.actor) : !is_fault(step.kind);
  };
  for (int steps = 0; steps < 1000 && take_any(is_due);) ++steps;
  return run;
}

}  // namespace ringcheck::induction
