// What is found out before a search, so that it need be made only once.
#include "job/final_progress.h"
#include "job/rules/turn.h"
#include "language/length/length.h"
#include "merge/plan.h"

namespace ringcheck::rules {
namespace {

constexpr uint64_t kStatesBeforePilot = 10'000;
constexpr uint64_t kLeastStatesWorthAPilot = 500'000;
constexpr uint64_t kLeastMessagesWorthAPilot = 64;

bool is_large_proof(const Stage& stage) {
  const std::optional<Survey>& survey = stage.facts.survey;
  return stage.due().is_proof() && (final_progress(*stage.job) >= kLeastMessagesWorthAPilot ||
                                    (survey && survey->states >= kLeastStatesWorthAPilot));
}

}  // namespace

// A pilot costs as much as a compile or two, so it flies once the searches that were given up have cost that.
// A large proof may meet its first wait late, so it does not start without.
bool needs_pilot(const Stage& stage) {
  const Facts& facts = stage.facts;
  if (has_any_length(*stage.job) || !facts.room.may_suffice(stage.due())) return false;
  if (facts.is_piloted) return facts.lost_states >= kLeastStatesWorthAPilot;
  return facts.lost_states >= kStatesBeforePilot || is_large_proof(stage);
}

void fly_pilot(Turn& turn) {
  Facts& next = turn.next;
  next.is_piloted = true;
  next.lost_states = 0;
  const Piloted piloted = turn.errands.fly_pilot(turn.stage.job->variant, next.room.raised);
  for (const auto& [name, value] : piloted.needed) next.room.raised[name] = value;
  if (piloted.is_large && next.proofs.opening.states == 0) next.proofs.opening = next.given_up;
  if (!piloted.met_violation) return;
  next.proofs.due = turn.stage.searches_whole() ? Proofs::kCareful : Proofs::kLevels;
  next.proofs.in_order = true;
}

// Once for each part or length, and again with more room: a queue that is too short makes races of its own.
bool needs_weighing(const Stage& stage) {
  const Proofs& proofs = stage.facts.proofs;
  return stage.due().is_proof() && proofs.due == Proofs::kBold && proofs.weighed != stage.due().name &&
         !stage.facts.tries;
}

void weigh_marks(Turn& turn) {
  Proofs& proofs = turn.next.proofs;
  proofs.weighed = turn.stage.due().name;
  proofs.marks = {};
  Search proof = turn.stage.round().due();
  proofs.shape(proof, turn.next.widths, turn.stage.options.proofs);
  if (Plan(*proof.program, proof.compile.reductions).reductions.applies(Reduction::kMarks))
    proofs.marks = turn.errands.weigh_marks(proof);
}

// A large proof could outgrow its queues late, and pays for each spare place in every state.
bool needs_widths(const Stage& stage) {
  return stage.due().is_proof() && stage.facts.widths.is_guess_for(stage.due()) && !stage.facts.tries &&
         (!stage.facts.survey || stage.facts.survey->states == 0 || is_large_proof(stage));
}

// A job that has no survey has small sizes, or has them in its text.
void measure_widths(Turn& turn) {
  const uint64_t estimate = turn.next.survey.value_or(Survey()).states;
  const bool may_be_any = estimate == 0 && is_large_proof(turn.stage);
  turn.next.widths.measure(turn.stage.due(), may_be_any ? UINT64_MAX : estimate, turn.errands);
}

// A price takes a third of a second. Without one, a shortening that passes PlanOptions::unpriced_states is
// begun again.
bool needs_price(const Stage& stage) {
  const std::optional<Survey>& survey = stage.facts.survey;
  return stage.facts.kept && stage.needs_price() && survey && survey->states > stage.states_to_shorten();
}

void price_states(Turn& turn) { turn.next.work_per_state = turn.errands.price_states(turn.stage.due()); }

}  // namespace ringcheck::rules
