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

// The queue pairs that the `abort` gives up for.
std::set<uint32_t> given_up(const Failover& failover, const std::vector<EndId>& named) {
  if (named.empty()) return {failover.rails.begin(), failover.rails.end()};
  std::set<uint32_t> pairs;
  for (const EndId end : named) pairs.insert(end / 2);
  if (pairs.size() == 1 && failover.twins.contains(named[0] / 2))
    pairs.insert(failover.twins.at(named[0] / 2));
  return pairs;
}

bool is_set(const std::vector<uint8_t>& flags, uint32_t id) { return id < flags.size() && flags[id] != 0; }

void set(std::vector<uint8_t>& flags, uint32_t id) {
  flags.resize(std::max<size_t>(flags.size(), id + 1));
  flags[id] = 1;
}

bool is_foreign(const Failover& failover, EndId end) {
  return std::ranges::count(failover.foreign, end / 2) != 0;
}

std::optional<std::string> lack_of_strike(const Program& program, const State& state,
                                          const Failover& failover, const std::vector<EndId>& named) {
  for (const EndId end : named) {
    if (!state.ends[end].struck)
      return fmt::format("no fault has struck this connection of {}", program.queue_pair_of(end).name);
  }
  if (!named.empty()) return std::nullopt;
  if (std::ranges::none_of(state.ends, &EndState::has_failed)) return "no queue pair is in error";
  if (!state.fault_fired) return "no fault has fired";
  for (EndId end = 0; end < state.ends.size(); ++end) {
    const bool by_a_fault =
        state.ends[end].struck || !program.queue_pair_of(end).notes_strikes || program.old.one_fault_excuses;
    if (state.ends[end].has_failed() && by_a_fault && !is_foreign(failover, end)) return std::nullopt;
  }
  return fmt::format("no fault has struck a connection {}that is in error",
                     failover.foreign.empty() ? "" : "of its ring ");
}

std::optional<std::string> unstruck_rail(const Program& program, const State& state,
                                         const Failover& failover) {
  for (const auto& [rail, witnesses] : failover.witnesses) {
    if (std::ranges::none_of(witnesses, [&](uint32_t id) { return is_set(state.was_struck, id); }))
      return fmt::format("no fault has struck {}, which it gives up for", program.queue_pairs[rail].name);
  }
  return std::nullopt;
}

std::optional<std::string> lack_of_faults(const Program& program, const State& state,
                                          const std::set<uint32_t>& pairs) {
  const auto has_crashed = [&](uint32_t host) {
    return can_crash(program, host) && state.memory[program.arrays[crash_mark_of(program, host)].first] != 0;
  };
  std::set<std::string> names;
  for (const uint32_t id : pairs) {
    const QueuePair& pair = program.queue_pairs[id];
    if (std::ranges::none_of(pair.hosts, has_crashed)) names.insert(pair.name);
  }
  if (program.counted_faults == 0 || state.faults >= names.size()) return std::nullopt;
  if (state.faults == 0) return fmt::format("no fault has struck {}", *names.begin());
  return fmt::format("only {} fired, and it gives up for {} queue pairs: {}",
                     state.faults == 1 ? "1 fault has" : fmt::format("{} faults have", state.faults),
                     names.size(), fmt::join(names, ", "));
}

}  // namespace

void note_strike(const Move& move, EndId end) {
  if (move.program.queue_pair_of(end).is_witness) set(move.state.was_struck, end / 2);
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

void note_death(const Move& move, uint32_t host) {
  if (notes_deaths(move.program, host)) set(move.state.adapter_died, host);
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
  const std::vector<uint32_t>& foreign = fabric.program().threads[thread].failover.foreign;
  for (EndId end = 0; end < state.ends.size(); ++end) {
    const bool counts =
        named.empty() ? std::ranges::count(foreign, end / 2) == 0 : std::ranges::count(named, end) != 0;
    if (counts && state.ends[end].erred) return end;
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
  const Thread& quitter = program.threads[thread];
  const Failover& failover = quitter.failover;
  if (auto lack = lack_of_strike(program, state, failover, named)) return lack;
  if (named.empty() && failover.may_lose_data && is_set(state.adapter_died, quitter.host))
    return std::nullopt;
  if (auto lack = lack_of_faults(program, state, given_up(failover, named))) return lack;
  return named.empty() ? unstruck_rail(program, state, failover) : std::nullopt;
}

}  // namespace ringcheck::rules
