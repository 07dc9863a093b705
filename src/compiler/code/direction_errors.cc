// What an error at either end does to a direction.
#include "compiler/code/native_rule.h"
#include "language/doorbells.h"
#include "language/failures.h"

namespace ringcheck::compiler {

Value DirectionCode::is_unread_word(Value index) const {
  Value unread = 0;
  for (const uint32_t array : state_.targets.arrays()) {
    unread = unread || (!codegen_.plan.usage.arrays[array].read &&
                        below(item(index, Part::kAddress) - state_.targets.base(array),
                              codegen_.program.arrays[array].size));
  }
  return unread && item_is(index, Item::kWord);
}

// Small steps place unread words at once. A pull does not, but must offer no step that only they allow.
Value DirectionCode::would_keep_accepted() const {
  if (!codegen_.plan.dead().ends[end_].unread_words) return has_accepted();
  const Cell keeps = code_.cell(delayed() || unexecuted());
  code_.for_range(0, placing(), [&](Value index) { keeps.set(keeps.get() || !is_unread_word(index)); });
  return keeps.get();
}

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
    leave_orphans();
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
  leave_orphans();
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
  forget_orphans();
  codegen_.layout.directions[peer_of(end_)].serving.set(code_, 0);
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

int64_t close_end(const Codegen& codegen, std::vector<DirectionCode>& directions, EndId end) {
  const Column& serving = codegen.layout.directions[end].serving;
  int64_t wakes = 0;
  codegen.code.when(codegen.program.dead_adapters_ignore_close ? !serving.get(codegen.code) : Value(1),
                    [&] { wakes = fail_end(directions, end, kFlushed); });
  return wakes;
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
  return direction.late_pieces() || direction.orphans() ||
         (direction.error() && (direction.has_packets() || direction.pieces()));
}

void fire_vanish(const Writing& at, Value /*choice*/) {
  const DirectionCode& direction = at.direction();
  const Column& vanished = at.state().vanished;
  const auto vanish_in_error = [&] {
    at.code.when(
        vanished.total_bits() == 0 ? 0 : direction.sending() != 0 && !vanished.get(at.code),
        [&] { vanished.set(at.code, 1); }, [&] { direction.drop_packets(); });
  };
  direction.forget_orphans();
  at.code.when(direction.error(), vanish_in_error, [&] { direction.lose_late_pieces(); });
}

bool leads_mortal_adapter(const Site& at) {
  return can_die(at.program, at.actor) &&
         unreliable_ends_of_adapter(at.program, at.actor).front() == at.actor;
}

void fire_kill(const Writing& at, Value way) {
  Value digits = at.action.choice == 0 ? 0 : way - 1;
  at.codegen.spend(kNicFailures);
  at.layout.failed_paths.set(at.code, at.queue_pair().path, 1);
  at.code.reach(Points::kNicFailure);
  int64_t wakes = 0;
  for (const EndId end : unreliable_ends_of_adapter(at.program, at.actor)) {
    DirectionCode& sending = at.directions[end];
    Value falls_silent = 0;
    if (at.action.choice != 0) {
      std::tie(digits, falls_silent) = sending.drop_last_requests(digits);
    }
    at.layout.directions[end].dying.set(at.code, 1);
    at.layout.directions[end].serving.set(at.code, !is_deaf(at.codegen, end));
    sending.requester_fails(kFlushed);
    wakes |= sending.wake_self() | sending.wake_senders();
    at.code.when(falls_silent, [&] { sending.stop_failed_requests(); });
    sending.fade();
    at.code.when(falls_silent, [&] { sending.fall_silent(); });
  }
  at.code.leave(select(digits == 0, wakes, kNoMoreChoices));
}

Value may_stop(const Writing& at) {
  Value dying = 0;
  for (const EndId end : unreliable_ends_of_adapter(at.program, at.actor))
    dying = dying || at.layout.directions[end].dying.get(at.code);
  return dying;
}

void fire_stop(const Writing& at, Value /*choice*/) {
  const std::vector<EndId> ends = unreliable_ends_of_adapter(at.program, at.actor);
  Value shows = 0;  // See "A stop" in merge/dead/dead_values.cc.
  for (const EndId end : ends) {
    const DirectionLayout& state = at.layout.directions[end];
    const Value has_receives = has_own_pool(at.program, end) || doorbell_at(at.program, end) != kNone
                                   ? state.serving.get(at.code)
                                   : 0;
    shows = shows || (state.dying.get(at.code) &&
                      (!at.plan.reductions.applies(Reduction::kDeadValues) || !at.directions[end].error() ||
                       at.directions[peer_of(end)].would_keep_accepted() || has_receives));
  }
  at.code.leave_if(!shows, kNotEnabled);
  int64_t wakes = 0;
  for (const EndId end : ends) {
    wakes |= fail_end(at.directions, end, kFlushed);
    at.directions[peer_of(end)].lose_placement_queue();
    at.layout.directions[end].dying.set(at.code, 0);
  }
  at.code.leave(wakes);
}

void fire_silence(const Writing& at, Value /*choice*/) {
  const DirectionCode& direction = at.direction();
  at.state().requests.truncate(at.code, 0);
  direction.stop_failed_requests();
  direction.fall_silent();
  at.code.leave(direction.wake_self() | direction.wake_senders());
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
     .exists =
         [](const Site& at) {
           return only_if(leads_mortal_adapter(at), can_fall_silent(at.program, at.actor));
         },
     .may_be_enabled = [](const Writing& at) { return at.layout.nic_failures.get(at.code); },
     .fire = fire_kill,
     .is_pulled = true},
    {.kind = ActionKind::kStopAdapter,
     .exists = [](const Site& at) { return only_if(leads_mortal_adapter(at)); },
     .may_be_enabled = may_stop,
     .fire = fire_stop,
     .is_pulled = true},
    {.kind = ActionKind::kFallSilent,
     .exists = [](const Site& at) { return only_if(at.state().fading.total_bits() != 0); },
     .may_be_enabled = [](const Writing& at) { return at.direction().fading(); },
     .fire = fire_silence,
     .is_pulled = true},
});

}  // namespace

constinit const std::span<const NativeRule> kErrorRules = kErrorTable;

}  // namespace ringcheck::compiler
