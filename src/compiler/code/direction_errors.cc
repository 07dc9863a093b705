// What an error at either end does to a direction.
#include "compiler/code/native_rule.h"
#include "language/failures.h"

namespace ringcheck::compiler {

// What is left of a request that is cut short counts as a whole one.
void DirectionCode::truncate_items(Value size) const {
  state_.items.truncate(code_, size);
  code_.when(state_.has_long_requests && size > 0, [&] {
    state_.placing_requests.add(code_, size == placing() && !item(size - 1, Part::kLast));
    state_.items.set(code_, size - 1, Part::kLast, 1);
  });
}

void DirectionCode::drop_packets() const {
  truncate_items(placing());
  state_.pieces.truncate(code_, 0);
  state_.sending.set(code_, 0);
  state_.vanished.set(code_, 0);
}

Value DirectionCode::drained() const {
  std::vector<const Column*> others = state_.under_way();
  std::erase(others, &state_.pieces.size_column());
  return has_failed() && !has_any(others) && (!pieces() || state_.vanished.get(code_));
}

Value DirectionCode::reaches_no_responder() const {
  const Layout& layout = codegen_.layout;
  return responder_error() || state_.vanished.get(code_) ||
         (!queue_pair_.reliable && layout.paths_are_cut.get(code_) &&
          layout.failed_paths.get(code_, queue_pair_.path));
}

Value DirectionCode::can_time_out(ActionKind kind) const {
  const Layout& layout = codegen_.layout;
  const Value waits = has_requests() && !answered();
  if (kind == ActionKind::kTimeOut || queue_pair_.reliable) {
    return kind == ActionKind::kTimeOut ? waits && peer_is_gone() : 0;
  }
  const Value path_failed = layout.failed_paths.get(code_, queue_pair_.path);
  const Column& budget = kind == ActionKind::kTimeOutByLoss ? layout.loss : layout.link_failures;
  return waits && !peer_is_gone() &&
         (kind == ActionKind::kTimeOutOnFailedPath ? path_failed : !path_failed && budget.get(code_));
}

void DirectionCode::pay_for_time_out(ActionKind kind) const {
  const Layout& layout = codegen_.layout;
  if (kind == ActionKind::kTimeOutByLoss) {
    codegen_.spend(kLosses);
    code_.reach(Points::kLoss);
  } else if (kind == ActionKind::kTimeOutByLinkFailure) {
    codegen_.spend(kLinkFailures);
    layout.failed_paths.set(code_, queue_pair_.path, 1);
    code_.reach(Points::kLinkFailure);
  }
}

void DirectionCode::requester_fails(int64_t first_status) {
  call(Routine::kFail, failure_code(first_status), [&] {
    code_.leave_if(error(), 0);
    fail_requests(code_.argument() != failure_code(kFlushed));
    forget_marks();
    state_.forestalled.set(code_, 0);
    state_.first_failure.set(code_, code_.argument());
    state_.error.set(code_, 1);
    state_.late_pieces.set(code_, 0);
    state_.timed_out.set(code_, 0);
    state_.denied.set(code_, 0);
  });
}

std::pair<Value, Value> DirectionCode::drop_last_requests(Value digits) const {
  const Cell requests = code_.cell(count_requests(state_.requests, 0));
  const Value base = requests.get() + 2;
  const Value rest = divide_signed(digits, base);
  const Cell kept = code_.cell(0);
  const Value digit = digits - rest * base;
  const Value falls_silent = digit <= requests.get();
  requests.set(select(falls_silent, digit, requests.get()));
  code_.repeat_while([&] { return requests.get() != 0; },
                     [&] {
                       requests.set(requests.get() - due(kept.get(), Part::kLast));
                       kept.set(kept.get() + 1);
                     });
  state_.requests.truncate(code_, kept.get());
  return {rest, falls_silent};
}

// If no completion is to come, it no longer matters which places were unsignaled.
void DirectionCode::fall_silent() const {
  state_.silent.set(code_, 1);
  state_.fading.set(code_, 0);
  state_.unsignaled.set(code_, select(has_failed_requests(), state_.unsignaled.get(code_), 0));
}

void DirectionCode::responder_fails() const {
  flush_receives();
  abandon_atomics();
  lose_late_pieces();
  if (plan_.drops_packets) {
    drop_packets();
  }
}

void DirectionCode::lose_placement_queue() {
  drop_atomics();
  drop_delayed_notices();
  code_.repeat_while([&] { return placing() != 0; }, [&] { remove_leading_item(0); });
}

void DirectionCode::clear_completions() const {
  state_.completions.truncate(code_, 0);
  for (const Column* count : {&state_.failures, &state_.first_failure, &state_.unsignaled, &state_.places}) {
    count->set(code_, 0);
  }
}

int64_t fail_end(std::vector<DirectionCode>& directions, EndId end, int64_t first_status) {
  DirectionCode& sending = directions[end];
  const DirectionCode& receiving = directions[peer_of(end)];
  sending.requester_fails(first_status);
  receiving.responder_fails();
  return sending.wake_self() | sending.wake_senders() | receiving.wake_receivers();
}

// The rules.

namespace {

Offered offers_time_out(const Site& at) {
  return only_if(!at.queue_pair().is_ud() &&
                     (at.plan.can_fail[peer_of(at.actor)] || at.plan.usage.resets_either_end(at.actor)),
                 at.queue_pair().is_srd());
}

Offered offers_time_out_for(const Site& at, uint32_t budget) {
  const QueuePair& queue_pair = at.queue_pair();
  return only_if(!queue_pair.is_ud() && !queue_pair.reliable && budget > 0, queue_pair.is_srd());
}

void fire_time_out(const Writing& at, Value choice) {
  const DirectionCode& direction = at.direction();
  at.code.leave_if(!direction.has_requests(), kNotEnabled);
  direction.pay_for_time_out(at.action.kind);
  if (fails_alone(at.program, at.actor)) {
    direction.fail_request(choice);
    return at.code.leave(direction.wake_senders());
  }
  at.code.leave(fail_end(at.directions, at.actor, kRetryExceeded) | direction.wake_on_accept());
}

constexpr NativeRule time_out_rule(ActionKind kind, Offered (*exists)(const Site&)) {
  return {.kind = kind,
          .exists = exists,
          .may_be_enabled = [](const Writing& at) { return at.direction().can_time_out(at.action.kind); },
          .fire = fire_time_out,
          .is_pulled = true};
}

Value may_vanish(const Writing& at) {
  const DirectionCode& direction = at.direction();
  return direction.late_pieces() || (direction.error() && (direction.has_packets() || direction.pieces()));
}

void fire_vanish(const Writing& at, Value /*choice*/) {
  const DirectionCode& direction = at.direction();
  const Column& vanished = at.state().vanished;
  const auto vanish_in_error = [&] {
    at.code.when(
        vanished.total_bits() == 0 ? 0 : direction.sending() != 0 && !vanished.get(at.code),
        [&] { vanished.set(at.code, 1); }, [&] { direction.drop_packets(); });
  };
  at.code.when(direction.late_pieces(), [&] { direction.lose_late_pieces(); }, vanish_in_error);
}

Offered offers_kill(const Site& at) {
  const std::vector<EndId> ends = unreliable_ends_of_adapter(at.program, at.actor);
  return only_if(at.program.nic_failures > 0 && !ends.empty() && ends.front() == at.actor, true);
}

void fire_kill(const Writing& at, Value way) {
  const bool silently = at.action.choice != 0 && can_fall_silent(at.program, at.actor);
  const std::vector<EndId> ends = unreliable_ends_of_adapter(at.program, at.actor);
  Value digits = at.action.choice == 0 ? 0 : silently ? way - 1 : way;
  at.codegen.spend(kNicFailures);
  at.layout.failed_paths.set(at.code, at.queue_pair().path, 1);
  at.code.reach(Points::kNicFailure);
  int64_t wakes = 0;
  Value can_place = 0;
  for (const EndId end : ends) {
    const DirectionCode& arriving = at.directions[peer_of(end)];
    can_place = can_place || arriving.placing() || arriving.delayed() || arriving.unexecuted();
    Value falls_silent = 0;
    if (silently) {
      std::tie(digits, falls_silent) = at.directions[end].drop_last_requests(digits);
    }
    wakes |= fail_end(at.directions, end, kFlushed);
    at.code.when(outlives_death(at.program, end) ? falls_silent : 1,
                 [&] { at.directions[end].stop_failed_requests(); });
    at.directions[end].fade();
    at.code.when(falls_silent, [&] { at.directions[end].fall_silent(); });
  }
  // The last digit says whether its ends still place what they have accepted.
  at.code.when(digits == 0, [&] {
    for (const EndId end : ends) at.directions[peer_of(end)].lose_placement_queue();
  });
  at.code.leave(select(digits == 0 || (digits == 1 && can_place), wakes, kNoMoreChoices));
}

constexpr auto kErrorTable = std::to_array<NativeRule>({
    time_out_rule(ActionKind::kTimeOut, offers_time_out),
    time_out_rule(ActionKind::kTimeOutByLoss,
                  [](const Site& at) { return offers_time_out_for(at, at.program.loss); }),
    time_out_rule(ActionKind::kTimeOutByLinkFailure,
                  [](const Site& at) { return offers_time_out_for(at, at.program.link_failures); }),
    time_out_rule(ActionKind::kTimeOutOnFailedPath,
                  [](const Site& at) {
                    return offers_time_out_for(at, at.program.link_failures + at.program.nic_failures);
                  }),
    {.kind = ActionKind::kVanish,
     .exists = [](const Site& at) { return only_if(!at.planned().eager && at.plan.can_fail[at.actor]); },
     .may_be_enabled = may_vanish,
     .fire = fire_vanish,
     .is_pulled = true},
    {.kind = ActionKind::kKillAdapter,
     .exists = offers_kill,
     .may_be_enabled = [](const Writing& at) { return at.layout.nic_failures.get(at.code); },
     .fire = fire_kill,
     .is_pulled = true},
    {.kind = ActionKind::kFallSilent,
     .exists = [](const Site& at) { return only_if(at.state().fading.total_bits() != 0); },
     .may_be_enabled = [](const Writing& at) { return at.direction().fading(); },
     .fire = [](const Writing& at, Value) { at.direction().fall_silent(); },
     .is_pulled = true},
});

}  // namespace

constinit const std::span<const NativeRule> kErrorRules = kErrorTable;

}  // namespace ringcheck::compiler
