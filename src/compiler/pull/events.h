// The backlog as a pull sees it, through the tape; and what each event clashes with: what could happen before
// it, but not equally well after it. clashes.cc has the table. For one thread at a time.
#pragma once

#include <vector>

#include "compiler/pull/tape.h"

namespace ringcheck::compiler {

class Events {
 public:
  Events(const PullTable& table, Backlog& backlog, Tape& tape)
      : table_(table), backlog_(backlog), tape_(tape) {}

  const Event& operator[](EventId id) const { return backlog_.shapes.events[id]; }
  EventMark& mark(EventId id) { return backlog_.shapes.events[id].mark; }
  Stage stage(EventId id) const { return backlog_.shapes.stages[id]; }
  Stage set_stage(EventId id, Stage stage) { return std::exchange(backlog_.shapes.stages[id], stage); }
  bool is_done(EventId id) const { return stage(id) == Stage::kDone; }
  bool is_pending(EventId id) const { return stage(id) == Stage::kPending; }
  bool has(EventId id, Trait trait) const { return (tape_.traits_of(id) & trait) != 0; }

  const Lanes& lanes(EndId end) const { return tape_.shape(end).lanes; }
  bool has_failed_requests(EndId end) const { return lanes(end).failures.contains(lanes(end).completion); }
  EventSpan of_part(uint32_t part) const { return tape_.shape(part).lanes.all; }
  EventSpan commits(uint32_t thread) const { return of_part(table_.part_of_commits(thread)); }
  std::span<const EventId> updates(EndId end) const { return tape_.shape(end).updates; }
  // The first is from Tape::first_on_word().
  EventId next_on_word(EventId id) const { return backlog_.next_on_word(id); }

  // Each of these appends to `list` (clashes.cc).
  void list_clashes(EventId id, std::vector<EventId>& list) const;
  void list_pending(EventSpan span, std::vector<EventId>& list) const;  // But not the automatic ones.
  void list_service(EndId end, std::vector<EventId>& list) const;       // What its responder has yet to do.
  void list_results(EndId end, std::vector<EventId>& list) const;
  // Of its own requests, by an error of the end. If what was served can still land and succeed, it cuts off
  // the service instead.
  void list_cut_off(EndId end, bool spares_served, std::vector<EventId>& list) const;

  // Device memory (device_events.cc). `state` is one that events have led to.
  uint32_t choice_of_drain(EventId drain, Tape::State state) const;
  EventId drain_awaited_by(EventId sample, Tape::State state) const;  // If it is refused; or kNone.

  // What can become of a word's pending writes.
  enum class Doubt : uint8_t {
    kNone,
    kLate,  // Some are late, and may vanish. They are all alike or are the only ones.
    kRace,  // They can come in several orders, or some that would replace others may vanish.
  };
  Doubt doubt_of(EventId first) const;  // The first on the word.

 private:
  const Event& at(EventId id) const { return (*this)[id]; }
  void list_useful(EndId end, EventSpan span, std::vector<EventId>& list) const;
  bool places_known_value(EventId id) const;
  bool place_the_same(EventId one, EventId other) const;
  bool updates_at_once(EventId own) const;
  bool runs_behind(EventId other, EventId id) const;
  void list_held_up(const Event& atomic, std::vector<EventId>& list) const;
  void list_shut_out(EventId accept, std::vector<EventId>& list) const;
  void list_clashes_of_piece(const Event& event, std::vector<EventId>& list) const;
  bool sees_past_drain(const Event& one, const Event& other) const;
  void list_device_clashes(EventId id, std::vector<EventId>& list) const;

  const PullTable& table_;
  Backlog& backlog_;
  Tape& tape_;
};

}  // namespace ringcheck::compiler
