// What could happen before an event, but not equally well after it.
//
// What each event needs, and what it conflicts with:
// - Any that touches a word. Conflicts: the other events on that word, unless both only read it or both place
//   the same value. Nor does a drain conflict with a read or a fetch by its own adapter, which sees the same
//   value in the queue as in memory.
//   A read whose result is dead touches none: its value lands in an array that nothing reads, and fits there.
// - Commit. Needs: the older stores that it cannot pass.
// - Fetch. Needs: the earlier requests' fetches.
// - Accept. Needs: its fetches and the packets before it; any word or request placed, if the placement queue
//   is full. Conflicts: if its word overtakes, fills that queue and stays there: the placing of the words
//   still in flight.
// - Place, raise. Needs: its accept; what it cannot pass; an update that waits.
// - Sample. Needs: its accept and what is ahead of it; the drains that it waits for.
// - An atomic. Needs: likewise. Conflicts: the adapter's other atomics, and what its update would hold up,
//   unless that update follows at once.
// - Land, return, acknowledge. Needs: the request's service, and the requests before it.
// - A write to device memory. Conflicts: the accept of a read there, and the words ahead of one; if it is
//   relaxed, a strict write.
// - Drain. Needs: its write, and the older drains of its word.
// - Time-out. Conflicts: its end's results, their service and acknowledgements, and all that the end serves
//   as a responder.
// - A late error. Needs: the one before it, and its request's fetches. Conflicts: its request's landings, or
//   all if it is that of a time-out; and its late success, after which the error is no step.
// - Vanish. Conflicts: the accepts of its packets.
// - The dropping of atomics that outlived an error. Conflicts: their running.
//
// An error cuts off the samples of n reads and flushes, which can come in any order. But only a start of them
// need be tried. Say that a request is not wholly sampled before the error. No later one is then
// acknowledged, and if it is a read, no later result lands, unless `placement = any`. So a later sample can
// be dropped from the run, which leaves all else as it is, and once the requests have failed the state is the
// same. That does not hold where a read that is not sampled can yet be denied for its key, or can outlive a
// reset.
#include <algorithm>

#include "compiler/pull/events.h"

namespace ringcheck::compiler {
namespace {

// `item` is its index times kMostEnds, plus its end. Stale packets and pieces count as further items.
int64_t value_of_item(const PullTable& table, const uint64_t* state, uint32_t item) {
  const DirectionLayout& direction = table.layout.directions[item % kMostEnds];
  const PullTable::OfDirection& facts = table.directions[item % kMostEnds];
  const uint32_t index = item / kMostEnds;
  if (const uint32_t size = direction.items.read_size(state); index >= size) {
    const bool has_pieces = table.program.queue_pair_of(item % kMostEnds).has_pieces();
    return (has_pieces ? direction.pieces : direction.stale).read(state, index - size, Part::kValue);
  }
  const int64_t value = direction.items.read(state, index, Part::kValue);
  if (facts.item_kinds[direction.items.read(state, index, Part::kKind)] != Item::kSource) {
    return value;
  }
  const uint32_t source = facts.sources[value - direction.items.low(Part::kValue)];
  const uint32_t array = table.array_of[source];
  return table.layout.memory[array].read(state, source - table.program.arrays[array].first);
}

}  // namespace

void Events::list_pending(EventSpan span, std::vector<EventId>& list) const {
  for (EventId id = span.first; id < span.end; ++id) {
    if (is_pending(id) && !at(id).automatic && !at(id).is_update) {
      list.push_back(id);
    }
  }
}

void Events::list_service(EndId end, std::vector<EventId>& list) const {
  list_pending(lanes(end).accepts, list);
  // Where each atomic needs the one before, taking the last one first leaves only that one to hold others up.
  const size_t first_atomic = list.size();
  list_pending(lanes(end).atomics, list);
  if (list.size() != first_atomic && !at(list.back()).follows.empty()) {
    std::reverse(list.begin() + first_atomic, list.end());
  }
  list_useful(end, lanes(end).samples, list);
}

// As list_pending(), but each sample of the end is taken only with those that make it useful.
void Events::list_useful(EndId end, EventSpan span, std::vector<EventId>& list) const {
  const size_t first = list.size();
  list_pending(span, list);
  const Lanes& own = lanes(end);
  for (EventId& id : std::span(list).subspan(own.useful_samples.empty() ? list.size() : first))
    id = own.samples.contains(id) ? id - own.samples.first + own.useful_samples.first : id;
}

void Events::list_results(EndId end, std::vector<EventId>& list) const {
  list_pending(lanes(end).returns, list);
  for (EventId id = lanes(end).acknowledgements.first; id < lanes(end).acknowledgements.end; ++id) {
    if (is_pending(id) && at(id).kind == ActionKind::kReturn) {
      list.push_back(id);
    }
  }
}

void Events::list_cut_off(EndId end, bool spares_served, std::vector<EventId>& list) const {
  const EventSpan returns = lanes(end).returns;
  if (!spares_served) {
    list_pending(returns, list);
  }
  const bool results_can_land =
      table_.plan.directions[end].late_errors && table_.plan.directions[end].lands_early;
  for (EventId id = returns.first; results_can_land && id < returns.end; ++id) {
    list_useful(end, is_pending(id) ? at(id).needs[1] : EventSpan(), list);
  }
  const size_t first = list.size();
  list_pending(spares_served ? EventSpan() : lanes(end).acknowledgements, list);
  for (EventId id = lanes(end).services.first; spares_served && id < lanes(end).services.end; ++id) {
    if (is_pending(id)) {
      list.push_back(id);
    }
  }
  // These run their atomics, so as above the last comes first.
  if (!lanes(end).atomics.empty()) {
    std::reverse(list.begin() + first, list.end());
  }
}

// Whether it places a value that no event can change.
bool Events::places_known_value(EventId id) const {
  const Event& event = at(id);
  if (event.kind != ActionKind::kPlace || event.is_update) {
    return false;
  }
  const Lanes& lanes = this->lanes(event.actor);
  const EventId fetch = lanes.fetches.first + (id - lanes.places.first);
  if (!lanes.fetches.contains(fetch) || at(fetch).kind != ActionKind::kFetch) {
    return !lanes.fetches.contains(fetch) || !at(fetch).is_of_piece;
  }
  for (EventId user = tape_.first_on_word(fetch); user != kNone; user = next_on_word(user)) {
    if (at(user).writes) {
      return false;
    }
  }
  return !has(fetch, kOnDevice);
}

bool Events::place_the_same(EventId one, EventId other) const {
  const auto item_of = [&](EventId id) {
    return (id - lanes(at(id).actor).places.first) * kMostEnds + at(id).actor;
  };
  const auto are_alike = [](const PullTable& table, const uint64_t* state, uint32_t a,
                            uint32_t b) -> int64_t {
    return value_of_item(table, state, a) == value_of_item(table, state, b);
  };
  return places_known_value(one) && places_known_value(other) &&
         (one == other || tape_.ask(are_alike, Tape::State::kFirst, item_of(one), item_of(other)) != 0);
}

Events::Doubt Events::doubt_of(EventId first) const {
  bool any_late = false;
  bool all_late = true;
  for (EventId id = first; id != kNone; id = next_on_word(id)) {
    const Event& write = at(id);
    const Lanes* lanes =
        write.kind == ActionKind::kPlace && !write.is_update ? &this->lanes(write.actor) : nullptr;
    const bool late = lanes != nullptr && lanes->vanish != kNone && !is_done(lanes->accept_of(id));
    any_late = any_late || late;
    all_late = all_late && late;
  }
  for (EventId id = !has(first, kUnordered) && (all_late || !any_late) ? kNone : first; id != kNone;
       id = next_on_word(id)) {
    if (!place_the_same(id, first)) {
      return Doubt::kRace;
    }
  }
  return any_late ? Doubt::kLate : Doubt::kNone;
}

// Whether the atomic runs for the sake of its update, and no event can fall between the two.
bool Events::updates_at_once(EventId own) const {
  const Event& atomic = at(own);
  if (stage(atomic.update) != Stage::kWanted) {
    return false;
  }
  for (EventId id = tape_.first_on_word(own); id != kNone; id = next_on_word(id)) {
    const Event& other = at(id);
    const bool is_held = other.kind != ActionKind::kCommitStore &&
                         (other.is_update || other.update != kNone) &&
                         same_adapter(table_.program, peer_of(other.actor), peer_of(atomic.actor));
    if (is_pending(id) && !is_held) {
      return false;
    }
  }
  return true;
}

// While its update waits, an atomic holds up the others of its adapter, and what could have passed it.
void Events::list_held_up(const Event& atomic, std::vector<EventId>& list) const {
  for (const EndId rival : table_.directions[atomic.actor].rivals) {
    for (const EventId update : updates(rival)) {
      if (const EventId other = at(update).atomic; other != kNone && is_pending(other)) {
        list.push_back(other);
      }
    }
  }
  if (atomic.kind == ActionKind::kExecute || table_.plan.directions[atomic.actor].word_places != 0) {
    list_pending(lanes(atomic.actor).places, list);
    list_pending(lanes(atomic.actor).samples, list);
  }
}

// A word that fills the placement queue, and stays there, shuts out those that could have passed through it.
void Events::list_shut_out(EventId accept, std::vector<EventId>& list) const {
  const Lanes& lanes = this->lanes(at(accept).actor);
  const EventId own = at(accept).is_optional ? kNone : lanes.place_of(accept);
  const size_t first = list.size();
  int64_t held = 1;
  for (EventId place = lanes.places.first; place < lanes.places.end; ++place) {
    if (place == own || is_done(place) || at(place).is_notice) {
      continue;
    }
    if (is_done(lanes.accept_of(place))) {
      ++held;
    } else if (!at(place).is_update) {
      list.push_back(place);
    }
  }
  if ((own != kNone && stage(own) == Stage::kWanted) ||
      held < table_.plan.directions[at(accept).actor].word_places) {
    list.resize(first);
  }
}

void Events::list_clashes_of_piece(const Event& event, std::vector<EventId>& list) const {
  const bool times_out = event.kind == ActionKind::kTimeOut && !event.automatic;
  if (times_out || event.kind == ActionKind::kVanish) {
    list_pending(event.results, list);
  }
  for (EventId rival = event.rivals.first; event.mark.wanted_by == kNone && rival < event.rivals.end;
       ++rival) {
    list_pending(at(rival).rivals.empty() ? EventSpan() : EventSpan{rival, rival + 1}, list);
  }
  // Afterwards, what is late already could vanish only with this request.
  if (const EventId vanish = lanes(event.actor).vanish; times_out && vanish != kNone) {
    list_pending({vanish, vanish + 1}, list);
  }
}

// Whether `other` is an atomic that runs as it is accepted, or its update, and needs `id`. To try each of
// those first would be in vain, and cost by the cube of a queue's length.
bool Events::runs_behind(EventId other, EventId id) const {
  const EventId own = at(other).is_update ? at(other).atomic : other;
  return own != kNone && at(own).kind == ActionKind::kAtomic &&
         (at(own).follows.contains(id) || at(own).needs[2].contains(id));
}

void Events::list_clashes(EventId id, std::vector<EventId>& list) const {
  const Event& event = at(id);
  const bool is_unseen = !has(id, kUnordered);
  for (EventId other = is_unseen ? kNone : tape_.first_on_word(id); other != kNone;
       other = next_on_word(other)) {
    if (!is_pending(other) || (!event.writes && !at(other).writes) || other == event.update ||
        at(other).follows.contains(id) || runs_behind(other, id) || sees_past_drain(event, at(other))) {
      continue;
    }
    // A replay writes what its original did, and the two leave the same in either order.
    if (place_the_same(id, other)) {
      continue;
    }
    if (has(id, kUnheeded)) {
      tape_.raise(Tape::kLeftRace);
      break;
    }
    list.push_back(other);
  }
  if (event.writes && event.kind != ActionKind::kDrain && event.kind != ActionKind::kCommitStore &&
      has(id, kOnDevice)) {
    list_device_clashes(id, list);
  }
  if (event.update != kNone && !updates_at_once(id)) {
    list_held_up(event, list);
  } else if (event.kind == ActionKind::kOvertake || event.adds_word()) {
    list_shut_out(id, list);
  } else if (event.is_of_piece) {
    list_clashes_of_piece(event, list);
  } else if (event.kind == ActionKind::kDropAtomics) {
    list_service(event.actor, list);
  } else if (event.completes) {
    list_pending(lanes(event.actor).returns, list);
    list_service(peer_of(event.actor), list);
  } else if (event.kind == ActionKind::kCompleteInError) {
    list_pending(event.results, list);
    list_pending(event.success, list);
  } else if (event.kind == ActionKind::kTimeOut) {
    list_cut_off(event.actor, false, list);
    list_service(peer_of(event.actor), list);
  } else if (event.kind == ActionKind::kVanish || event.kind == ActionKind::kLoseStale) {
    list_pending(lanes(event.actor).accepts, list);
  }
}

}  // namespace ringcheck::compiler
