#include "job/proofs.h"

#include "language/length/length.h"
#include "merge/plan.h"

namespace ringcheck {
namespace {

bool over_approximates(const Search& proof) {
  const Plan plan(*proof.program, proof.compile.reductions);
  bool does = false;
  for (const Reduction reduction : kReductions)
    does |= kReductions[reduction].over_approximates && plan.reductions.applies(reduction);
  return does;
}

// In no order, which violation, wait or limit comes first is a matter of timing, so all count alike.
bool has_alarm(const Search& proof, const SearchOutcome& outcome) {
  if (!outcome.unordered) return outcome.violation.has_value();
  return outcome.verdict != Verdict::kSafe || outcome.states > proof.limits.max_states ||
         has_reached_stop(proof.limits, outcome);
}

}  // namespace

void Proofs::shape(Search& search, const ProofOptions& options) const {
  if (opening.states == 0) {
    search.limits.max_states = std::min(search.limits.max_states, options.states_before);
    return;
  }
  if (due == kLevels) return;
  search.aim = Search::Aim::kProve;
  Reductions& reductions = search.compile.reductions;
  reductions.waived |= Preserved::kLeastDepth;
  reductions.switched_off |= options.switched_off;
  for (const Reduction reduction : kReductions) {
    if (due == kCareful && kReductions[reduction].over_approximates)
      reductions = reductions.without(reduction);
  }
}

bool Proofs::moves_on(const Search& proof, const SearchOutcome& outcome) {
  // The search by levels that follows a part is that of the whole.
  const bool is_part = proof.part != kNone && !has_any_length(*proof.program);
  if (has_alarm(proof, outcome)) {
    due = over_approximates(proof) ? kCareful : kLevels;
    return due == kCareful || outcome.unordered || !is_part;
  }
  due = kLevels;  // Only they can say how deep the job has got within its limits.
  const bool is_repeated =
      has_reached_stop(proof.limits, outcome) ||
      (outcome.cause == Cause::kMaybeStuck && may_hide_hangs(*proof.program, proof.compile.reductions));
  return outcome.verdict != Verdict::kSafe && !is_repeated && !is_part;
}

}  // namespace ringcheck
