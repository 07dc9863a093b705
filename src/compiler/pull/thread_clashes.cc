// The events that a thread's step needs, or that could not equally well come after it. A step that has no
// rule here has the events that it might see offered, which is slow but loses no run.
//
// What each step of a thread pulls:
// - Load: Each write of its word. A history is dropped if an earlier point of it gave the same *view*: the
//   value, or the outcome of the test if the thread keeps only that. Where the thread keeps old values of the
//   word, only the point just before counts, and none in a race. A load of an old value pulls nothing, since
//   an earlier load gives that.
// - A store under `sc`, a CPU atomic: Each use of its word.
// - `poll`, `recv`, a test, a step that waits: What makes it ready: the next completion or notice, a time-out
//   with its first completion, room, its own commits, or what `settle` or `drained` waits for.
// - `close`, `reset`: What an error of its end would cut off, and a time-out of either end that could be a
//   fault. With late successes, results and acknowledgements can come after a `close`, so it cuts off their
//   service instead. A `reset` also cuts off fetches.
// - `revoke`: The accepts and samples of requests with a key for its region. Its wait pulls the words and
//   atomics that it waits for; under `srd`, or if an error could drop one, each event of that queue pair is a
//   step.
// - `quiet()`: Everything: it is taken from each quiet successor.
// - An adapter's death: Its ends' fetches, and what a `close` would cut off of their own requests, or a
//   time-out where one can fall silent. Its stop pulls what a `close` does, and the placing and raising
//   there. Falling silent later pulls nothing: only a post can tell, and the commits before one are
//   observable.
// - A crash: Its host's fetches and time-outs, what that serves as a responder, and its peers' time-outs that
//   would be faults. It wipes out the effect of any other event there, since those on persistent words are
//   observable. So a write-back pulls nothing.
//
// Before a step with no row, each event of its queue pair is a step of its own. So is every event before a
// post that fails by lending a word in another thread's buffer, since a commit would let it pass. A pulled
// step also ends at an event that lets a thread go on from an eager step, and early in a race of many writes,
// since such orders multiply.
#include "compiler/pull/puller.h"

namespace ringcheck::compiler {
namespace {

int64_t has_room(const PullTable& table, const uint64_t* state, EndId end, uint32_t /*unused*/) {
  return table.room(end, state) > 0 ? 1 : 0;
}

}  // namespace

void Puller::list_time_out(EndId end) {
  if (const EventId time_out = events_.lanes(end).time_out_in_turn; time_out != kNone) {
    histories_.list.push_back(time_out);
  }
}

void Puller::list_faulty_time_out(EndId end) {
  if (const Lanes& lanes = events_.lanes(end); lanes.can_time_out(ActionKind::kTimeOutByLinkFailure) ||
                                               lanes.can_time_out(ActionKind::kTimeOutByLoss)) {
    list_time_out(end);
  }
}

// The time-outs that leave the end an error completion. In error, any request can be the first to get a
// completion, if unsignaled ones before it can succeed.
void Puller::list_failures(EndId end) {
  if (table_.program.queue_pair_of(end).has_pieces()) {
    return;  // It is among the next completions.
  }
  if (!table_.plan.directions[end].late_errors) {
    list_time_out(end);
  } else if (events_.lanes(end).time_out != kNone || table_.plan.directions[end].late_successes) {
    events_.list_pending(events_.lanes(end).failures, histories_.list);
  }
}

void Puller::list_commits(uint32_t thread) { events_.list_pending(events_.commits(thread), histories_.list); }

// Of the end's own requests, a death cuts off what a `close` does, or if it falls silent what a time-out
// does. The end still serves its peer.
void Puller::list_for_death(EndId end) {
  std::vector<EventId>& list = histories_.list;
  events_.list_pending(events_.lanes(end).fetches, list);
  const bool spares_served = table_.plan.directions[end].late_successes;
  if (!spares_served || can_fall_silent(table_.program, end)) events_.list_cut_off(end, false, list);
  if (spares_served) events_.list_cut_off(end, true, list);
}

void Puller::list_for_closing(EndId end) {
  if (tape_.read(table_.layout.directions[end].error, State::kFirst) == 0) {
    events_.list_cut_off(end, table_.plan.directions[end].late_successes || fails_alone(table_.program, end),
                         histories_.list);
  }
  events_.list_service(peer_of(end), histories_.list);
}

// It closes the end, and loses what that has accepted.
void Puller::list_for_stop(EndId end) {
  std::vector<EventId>& list = histories_.list;
  const Lanes& arriving = events_.lanes(peer_of(end));
  list_for_closing(end);
  events_.list_pending(arriving.places, list);
  std::ranges::copy(events_.updates(peer_of(end)), std::back_inserter(list));
  events_.list_pending(arriving.raises, list);
}

// It wipes out all that has only its own host to tell of it: placed words, results, notices and completions.
void Puller::list_for_crash(EndId end) {
  events_.list_pending(events_.lanes(end).fetches, histories_.list);
  events_.list_service(peer_of(end), histories_.list);
}

Puller::Pull Puller::list_for_drained(EndId end, State state) {
  const DirectionLayout& direction = table_.layout.directions[end];
  if (tape_.read(direction.error, state) == 0 && tape_.read(direction.timed_out, state) == 0) {
    if (const EventId time_out = events_.lanes(end).time_out_in_turn; time_out != kNone) {
      take_alone(time_out, state);
    }
    return Pull::kNothing;
  }
  // An error of the responder lets it drop the atomics that it has yet to run.
  const bool is_simple = tape_.read_size(direction.stale, state) == 0 &&
                         !table_.plan.directions[end].defers_atomics &&
                         !table_.program.queue_pair_of(end).has_pieces();
  return is_simple ? Pull::kDraining : Pull::kOffer;
}

// It waits for the oldest items of the placement queue, and then for the oldest delayed notices.
Puller::Pull Puller::list_for_settle(uint32_t thread, EndId end, State state) {
  const DirectionLayout& arriving = table_.layout.directions[peer_of(end)];
  const Lanes& lanes = events_.lanes(peer_of(end));
  if (tape_.read_size(arriving.unexecuted, state) != 0) {
    return Pull::kOffer;
  }
  const auto first = [](EventSpan lane, int64_t count) {
    return EventSpan{lane.first, std::min<EventId>(lane.end, lane.first + count)};
  };
  keeps_wakings_ = true;
  histories_.take_all(
      first(lanes.places, tape_.read(arriving.settles.at(thread), state)), state, [&](State placed) {
        histories_.take_all(first(lanes.raises, tape_.read(arriving.settle_notices.at(thread), placed)),
                            placed, [&](State next) {
                              if (next != State::kFirst) {
                                record(kTaken, next);
                              }
                            });
      });
  keeps_wakings_ = false;
  return Pull::kNothing;
}

// `operand` is the end that the step names, or the first event on a word that it writes. `is_ready` says that
// the step is enabled as things stand, or that a test is true.
Puller::Pull Puller::list_for(uint32_t thread, Pc pc, uint32_t operand, bool is_ready, State state) {
  const Instruction& at = table_.program.threads[thread].code[pc];
  std::vector<EventId>& list = histories_.list;
  if (writes_memory(table_.program, at.code)) {
    for (EventId id = operand; id != kNone; id = events_.next_on_word(id)) {
      list.push_back(id);
    }
    return Pull::kEachChoice;
  }
  switch (at.code) {
    case Code::kClose:
      // A time-out is a fault only while both ends are out of error. A `loss` matters only to the coverage.
      if (const DirectionLayout& end = table_.layout.directions[operand];
          !is_ready || (tape_.read(end.error, state) != 0 && tape_.read(end.serving, state) == 0)) {
        return Pull::kNothing;
      }
      if (fails_alone(table_.program, operand) && events_.lanes(operand).time_out != kNone) {
        return Pull::kOffer;  // Any of its requests can time out first.
      }
      list_for_closing(operand);
      list_time_out(operand);
      list_faulty_time_out(peer_of(operand));
      return Pull::kEachChoice;
    case Code::kReset:
      events_.list_pending(events_.lanes(operand).fetches, list);
      // A plain packet can as well arrive stale, and an acknowledgement leaves no trace.
      if (!has_plain_packets(table_.plan, table_.layout.directions[operand], operand)) {
        events_.list_pending(events_.lanes(operand).accepts, list);
        events_.list_pending(events_.lanes(operand).atomics, list);
      }
      events_.list_results(operand, list);
      events_.list_service(peer_of(operand), list);
      list_time_out(operand);
      list_time_out(peer_of(operand));
      return Pull::kEachChoice;
    case Code::kBeginRevoke:
      for (const EndId end : table_.used_ends) list_keyed_service(end, at.number);
      return Pull::kEachChoice;
    case Code::kDrained:
      return is_ready ? Pull::kNothing : list_for_drained(operand, state);
    case Code::kBeginSettle:
    case Code::kPostRecv:
    case Code::kDeliver:
    case Code::kAbort:
    case Code::kCut:
    case Code::kLoadFence:
    case Code::kStoreFence:
      return Pull::kNothing;
    default:
      return is_ready && !is_undeclared(at.code) ? Pull::kNothing
                                                 : list_for_waiting(thread, pc, operand, state);
  }
}

// What can make the step ready.
Puller::Pull Puller::list_for_waiting(uint32_t thread, Pc pc, uint32_t operand, State state) {
  const Instruction& at = table_.program.threads[thread].code[pc];
  std::vector<EventId>& list = histories_.list;
  const auto list_event = [&](EventId id) { id != kNone ? list.push_back(id) : void(); };
  const auto list_room = [&] {
    const EventSpan acknowledgements = events_.lanes(operand).acknowledgements;
    for (EventId id = acknowledgements.first;
         !table_.program.queue_pair_of(operand).holds_places() && id < acknowledgements.end; ++id) {
      list_event(events_.is_pending(id) ? id : kNone);
    }
    if (fails_alone(table_.program, operand) && !table_.program.queue_pair_of(operand).holds_places()) {
      list_time_out(operand);
    }
  };
  const auto list_all = [&](EventSpan span) {
    for (EventId id = span.first; id < span.end; ++id) {
      list.push_back(id);
    }
  };
  switch (at.code) {
    case Code::kPoll:
    case Code::kHasCompletion:
      list_event(events_.lanes(operand).completion);
      list_all(events_.lanes(operand).next_completions);
      list_failures(operand);
      return Pull::kUntilReady;
    case Code::kRecv:
    case Code::kHasNotice:
      list_event(events_.lanes(peer_of(operand)).notice);
      list_all(events_.lanes(peer_of(operand)).next_notices);
      return Pull::kUntilReady;
    case Code::kFailed:
      list_time_out(operand);
      return Pull::kUntilReady;
    case Code::kHasRoom:
      list_room();
      return Pull::kUntilReady;
    case Code::kPost:
      if (table_.plan.is_fenced_post(thread, pc)) {
        list_commits(thread);
      }
      if (tape_.ask(has_room, state, operand) == 0) {
        list_room();
      }
      return Pull::kUntilReady;
    case Code::kStore:
    case Code::kFence:
    case Code::kAwaitStores:
      list_commits(thread);
      return Pull::kUntilReady;
    case Code::kFinishSettle:
      return list_for_settle(thread, operand, state);
    default:
      return Pull::kOffer;
  }
}

}  // namespace ringcheck::compiler
