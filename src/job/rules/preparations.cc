// What is found out before a search, so that it need be made only once.
#include "job/rules/turn.h"
#include "language/length/length.h"
#include "merge/plan.h"

namespace ringcheck::rules {
namespace {

constexpr uint64_t kStatesBeforePilot = 10'000;

}  // namespace

// A pilot costs as much as a compile or two, so it flies once the searches that were given up have cost that.
// A proof in no order cannot tell which bound made a step wait, so none starts without one.
bool needs_pilot(const Stage& stage) {
  const Facts& facts = stage.facts;
  if (facts.is_piloted || has_any_length(*stage.job) || !facts.room.may_suffice(stage.due())) return false;
  return facts.lost_states >= kStatesBeforePilot || may_leave_order(stage.due());
}

void fly_pilot(Turn& turn) {
  Facts& next = turn.next;
  next.is_piloted = true;
  const Piloted piloted = turn.errands.fly_pilot(turn.stage.job->variant, next.room.raised);
  for (const auto& [name, value] : piloted.needed) next.room.raised[name] = value;
  if (piloted.is_large && next.proofs.opening.states == 0) next.proofs.opening = next.given_up;
  if (piloted.met_violation) next.proofs.due = Proofs::kLevels;
}

// Once for each part or length, whatever its bounds become.
bool needs_weighing(const Stage& stage) {
  const Proofs& proofs = stage.facts.proofs;
  return stage.due().is_proof() && proofs.due == Proofs::kBold && proofs.weighed != stage.round().due().name;
}

void weigh_marks(Turn& turn) {
  Proofs& proofs = turn.next.proofs;
  proofs.weighed = turn.stage.round().due().name;
  proofs.marks = {};
  Search proof = turn.stage.round().due();
  proofs.shape(proof, turn.stage.options.proofs);
  if (Plan(*proof.program, proof.compile.reductions).reductions.applies(Reduction::kMarks))
    proofs.marks = turn.errands.weigh_marks(proof);
}

}  // namespace ringcheck::rules
