// The one rule of pulling: an event is taken after each of its histories.
//
// A history is what the event needs, and then any choice of what it clashes with, each taken by the same
// rule. Every other event can wait until afterwards. An event that a choice leaves out is frozen until the
// one that made the choice has happened, so no history is met twice. All steps are taken by the kernel, so
// every state that comes of them is real, whatever the events say. For one thread at a time.
//
// Only a choice recurses. Most events offer none, and are taken in a loop, since a processor mispredicts
// every return from a deep chain of calls.
#pragma once

#include "compiler/pull/events.h"

namespace ringcheck::compiler {

class Histories {
 public:
  using State = Tape::State;  // It lasts while the call that it is passed to does.
  using Then = Callback<void, State>;
  // Is told a state, and how many choices have led to it. Says whether to choose more from there.
  using Visit = Callback<bool, State, uint32_t>;

  class Listener {
   public:
    // A history ends at an event that fails, or that lets a thread go on.
    virtual void event_failed(int64_t status, State state) = 0;
    virtual void thread_woke(State state) = 0;
    // Orders of racing writes multiply, so a history that has reversed a few ends as a step of its own.
    virtual void history_was_cut(State state) = 0;
    // Gives the state from which the history goes on, after any steps that commute with all events.
    virtual State acknowledged(EndId end, State state) = 0;

   protected:
    ~Listener() = default;
  };

  Histories(const PullTable& table, Events& events, Tape& tape, Listener& listener);

  bool is_free(EventId id) const {
    const EventId owner = events_[id].mark.frozen_by;
    return events_.is_pending(id) &&
           (owner == kNone || (owner != kCaller && events_.stage(owner) != Stage::kWanted)) &&
           !events_.has(id, kVisible);
  }

  // Once the tape's budget is spent, these leave things out.
  void take(EventId id, State state, Then then);
  void take_all(EventSpan span, State state, Then then);
  // Takes each choice of one or more of the events that `list` has from `first` on, and removes them from it.
  void choose(size_t first, State state, Visit visit);

  std::vector<EventId> list;

 private:
  static constexpr EventId kCaller = kNone - 1;
  static constexpr State kEnded{kNone};

  struct Change {
    EventId id = 0;
    Stage before = Stage::kPending;
  };

  // Takes back, when it ends, the changes of stage since it began.
  class Scope;

  void set_stage(EventId id, Stage stage);
  bool want(EventId id, EventId by, uint32_t need);
  void pursue(EventId id, uint32_t need, EventId next, EventId end, State state, Then then);

  void branch(EventId id, size_t first_clash, EventId end, State state, Then then);
  auto go_on_after(EventId id, EventId end, Then then);
  bool is_shut_out(EventId id, EventId owner) const;
  void choose_from(EventId owner, size_t first, size_t end, uint32_t chosen, State state, Visit visit);
  EventId holder_of(const Event& event, EventId id) const;
  void happen(EventId id, State state, Then then);
  bool attempt(EventId id, State state, Then then);
  void unblock(EventId id, State state, Then then);
  void make_room(EventId id, State state, Then then);
  void time_out(EventId id, State state, Then then);
  void lose_stale(EventId id, State state, Then then);
  // These are for a Scope to take back. The first two move `state` on, or make it kEnded if the history
  // ends.
  bool advance(EventId id, State& state);
  bool run(EventId id, SmallStep small, State& state);
  void mark_done(EventId id, State state);
  bool has_succeeded(const Event& event) const;
  void drop_results(const Event& completion);
  Item first_item(EndId end, State state) const;
  uint32_t in_flight(EndId end, State state) const;
  uint32_t choice_of(EventId id, State state) const;

  uint32_t count_arrivals_before(EventId id, bool with_notices) const;
  bool is_counted(const Event& other, uint32_t ahead) const;

  // piece_histories.cc
  uint32_t index_of_piece(const Lanes& lanes, EventId piece) const;
  bool advance_piece(EventId id, State& state);

  const PullTable& table_;
  Events& events_;
  Tape& tape_;
  Listener& listener_;

  uint32_t time_outs_ = 0;  // On the path.
  uint32_t reversals_ = 0;  // Likewise.

  std::vector<std::pair<EventId, EventId>> thawed_;  // What each event that is frozen was frozen by before.
  std::vector<Change> trail_;                        // The changes of stage on the path.
};

}  // namespace ringcheck::compiler
