#include "reference/fabric/blame.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>
#include <vector>

#include "language/crashes.h"

namespace ringcheck::rules {
namespace {

std::vector<EndId> named_ends(const Fabric& fabric, const State& state, uint32_t thread) {
  std::vector<EndId> ends;
  for (const Pick& name : fabric.instruction(state, thread).named) {
    ends.push_back(name.ids[fabric.operand(state, thread, name.index)]);
  }
  return ends;
}

bool stays_dead(const Move& move, EndId end) {
  return move.state.ends[end].silent && !move.program.old.one_fault_excuses;
}

// The ends whose entries a variable of the thread's ErrorLog holds, or has set.
std::set<EndId> logged(const Fabric& fabric, const State& state, uint32_t thread,
                       uint32_t ErrorLog::* variable) {
  const Thread& declared = fabric.program().threads[thread];
  const ErrorLog& log = declared.errors;
  std::set<EndId> ends;
  for (uint32_t entry = 1; entry <= log.ends.size(); ++entry) {
    const int64_t* values = &state.threads[thread].variables[fabric.offset_of(thread, log.*variable)];
    if (declared.variables[log.*variable].size == 1 ? *values == entry : values[entry] != 0)
      ends.insert(log.ends[entry - 1]);
  }
  return ends;
}

std::optional<std::string> lack_of_strike(const Program& program, const State& state, const auto& ends) {
  for (const EndId end : ends) {
    if (const QueuePair& pair = program.queue_pair_of(end); pair.notes_strikes && !state.ends[end].struck)
      return fmt::format("no fault has struck this connection of {}", pair.name);
  }
  return std::nullopt;
}

std::optional<std::string> lack_of_faults(const Program& program, const State& state, const auto& ends) {
  const auto has_crashed = [&](uint32_t host) {
    return can_crash(program, host) && state.memory[program.arrays[crash_mark_of(program, host)].first] != 0;
  };
  std::set<std::string> names;
  for (const EndId end : ends) {
    const QueuePair& pair = program.queue_pair_of(end);
    if (std::ranges::none_of(pair.hosts, has_crashed)) names.insert(pair.name);
  }
  if (program.counted_faults == 0 || state.faults >= names.size()) return std::nullopt;
  if (state.faults == 0) return fmt::format("no fault has struck {}", *names.begin());
  return fmt::format("only {} fired, and it gives up for {} queue pairs: {}",
                     state.faults == 1 ? "1 fault has" : fmt::format("{} faults have", state.faults),
                     names.size(), fmt::join(names, ", "));
}

std::optional<std::string> lack_of_plain_excuse(const Fabric& fabric, const State& state, uint32_t thread) {
  if (std::ranges::none_of(state.ends, &EndState::has_failed)) return "no queue pair is in error";
  if (!state.fault_fired) return "no fault has fired";
  const Program& program = fabric.program();
  std::set<EndId> given_up = logged(fabric, state, thread, &ErrorLog::outlived);
  given_up.merge(logged(fabric, state, thread, &ErrorLog::alarm));
  std::vector<EndId> failed;
  std::ranges::set_intersection(given_up, logged(fabric, state, thread, &ErrorLog::seen),
                                std::back_inserter(failed));
  if (auto lack = lack_of_strike(program, state, failed)) return lack;
  given_up.merge(logged(fabric, state, thread, &ErrorLog::hope));
  if (state.faults < 2) {
    for (const uint32_t witness : program.threads[thread].errors.witnesses) {
      given_up.merge(logged(fabric, state, witness, &ErrorLog::outlived));
    }
  }
  return lack_of_faults(program, state, given_up);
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
  if (kind != StepKind::kTimeOut) return note_strike(move, end);
  if (own.rejoining || (own.severed && !move.state.ends[peer_of(end)].rejoining)) {
    note_mistake(move, end);
  } else if (move.program.queue_pair_of(end).notes_strikes && !own.struck && stays_dead(move, peer_of(end))) {
    note_strike(move, end);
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
  own.struck &= at.code == Code::kClose || stays_dead(move, end);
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
  if (named.empty()) return lack_of_plain_excuse(fabric, state, thread);
  if (auto lack = lack_of_strike(program, state, named)) return lack;
  return lack_of_faults(program, state, named);
}

}  // namespace ringcheck::rules
