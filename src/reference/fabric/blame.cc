#include "reference/fabric/blame.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace ringcheck::rules {
namespace {

uint32_t blamed_witness(const State& state, const Instruction& at) {
  const auto found =
      std::ranges::find_if(at.witnesses, [&](uint32_t thread) { return state.threads[thread].blamed; });
  return found == at.witnesses.end() ? kNone : *found;
}

// A queue pair that is connected again keeps only the causes of the errors that it still has.
void note_reset(State& state, EndId id, bool is_own) {
  EndState& end = state.ends[id];
  end.own_error |= is_own && !end.error;
  for (const EndId each : {id, peer_of(id)}) {
    state.ends[each].own_error &= end.rejoining || state.ends[each].error;
  }
  for (ThreadState& thread : state.threads) {
    if (!thread.known_faults.empty()) thread.known_faults[id] = 0;
  }
}

}  // namespace

ErrorCauses::ErrorCauses(const Move& move, Step step) : actor_(step.actor) {
  if (!move.program.tracks_blame) return;
  const State& state = move.state;
  for (const EndState& end : state.ends) had_failed_.push_back(end.has_failed());
  if (step.kind == StepKind::kThread) {
    const Instruction& at = move.fabric.instruction(state, step.actor);
    is_own_ = !state.fault_fired || blamed_witness(state, at) != kNone;
    follows_peer_ = true;
    reset_ = at.code == Code::kReset ? move.fabric.picked(state, step) : kNone;
    if (at.code == Code::kClose && move.program.threads[actor_].is_witness)
      closed_ = move.fabric.picked(state, step);
  } else if (step.kind == StepKind::kTimeOut) {
    // To use a new connection before the peer has joined it is a mistake, whatever broke the old one.
    const EndState& end = state.ends[step.actor];
    is_own_ = end.rejoining || (end.severed && !state.ends[peer_of(step.actor)].rejoining);
    follows_peer_ = true;
  } else {
    is_own_ = !fails_by_fault(step.kind);
  }
}

void ErrorCauses::note(State& state) const {
  for (EndId id = 0; id < had_failed_.size(); ++id) {
    if (EndState& end = state.ends[id]; end.has_failed() && !had_failed_[id]) {
      end.own_error |= is_own_ || (follows_peer_ && state.ends[peer_of(id)].own_error);
    }
  }
  if (reset_ != kNone) note_reset(state, reset_, is_own_);
  // It is no news to a thread that what it has closed is in error.
  if (closed_ != kNone && !state.ends[closed_].own_error) state.threads[actor_].known_faults[closed_] = 1;
}

// A fault that the thread has seen before is not the last thing that went wrong. Under `srd`, each request
// that times out is an error of its own.
void see_error(const Move& move, uint32_t thread, const Instruction& at, EndId end, Status status) {
  ThreadState& self = move.state.threads[thread];
  if (status == Status::kRnrExceeded || move.state.ends[end].own_error) {
    self.blamed = true;
    return;
  }
  const bool is_known = std::exchange(self.known_faults[end], 1) != 0;
  const bool is_news = !is_known || (status == Status::kRetryExceeded && fails_alone(move.program, end));
  self.blamed &= !is_news || at.is_joint_look;
}

std::optional<std::string> lack_of_excuse(const Program& program, const State& state, uint32_t thread) {
  const Instruction& at = program.threads[thread].code[state.threads[thread].pc];
  if (const uint32_t witness = blamed_witness(state, at); witness != kNone && state.fault_fired) {
    return fmt::format("the last error that {} saw came from the protocol, and not from a fault",
                       witness == thread ? "it" : program.threads[witness].name);
  }
  if (std::ranges::none_of(state.ends, &EndState::has_failed)) return "no queue pair is in error";
  if (!state.fault_fired) return "no fault has fired";
  return std::nullopt;
}

}  // namespace ringcheck::rules
