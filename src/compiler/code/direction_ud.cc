// `transport = ud`. A send's datagram is in flight from its post, as a piece, and the request counts as
// accepted. Nothing that happens to the datagram changes how the request completes.
#include "compiler/code/native_rule.h"
#include "language/doorbells.h"

namespace ringcheck::compiler {

void DirectionCode::send_datagram(Value value) const {
  state_.pieces.push(code_, {{Part::kValue, value}, {Part::kUnseen, unseen_now()}});
  state_.accepted.add(code_, 1);
}

Value DirectionCode::has_too_many_datagrams() const {
  const Value too_many =
      queue_pair_.is_ud() ? !error() && pieces() >= state_.requests.size(code_) + queue_pair_.unplaced : 0;
  code_.reach_if(too_many, codegen_.program.points.full(end_ / 2, Points::kPlacementQueue));
  return too_many;
}

Value DirectionCode::can_move_datagram(ActionKind kind, Value index) const {
  const Layout& layout = codegen_.layout;
  const Value drops_freely =
      responder_error() || (!queue_pair_.reliable && layout.failed_paths.get(code_, queue_pair_.path));
  const Value allowed = kind == ActionKind::kDrop              ? drops_freely
                        : kSteps[kind].actor == StepRow::kPeer ? !reaches_no_responder()
                                                               : !drops_freely;
  const Column& budget = kind == ActionKind::kDropByLinkFailure ? layout.link_failures : layout.loss;
  return index < pieces() && allowed && (is_fault(kind) ? budget.get(code_) : 1);
}

void DirectionCode::move_datagram(ActionKind kind, Value index) const {
  const Layout& layout = codegen_.layout;
  code_.leave_if(!can_move_datagram(kind, index), kNoMoreChoices);
  if (kSteps[kind].actor == StepRow::kPeer) {
    see_earlier_doorbells(state_.pieces, index);
    note_empty_pool();
    const Value no_place = !pool_is_empty() && notices_fill_their_places();
    code_.reach_if(no_place,
                   codegen_.program.points.full(end_ / 2, codegen_.program.queue_of_notices_from(end_)));
    code_.when(!pool_is_empty() && !no_place,
               [&] { queue_notice({{Part::kValue, piece(index, Part::kValue)}}); });
  }
  if (kind == ActionKind::kDropByLinkFailure) {
    codegen_.spend(kLinkFailures);
    layout.failed_paths.set(code_, queue_pair_.path, 1);
    code_.reach(Points::kLinkFailure);
  } else if (is_fault(kind)) {
    codegen_.spend(kLosses);
    code_.reach(Points::kLoss);
  }
  if (kind != ActionKind::kRepeatDatagram) {
    state_.pieces.remove(code_, index);
  }
}

// The rules.

namespace {

Offered offers_datagrams(const Site& at) { return only_if(at.queue_pair().is_ud(), true); }

template <uint32_t Program::* Budget>
Offered offers_datagram_fault(const Site& at) {
  return only_if(at.queue_pair().is_ud() && !at.queue_pair().reliable && at.program.*Budget > 0, true);
}

Offered offers_outrunning_datagram(const Site& at) {
  return only_if(at.queue_pair().is_ud() && can_outrun_doorbell(at.program, at.actor), true);
}

void fire_outrunning_datagram(const Writing& at, Value choice) {
  const Value index = choice & (kByIndex - 1);
  at.code.leave_if(index >= at.direction().pieces(), kNoMoreChoices);
  at.direction().see_earlier_doorbells(at.state().pieces, index);
  at.direction().note_missed_receives();
  at.state().pieces.remove(at.code, index);
}

constexpr NativeRule datagram_rule(ActionKind kind, Offered (*exists)(const Site&)) {
  return {.kind = kind,
          .exists = exists,
          .may_be_enabled =
              [](const Writing& at) {
                return at.direction().can_move_datagram(at.action.kind, at.action.choice);
              },
          .fire = [](const Writing& at,
                     Value choice) { at.direction().move_datagram(at.action.kind, choice & (kByIndex - 1)); },
          .is_pulled = true,
          .reorders_placement = kSteps[kind].actor == StepRow::kPeer};
}

constexpr auto kUdTable = std::to_array<NativeRule>({
    datagram_rule(ActionKind::kAcceptDatagram, offers_datagrams),
    datagram_rule(ActionKind::kRepeatDatagram, offers_datagram_fault<&Program::loss>),
    datagram_rule(ActionKind::kDrop, offers_datagrams),
    datagram_rule(ActionKind::kDropByLoss, offers_datagram_fault<&Program::loss>),
    datagram_rule(ActionKind::kDropByLinkFailure, offers_datagram_fault<&Program::link_failures>),
    {.kind = ActionKind::kDatagramOutruns,
     .exists = offers_outrunning_datagram,
     .may_be_enabled =
         [](const Writing& at) {
           return at.direction().pieces() > at.action.choice && at.direction().can_miss_receives();
         },
     .fire = fire_outrunning_datagram,
     .is_pulled = true},
});

}  // namespace

constinit const std::span<const NativeRule> kUdRules = kUdTable;

}  // namespace ringcheck::compiler
