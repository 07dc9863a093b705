// Posted receives. Without a pool they take no state: each notice that is accepted and not yet received has
// one.
#include "compiler/code/buffered_calls.h"
#include "compiler/code/native_rule.h"
#include "language/doorbells.h"

namespace ringcheck::compiler {
namespace {

// The receives that `recv` has given back behind buffered stores.
Value buffered_receives(const Codegen& codegen, EndId end) {
  return codegen.program.pool_of(end) == kNone ? hidden_from(codegen, kTheAdapter, Code::kRecv, end) : 0;
}

// The count of the end's receives that its adapter may have yet to see, if it has one.
const Column* unseen_at(const Codegen& codegen, EndId end) {
  const uint32_t doorbell = doorbell_at(codegen.program, end);
  return doorbell == kNone ? nullptr : &codegen.layout.unseen_receives[doorbell];
}

void lower_counts(Emitter& code, const Queue& queue, const UnseenField& field, Value by) {
  code.for_range(0, queue.range(Part::kUnseen).bits() == 0 ? 0 : queue.size(code), [&](Value index) {
    const Value all = queue.get(code, index, Part::kUnseen);
    const Value count = all >> field.shift & field.mask();
    queue.set(code, index, Part::kUnseen, all - (select(count < by, count, by) << field.shift));
  });
}

// The oldest `count` of the doorbell's unseen receives cease to be so.
void see_oldest(const Codegen& codegen, uint32_t doorbell, Value count) {
  Emitter& code = codegen.code;
  const auto write = [&] {
    codegen.layout.unseen_receives[doorbell].add(code, 0 - code.argument());
    for (EndId end = 0; end < codegen.program.ends(); ++end) {
      const DirectionLayout& state = codegen.layout.directions[end];
      for (const UnseenField& field : unseen_fields(codegen.program, end)) {
        if (field.doorbell != doorbell) continue;
        for (const Queue* queue : {&state.requests, &state.items, &state.stale, &state.pieces}) {
          lower_counts(code, *queue, field, code.argument());
        }
      }
    }
  };
  if (!codegen.sightings.contains(doorbell)) {
    codegen.sightings[doorbell] = code.define("", write);
  }
  code.when(count != 0, [&] { code.call(codegen.sightings[doorbell], count); });
}

}  // namespace

Value DirectionCode::unseen_now() const {
  Value unseen = 0;
  for (const UnseenField& field : unseen_fields(codegen_.program, end_)) {
    unseen = unseen | codegen_.layout.unseen_receives[field.doorbell].get(code_) << field.shift;
  }
  return unseen;
}

void DirectionCode::see_earlier_doorbells(const Queue& queue, Value index) const {
  const Value unseen = queue.get(code_, index, Part::kUnseen);
  for (const UnseenField& field : unseen_fields(codegen_.program, end_)) {
    see_oldest(codegen_, field.doorbell, unseen >> field.shift & field.mask());
  }
}

Value DirectionCode::pool_is_empty() const {
  return plan_.pool == kNone ? 0 : codegen_.layout.receives[plan_.pool].get(code_) == 0;
}

Value DirectionCode::notices_fill_their_places() const {
  const Value buffered = buffered_receives(codegen_, peer_of(end_));
  return buffered + state_.notices.size(code_) + count_placing(Item::kNotice) >= state_.notices.capacity();
}

// Whether the responder has receives, but only such as its adapter may have yet to see.
Value DirectionCode::are_all_unseen() const {
  const Column* unseen = unseen_at(codegen_, peer_of(end_));
  if (unseen == nullptr) {
    return 0;
  }
  const Value posted = plan_.pool != kNone
                           ? codegen_.layout.receives[plan_.pool].get(code_)
                           : state_.notices.capacity() - state_.notices.size(code_) -
                                 count_placing(Item::kNotice) - buffered_receives(codegen_, peer_of(end_));
  return posted != 0 && unseen->get(code_) == posted;
}

Value DirectionCode::can_miss_receives() const { return !reaches_no_responder() && are_all_unseen(); }

void DirectionCode::take_receive() const {
  if (const uint32_t doorbell = doorbell_at(codegen_.program, peer_of(end_)); doorbell != kNone) {
    see_oldest(codegen_, doorbell, are_all_unseen());
  }
  if (plan_.pool != kNone) {
    codegen_.layout.receives[plan_.pool].add(code_, -1);
  }
}

void DirectionCode::give_back_receives(Value count) const {
  const Column* unseen = unseen_at(codegen_, peer_of(end_));
  if (unseen != nullptr && codegen_.program.pool_of(peer_of(end_)) == kNone) {
    unseen->add(code_, select(responder_error(), 0, count));
  }
}

void DirectionCode::flush_receives() const {
  const uint32_t pool = codegen_.program.pool_of(peer_of(end_));
  if (pool != kNone && !codegen_.program.pools[pool].is_private()) {
    return;
  }
  if (pool != kNone) {
    codegen_.layout.receives[pool].set(code_, 0);
  }
  if (const Column* unseen = unseen_at(codegen_, peer_of(end_))) {
    see_oldest(codegen_, doorbell_at(codegen_.program, peer_of(end_)), unseen->get(code_));
  }
}

// Of the oldest request, in a state that has a packet.
Value DirectionCode::finds_no_receive() const {
  const Value at = placing();
  const Value notice = item_is(at, Item::kNotice) ||
                       (item_is(at, Item::kWord) && item_is(at + !item(at, Part::kLast), Item::kImmediate));
  return notice && has_requests() && state_.accepted.get(code_) == 0 && !is_refused() &&
         (plan_.pool == kNone ? notices_fill_their_places() : pool_is_empty());
}

void DirectionCode::note_empty_pool() const {
  code_.reach_if(pool_is_empty(), codegen_.program.points.full(end_ / 2, Points::kEmptyPool));
}

void DirectionCode::note_missed_receives() const {
  const Program& program = codegen_.program;
  code_.reach(program.points.full(
      end_ / 2, plan_.pool != kNone ? Points::kEmptyPool : program.queue_of_notices_from(end_)));
}

void post_receive(const Codegen& codegen, uint32_t pool) {
  const SharedQueue& declared = codegen.program.pools[pool];
  const Column& posted = codegen.layout.receives[pool];
  codegen.code.leave_if(posted.get(codegen.code) == declared.size, status_of(ViolationKind::kOverflow));
  const Value added = declared.is_private() ? !is_deaf(codegen, declared.ends[0]) : 1;
  posted.add(codegen.code, added);
  if (const Column* unseen = unseen_at(codegen, declared.ends[0])) {
    unseen->add(codegen.code, added);
  }
}

void see_doorbells(const Codegen& codegen, EndId end) {
  for (uint32_t doorbell = 0; doorbell < codegen.program.doorbells.size(); ++doorbell) {
    if (is_behind(codegen.program, codegen.program.doorbells[doorbell], end)) {
      see_oldest(codegen, doorbell, codegen.layout.unseen_receives[doorbell].get(codegen.code));
    }
  }
}

// The rules.

namespace {

void fire_no_receive(const Writing& at, Value /*choice*/) {
  at.code.leave_if(!at.direction().finds_no_receive(), kNotEnabled);
  at.direction().note_empty_pool();
  at.code.when(!at.direction().can_time_out(ActionKind::kTimeOutOnFailedPath),
               [&] { at.direction().drop_packets(); });
  at.code.leave(fail_end(at.directions, at.actor, kRnrExceeded));
}

Offered offers_refusal_by_fault(const Site& at) {
  return only_if(at.planned().can_be_refused && !at.queue_pair().is_srd() && !at.queue_pair().reliable &&
                     at.program.loss + at.program.link_failures > 0,
                 at.program.link_failures > 0);
}

void fire_refusal_by_fault(const Writing& at, Value choice) {
  const ActionKind timer =
      at.action.choice == 0 ? ActionKind::kTimeOutByLoss : ActionKind::kTimeOutByLinkFailure;
  at.code.leave_if(choice > 1 || !at.direction().finds_no_receive() || !at.direction().can_time_out(timer),
                   kNoMoreChoices);
  at.direction().note_empty_pool();
  at.direction().pay_for_time_out(timer);
  at.code.leave(fail_end(at.directions, at.actor, kRnrExceeded));
}

constexpr auto kReceiveTable = std::to_array<NativeRule>({
    {.kind = ActionKind::kNoReceive,
     .exists = [](const Site& at) { return only_if(at.planned().can_be_refused); },
     .may_be_enabled = [](const Writing& at) { return at.direction().has_packets(); },
     .fire = fire_no_receive,
     .is_pulled = true},
    {.kind = ActionKind::kNoReceiveByFault,
     .exists = offers_refusal_by_fault,
     .may_be_enabled = [](const Writing& at) { return at.direction().has_packets(); },
     .fire = fire_refusal_by_fault,
     .is_pulled = true},
});

}  // namespace

constinit const std::span<const NativeRule> kReceiveRules = kReceiveTable;

}  // namespace ringcheck::compiler
