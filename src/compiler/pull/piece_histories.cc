// How the events of `srd` and `ud` are taken. A step names its piece or item by its index, and leaves the
// placement queue in the order of arrival.
#include "compiler/pull/histories.h"

namespace ringcheck::compiler {

// Gives kNone if the history has done away with it.
uint32_t Histories::index_of_piece(const Lanes& lanes, EventId piece) const {
  const auto is_gone = [&](EventId accept) {
    for (EventId id = lanes.all.first; id < lanes.all.end; ++id) {
      if (events_.is_done(id) && events_[id].results.contains(accept)) {
        return true;
      }
    }
    return false;
  };
  uint32_t index = 0;
  for (EventId earlier = lanes.pieces.first; earlier < piece; ++earlier) {
    index += is_gone(earlier) ? 0 : 1;
  }
  return is_gone(piece) ? kNone : index;
}

bool Histories::advance_piece(EventId id, State& state) {
  const Event& event = events_[id];
  const Lanes& lanes = events_.lanes(event.actor);
  const PullTable::Choices& actions = table_.directions[event.actor][event.kind];
  bool is_step = !event.automatic && event.kind != ActionKind::kVanish;
  for (EventId piece = event.results.first; !is_step && piece < event.results.end; ++piece) {
    is_step = index_of_piece(lanes, piece) != kNone;
  }
  if (!is_step) {
    mark_done(id, state);
    return true;
  }
  // It moves pieces about, and all that can follow it could have come first.
  if (lanes.time_out_in_turn != kNone && events_.is_done(lanes.time_out_in_turn)) {
    return false;
  }
  if (event.kind == ActionKind::kVanish) {
    return run(id, {actions.first, 0}, state);
  }
  const uint32_t index =
      event.kind == ActionKind::kPlace ? count_arrivals_before(id, true) : index_of_piece(lanes, event.piece);
  return index != kNone && run(id, {actions.later, kByIndex | index}, state);
}

}  // namespace ringcheck::compiler
