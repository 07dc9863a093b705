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

// An alarm that may be false passes for an assertion.
bool is_real(const SearchOutcome& alarm) {
  return alarm.violation && !alarm.violation->is_of_runs &&
         alarm.violation->kind != ViolationKind::kAssertion;
}

// By levels, each state empties its send queues, and each of those steps copies them. So it costs at least by
// the square of what they hold.
uint64_t states_of_opening(const Program& program, const Widths& widths, const ProofOptions& options) {
  constexpr uint64_t kUsualDepth = 8;
  constexpr uint64_t kDearest = 250;
  const uint64_t depth = widths.likely_depth(program);
  return options.states_before / std::clamp<uint64_t>(depth * depth / kUsualDepth / kUsualDepth, 1, kDearest);
}

}  // namespace

bool has_alarm(const Search& proof, const SearchOutcome& outcome) {
  if (!outcome.unordered) return outcome.violation.has_value();
  return outcome.verdict != Verdict::kSafe || outcome.states > proof.limits.max_states ||
         has_reached_stop(proof.limits, outcome);
}

void Proofs::take(const Search& search, const SearchOutcome& outcome, const Widths& widths,
                  const ProofOptions& options) {
  due = kBold;
  in_order = false;
  const bool is_too_wide =
      !outcome.level_widths.empty() && search.limits.is_too_wide(outcome.states, outcome.level_widths.back());
  if (opening.states == 0 &&
      (is_too_wide || outcome.states > states_of_opening(*search.program, widths, options)))
    opening = {outcome.states, outcome.depth};
}

void Proofs::shape(Search& search, const Widths& widths, const ProofOptions& options) const {
  if (opening.states == 0) {
    const uint64_t states = states_of_opening(*search.program, widths, options);
    if (states < search.limits.max_states) {
      search.limits.max_states = states;
      search.limits.max_width = options.widest_level;
    }
    return;
  }
  if (due == kLevels) return;
  search.aim = Search::Aim::kProve;
  search.limits.any_order = !in_order;
  Reductions& reductions = search.compile.reductions;
  reductions = for_proof(due == kCareful ? careful(reductions) : reductions);
  reductions.switched_off |= options.switched_off;
  marks.apply_to(search.compile);
}

void Proofs::heed_alarm(const Search& proof, const SearchOutcome& alarm) {
  in_order = alarm.unordered && alarm.cause != Cause::kNoRoom;
  if (!in_order) due = over_approximates(proof) && !is_real(alarm) ? kCareful : kLevels;
}

bool Proofs::moves_on(const Search& proof, const SearchOutcome& outcome) {
  // The search by levels that follows a part is that of the whole.
  const bool is_part = proof.part != kNone && !has_any_length(*proof.program);
  if (has_alarm(proof, outcome)) {
    heed_alarm(proof, outcome);
    return due == kCareful || !is_part;
  }
  // Levels have more states, and so would pass the same limit.
  const bool is_read =
      outcome.verdict == Verdict::kSafe || outcome.cause == Cause::kStateLimit ||
      outcome.cause == Cause::kDepthLimit || has_reached_stop(proof.limits, outcome) ||
      (outcome.cause == Cause::kMaybeStuck && may_hide_hangs(*proof.program, proof.compile.reductions));
  if (is_read || is_part) return false;
  due = kLevels;
  in_order = false;
  return true;
}

}  // namespace ringcheck
