#include "reference/merged/step_builder.h"

#include "reference/fabric/rules.h"
#include "reference/merged/forget.h"

namespace ringcheck::merged {

bool is_plain(const Plan& plan, const Fabric& fabric, EndId end, const Request& request) {
  if (!replies(request.verb)) {
    return true;
  }
  if (plan.directions[end].fences || is_read(request.verb) || has_landed(request)) {
    return !plan.directions[end].fences && has_landed(request);
  }
  if ((is_flush(request.verb) || plan.directions[end].defers_atomics) &&
      request.data[0].stage == Datum::kAwaited) {
    return false;
  }
  return is_flush(request.verb) ||
         plan.result_is_dead(fabric.array_of(request.remote), fabric.array_of(request.local));
}

bool has_dead_result(const Plan& plan, const Fabric& fabric, const Request& request) {
  return is_atomic(request.verb) &&
         plan.result_is_dead(fabric.array_of(request.remote), fabric.array_of(request.local));
}

bool runs_on_accept(const Plan& plan, EndId end, const Packet& packet) {
  return is_atomic(packet.verb) && !plan.directions[end].defers_atomics;
}

bool packets_are_dead(const Plan& plan, const State& state, EndId end) {
  return (plan.directions[end].drops_packets && rules::reaches_no_responder(plan.program, state, end)) ||
         a_reset_will_drop_packets(plan, state, end);
}

bool StepBuilder::take(Step step) {
  const bool waits_as_fence = step.kind == StepKind::kThread && !state.threads[step.actor].stores.empty() &&
                              plan.is_fenced_post(step.actor, state.threads[step.actor].pc);
  if (!outcome.ok() || waits_as_fence || !fabric.enabled(state, step)) {
    return false;
  }
  steps.push_back(step);
  const bool progress = outcome.progress;
  const bool moved = outcome.moved;
  const bool loads_old = outcome.loads_old;
  const bool lingers = outcome.lingers;
  const std::vector<uint32_t> goals = std::move(outcome.goals);
  outcome = fabric.apply(state, step, observer);
  outcome.goals.insert(outcome.goals.end(), goals.begin(), goals.end());
  outcome.progress = outcome.progress || progress;
  outcome.moved |= moved;
  outcome.loads_old |= loads_old;
  outcome.lingers |= lingers;
  complete_early_errors();
  return true;
}

// These come with their error or their post, ahead of any thread's eager step. None of them can fail.
void StepBuilder::complete_early_errors() {
  for (EndId end = 0; end < state.ends.size(); ++end) {
    while (outcome.ok() && !plan.directions[end].late_errors &&
           rules::can_complete_in_error(state.ends[end])) {
      steps.push_back(
          {rules::can_transmit(state.ends[end]) ? StepKind::kTransmit : StepKind::kCompleteInError, end});
      fabric.apply(state, steps.back(), observer);
    }
  }
}

void StepBuilder::finish_thread(uint32_t thread) {
  while (plan.eager[thread][state.threads[thread].pc] && take({StepKind::kThread, thread})) {
  }
}

Step StepBuilder::placing(EndId end, uint32_t item) const {
  const bool delays = item == rules::next_notice(state.ends[peer_of(end)]) &&
                      plan.directions[end].late_notices &&
                      rules::can_delay_notice(plan.program, state, peer_of(end));
  return delays ? Step{StepKind::kDelayNotice, peer_of(end)} : Step{StepKind::kPlace, peer_of(end), item};
}

bool StepBuilder::take_eager(EndId end) {
  const Direction& direction = plan.directions[end];
  const EndState& requester = state.ends[end];
  const EndState& responder = state.ends[peer_of(end)];
  if (take({StepKind::kTransmit, end}) ||
      (packets_are_dead(plan, state, end) && take({StepKind::kVanish, end}))) {
    return true;
  }
  // The dead result of a failed request lands, so that its completion drops no later one.
  for (uint32_t index = 0; requester.error && direction.lands_early && index < requester.requests.size();
       ++index) {
    if (has_dead_result(plan, fabric, requester.requests[index]) && take({StepKind::kLand, end, 0, index})) {
      return true;
    }
  }
  if (const std::optional<Step> step =
          outcome.ok() ? step_that_forgets(plan, fabric, state, end) : std::nullopt;
      step && take(*step)) {
    return true;
  }
  if (const uint32_t notice = rules::next_notice(responder);
      direction.eager_notices && notice != kNone && take(placing(end, notice))) {
    return true;
  }
  if (!direction.late_notices && responder.delayed != 0 && take({StepKind::kRaise, peer_of(end)})) {
    return true;  // Only literal steps lead here.
  }
  if (!direction.eager) {
    return false;
  }
  for (uint32_t index = 0; index < requester.requests.size(); ++index) {
    if (is_flush(requester.requests[index].verb) && take({StepKind::kSample, end, 0, index})) {
      return true;
    }
  }
  return accept(end) || acknowledge(end);
}

void StepBuilder::finish() {
  complete_early_errors();  // Only literal steps leave any.
  for (size_t before = SIZE_MAX; before != steps.size();) {
    before = steps.size();
    for (uint32_t thread = 0; thread < state.threads.size(); ++thread) {
      finish_thread(thread);
    }
    for (EndId end = 0; end < state.ends.size(); ++end) {
      while (plan.directions[end].used && take_eager(end)) {
      }
    }
  }
}

bool StepBuilder::accept(EndId end) {
  const std::vector<Packet>& in_flight = state.ends[end].in_flight;
  if (in_flight.empty() || runs_on_accept(plan, end, in_flight.front())) {
    return false;
  }
  // A merged step that a bound stops half way leaves no state that shows it.
  if (observer != nullptr && outcome.ok()) {
    fabric.observe_accept(state, end, *observer);
  }
  return take({StepKind::kAccept, end});
}

bool StepBuilder::overtake(EndId end, uint32_t word) {
  const std::vector<Packet>& in_flight = state.ends[end].in_flight;
  for (uint32_t index = 0; index < in_flight.size(); ++index) {
    if (is_write(in_flight[index].verb) && !in_flight[index].arrived &&
        !rules::has_wrong_key(state, in_flight[index].verb, in_flight[index].grant) && word-- == 0) {
      if (observer != nullptr) {
        fabric.observe_accept(state, end, *observer);
      }
      // The oldest packet is told as it would be without overtaking.
      return take(index == 0 && !in_flight[0].notice ? Step{StepKind::kAccept, end}
                                                     : Step{StepKind::kOvertake, end, index});
    }
  }
  return false;
}

bool StepBuilder::acknowledge(EndId end) {
  const std::vector<Request>& requests = state.ends[end].requests;
  return !requests.empty() && is_plain(plan, fabric, end, requests.front()) &&
         take({StepKind::kAcknowledge, end});
}

}  // namespace ringcheck::merged
