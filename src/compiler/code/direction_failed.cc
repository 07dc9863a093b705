// Failed requests: those of an end in error that have yet to get their completions. Where the plan has no
// `late_errors`, they get them at once. Otherwise each stays in `requests`, as one entry for each word of its
// result that can still land, or as one that is due nothing. Their unread sources stay among the items.
// Under `late_successes`, the oldest that were wholly served keep their entries as they were, and stay
// accepted.
#include "compiler/code/native_rule.h"

namespace ringcheck::compiler {

// Under `srd` an `OK` can follow, so each completion has its own status.
void DirectionCode::complete_with_error(Value id) const {
  complete(id);
  if (queue_pair_.is_srd()) {
    state_.completions.set(code_, state_.completions.size(code_) - 1, Part::kKind, kFlushed);
  } else {
    state_.failures.add(code_, 1);
  }
}

Value DirectionCode::count_requests(const Queue& queue, Value first) const {
  const Cell count = code_.cell(0);
  code_.for_range(first, queue.size(code_),
                  [&](Value index) { count.set(count.get() + queue.get(code_, index, Part::kLast)); });
  return count.get();
}

Queue::Entry DirectionCode::failed_request(Value id) const {
  return {{Part::kKind, state_.due_kinds.code(Due::kNothing)}, {Part::kLast, 1}, {Part::kId, id}};
}

// Those of the oldest requests, up to the first that its responder has not wholly served.
Value DirectionCode::count_served_entries() const {
  const Cell entries = code_.cell(0);
  const Cell all_served = code_.cell(1);
  code_.for_range(0, state_.requests.size(code_), [&](Value index) {
    all_served.set(
        all_served.get() && index < state_.accepted.get(code_) &&
        (due_is(index, Due::kNothing) || due_is(index, Due::kReply) || due_is(index, Due::kResult)));
    entries.set(select(all_served.get() && due(index, Part::kLast), index + 1, entries.get()));
  });
  return entries.get();
}

// Behind the first `untouched` entries, keeps only ids, and the results among the first `accepted` that can
// still land.
void DirectionCode::keep_results(Value accepted, Value untouched) const {
  const Queue& requests = state_.requests;
  const Cell kept = code_.cell(untouched);
  const Cell first = code_.cell(untouched);  // Of the request in hand, among those kept.
  const Cell falls_short = code_.cell(0);
  const Cell blocked = code_.cell(0);
  code_.for_range(untouched, requests.size(code_), [&](Value index) {
    const Value id = due(index, Part::kId);
    const Value last = due(index, Part::kLast);
    const Value is_held = due_is(index, Due::kResult) && index < accepted;
    const Value has_none =
        due_is(index, Due::kNothing) || due_is(index, Due::kReply) || due_is(index, Due::kFlush);
    falls_short.set(falls_short.get() || (!is_held && !has_none));
    code_.when(plan_.lands_early ? is_held && !blocked.get() : 0, [&] {
      requests.replace(code_, kept.get(),
                       {{Part::kKind, state_.due_kinds.code(Due::kResult)},
                        {Part::kId, id},
                        {Part::kLocal, due(index, Part::kLocal)},
                        {Part::kValue, due(index, Part::kValue)}});
      kept.set(kept.get() + 1);
    });
    code_.when(last, [&] {
      code_.when(
          kept.get() != first.get(), [&] { requests.set(code_, kept.get() - 1, Part::kLast, 1); },
          [&] {
            requests.replace(code_, kept.get(), failed_request(id));
            kept.set(kept.get() + 1);
          });
      first.set(kept.get());
      blocked.set(queue_pair_.placement == Placement::kAny ? 0 : falls_short.get());
    });
  });
  requests.truncate(code_, kept.get());
}

// Only the first `entries` can still lift a fence, or let an end that has answered fetch again. Of the
// `senders`, which are the oldest requests, the newest may so lose their packets.
void DirectionCode::drop_held_packets(Value entries, Value senders) const {
  const Value held = plan_.fences ? first_held_for_good(entries) : state_.items.size(code_);
  // A crash or a silent death has taken requests away, and is about to drop their packets.
  const Value left = senders - (plan_.fences ? count_requests(state_.items, held) : 0);
  if (plan_.fences) truncate_items(held);
  const Value has_work = queue_pair_.is_srd() ? 1 : has_unsent_packets();
  state_.sending.set(code_, select(has_work && left > 0, left, 0));
  state_.answered.set(code_, select(entries, answered(), 0));
}

Value DirectionCode::first_held_for_good(Value entries) const {
  const Cell replies = code_.cell(0);
  code_.for_range(0, entries, [&](Value index) {
    replies.set(replies.get() + (due(index, Part::kLast) && !due_is(index, Due::kNothing)));
  });
  const Cell held =
      code_.cell(select(answered() && !entries, first_untransmitted(), state_.items.size(code_)));
  code_.for_range(placing(), state_.items.size(code_), [&](Value index) {
    held.set(select(item(index, Part::kFence) > replies.get() && index < held.get(), index, held.get()));
  });
  return held.get();
}

void DirectionCode::fail_requests(Value gives_up) const {
  if (!plan_.late_errors) {
    truncate_items(first_untransmitted());
    code_.for_range(0, state_.requests.size(code_), [&](Value index) {
      code_.when(due(index, Part::kLast), [&] { complete_with_error(due(index, Part::kId)); });
    });
    Column::set_all(code_, {{&state_.accepted, 0}, {&state_.answered, 0}});
    return state_.requests.truncate(code_, 0);
  }
  const Value entries = plan_.late_successes ? select(gives_up, 0, count_served_entries()) : 0;
  drop_held_packets(entries, count_requests(state_.requests, 0));
  keep_results(state_.accepted.get(code_), entries);
  state_.gave_up.set(code_, gives_up);
  state_.accepted.set(code_, entries);
}

void DirectionCode::fail_served_requests() const {
  code_.when(served() != 0, [&] {
    if (plan_.fences) drop_held_packets(0, sending());
    keep_results(state_.requests.size(code_));
    state_.accepted.set(code_, 0);
  });
}

void DirectionCode::post_in_error(Value id) const {
  plan_.late_errors ? state_.requests.push(code_, failed_request(id)) : complete_with_error(id);
}

void DirectionCode::note_late_transmission() const {
  code_.when(plan_.late_errors ? error() : 0, [&] {
    forget_marks();
    code_.when(!has_unsent_packets(), [&] { state_.sending.set(code_, 0); });
  });
}

void DirectionCode::drop_unsent_packets() const {
  truncate_items(first_untransmitted());
  forget_marks();
  state_.sending.set(code_, 0);
}

void DirectionCode::stop_failed_requests() const {
  if (plan_.late_errors) {
    drop_unsent_packets();
    keep_results(0);
    Column::set_all(code_, {{&state_.accepted, 0}, {&state_.answered, 0}});
    state_.gave_up.set(code_, state_.gave_up.get(code_) && has_failed_requests());
    code_.when(!has_failed_requests() && !state_.failures.get(code_),
               [&] { state_.first_failure.set(code_, 0); });
  }
}

Value DirectionCode::oldest_is_sending() const {
  if (state_.sending.total_bits() == 0 || queue_pair_.is_srd()) {
    return sending();
  }
  return sending() != 0 && count_requests(state_.items, first_untransmitted()) == sending();
}

Value DirectionCode::oldest_is_spent() const {
  const Cell drops_result = code_.cell(due_is(0, Due::kResult));
  code_.for_range(0, select(state_.gave_up.get(code_), state_.requests.size(code_), 0),
                  [&](Value index) { drops_result.set(drops_result.get() || due_is(index, Due::kResult)); });
  return !oldest_is_sending() && !drops_result.get() && (plan_.acknowledgements_act ? served() == 0 : 1);
}

void DirectionCode::complete_in_error() const {
  fail_served_requests();
  code_.when(queue_pair_.is_srd() ? 0 : oldest_is_sending(), [&] { drop_unsent_packets(); });
  code_.when(
      state_.gave_up.get(code_) || (queue_pair_.placement == Placement::kAny ? 0 : due_is(0, Due::kResult)),
      [&] { keep_results(0); });
  state_.gave_up.set(code_, 0);
  state_.sending.add(code_, 0 - (sending() != 0));
  complete_with_error(due(0, Part::kId));
  code_.repeat_while([&] { return !due(0, Part::kLast); }, [&] { state_.requests.remove(code_, 0); });
  state_.requests.remove(code_, 0);
}

// The rules.

namespace {

void fire_complete_in_error(const Writing& at, Value /*choice*/) {
  at.code.leave_if(!at.direction().has_failed_requests(), kNotEnabled);
  at.direction().complete_in_error();
  at.code.leave(at.direction().wake_senders());
}

constexpr auto kFailedTable = std::to_array<NativeRule>({
    {.kind = ActionKind::kCompleteInError,
     .exists = [](const Site& at) { return only_if(at.planned().late_errors); },
     .may_be_enabled = [](const Writing& at) { return at.direction().has_failed_requests(); },
     .fire = fire_complete_in_error,
     .is_pulled = true},
});

}  // namespace

constinit const std::span<const NativeRule> kFailedRules = kFailedTable;

}  // namespace ringcheck::compiler
