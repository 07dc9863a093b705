#pragma once

#include <array>

#include "language/program.h"
#include "merge/action.h"

namespace ringcheck::compiler {

using EventId = uint32_t;

struct EventSpan {
  bool contains(EventId id) const { return id - first < end - first; }
  bool empty() const { return first == end; }

  EventId first = 0;
  EventId end = 0;
};

// An id that stands for no step counts as done.
enum class Stage : uint8_t { kDone, kPending, kWanted };

// What Histories notes about an event.
struct EventMark {
  EventId frozen_by = kNone;
  uint32_t time = 0;  // At which it last happened; 0 if it is no step.
  // While it is wanted: the event that needs it, or kNone for the caller, and in which span of its needs.
  EventId wanted_by = kNone;
  uint32_t need = 0;
};

struct Event {
  // To the placement queue, under `srd`.
  bool adds_word() const {
    return kind == ActionKind::kRepeatWord || (kind == ActionKind::kPieceAtResponder && !is_notice);
  }

  ActionKind kind = ActionKind::kPlace;  // kTimeOut stands for all that the end has.
  bool writes = false;
  bool automatic = false;    // It happens as an eager step, or with the event before it.
  bool is_update = false;    // It places what an atomic has left at the head of the placement queue.
  bool is_notice = false;    // It raises one, or accepts one that is a piece.
  bool is_strict = false;    // It places a word that a read of device memory waits for.
  bool may_vary = false;     // It touches a word, or can be visible.
  bool starves = false;      // An accept for which there is no receive.
  bool completes = false;    // A time-out that takes the first error completion with it.
  bool is_of_piece = false;  // See piece_reader.h.
  bool is_optional = false;  // The fabric can come to rest without it. It is always visible.
  uint32_t actor = 0;
  std::array<EventSpan, 3> needs{};
  EventSpan counted;  // Its choice is how many of these have yet to happen.
  EventSpan follows;  // Events of its own kind that it needs, if only through others.
  // What it would drop: an error completion's landings; under `srd` or `ud`, fetches or the accepts of
  // pieces.
  EventSpan results;
  EventSpan rivals;   // Under `srd` or `ud`: the events that add to the same queue, in any order.
  EventSpan success;  // And those that acknowledge its request instead. It is then no step.
  EventMark mark;
  EventId piece = kNone;   // The accept of the piece that takes its step.
  EventId update = kNone;  // Of an atomic.
  EventId atomic = kNone;  // Of an update, unless it has run.
};

inline constexpr std::array kTimeOuts = {ActionKind::kTimeOut, ActionKind::kTimeOutByLoss,
                                         ActionKind::kTimeOutByLinkFailure, ActionKind::kTimeOutOnFailedPath};

// What can befall a piece instead of its next step.
inline constexpr std::array kOptions = {
    ActionKind::kRepeatWord,       ActionKind::kNoticeOutruns, ActionKind::kRepeatDatagram,
    ActionKind::kDatagramOutruns,  ActionKind::kDrop,          ActionKind::kDropByLoss,
    ActionKind::kDropByLinkFailure};

// The events of one direction. `accepts` and `places` have an id for each item, and `samples`, `returns` and
// `acknowledgements` one for each entry of the send queue, if they are not empty.
struct Lanes {
  EventSpan all;
  EventSpan fetches;
  EventSpan accepts;
  EventSpan places;
  EventSpan atomics;  // With their updates.
  EventSpan raises;   // One for each notice, in order.
  EventSpan samples;
  // One for each of `samples`. It is no step, and needs that sample and the earlier ones without which it
  // would be of no use after an error.
  EventSpan useful_samples;
  EventSpan returns;
  EventSpan acknowledgements;
  // Under `late_successes`, one for each request that has yet to be served. It is no step, and only needs all
  // that serves this request and those before.
  EventSpan services;
  // Under `late_errors`, one for each request. In error it is its completion. Otherwise it is a time-out with
  // that request as the oldest, and then its completion.
  EventSpan failures;
  EventId time_out = kNone;
  uint8_t time_outs = 0;  // A bit for each of kTimeOuts that it can be.
  EventId vanish = kNone;
  EventId completion = kNone;  // That makes the next completion, other than by a time-out.
  EventId notice = kNone;      // That raises the next notice.
  // Under `srd` and `ud`, any of several can. An event of these spans is no step, and only needs one of
  // those.
  EventSpan next_completions;
  EventSpan next_notices;
  EventSpan pieces;                  // The last of `accepts`.
  EventId time_out_in_turn = kNone;  // As `time_out`, but always in each order with the completions.

  bool can_time_out(ActionKind kind) const {
    return (time_outs >> (std::ranges::find(kTimeOuts, kind) - kTimeOuts.begin()) & 1) != 0;
  }
  EventId accept_of(EventId place) const { return place - places.first + accepts.first; }
  EventId place_of(EventId accept) const { return accept - accepts.first + places.first; }
};

}  // namespace ringcheck::compiler
