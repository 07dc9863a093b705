// Values that their reader cannot tell from others are replaced by those.
#include <algorithm>
#include <functional>

#include "reference/merged/forget.h"

namespace ringcheck::merged {
namespace {

using Replace = std::function<void(int64_t&)>;

// A word that can be fetched again is compared with its source.
void replace_written(const Plan& plan, State& state, EndId id, const ValueSource& source,
                     const Replace& replace) {
  if (plan.directions[id].resends) {
    return;
  }
  const auto replace_at = [&](bool is_word, uint32_t address, int64_t& value) {
    if (is_word && address - plan.program.arrays[source.array].first - source.element < source.words) {
      replace(value);
    }
  };
  EndState& end = state.ends[id];
  for (Pending& item : state.ends[peer_of(id)].placement) {
    replace_at(item.kind == Pending::kWord, item.address, item.value);
  }
  for (std::vector<Packet>* packets : {&end.in_flight, &end.stale}) {
    for (Packet& packet : *packets) {
      replace_at(is_write(packet.verb), packet.address, packet.value);
    }
  }
  for (SrdPiece& piece : end.pieces) {
    replace_at(plan.program.queue_pair_of(id).is_srd() &&
                   (piece.stage == PieceStage::kWord || piece.stage == PieceStage::kArrived),
               piece.remote, piece.value);
  }
  for (Request& request : end.requests) {
    for (uint32_t word = 0; is_write(request.verb) && word < request.data.size(); ++word) {
      replace_at(request.data[word].stage == Datum::kHeld, request.remote + word, request.data[word].value);
    }
  }
}

void replace_notices(const Plan& plan, State& state, EndId id, const Replace& replace) {
  std::ranges::for_each(state.ends[id].notices, replace);
  for (Pending& item : state.ends[id].placement) {
    item.kind == Pending::kNotice ? replace(item.value) : void();
  }
  EndState& sender = state.ends[peer_of(id)];
  for (SrdPiece& piece : sender.pieces) {
    plan.program.queue_pair_of(id).is_ud() || piece.stage == PieceStage::kNotice ? replace(piece.value)
                                                                                 : void();
  }
  const auto in_all = [&](auto& carriers) {
    for (auto& carrier : carriers) {
      carrier.notice ? replace(*carrier.notice) : void();
    }
  };
  in_all(sender.in_flight);
  in_all(sender.stale);
  in_all(sender.requests);
}

// What a source may yet give, wherever it is on its way. Words are followed only through ends where they can
// linger, unless `everywhere`.
void replace_values(const Plan& plan, State& state, const ValueSource& source, bool everywhere,
                    const std::function<int64_t(int64_t)>& stand_in) {
  const Replace replace = [&](int64_t& value) {
    value = value >= source.values.low && value <= source.values.high ? stand_in(value) : value;
  };
  if (source.end != kNone) {
    return replace_notices(plan, state, source.end, replace);
  }
  std::for_each_n(&state.memory[plan.program.arrays[source.array].first + source.element], source.words,
                  replace);
  for (EndId id = 0; id < state.ends.size(); ++id) {
    if (everywhere || plan.dead().ends[id].can_linger) {
      replace_written(plan, state, id, source, replace);
    }
  }
}

void forget_passed(const Plan& plan, const Fabric& fabric, const PassedValues& passed, State& state) {
  const ThreadState& self = state.threads[passed.thread];
  const uint32_t floor = passed.floors[self.pc];
  if (floor == kNone) {
    return;
  }
  const bool is_live = plan.liveness.live(passed.thread, self.pc, floor) &&
                       !prospect_of(plan, fabric, state, passed.thread).dead_variables.contains({floor, 0});
  const int64_t cursor = is_live ? self.variables[fabric.offset_of(passed.thread, floor)] : INT64_MAX;
  replace_values(plan, state, passed.source, false, [&](int64_t value) {
    const int64_t offset = value - passed.source.values.low;
    return cursor >= passed.passed_at[offset] ? passed.leaders[offset] : value;
  });
}

void forget_slots(const Plan& plan, const Slots& slots, State& state) {
  const Program& program = plan.program;
  const auto is_spent = [&](int64_t value) {
    const auto found = slots.messages.find(value);
    if (found == slots.messages.end()) {
      return false;
    }
    const auto [stream, number] = found->second;
    return program.streams[stream].ordered ? number <= state.streams[stream].delivered
                                           : state.streams[stream].seen[number - 1] != 0;
  };
  const Array& array = program.arrays[slots.array];
  replace_values(plan, state, {slots.array, 0, kNone, array.type, array.size}, false, [&](int64_t value) {
    return is_spent(value) ? *std::ranges::find_if(slots.stand_ins, is_spent) : value;
  });
}

bool is_dead(const Plan& plan, const Fabric& fabric, const State& state, const Leftover& leftover) {
  const ValueSource& source = leftover.source;
  if (source.end != kNone) {
    return !may_use(plan, fabric, state, source.end, Use::kNotices);
  }
  for (uint32_t thread = 0; thread < state.threads.size(); ++thread) {
    if (prospect_of(plan, fabric, state, thread)
            .words.contains(plan.program.arrays[source.array].first + source.element)) {
      return false;
    }
  }
  return std::ranges::none_of(leftover.readers, [&](EndId end) {
    return has_any<EndOwed>(state.ends[end]) || has_anything_under_way(state, end) ||
           may_post(plan, fabric, state, end);
  });
}

}  // namespace

void forget_values(const Plan& plan, const Fabric& fabric, State& state) {
  for (uint32_t thread = 0; thread < state.threads.size(); ++thread) {
    for (const ValueClasses& classes : plan.dead().threads[thread].classes) {
      const int64_t low = classes.source.values.low;
      const std::vector<uint16_t>& leaders =
          classes.leaders[look_up(plan, fabric, state, thread, classes.lookups)];
      replace_values(plan, state, classes.source, true,
                     [&](int64_t value) { return low + leaders[value - low]; });
    }
  }
  for (const PassedValues& passed : plan.dead().passed) {
    forget_passed(plan, fabric, passed, state);
  }
  for (const Slots& slots : plan.dead().slots) {
    forget_slots(plan, slots, state);
  }
}

void forget_leftovers(const Plan& plan, const Fabric& fabric, State& state) {
  for (const Leftover& leftover : plan.dead().leftovers) {
    if (is_dead(plan, fabric, state, leftover)) {
      replace_values(plan, state, leftover.source, false,
                     [&](int64_t /*value*/) { return leftover.source.values.low; });
    }
  }
}

}  // namespace ringcheck::merged
