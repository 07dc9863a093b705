#include "reference/fabric/blame.h"

#include <fmt/format.h>

#include <algorithm>
#include <vector>

namespace ringcheck::rules {
namespace {

std::vector<EndId> named_ends(const Fabric& fabric, const State& state, uint32_t thread) {
  std::vector<EndId> ends;
  for (const Pick& name : fabric.instruction(state, thread).named) {
    ends.push_back(name.ids[fabric.operand(state, thread, name.index)]);
  }
  return ends;
}

}  // namespace

void note_strike(const Move& move, EndId end) {
  for (const EndId each : {end, peer_of(end)}) {
    move.state.ends[each].struck = move.program.queue_pair_of(end).notes_strikes;
    move.state.ends[each].erred = move.state.ends[each].retired = false;
  }
}

void note_mistake(const Move& move, EndId end) {
  for (const EndId each : {end, peer_of(end)}) {
    move.state.ends[each].erred = move.program.queue_pair_of(end).notes_mistakes;
  }
}

// To use a new connection before the peer has joined it is a mistake, whatever broke the old one.
void note_time_out(const Move& move, EndId end, StepKind kind) {
  const EndState& own = move.state.ends[end];
  if (kind != StepKind::kTimeOut) {
    note_strike(move, end);
  } else if (own.rejoining || (own.severed && !move.state.ends[peer_of(end)].rejoining)) {
    note_mistake(move, end);
  }
}

void note_call(const Move& move, const Instruction& at, EndId end) {
  const bool disconnects = at.code == Code::kClose || at.code == Code::kReset;
  if (disconnects ? !move.state.fault_fired : at.reuses && move.state.ends[end].retired) {
    note_mistake(move, end);
    if (at.code != Code::kReset && move.state.ends[end].erred) move.reach(Points::kCloseErred);
  }
  if (!disconnects) return;
  EndState& own = move.state.ends[end];
  own.retired = at.code == Code::kClose && !own.struck && move.program.queue_pair_of(end).notes_closes;
  own.struck &= at.code == Code::kClose;
}

EndId end_to_blame(const Fabric& fabric, const State& state, uint32_t thread) {
  const std::vector<EndId> named = named_ends(fabric, state, thread);
  for (EndId end = 0; end < state.ends.size(); ++end) {
    if (state.ends[end].erred && (named.empty() || std::ranges::count(named, end) != 0)) return end;
  }
  return kNone;
}

std::optional<std::string> lack_of_excuse(const Fabric& fabric, const State& state, uint32_t thread) {
  const Program& program = fabric.program();
  const std::vector<EndId> named = named_ends(fabric, state, thread);
  if (const EndId end = end_to_blame(fabric, state, thread); end != kNone && state.fault_fired) {
    return fmt::format("the last error on {} came from the protocol, and not from a fault",
                       program.queue_pair_of(end).name);
  }
  for (const EndId end : named) {
    if (!state.ends[end].struck)
      return fmt::format("no fault has struck this connection of {}", program.queue_pair_of(end).name);
  }
  if (!named.empty()) return std::nullopt;
  if (std::ranges::none_of(state.ends, &EndState::has_failed)) return "no queue pair is in error";
  if (!state.fault_fired) return "no fault has fired";
  return std::nullopt;
}

}  // namespace ringcheck::rules
