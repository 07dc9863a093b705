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

bool has_waited_in_vain(const State& state, const Instruction& at) {
  return std::ranges::any_of(at.timers,
                             [&](uint32_t thread) { return state.threads[thread].waited_in_vain; });
}

uint8_t sighting_of(const State& state, EndId end) {
  return state.sightings.empty() ? uint8_t{kUnseenError} : state.sightings[end / 2];
}

void sight_fault(const Move& move, EndId end) {
  std::vector<uint8_t>& sightings = move.state.sightings;
  if (sighting_of(move.state, end) != kUnseenError) return;
  for (uint32_t pair = 0; pair < sightings.size(); ++pair) {
    if (sightings[pair] == kUnseenError && fail_together(move.program, pair, end / 2))
      sightings[pair] = kFreshFault;
  }
  for (ThreadState& thread : move.state.threads) thread.waited_in_vain = false;
}

// One that `lasts` can be seen again. A refusal under `srd` does only until it is polled.
void sight_mistake(const Move& move, EndId end, bool lasts) {
  State& state = move.state;
  const QueuePair& pair = move.program.queue_pair_of(end);
  if (!pair.is_fallback || state.ends[end].retired) return;
  const bool stands_in = std::ranges::any_of(
      pair.stands_in_for, [&](uint32_t other) { return state.sightings[other] == kFreshFault; });
  if (lasts && std::exchange(state.sightings[end / 2], kSpentError) == kSpentError) return;
  if (stands_in) std::ranges::replace(state.sightings, uint8_t{kFreshFault}, uint8_t{kSpentError});
}

// A `close` that answers a fault is as old as that, and no news to its thread.
void note_close(State& state, uint32_t thread, EndId id, bool had_failed) {
  EndState& end = state.ends[id];
  const bool retires = !had_failed && sighting_of(state, id) == kUnseenError;
  end.retired |= retires;
  if (end.own_error) return;
  if (retires && !state.sightings.empty()) state.sightings[id / 2] = kFreshFault;
  if (!state.threads[thread].known_faults.empty()) state.threads[thread].known_faults[id] = 1;
}

// A queue pair that is connected again keeps only the causes of the errors that it still has.
void note_reset(State& state, EndId id, bool is_own) {
  EndState& end = state.ends[id];
  end.retired = false;
  if (!end.rejoining && !state.sightings.empty()) state.sightings[id / 2] = kUnseenError;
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
    is_own_ = !state.fault_fired || blamed_witness(state, at) != kNone || has_waited_in_vain(state, at);
    follows_peer_ = true;
    reset_ = at.code == Code::kReset ? move.fabric.picked(state, step) : kNone;
    closed_ = at.code == Code::kClose ? move.fabric.picked(state, step) : kNone;
    reused_ = at.reuses ? move.fabric.picked(state, step) : kNone;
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
  if (closed_ != kNone) note_close(state, actor_, closed_, had_failed_[closed_]);
  if (reused_ != kNone) state.ends[reused_].own_error |= std::exchange(state.ends[reused_].retired, false);
}

// A fault that is spent, or that the thread has seen before, is not the last thing that went wrong.
void see_error(const Move& move, uint32_t thread, const Instruction& at, EndId end, Status status) {
  if (at.drains && status == Status::kFlushed && move.state.ends[end].retired) return;
  const bool is_own = status == Status::kRnrExceeded || move.state.ends[end].own_error;
  const bool is_witness = move.program.threads[thread].is_witness;
  ThreadState& self = move.state.threads[thread];
  if (is_own) {
    self.blamed = is_witness;
    const bool lasts = move.state.ends[end].own_error;
    if (lasts || !at.tries_again || !retries(move.program, end)) sight_mistake(move, end, lasts);
    return;
  }
  sight_fault(move, end);
  if (!is_witness) return;
  const bool is_old =
      std::exchange(self.known_faults[end], 1) != 0 || sighting_of(move.state, end) == kSpentError;
  const bool is_news = !is_old || (status == Status::kRetryExceeded && times_out_anew(move.program, end));
  self.blamed &= !is_news || at.is_joint_look;
}

// Of the errors that nobody has seen yet, the faults count as the later ones.
void see_silence(const Move& move, uint32_t thread) {
  State& state = move.state;
  for (EndId id = 0; id < state.ends.size(); ++id) {
    const EndState& end = state.ends[id];
    if ((end.has_failed() && end.own_error) ||
        (move.program.queue_pair_of(id).is_srd() && !retries(move.program, id) &&
         std::ranges::count(end.completions, Status::kRnrExceeded, &Completion::status) != 0)) {
      sight_mistake(move, id, true);
    }
  }
  for (EndId id = 0; id < state.ends.size(); ++id) {
    if (state.ends[id].has_failed() && !state.ends[id].own_error) sight_fault(move, id);
  }
  const auto has = [&](uint8_t sighting) { return std::ranges::count(state.sightings, sighting) != 0; };
  state.threads[thread].waited_in_vain =
      move.program.threads[thread].is_timer && has(kSpentError) && !has(kFreshFault);
}

std::optional<std::string> lack_of_excuse(const Program& program, const State& state, uint32_t thread) {
  const Instruction& at = program.threads[thread].code[state.threads[thread].pc];
  if (const uint32_t witness = blamed_witness(state, at); witness != kNone && state.fault_fired) {
    return fmt::format("the last error that {} saw came from the protocol, and not from a fault",
                       witness == thread ? "it" : program.threads[witness].name);
  }
  if (std::ranges::none_of(state.ends, &EndState::has_failed)) return "no queue pair is in error";
  if (!state.fault_fired) return "no fault has fired";
  if (has_waited_in_vain(state, at)) {
    return "the last error before `quiet()` came from the protocol, and not from a fault";
  }
  return std::nullopt;
}

}  // namespace ringcheck::rules
