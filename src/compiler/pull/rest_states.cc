// The quiet states that events alone lead to, of which `stuck` and `final` are asked. On the way to them
// every event is taken, so this also meets each one that fails.
//
// They are its *quiet successors*, or rests. Every quiet state that small steps reach is one of a stored
// state, up to the moves of puller.cc, so a hang is met in the first state that has it. A state has none if
// an explicit step stays enabled, or if an observable event can happen and its queue pair cannot fail, or if
// the events that no error can cut off let a thread go on. After an error the events are listed anew, and if
// that makes a queue pair explicit, the state is stored like any other.
//
// Every event is taken on the way, and if it might fail, even in a state with no quiet successor, and past
// one that would let a thread go on. So one that fails, such as an atomic that overflows its word, is met in
// the first state that has it.
#include <algorithm>

#include "compiler/pull/puller.h"

namespace ringcheck::compiler {

// Takes the events of that used part, from `from` on, and those of the later ones. An event that has no
// history is left where it is.
void Puller::finish_events(size_t part, EventId from, State state) {
  for (; part < table_.used_parts.size(); ++part, from = 0) {
    const uint32_t own = table_.used_parts[part];
    if (spares_failing_ && own < table_.directions.size() && can_fail(own)) continue;
    EventId blocked = kNone;
    const EventSpan span = events_.of_part(own);
    for (EventId id = std::max(span.first, from); id < span.end; ++id) {
      if (events_.is_pending(id) && (events_[id].follows.contains(blocked) || events_.has(id, kVisible))) {
        blocked = id;
        continue;
      }
      if (!histories_.is_free(id) || events_[id].kind == ActionKind::kTimeOut ||
          events_[id].kind == ActionKind::kVanish || events_[id].kind == ActionKind::kLoseStale ||
          events_[id].kind == ActionKind::kDropAtomics) {
        continue;
      }
      const uint64_t endings = endings_;
      histories_.take(id, state, [&](State next) { finish_events(part, id + 1, next); });
      if (endings_ != endings) {
        return;
      }
      blocked = id;
    }
  }
  ++endings_;
  if (spares_failing_) return tape_.raise(Tape::kMayRest);
  if ((tape_.scan(state) & kMayBeQuiet) != 0 && !tape_.may_time_out()) {
    tape_.add_rest(state);
    take_timers(state);
  }
}

// The events that no error can cut off have happened in every rest. An error takes nothing away that a thread
// waits for. So if those events let a thread go on after each of their histories, there is no rest, and the
// ways in which a time-out can cut a long queue need not be tried. A drain is no such event, since it needs
// the write of a queue pair. An atomic can need another part's update too, but that has been accepted.
bool Puller::must_wake() {
  if (std::ranges::count(table_.used_parts, table_.part_of_drains()) != 0) return false;
  const size_t own_steps = tape_.steps.size();
  const int64_t budget = tape_.budget;
  spares_failing_ = true;
  tape_.pull(root_of_rests(), kMustWake, [&] {
    const bool may_fail = std::ranges::any_of(table_.used_ends, [&](EndId end) { return can_fail(end); });
    may_fail ? finish_events(0, 0, State::kFirst) : tape_.raise(Tape::kMayRest);
  });
  spares_failing_ = false;
  const uint32_t flags = std::exchange(tape_.flags, tape_.flags & ~Tape::kMayRest);
  const bool has_failed = tape_.steps.size() != own_steps;
  tape_.steps.truncate(own_steps);
  return std::exchange(tape_.budget, budget) >= 0 && !has_failed && (flags & Tape::kMayRest) == 0;
}

// The pending placings of the direction that are sure to happen, and in whose order nothing else has a say.
EventSpan Puller::plain_placings(EndId end) {
  const Lanes& lanes = events_.lanes(end);
  EventSpan span{lanes.places.first, lanes.places.first};
  const auto is_plain = [&](EventId id) {
    return !events_[id].is_update && !events_[id].is_notice && events_.is_done(lanes.accept_of(id)) &&
           (tape_.traits_of(id) & (kVisible | kUnordered | kOnDevice)) == 0;
  };
  while (span.end < lanes.places.end && (events_.is_done(span.end) || is_plain(span.end))) {
    ++span.end;
  }
  return span;
}

// Any start of the packets can arrive before the others vanish. Each is placed once for all longer ones.
void Puller::branch_at_vanishing(EndId end, State state) {
  const Lanes& lanes = events_.lanes(end);
  histories_.take_all(plain_placings(end), state, [&](State placed) {
    const auto start = [&](State next) { tape_.add_start(next); };
    EventId accept = lanes.accepts.first;
    while (accept < lanes.accepts.end && (!events_.is_pending(accept) || events_[accept].automatic)) {
      ++accept;
    }
    if (accept == lanes.accepts.end || !histories_.is_free(accept)) {
      return histories_.take(lanes.vanish, placed, start);
    }
    // The choice keeps the accept from coming first. Shorter starts give shorter traces, so they lead.
    const size_t first = histories_.list.size();
    histories_.list.insert(histories_.list.end(), {accept, lanes.vanish});
    histories_.choose(first, placed, [&](State next, uint32_t) {
      events_.is_done(lanes.vanish) ? start(next) : void();
      return false;
    });
    histories_.take(accept, placed, [&](State next) { branch_at_vanishing(end, next); });
  });
}

// A time-out of the responder that cuts off one of these has the requester time out too, which is heeded. So
// they come first on the way to any rest that must be judged.
EventSpan Puller::heeded_accepts(EndId end) {
  const bool is_heeded = (heeded_ & bit_of_end(end)) != 0 && is_plain_and_live(end);
  return is_heeded ? events_.lanes(end).accepts : EventSpan();
}

// An error changes what events there are, so each one begins a new start.
void Puller::branch_at_errors(State state) {
  const auto start = [&](State next) { tape_.add_start(next); };
  for (const EndId end : table_.used_ends) {
    if (const EventId vanish = events_.lanes(end).vanish; vanish != kNone) {
      const bool keeps_order =
          events_[vanish].kind == ActionKind::kVanish && table_.plan.directions[end].word_places == 0 &&
          events_.lanes(end).atomics.empty() && !table_.program.queue_pair_of(end).has_pieces();
      return keeps_order ? branch_at_vanishing(end, state) : histories_.take(vanish, state, start);
    }
  }
  for (const EndId end : table_.used_ends) {
    if (const EventId time_out = events_.lanes(end).time_out;
        time_out != kNone && (heeded_ & bit_of_end(end)) == 0) {
      histories_.take_all(heeded_accepts(peer_of(end)), state,
                          [&](State served) { histories_.take(time_out, served, start); });
    }
  }
  finish_events(0, 0, state);
}

}  // namespace ringcheck::compiler
