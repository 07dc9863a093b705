// `transport = ud`. A send's datagram is in flight from its post, as a piece, and the request counts as
// accepted. Nothing that happens to the datagram changes how the request completes.
#include "compiler/code/direction_code.h"

namespace ringcheck::compiler {

void DirectionCode::send_datagram(Value value) const {
  state_.pieces.push(code_, {{Part::kValue, value}});
  state_.accepted.add(code_, 1);
}

Value DirectionCode::has_too_many_datagrams() const {
  const Value too_many =
      queue_pair_.is_ud() ? pieces() >= state_.requests.size(code_) + queue_pair_.unplaced : 0;
  code_.reach_if(too_many, codegen_.program.points.full(end_ / 2, Points::kPlacementQueue));
  return too_many;
}

Value DirectionCode::can_move_datagram(ActionKind kind, Value index) const {
  const Layout& layout = codegen_.layout;
  const Value drops_freely =
      responder_error() || (!queue_pair_.reliable && layout.failed_paths.get(code_, queue_pair_.path));
  const Value allowed = kind == ActionKind::kDrop                             ? drops_freely
                        : kSteps[kActions[kind].step].actor == StepRow::kPeer ? !reaches_no_responder()
                                                                              : !drops_freely;
  const Column& budget = kind == ActionKind::kDropByLinkFailure ? layout.link_failures : layout.loss;
  return index < pieces() && allowed && (is_fault(kind) ? budget.get(code_) : 1);
}

void DirectionCode::move_datagram(ActionKind kind, Value index) const {
  const Layout& layout = codegen_.layout;
  code_.leave_if(!can_move_datagram(kind, index), kNoMoreChoices);
  if (kSteps[kActions[kind].step].actor == StepRow::kPeer) {
    note_empty_pool();
    const Value no_place = !pool_is_empty() && notices_fill_their_places();
    code_.reach_if(no_place,
                   codegen_.program.points.full(end_ / 2, codegen_.program.queue_of_notices_from(end_)));
    code_.when(!pool_is_empty() && !no_place,
               [&] { queue_notice({{Part::kValue, piece(index, Part::kValue)}}); });
  }
  if (kind == ActionKind::kDropByLinkFailure) {
    layout.link_failures.add(code_, -1);
    layout.failed_paths.set(code_, queue_pair_.path, 1);
    code_.reach(Points::kLinkFailure);
  } else if (is_fault(kind)) {
    layout.loss.add(code_, -1);
    code_.reach(Points::kLoss);
  }
  if (kind != ActionKind::kRepeatDatagram) {
    state_.pieces.remove(code_, index);
  }
}

}  // namespace ringcheck::compiler
