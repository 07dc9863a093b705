#include "reference/merged/forget.h"

#include <algorithm>
#include <functional>
#include <utility>

namespace ringcheck::merged {
namespace {

void forget_variables(const Plan& plan, const Fabric& fabric, State& state) {
  for (uint32_t thread = 0; thread < state.threads.size(); ++thread) {
    for (const auto& [variable, element] : prospect_of(plan, fabric, state, thread).dead_variables) {
      state.threads[thread].variables[fabric.offset_of(thread, variable) + element] =
          plan.program.threads[thread].variables[variable].type.low;
    }
  }
}

// Whether the request, or under `srd` the one whose last piece is given, can end so.
bool can_end(Ending ending, const Request& request, const SrdPiece* last) {
  if (ending == Ending::kError || last == nullptr) {
    return ending == Ending::kError || (ending == Ending::kOk && request.signaled);
  }
  return last->stage == PieceStage::kNotice ||
         (ending == Ending::kRefused) == (last->stage == PieceStage::kRefused);
}

void forget_ids(const Plan& plan, EndState& end, EndId id) {
  const std::set<Ending>& dead = plan.dead().ends[id].ids;
  for (Completion& completion : end.completions) {
    const bool refused = completion.status == Status::kRnrExceeded && plan.program.queue_pair_of(id).is_srd();
    if (dead.contains(completion.status == Status::kOk ? Ending::kOk
                      : refused                        ? Ending::kRefused
                                                       : Ending::kError)) {
      completion.id = 0;
    }
  }
  auto piece = end.pieces.begin() + end.late_pieces;
  while (end.error &&
         std::count_if(piece, end.pieces.end(), std::mem_fn(&SrdPiece::last)) > end.with_pieces) {
    ++piece;
  }
  for (uint32_t index = 0; Request & request : end.requests) {
    const bool must_fail = end.error && index++ >= std::max(end.served, end.with_pieces);
    piece = std::find_if(piece, end.pieces.end(), std::mem_fn(&SrdPiece::last));
    const SrdPiece* last = piece == end.pieces.end() ? nullptr : &*piece++;
    if (std::ranges::all_of(std::array{Ending::kOk, Ending::kRefused, Ending::kError}, [&](Ending ending) {
          return dead.contains(ending) ||
                 !(must_fail ? ending == Ending::kError : can_end(ending, request, last));
        })) {
      request.id = 0;
    }
  }
}

void forget_queues(const Plan& plan, const Fabric& fabric, State& state, EndId id) {
  EndState& end = state.ends[id];
  end.served = plan.directions[id].late_successes ? end.served : 0;
  if (completions_are_dead(plan, fabric, state, id)) {
    end.served = plan.directions[id].acknowledgements_act ? end.served : 0;
    end.completions.clear();
    end.unsignaled = end.unanswered = 0;
    const bool ends_results = plan.directions[id].lands_early && end.next_error != Status::kFlushed;
    end.next_error = ends_results ? Status::kRetryExceeded : Status::kFlushed;
  }
  if (end.requests.empty()) {  // No completion will tell the two apart.
    end.unsignaled += std::exchange(end.unanswered, 0);
  }
  if (plan.dead().ends[peer_of(id)].notices && end.is_deaf() &&
      !may_use(plan, fabric, state, id, Use::kNotices)) {
    end.notices.assign(end.delayed, 0);
  }
  forget_ids(plan, end, id);
  if (plan.dead().ends[id].completions && !may_use(plan, fabric, state, id, Use::kSendQueue)) {
    std::ranges::for_each(end.requests, [](Request& request) { request.id = 0; });
    std::ranges::for_each(end.completions, [](Completion& completion) { completion.id = 0; });
  }
}

}  // namespace

uint16_t look_up(const Plan& plan, const Fabric& fabric, const State& state, uint32_t thread,
                 std::span<const Lookup> by_pc) {
  const ThreadState& self = state.threads[thread];
  uint64_t valuation = 0;
  for (const Digit& digit : by_pc[self.pc].digits) {
    const int64_t low = plan.program.threads[thread].variables[digit.variable].type.low;
    valuation += (self.variables[fabric.offset_of(thread, digit.variable)] - low) * digit.weight;
  }
  return by_pc[self.pc].entries.at(valuation);
}

const Prospect& prospect_of(const Plan& plan, const Fabric& fabric, const State& state, uint32_t thread) {
  const Prospects& prospects = plan.dead().threads[thread];
  return prospects.all[look_up(plan, fabric, state, thread, prospects.lookups)];
}

bool may_use(const Plan& plan, const Fabric& fabric, const State& state, EndId end, Use use) {
  for (uint32_t thread = 0; thread < state.threads.size(); ++thread) {
    if (prospect_of(plan, fabric, state, thread).uses.contains({end, use})) {
      return true;
    }
  }
  return false;
}

bool may_post(const Plan& plan, const Fabric& fabric, const State& state, EndId end) {
  return state.ends[end].buffered != 0 || may_use(plan, fabric, state, end, Use::kPost);
}

bool completions_are_dead(const Plan& plan, const Fabric& fabric, const State& state, EndId end) {
  return plan.dead().ends[end].completions && (state.ends[end].error || fails_alone(plan.program, end)) &&
         !may_use(plan, fabric, state, end, Use::kSendQueue);
}

State without_dead_values(const Plan& plan, const Fabric& fabric, State state) {
  forget_values(plan, fabric, state);
  for (EndId end = 0; end < state.ends.size(); ++end) {
    forget_packets(plan, fabric, state, end);
  }
  for (EndId end = 0; end < state.ends.size(); ++end) {
    forget_service(plan, fabric, state, end);
  }
  for (EndId end = 0; end < state.ends.size(); ++end) {
    forget_queues(plan, fabric, state, end);
  }
  forget_leftovers(plan, fabric, state);
  for (EndId end = 0; end < state.ends.size(); ++end) {
    if (plan.dead().ends[end].placement_order) {
      forget_orders(plan, state, end);
    }
  }
  forget_faults(plan, fabric, state);
  forget_words(plan, fabric, state);
  forget_variables(plan, fabric, state);
  return state;
}

}  // namespace ringcheck::merged
