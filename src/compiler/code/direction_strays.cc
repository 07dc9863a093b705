// The copies and the responses that can outlive a reset. reference/fabric/stray_rules.cc gives the reasons.
#include "compiler/code/native_rule.h"

namespace ringcheck::compiler {
namespace {

constexpr auto kAfterNothing = static_cast<int64_t>(Precursor::kNothing);
constexpr auto kAfterGap = static_cast<int64_t>(Precursor::kGone);
constexpr auto kAfterCopy = static_cast<int64_t>(Precursor::kCopy);

}  // namespace

void DirectionCode::leave_out_if(Value condition, Points::Queue why) const {
  code_.reach_if(condition, codegen_.program.points.full(end_ / 2, why));
}

void DirectionCode::note_post() const {
  state_.has_strays.set(code_, 1);
  const Value can_mix = strays().are_long && (has_old_answers() || stale() || displaced());
  leave_out_if(can_mix || (!strays().are_plain && has_old_answers()), Points::kStray);
}

std::pair<Value, Value> DirectionCode::series_of(Value index) const {
  const Cell first = code_.cell(0);
  const Cell end = code_.cell(copies());
  code_.for_range(0, copies(), [&](Value each) {
    const Value begins = copy(each, Part::kAhead) != kAfterCopy;
    first.set(select(begins && each <= index, each, first.get()));
    end.set(select(begins && each > index && each < end.get(), each, end.get()));
  });
  return {first.get(), end.get()};
}

void DirectionCode::use_numbers_up_to(Value index) const {
  code_.for_range(series_of(index).first, index + 1,
                  [&](Value each) { state_.copies.set(code_, each, Part::kStale, 0); });
}

Queue::Entry DirectionCode::copy_of(Value index, bool with_immediate) const {
  if (strays().copies == 0) {
    return {};
  }
  const Value next = index + !item(index, Part::kLast);
  const Value immediate = with_immediate && item_is(next, Item::kImmediate);
  Queue::Entry entry = {
      {Part::kLast, plan_.word_places != 0 || item(index, Part::kLast) || immediate},
      {Part::kSignaled, immediate},
      {Part::kId, select(immediate, item(next, Part::kValue), state_.copies.low(Part::kId))}};
  for (const Part part : kPartsOfPacket) {
    entry.emplace_back(part, item(index, part));
  }
  return entry;
}

void DirectionCode::leave_copy(Queue::Entry entry) const {
  if (strays().copies == 0) {
    return code_.when(strays().are_followed || state_.rejoining.get(code_),
                      [&] { state_.precursor.set(code_, kAfterGap); });
  }
  const Value precursor = state_.precursor.get(code_);
  code_.when(precursor == kAfterCopy, [&] { use_numbers_up_to(copies() - 1); });
  const bool in_order = plan_.word_places == 0;
  const Value is_kept = has_strays() && copies() < strays().copies;
  entry.emplace_back(Part::kAhead, in_order ? precursor : Value(kAfterNothing));
  code_.when(is_kept, [&] { state_.copies.push(code_, entry); });
  code_.when(has_strays() && !is_kept, [&] { state_.has_more_copies.set(code_, 1); });
  state_.precursor.set(code_, select(in_order && is_kept, kAfterCopy, kAfterGap));
}

void DirectionCode::leave_gap() const {
  code_.when(state_.precursor.get(code_) == kAfterCopy, [&] { state_.precursor.set(code_, kAfterGap); });
}

void DirectionCode::strays_meet_requesters_reset() const {
  if (!strays().are_followed) {
    return leave_out_if(strays().can_meet_reset && has_strays(), Points::kCopies);
  }
  const Value was_answered = !strays().are_plain || state_.precursor.get(code_) != kAfterNothing;
  state_.has_old_answers.set(code_, has_old_answers() || (has_strays() && was_answered));
  state_.precursor.set(code_, kAfterNothing);
  state_.forestalled.set(code_, 0);
}

void DirectionCode::strays_meet_responders_reset() const {
  const Value is_left_ahead =
      state_.rejoining.get(code_) && !error() && state_.precursor.get(code_) != kAfterNothing;
  leave_out_if(is_left_ahead, Points::kStray);
  if (!strays().are_followed) {
    return leave_out_if(strays().can_meet_reset && has_strays(), Points::kCopies);
  }
  code_.for_range(0, copies(), [&](Value each) { state_.copies.set(code_, each, Part::kStale, 1); });
  const Value copies_differ = !strays().are_exact && has_strays();
  const Value is_answered_twice = !strays().are_plain && has_requests();
  leave_out_if(copies_differ || is_answered_twice || state_.forestalled.get(code_), Points::kStray);
  const Value has_older_packets = has_old_answers() || stale();
  leave_out_if(has_older_packets && !state_.rejoining.get(code_) && !error(), Points::kStray);
  leave_out_if(state_.has_more_copies.get(code_), Points::kCopies);
  state_.has_more_copies.set(code_, 0);
}

Value DirectionCode::first_copy_taken(Value index) const {
  code_.leave_if(!copy(index, Part::kStale), kTryNextChoice);
  const std::pair<Value, Value> series = series_of(index);
  const Cell first = code_.cell(series.first);
  const Cell has_turn = code_.cell(copy(series.first, Part::kAhead) == kAfterNothing);
  code_.for_range(series.first, index, [&](Value each) {
    code_.when(!copy(each, Part::kStale) || copy(each, Part::kLast), [&] {
      first.set(each + 1);
      has_turn.set(!copy(each, Part::kStale));
    });
  });
  code_.for_range(0, copies(), [&](Value each) {
    has_turn.set(has_turn.get() ||
                 ((each < series.first || each >= series.second) && !copy(each, Part::kStale)));
  });
  code_.leave_if(!has_turn.get() && !state_.has_more_copies.get(code_), kTryNextChoice);
  return first.get();
}

void DirectionCode::bring_in_copies(Value first, Value last) const {
  close_last_request();
  const Value immediate = copy(last, Part::kSignaled);
  code_.when(immediate, [&] {
    state_.items.insert(code_, placing(),
                        {{Part::kKind, state_.item_kinds.code(Item::kImmediate)},
                         {Part::kLast, 1},
                         {Part::kValue, copy(last, Part::kId)}});
  });
  code_.for_range(first, last + 1, [&](Value each) {
    Queue::Entry entry = {{Part::kLast, each == last && !immediate}};
    for (const Part part : kPartsOfPacket) {
      entry.emplace_back(part, copy(each, part));
    }
    state_.items.insert(code_, placing() + each - first, entry);
  });
}

void DirectionCode::accept_copy(Value index) {
  code_.leave_if(index >= copies() || reaches_no_responder(), kNoMoreChoices);
  const Value first = first_copy_taken(index);
  code_.when(!item_has_wrong_key(state_.copies, index), [&] {
    const Value in_flight = state_.items.size(code_) - placing();
    const Value is_current = state_.precursor.get(code_) == kAfterCopy && series_of(index).second == copies();
    const Value displaces = displaced() || !is_current || peer_is_rejoining();
    bring_in_copies(first, index);
    use_numbers_up_to(index);
    blur_fits(StaleFit::kEarly);
    state_.has_strays.set(code_, 0);
    accept_alone(in_flight);
    state_.has_strays.set(code_, 1);
    state_.displaced.set(code_, displaces);
    code_.leave(wake_on_accept());
  });
  code_.leave_if(atomics_to_run(), kTryNextChoice);
}

void DirectionCode::take_old_acknowledgement() const {
  const Layout& layout = codegen_.layout;
  const Value forestalled = state_.forestalled.get(code_);
  const Cell sent = code_.cell(0);
  code_.for_range(placing(), first_untransmitted(),
                  [&](Value index) { sent.set(sent.get() + item(index, Part::kLast)); });
  code_.leave_if(state_.accepted.get(code_) || sent.get() <= forestalled || forestalled == queue_pair_.copies,
                 kNotEnabled);
  state_.accepted.set(code_, 1);
  acknowledge_oldest();
  state_.forestalled.add(code_, 1);
  const Value has_faults = layout.loss.get(code_) || layout.link_failures.get(code_) ||
                           layout.nic_failures.get(code_) || layout.failed_paths.get(code_, queue_pair_.path);
  leave_out_if(forestalled + 1 == queue_pair_.copies, Points::kCopies);
  leave_out_if(!responder_error() && (strays().notify || (!queue_pair_.reliable && has_faults)),
               Points::kStray);
  code_.leave(wake_on_accept() | wake_senders());
}

void DirectionCode::expire() const {
  const Cell can = code_.cell(!has_requests() || has_old_answers());
  code_.for_range(0, copies(), [&](Value each) { can.set(can.get() || copy(each, Part::kStale)); });
  code_.leave_if(!has_strays() || !can.get(), kNotEnabled);
  state_.has_strays.set(code_, has_requests());
  state_.copies.truncate(code_, 0);
  state_.has_more_copies.set(code_, 0);
  state_.has_old_answers.set(code_, 0);
  leave_gap();
  code_.leave(wake_self());
}

// The rules.

namespace {

void fire_accept_copy(const Writing& at, Value choice) {
  at.direction().accept_copy(choice);
  if (at.plan.usage.ends[at.actor].posts_keys()) {
    at.code.leave(fail_end(at.directions, peer_of(at.actor), kFlushed));
  }
}

Value may_expire(const Writing& at) {
  const DirectionCode& direction = at.direction();
  return direction.has_strays() &&
         (!direction.has_requests() || direction.has_old_answers() || direction.copies());
}

constexpr auto kStrayTable = std::to_array<NativeRule>({
    {.kind = ActionKind::kAcceptCopy,
     .exists = [](const Site& at) { return only_if(at.state().copies.capacity() != 0, true); },
     .may_be_enabled = [](const Writing& at) { return at.direction().copies() > at.action.choice; },
     .fire = fire_accept_copy},
    {.kind = ActionKind::kOldAcknowledgement,
     .exists = [](const Site& at) { return only_if(at.state().forestalled.total_bits() != 0); },
     .may_be_enabled =
         [](const Writing& at) { return at.direction().has_old_answers() && at.direction().has_requests(); },
     .fire = [](const Writing& at, Value) { at.direction().take_old_acknowledgement(); }},
    {.kind = ActionKind::kExpire,
     .exists = [](const Site& at) { return only_if(at.state().has_strays.total_bits() != 0); },
     .may_be_enabled = may_expire,
     .fire = [](const Writing& at, Value) { at.direction().expire(); }},
});

}  // namespace

constinit const std::span<const NativeRule> kStrayRules = kStrayTable;

}  // namespace ringcheck::compiler
