// What a reset of either end does to a direction, and the stale packets that it leaves.
//
// A stale packet has no request, like one of an end in error. So it is put first in flight, and accepted by
// that code, with the end made to look so for a moment.
#include "compiler/code/crash_code.h"
#include "compiler/code/native_rule.h"

namespace ringcheck::compiler {
namespace {

constexpr Part kFit = Part::kStale;
constexpr auto kFitPossible = static_cast<int64_t>(StaleFit::kPossible);
constexpr auto kFitDue = static_cast<int64_t>(StaleFit::kDue);
constexpr auto kFitEarly = static_cast<int64_t>(StaleFit::kEarly);
constexpr auto kFitPassed = static_cast<int64_t>(StaleFit::kPassed);
constexpr Part kBond = Part::kAhead;
constexpr auto kNoBond = static_cast<int64_t>(StaleBond::kNothing);
constexpr auto kConnectionBond = static_cast<int64_t>(StaleBond::kConnection);
constexpr auto kImmediateBond = static_cast<int64_t>(StaleBond::kImmediate);

}  // namespace

Value DirectionCode::peer_is_rejoining() const {
  return codegen_.layout.directions[peer_of(end_)].rejoining.get(code_);
}

Value DirectionCode::is_disconnected() const { return state_.rejoining.get(code_) || peer_is_rejoining(); }

Value DirectionCode::is_refused() const {
  const Value needs_handshake = !queue_pair_.reuses || codegen_.layout.paths_are_cut.get(code_);
  return reaches_no_responder() || denied() || state_.severed.get(code_) ||
         (is_disconnected() && needs_handshake);
}

Value DirectionCode::peer_is_gone() const {
  return !denied() && (responder_error() || state_.severed.get(code_) || is_disconnected());
}

Value DirectionCode::stale_atomics_before(Value index) const {
  if (state_.unexecuted.range(Part::kStale).bits() == 0) {
    return 0;
  }
  const Cell count = code_.cell(0);
  code_.for_range(0, index, [&](Value each) {
    count.set(count.get() + state_.unexecuted.get(code_, each, Part::kStale));
  });
  return count.get();
}

void DirectionCode::make_stale() const {
  const Queue& queue = state_.stale;
  const Value older = stale();
  const Value all_fit = older == 0;
  const Value agree = !displaced() && !peer_is_rejoining();
  const Value follows_copy = state_.precursor.get(code_) == static_cast<int64_t>(Precursor::kCopy);
  const Cell requests = code_.cell(0);
  code_.for_range(0, stale(),
                  [&](Value index) { requests.set(requests.get() + queue.get(code_, index, Part::kLast)); });
  code_.for_range(placing(), state_.items.size(code_), [&](Value index) {
    const Value fits = all_fit || requests.get() < queue_pair_.most_stale();
    code_.reach_if(!fits, codegen_.program.points.full(end_ / 2, Points::kStaleRequests));
    code_.when(fits, [&] {
      const Value at = stale();
      const Value last =
          item(index, Part::kLast) || item_is(index + !item(index, Part::kLast), Item::kImmediate);
      queue.push(code_, state_.items.entry(code_, index));
      queue.set(code_, at, Part::kLast, last);
      const Value fit = select(at == older, select(follows_copy, kFitDue, kFitPossible), kFitEarly);
      queue.set(code_, at, kFit, select(agree, fit, kFitPossible));
      const Value bond = select(item_is(index, Item::kImmediate), kImmediateBond, kConnectionBond);
      queue.set(code_, at, kBond, select(at == older, kNoBond, bond));
      code_.when(item_is(index, Item::kImmediate),
                 [&] { queue.set(code_, at, Part::kKind, state_.item_kinds.code(Item::kNotice)); });
      requests.set(requests.get() + last);
    });
  });
}

void DirectionCode::requester_resets(Value connection) {
  if (plan_.used) {
    truncate_items(first_untransmitted());
    forget_marks();
    code_.when(queue_pair_.reuses || !is_disconnected(), [&] { make_stale(); });
    drop_packets();
  }
  leave_orphans();
  strays_meet_requesters_reset();
  code_.for_range(0, unexecuted(),
                  [&](Value index) { state_.unexecuted.set(code_, index, Part::kStale, 1); });
  state_.requests.truncate(code_, 0);
  clear_completions();
  end_loans();
  for (const Column* column : {&state_.accepted, &state_.answered, &state_.severed, &state_.denied,
                               &state_.fading, &state_.serving, &state_.gave_up}) {
    column->set(code_, 0);
  }
  state_.error.set(code_, state_.silent.get(code_));
  state_.displaced.set(code_, displaced() || !peer_is_rejoining());
  const DirectionLayout& peer = codegen_.layout.directions[peer_of(end_)];
  const Value joins = peer_is_rejoining() && peer.connection.get(code_) == connection;
  state_.rejoining.set(code_, !joins);
  state_.connection.set(code_, select(joins, 0, connection));
  code_.when(joins, [&] { Column::set_all(code_, {{&peer.rejoining, 0}, {&peer.connection, 0}}); });
}

void DirectionCode::responder_resets() {
  flush_receives();
  drop_delayed_notices();
  state_.notices.truncate(code_, 0);
  const Value items = placing();
  code_.for_range(0, state_.item_kinds.has(Item::kNotice) ? items : 0, [&](Value from_back) {
    const Value index = items - 1 - from_back;
    code_.when(item_is(index, Item::kNotice), [&] { remove_item(index); });
  });
  abandon_atomics();
  state_.displaced.set(code_, 0);
  forget_orphans();
  if (plan_.mixes_connections) {
    close_last_request();
    const Value own_end = select(first_of_connection(placing()) < placing(), placing(), 0);
    code_.when(placing() != 0, [&] { state_.items.set(code_, placing() - 1, Part::kEndsConnection, 1); });
    code_.for_range(0, unexecuted(), [&](Value index) {
      code_.when(!state_.unexecuted.get(code_, index, Part::kEndsConnection), [&] {
        state_.unexecuted.set(code_, index, Part::kEndsConnection, 1);
        state_.unexecuted.set(code_, index, Part::kPlaces, own_end);
      });
    });
    disown_unflushed(codegen_, end_);
  }
  if (!queue_pair_.reuses) {
    return state_.stale.truncate(code_, 0);
  }
  blur_fits(StaleFit::kPassed);
  code_.for_range(0, plan_.defers_atomics ? state_.accepted.get(code_) : 0, [&](Value index) {
    code_.when(due_is(index, Due::kExecute) || due_is(index, Due::kExecuteOnly),
               [&] { state_.severed.set(code_, 1); });
  });
}

Value DirectionCode::first_of_connection(Value index) const {
  if (!plan_.mixes_connections) return 0;
  const Cell first = code_.cell(0);
  code_.for_range(0, index, [&](Value each) {
    first.set(select(item(each, Part::kEndsConnection), each + 1, first.get()));
  });
  return first.get();
}

void DirectionCode::pass_earlier_connections() const {
  if (!plan_.mixes_connections) return;
  const auto pass = [&](const Queue& queue, Value index) {
    const Value ahead = queue.get(code_, index, Part::kAhead);
    code_.when(ahead != 0 && !queue.get(code_, index, Part::kEndsConnection), [&] {
      const Value passes = item(ahead - 1, Part::kEndsConnection);
      queue.set(code_, index, Part::kAhead, select(passes, 0, ahead));
    });
  };
  code_.for_range(0, state_.accepted.get(code_), [&](Value index) { pass(state_.requests, index); });
  code_.for_range(0, unexecuted(), [&](Value index) { pass(state_.unexecuted, index); });
}

Value DirectionCode::needs_no_turn(Value stale_index) const {
  return plan_.word_places != 0 &&
         state_.item_kinds.is(state_.stale.get(code_, stale_index, Part::kKind), Item::kWord);
}

Value DirectionCode::first_stale_accepted(Value index) const {
  const Queue& queue = state_.stale;
  const Value overtakes = needs_no_turn(index);
  const Cell begins = code_.cell(0);
  code_.for_range(0, index, [&](Value each) {
    begins.set(select(overtakes || queue.get(code_, each, Part::kLast), each + 1, begins.get()));
  });
  const Value first = begins.get();
  if (!queue_pair_.reuses) {
    return select(overtakes || first == 0, first, -1);
  }
  const Value fits = queue.get(code_, first, kFit) <= select(overtakes, kFitEarly, kFitDue);
  return select(fits && queue.get(code_, first, kBond) != kImmediateBond, first, -1);
}

void DirectionCode::blur_fits(StaleFit worst) const {
  if (!queue_pair_.reuses || state_.stale.capacity() == 0) return;
  code_.for_range(0, stale(), [&](Value each) {
    code_.when(state_.stale.get(code_, each, kFit) <= static_cast<int64_t>(worst),
               [&] { state_.stale.set(code_, each, kFit, kFitPossible); });
  });
}

void DirectionCode::refit(Value first, Value last) const {
  const Queue& queue = state_.stale;
  const Value in_turn = !needs_no_turn(last);
  const Value had_turn = queue.get(code_, last, kFit) <= kFitDue;
  const Cell begins = code_.cell(0);
  const Cell ends = code_.cell(stale());
  code_.for_range(0, stale(), [&](Value each) {
    const Value is_first = queue.get(code_, each, kBond) == kNoBond;
    begins.set(select(is_first && each <= first, each, begins.get()));
    ends.set(select(is_first && each > last && each < ends.get(), each, ends.get()));
  });
  code_.for_range(0, stale(), [&](Value each) {
    const Value fit = queue.get(code_, each, kFit);
    const Value of_others = select(fit == kFitPassed, fit, kFitPossible);
    const Value of_its_own = select(in_turn, select(each < first, kFitPassed, kFitEarly), fit);
    queue.set(code_, each, kFit, select(each < begins.get() || each >= ends.get(), of_others, of_its_own));
  });
  code_.when(last + 1 < ends.get(), [&] {
    queue.set(code_, last + 1, kBond, select(first == begins.get(), kNoBond, kConnectionBond));
    const Value fit = select(in_turn && queue.get(code_, last, Part::kLast), kFitDue, kFitPossible);
    code_.when(had_turn || in_turn, [&] { queue.set(code_, last + 1, kFit, fit); });
  });
}

// What is in the placement queue of a request whose rest cannot follow counts as a whole one.
void DirectionCode::close_last_request() const {
  code_.when(state_.has_long_requests && placing() > 0, [&] {
    state_.placing_requests.add(code_, !item(placing() - 1, Part::kLast));
    state_.items.set(code_, placing() - 1, Part::kLast, 1);
  });
}

// Moves the stale packet, and any of its write that must come before it, to the head of those in flight.
void DirectionCode::bring_in_stale(Value first, Value index) const {
  const Queue& queue = state_.stale;
  if (queue_pair_.reuses) refit(first, index);
  code_.when(first > 0 && queue.get(code_, index, Part::kLast),
             [&] { queue.set(code_, first - 1, Part::kLast, 1); });
  queue.set(code_, index, Part::kLast, 1);
  close_last_request();
  code_.for_range(0, index + 1 - first, [&](Value moved) {
    state_.items.insert(code_, placing() + moved, queue.entry(code_, first));
    queue.remove(code_, first);
  });
}

// Accepts what has been put ahead of the packets in flight, or leaves.
void DirectionCode::accept_alone(Value others_in_flight, Value follows_copy) {
  const Value atomics = unexecuted();
  std::vector<std::pair<const Column*, Value>> real;
  for (const Column* column :
       {&state_.error, &state_.rejoining, &state_.severed, &state_.denied, &state_.precursor}) {
    real.emplace_back(column, column->get(code_));
    column->set(code_, column == &state_.error ? 1 : 0);
  }
  code_.when(follows_copy, [&] { state_.precursor.set(code_, static_cast<int64_t>(Precursor::kCopy)); });
  code_.when(runs_on_accept(placing()), [&] {
    code_.leave_if(!has_placed_all() || update_waits() || item_has_wrong_key(state_.items, placing()),
                   kTryNextChoice);
    leave_copy(copy_of(placing()));
    run_item(placing());
  });
  code_.repeat_while([&] { return state_.items.size(code_) - placing() > others_in_flight; },
                     [&] { code_.leave_if(!try_accept(true), kTryNextChoice); });
  code_.when(unexecuted() > atomics, [&] { state_.unexecuted.set(code_, atomics, Part::kStale, 1); });
  Column::set_all(code_, real);
}

void DirectionCode::accept_stale(Value index) {
  code_.leave_if(index >= stale() || reaches_no_responder(), kNoMoreChoices);
  const Value in_flight = state_.items.size(code_) - placing();
  const Value first = first_stale_accepted(index);
  code_.leave_if(first < 0, kTryNextChoice);
  const Value follows_copy =
      state_.stale.get(code_, first, kFit) == kFitDue && copies() != 0 && !state_.has_more_copies.get(code_);
  bring_in_stale(first, index);
  leave_gap();
  state_.has_old_answers.set(code_, has_strays());
  accept_alone(in_flight, follows_copy);
  state_.displaced.set(code_, 1);
  code_.leave(wake_self() | wake_receivers());
}

void DirectionCode::count_sequence_number(Value is_in_order) const {
  const Value shows_agreement = queue_pair_.any_arrival ? 0 : is_in_order;
  state_.displaced.set(code_, (displaced() && !shows_agreement) || peer_is_rejoining());
}

Value DirectionCode::may_be_duplicate() const {
  return displaced() && !peer_is_rejoining() && first_untransmitted() > placing() && !is_refused();
}

void DirectionCode::catch_up() {
  code_.leave_if(!may_be_duplicate(), kNotEnabled);
  see_earlier_doorbells(state_.items, placing());
  state_.displaced.set(code_, 0);
  code_.leave(wake_self());
}

void DirectionCode::drop_oldest_packet() {
  state_.items.remove(code_, placing());
  drop_marks();
}

void DirectionCode::discard() {
  const Value at = placing();
  const Value is_below_start = peer_is_rejoining() && !codegen_.program.old.resets_start_low &&
                               (!displaced() || queue_pair_.any_arrival) && first_untransmitted() > at &&
                               (item_is(at, Item::kWord) || item_is(at, Item::kNotice)) && !is_refused();
  code_.leave_if(!may_be_duplicate() && !is_below_start, kNotEnabled);
  see_earlier_doorbells(state_.items, placing());
  code_.when(item_is(at, Item::kWord) || item_is(at, Item::kNotice), [&] {
    leave_copy(copy_of(at));
    blur_fits(StaleFit::kDue);
    const Value immediate = item_is(at + !item(at, Part::kLast), Item::kImmediate);
    code_.when(item(at, Part::kLast) || immediate, [&] {
      close_last_request();
      note_accepted();
    });
    code_.when(immediate, [&] { state_.items.remove(code_, at); });
    drop_oldest_packet();
    code_.leave(wake_on_accept());
  });
  code_.leave_if(answered(), kNotEnabled);
  leave_copy(copy_of(at));
  blur_fits(StaleFit::kDue);
  leave_out_if(!error(), Points::kStray);
  const Queue& atomics = state_.unexecuted;
  code_.when(!error() && item_is_atomic(at) && unexecuted() > abandoned(), [&] {
    const Value newest = unexecuted() - 1;
    code_.when(atomics.get(code_, newest, Part::kStale) &&
                   atomics.get(code_, newest, Part::kAddress) == item(at, Part::kAddress),
               [&] {
                 atomics.set(code_, newest, Part::kStale, 0);
                 note_accepted();
                 drop_oldest_packet();
                 code_.leave(wake_on_accept());
               });
  });
}

void DirectionCode::lose_stale() const {
  state_.stale.truncate(code_, stale() - 1);
  code_.when(stale() > 0, [&] { state_.stale.set(code_, stale() - 1, Part::kLast, 1); });
}

int64_t reset_end(std::vector<DirectionCode>& directions, EndId end, Value number) {
  DirectionCode& sending = directions[end];
  DirectionCode& receiving = directions[peer_of(end)];
  receiving.strays_meet_responders_reset();  // While the peer is still rejoining.
  sending.requester_resets(number & QueuePair::kConnectionMask);
  receiving.responder_resets();
  return sending.wake_self() | sending.wake_senders() | sending.wake_receivers() | receiving.wake_self() |
         receiving.wake_receivers();
}

// The rules.

namespace {

Offered offers_duplicates(const Site& at) { return only_if(at.state().displaced.total_bits() != 0); }
Value may_meet_duplicate(const Writing& at) {
  return (at.direction().displaced() || at.direction().peer_is_rejoining()) && at.direction().has_packets();
}
Value has_stale_packet(const Writing& at) { return at.direction().stale() > at.action.choice; }

void fire_discard(const Writing& at, Value /*choice*/) {
  DirectionCode& direction = at.direction();
  direction.discard();
  const Cell wakes = at.code.cell(direction.wake_on_accept());
  at.code.when(!direction.error(),
               [&] { wakes.set(wakes.get() | fail_end(at.directions, at.actor, kRetryExceeded)); });
  direction.drop_oldest_packet();
  at.code.leave(wakes.get());
}

constexpr auto kResetTable = std::to_array<NativeRule>({
    {.kind = ActionKind::kAcceptStale,
     .exists = [](const Site& at) { return only_if(at.state().stale.capacity() != 0, true); },
     .may_be_enabled = has_stale_packet,
     .fire = [](const Writing& at, Value choice) { at.direction().accept_stale(choice); },
     .is_pulled = true},
    {.kind = ActionKind::kLoseStale,
     .exists = [](const Site& at) { return only_if(at.state().stale.capacity() != 0); },
     .may_be_enabled = has_stale_packet,
     .fire = [](const Writing& at, Value) { at.direction().lose_stale(); },
     .is_pulled = true},
    {.kind = ActionKind::kDiscard,
     .exists = offers_duplicates,
     .may_be_enabled = may_meet_duplicate,
     .fire = fire_discard,
     .is_pulled = true},
    {.kind = ActionKind::kCatchUp,
     .exists = offers_duplicates,
     .may_be_enabled = may_meet_duplicate,
     .fire = [](const Writing& at, Value) { at.direction().catch_up(); },
     .is_pulled = true},
});

}  // namespace

constinit const std::span<const NativeRule> kResetRules = kResetTable;

}  // namespace ringcheck::compiler
