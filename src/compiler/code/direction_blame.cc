// What faults and the protocol's mistakes have done to a queue pair, and so what excuses an `abort`: the twin
// of reference/fabric/blame.h. A bit that no `abort` can depend on has no place in a state, and takes no
// code.
#include "compiler/code/direction_code.h"

namespace ringcheck::compiler {

void DirectionCode::note_strike() const {
  for (const EndId end : {end_, peer_of(end_)}) {
    const DirectionLayout& each = codegen_.layout.directions[end];
    each.struck.set(code_, 1);
    each.retired.set(code_, 0);
  }
  erred().set(code_, 0);
  codegen_.layout.was_struck[end_ / 2].set(code_, 1);
}

void DirectionCode::note_mistake_if(Value is_mistake) const { erred().set(code_, has_erred() || is_mistake); }

void DirectionCode::note_time_out(ActionKind kind) const {
  if (fails_by_fault(kind)) return note_strike();
  const Value is_unjoined =
      state_.rejoining.get(code_) || (state_.severed.get(code_) && !peer_is_rejoining());
  note_mistake_if(is_unjoined);
  const Value peer_stays_dead = codegen_.layout.directions[peer_of(end_)].silent.get(code_);
  code_.when(queue_pair_.notes_strikes ? !is_unjoined && !is_struck() && peer_stays_dead : 0,
             [&] { note_strike(); });
}

void DirectionCode::note_mistaken_close_if(Value is_mistake) const {
  note_mistake_if(is_mistake);
  code_.reach_if(is_mistake && has_erred(), Points::kCloseErred);
}

void DirectionCode::note_close() const {
  note_mistaken_close_if(!codegen_.layout.fault_fired.get(code_));
  state_.retired.set(code_, !is_struck());
}

void DirectionCode::note_reset() const {
  note_mistake_if(!codegen_.layout.fault_fired.get(code_));
  state_.struck.set(code_, is_struck() && state_.silent.get(code_));
  state_.retired.set(code_, 0);
}

void DirectionCode::note_reuse() const { note_mistaken_close_if(state_.retired.get(code_)); }

}  // namespace ringcheck::compiler
