// A job whose counters may feel their wrap is `safe` only if a try has shown that they survive it, or its own
// runs have. The try comes first, so that its find is told at once.
#include "job/rules/turn.h"

namespace ringcheck::rules {
namespace {

constexpr uint64_t kStatesOfFirstTry = 2'000'000;
constexpr uint64_t kGrowthOfACopy = 50;  // It has more messages than the job.

}  // namespace

// The try heeds no limit on depth, so a job that states one has it only once it is `safe`.
bool needs_near_wrap(const Stage& stage) {
  return stage.facts.wrap.is_owed && !stage.options.chosen && !stage.options.limits.max_depth;
}

void try_near_wrap(Turn& turn) {
  turn.next.wrap = {.tried = turn.errands.try_wraps(turn.stage.submitted->variant, kStatesOfFirstTry, false)};
}

Move decide_wraps(Turn& turn) {
  JobVerdict& safe = turn.verdict.value();
  const Wrap& wrap = turn.stage.facts.wrap;
  if (!safe.is(Verdict::kSafe) ||
      (!wrap.is_owed && (!wrap.tried.is_worth_repeating || has_own_wraps(safe, wrap.tried))))
    return Move::kPass;
  if (!turn.is_alone) return Move::kAlone;
  const uint64_t states = std::min(kGrowthOfACopy * std::max(safe.outcome.states, kStatesOfFirstTry),
                                   std::max(turn.stage.options.limits.max_states, kStatesOfFirstTry));
  Facts facts = turn.stage.facts;
  facts.wrap = {.tried = turn.errands.try_wraps(turn.stage.submitted->variant, states, true)};
  safe = turn.stage.with(std::move(facts)).concluded(std::move(safe));
  return Move::kDone;
}

}  // namespace ringcheck::rules
