#include "reference/checker/forgiving.h"

#include "reference/fabric/rules.h"

namespace ringcheck {
namespace {

Program noting_srd_strikes(Program program) {
  for (QueuePair& pair : program.queue_pairs) pair.notes_strikes |= pair.is_srd() && pair.notes_mistakes;
  return program;
}

}  // namespace

Forgiving::Forgiving(const Program& program) : program_(noting_srd_strikes(program)) {}

bool Forgiving::is_late_refusal(const State& state, Step step) const {
  return step.kind == StepKind::kCompleteAny && program_.queue_pair_of(step.actor).notes_mistakes &&
         state.ends[step.actor].struck &&
         state.ends[step.actor].pieces[step.which].stage == PieceStage::kRefused;
}

State Forgiving::forgive(State state, Step step) const {
  rules::Move move{fabric_, program_, state, nullptr};
  rules::accept_refused_notice(move, step.actor, step.which);
  fabric_.apply(state, step);
  return state;
}

State Forgiving::overlook(State state, Step step) const {
  const bool erred = state.ends[step.actor].erred;
  fabric_.apply(state, step);
  state.ends[step.actor].erred = state.ends[peer_of(step.actor)].erred = erred;
  return state;
}

bool Forgiving::is_abort(const State& state, Step step) const {
  return step.kind == StepKind::kThread && fabric_.instruction(state, step.actor).code == Code::kAbort;
}

// A forgiven notice has taken no receive, so the one that is posted in its place may be too many.
Outcome Forgiving::apply(const State& before, Step step, State& after, Observer* observer) const {
  Outcome outcome = fabric_.apply(after = before, step, observer);
  for (uint32_t pool = 0; pool < program_.pools.size(); ++pool) {
    if (outcome.kind != Outcome::kViolation || outcome.violation.kind != ViolationKind::kOverflow) break;
    if (before.receives[pool] == 0) continue;
    rules::Move move{fabric_, program_, after = before, nullptr};
    rules::take_receive(move, program_.pools[pool].ends[0]);
    outcome = fabric_.apply(after, step, observer);
  }
  return outcome;
}

}  // namespace ringcheck
