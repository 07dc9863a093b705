#include "compiler/pull/histories.h"

#include <algorithm>

namespace ringcheck::compiler {
namespace {

constexpr uint32_t kMostReversals = 2;
constexpr uint32_t kMostRacedWords = 3;  // With more, a history has no reversal.

bool has_many_ways(const Event& event) {
  return (event.kind == ActionKind::kTimeOut && !event.automatic) || event.kind == ActionKind::kLoseStale;
}

bool may_lack_room(const Event& event) {
  return !event.starves && (event.kind == ActionKind::kAccept || event.kind == ActionKind::kOvertake ||
                            event.kind == ActionKind::kAcceptStale || event.adds_word());
}

}  // namespace

class Histories::Scope {
 public:
  explicit Scope(Histories& owner) : owner_(owner), changes_(owner.trail_.size()) {}
  Scope(const Scope&) = delete;
  Scope& operator=(const Scope&) = delete;

  ~Scope() {
    for (; owner_.trail_.size() > changes_; owner_.trail_.pop_back()) {
      owner_.events_.set_stage(owner_.trail_.back().id, owner_.trail_.back().before);
    }
  }

 private:
  Histories& owner_;
  size_t changes_;
};

Histories::Histories(const PullTable& table, Events& events, Tape& tape, Listener& listener)
    : table_(table), events_(events), tape_(tape), listener_(listener) {}

void Histories::set_stage(EventId id, Stage stage) { trail_.push_back({id, events_.set_stage(id, stage)}); }

// Gives false if the budget is spent.
bool Histories::want(EventId id, EventId by, uint32_t need) {
  if (!tape_.spend()) {
    return false;
  }
  set_stage(id, Stage::kWanted);
  events_.mark(id).wanted_by = by;
  events_.mark(id).need = need;
  return true;
}

void Histories::take(EventId id, State state, Then then) {
  const Scope scope(*this);
  if (want(id, kNone, 0)) {
    pursue(id, 0, events_[id].needs[0].first, 0, state, then);
  }
}

void Histories::take_all(EventSpan span, State state, Then then) {
  const Scope scope(*this);
  pursue(kNone, 0, span.first, span.end, state, then);
}

auto Histories::go_on_after(EventId id, EventId end, Then then) {
  return [this, id, end, then](State state) {
    const Scope scope(*this);
    pursue(events_[id].mark.wanted_by, events_[id].mark.need, id + 1, end, state, then);
  };
}

// Takes what the event still needs, from `next` in the span `need` on; then the event; and then likewise the
// one that wanted it. Last come the caller's events, up to `end`. The caller's Scope takes all that back.
void Histories::pursue(EventId id, uint32_t need, EventId next, EventId end, State state, Then then) {
  for (;;) {
    const EventId span_end = id == kNone ? end : events_[id].needs[need].end;
    while (next < span_end && events_.is_done(next)) {
      ++next;
    }
    if (next < span_end) {
      if (!is_free(next) || !want(next, id, need)) {
        return;
      }
      id = next;
      need = 0;
      next = events_[id].needs[0].first;
      continue;
    }
    if (id == kNone) {
      return then(state);
    }
    const Event& event = events_[id];
    if (++need < event.needs.size()) {
      next = event.needs[need].first;
      continue;
    }
    // An update is done already if its atomic has failed its compare.
    if (!events_.is_done(id)) {
      const size_t first = list.size();
      events_.list_clashes(id, list);
      if (list.size() != first || has_many_ways(event) || holder_of(event, id) != kNone) {
        return branch(id, first, end, state, then);
      }
      if (!advance(id, state)) {
        return unblock(id, state, go_on_after(id, end, then));
      }
      if (state == kEnded) {
        return;
      }
    }
    next = id + 1;
    need = event.mark.need;
    id = event.mark.wanted_by;
  }
}

void Histories::branch(EventId id, size_t first_clash, EventId end, State state, Then then) {
  const auto go_on = go_on_after(id, end, then);
  happen(id, state, go_on);
  const uint32_t reverses = events_[id].writes && events_.has(id, kHasWord) &&
                                    !events_.has(id, kReadByAdapter) && !events_.has(id, kHeeded)
                                ? 1
                                : 0;
  choose_from(id, first_clash, list.size(), 0, state, [&](State next, uint32_t) {
    if (reverses != 0 && (reversals_ == kMostReversals || tape_.has_more_raced_words(kMostRacedWords))) {
      listener_.history_was_cut(next);
      return false;
    }
    reversals_ += reverses;
    happen(id, next, go_on);
    reversals_ -= reverses;
    return true;
  });
  list.resize(first_clash);
}

void Histories::choose(size_t first, State state, Visit visit) {
  choose_from(kCaller, first, list.size(), 0, state, visit);
  list.resize(first);
}

// Whether it needs the event that chooses, or one that a choice has left out. It then has no history, which
// pursue() would find only after all that it needs before. An update or a landing can be done without
// happening.
bool Histories::is_shut_out(EventId id, EventId owner) const {
  const EventSpan follows = events_[id].follows;
  const auto holds_it_up = [&](EventId other) {
    return follows.contains(other) && !events_.is_done(other) && !is_free(other) &&
           !events_[other].is_update && events_[other].kind != ActionKind::kLand;
  };
  return holds_it_up(owner) || std::ranges::any_of(thawed_, holds_it_up, &std::pair<EventId, EventId>::first);
}

void Histories::choose_from(EventId owner, size_t first, size_t end, uint32_t chosen, State state,
                            Visit visit) {
  const size_t frozen_before = thawed_.size();
  for (size_t index = first; index < end;) {
    const EventId id = list[index++];
    if (!is_free(id)) {
      continue;
    }
    if (!is_shut_out(id, owner)) {
      take(id, state, [&](State next) {
        if (visit(next, chosen + 1) && index < end) {
          choose_from(owner, index, end, chosen + 1, next, visit);
        }
      });
    }
    while (index < end && events_[list[index]].follows.contains(id)) {
      ++index;
    }
    if (index < end) {
      thawed_.emplace_back(id, std::exchange(events_.mark(id).frozen_by, owner));
    }
  }
  for (; thawed_.size() > frozen_before; thawed_.pop_back()) {
    events_.mark(thawed_.back().first).frozen_by = thawed_.back().second;
  }
}

// What the event needs besides, after this history: an update that waits, or its own word's arrival. A word
// overtakes last of all, since it would hold up whatever was accepted after it.
EventId Histories::holder_of(const Event& event, EventId id) const {
  const bool is_atomic = event.update != kNone;
  if (event.is_update ||
      (!is_atomic && event.kind != ActionKind::kPlace && event.kind != ActionKind::kSample)) {
    return kNone;
  }
  const bool is_behind =
      event.kind != ActionKind::kSample || table_.plan.directions[event.actor].defers_atomics;
  for (const EndId rival : table_.directions[event.actor].rivals) {
    for (const EventId waiting : is_atomic || (rival == event.actor && is_behind)
                                     ? events_.updates(rival)
                                     : std::span<const EventId>()) {
      const EventId atomic = events_[waiting].atomic;
      if (!events_.is_done(waiting) && (atomic == kNone || events_.is_done(atomic))) {
        return waiting;
      }
    }
  }
  if (event.kind != ActionKind::kPlace || table_.plan.directions[event.actor].word_places == 0) {
    return kNone;
  }
  const EventId accept = events_.lanes(event.actor).accept_of(id);
  return events_.is_done(accept) ? kNone : accept;
}

void Histories::happen(EventId id, State state, Then then) {
  const Event& event = events_[id];
  if (const EventId holder = holder_of(event, id); holder != kNone) {
    // An update holds up only the samples behind its atomic. An earlier one may await a drain instead.
    if (event.kind == ActionKind::kSample) {
      if (attempt(id, state, then)) return;
      unblock(id, state, then);
    }
    if (is_free(holder)) {
      take(holder, state, [&](State next) { happen(id, next, then); });
    }
  } else if (!attempt(id, state, then)) {
    unblock(id, state, then);
  }
}

// The event is not enabled.
void Histories::unblock(EventId id, State state, Then then) {
  const Event& event = events_[id];
  if (event.kind == ActionKind::kSample) {
    if (const EventId drain = events_.drain_awaited_by(id, state); drain != kNone && is_free(drain)) {
      take(drain, state, [&](State next) { happen(id, next, then); });
    }
  } else if (may_lack_room(event)) {
    make_room(id, state, then);
  }
}

// The placement queue is full.
void Histories::make_room(EventId id, State state, Then then) {
  const EndId end = events_[id].actor;
  const Lanes& lanes = events_.lanes(end);
  const size_t first = list.size();
  for (EventId place = lanes.places.first; place < lanes.places.end; ++place) {
    if (events_.is_done(place) || !events_.is_done(lanes.accept_of(place)) ||
        !events_[place].rivals.empty()) {
      continue;
    }
    if (table_.program.queue_pair_of(end).placement != Placement::kAny) {
      if (is_free(place)) {
        take(place, state, [&](State next) { happen(id, next, then); });
      }
      return;
    }
    list.push_back(place);
  }
  choose_from(id, first, list.size(), 0, state,
              [&](State next, uint32_t) { return !attempt(id, next, then); });
  list.resize(first);
}

// Gives false if the event is not enabled.
bool Histories::attempt(EventId id, State state, Then then) {
  if (const Event& event = events_[id]; has_many_ways(event)) {
    event.kind == ActionKind::kTimeOut ? time_out(id, state, then) : lose_stale(id, state, then);
    return true;
  }
  const Scope scope(*this);
  const bool enabled = advance(id, state);
  if (enabled && state != kEnded) {
    then(state);
  }
  return enabled;
}

// Whether it is the error completion of a request that has been acknowledged instead.
bool Histories::has_succeeded(const Event& event) const {
  EventId id = event.success.first;
  while (id < event.success.end && events_.is_done(id)) {
    ++id;
  }
  return !event.success.empty() && id == event.success.end;
}

// As attempt(), for an event that can happen in only one way.
bool Histories::advance(EventId id, State& state) {
  const Event& event = events_[id];
  if (event.kind == ActionKind::kCommitStore) {
    const uint32_t choice = choice_of(id, state);
    return run(id, {table_.threads[event.actor].commit.of(choice), choice}, state);
  }
  if (event.is_of_piece) {
    return advance_piece(id, state);
  }
  const DirectionLayout& direction = table_.layout.directions[event.actor];

  if (event.automatic || has_succeeded(event) ||
      (event.kind == ActionKind::kVanish && in_flight(event.actor, state) == 0 &&
       tape_.read(direction.orphans, state) == 0) ||
      (event.kind == ActionKind::kDropAtomics && tape_.read(direction.abandoned, state) == 0)) {
    if (event.kind == ActionKind::kAccept &&
        in_flight(event.actor, state) >= events_.lanes(event.actor).accepts.end - id) {
      return false;
    }
    mark_done(id, state);
    return true;
  }
  if ((event.kind == ActionKind::kAtomic && tape_.read(direction.placing, state) != 0) ||
      (event.is_notice && first_item(event.actor, state) != Item::kNotice)) {
    return false;
  }
  const uint32_t choice = choice_of(id, state);
  // An error completion has come in place of the landing, so there is nothing to drain.
  if (event.kind == ActionKind::kDrain && choice == kNone) {
    mark_done(id, state);
    return true;
  }
  return run(id, {table_.directions[event.actor][event.kind].of(choice), choice}, state);
}

// The second time-out of a queue pair can always wait, even if it would have paid for the first.
void Histories::time_out(EventId id, State state, Then then) {
  const EndId end = events_[id].actor;
  const EventId other = events_.lanes(peer_of(end)).time_out;
  if (other != kNone && events_.is_done(other)) {
    return;
  }
  const uint32_t requests =
      events_[id].is_of_piece ? tape_.read_size(table_.layout.directions[end].requests, state) : 1;
  const bool budgets_differ = time_outs_++ != 0;
  for (const ActionKind kind : kTimeOuts) {
    const uint32_t action = table_.directions[end][kind].first;
    if (budgets_differ) {
      tape_.scan(state);
    }
    const bool can = budgets_differ ? tape_.may_take(action) : events_.lanes(end).can_time_out(kind);
    for (uint32_t request = 0; can && request < requests; ++request) {
      const Scope scope(*this);
      State next = state;
      const auto goes_on = [&](SmallStep step) { return run(id, step, next) && next != kEnded; };
      if (goes_on({table_.directions[end][kind].of(request), request}) &&
          (!events_[id].completes ||
           goes_on({table_.directions[end][ActionKind::kCompleteInError].first, 0}))) {
        then(next);
      }
    }
  }
  --time_outs_;
}

void Histories::lose_stale(EventId id, State state, Then then) {
  const EndId end = events_[id].actor;
  if (tape_.read_size(table_.layout.directions[end].stale, state) == 0) {
    const Scope scope(*this);
    mark_done(id, state);
    return then(state);
  }
  lose_stale(id, tape_.take({table_.directions[end][ActionKind::kLoseStale].first, 0}, state).next, then);
}

bool Histories::run(EventId id, SmallStep small, State& state) {
  const Tape::Taken taken = tape_.take(small, state);
  if (!is_enabled(taken.status)) {
    return false;
  }
  state = kEnded;
  if (taken.status != kTaken) {
    listener_.event_failed(taken.status, taken.next);
  } else if (taken.wakes) {
    listener_.thread_woke(taken.next);
  } else {
    mark_done(id, state = taken.next);
    if (events_[id].kind == ActionKind::kAcknowledge || events_[id].kind == ActionKind::kReturn)
      state = listener_.acknowledged(events_[id].actor, state);
  }
  return true;
}

void Histories::mark_done(EventId id, State state) {
  const Event& event = events_[id];
  if (event.update != kNone && (tape_.read(table_.layout.directions[event.actor].placing, state) == 0 ||
                                first_item(event.actor, state) != Item::kUpdate)) {
    set_stage(event.update, Stage::kDone);  // The atomic has failed its compare.
  }
  if (event.kind == ActionKind::kCompleteInError) {
    drop_results(event);
  }
  set_stage(id, Stage::kDone);
  events_.mark(id).time = static_cast<uint32_t>(state);
}

// Its request's results can land no more. If it had any left, nor can those that must follow them.
void Histories::drop_results(const Event& completion) {
  const bool keep_order = table_.program.queue_pair_of(completion.actor).placement != Placement::kAny;
  for (EventId id = completion.results.first, end = completion.results.end; id < end; ++id) {
    if (!events_.is_done(id)) {
      set_stage(id, Stage::kDone);
      end = keep_order ? events_.lanes(completion.actor).returns.end : end;
    }
  }
}

Item Histories::first_item(EndId end, State state) const {
  return table_.directions[end]
      .item_kinds[tape_.read(table_.layout.directions[end].items.bit_field(0, Part::kKind), state)];
}

uint32_t Histories::in_flight(EndId end, State state) const {
  const DirectionLayout& direction = table_.layout.directions[end];
  const uint32_t items = tape_.read_size(direction.items, state);
  return items - tape_.read(direction.placing, state);
}

uint32_t Histories::choice_of(EventId id, State state) const {
  const Event& event = events_[id];
  if (event.kind == ActionKind::kDrain) {
    return events_.choice_of_drain(id, state);
  }
  if (event.kind == ActionKind::kPlace && !event.is_notice && !event.is_update &&
      table_.plan.directions[event.actor].word_places != 0) {
    return count_arrivals_before(id, false) + (first_item(event.actor, state) == Item::kWord ? 0 : 1);
  }
  uint32_t ahead = 0;
  for (EventId other = event.counted.first; other < event.counted.end; ++other) {
    ahead += !events_.is_done(other) && events_[other].kind == event.kind && is_counted(events_[other], ahead)
                 ? 1
                 : 0;
  }
  return ahead;
}

// Words that overtake lie in the order of their arrival.
uint32_t Histories::count_arrivals_before(EventId id, bool with_notices) const {
  const Lanes& lanes = events_.lanes(events_[id].actor);
  const auto arrival = [&](EventId place) {
    return std::pair(events_[lanes.accept_of(place)].mark.time, place);
  };
  uint32_t ahead = 0;
  for (EventId other = lanes.places.first; other < lanes.places.end; ++other) {
    ahead += !events_.is_done(other) && (with_notices || !events_[other].is_notice) &&
                     !events_[other].is_update && events_.is_done(lanes.accept_of(other)) &&
                     arrival(other) < arrival(id)
                 ? 1
                 : 0;
  }
  return ahead;
}

// A result counts once it can land. An automatic event has happened, unless it is a notice behind a word.
bool Histories::is_counted(const Event& other, uint32_t ahead) const {
  if (other.automatic) {
    return other.is_notice && ahead != 0;
  }
  const EventSpan served = other.kind == ActionKind::kLand ? other.needs[1] : EventSpan();
  return served.first == served.end || events_.is_done(served.end - 1);
}

}  // namespace ringcheck::compiler
