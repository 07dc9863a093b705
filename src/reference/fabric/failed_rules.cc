// Failed requests: those of an end in error that have yet to get their completions. They stay in `requests`,
// where the usual steps fetch, transmit and land for them. What one can no longer do is marked as done.
// After a `close` or a denied key, those that were `served` by then can still be acknowledged.
#include <algorithm>
#include <span>
#include <utility>

#include "reference/fabric/names.h"
#include "reference/fabric/rules.h"

namespace ringcheck::rules {
namespace {

bool is_unsent(const Request& request) { return request.transmitted < packets_of(request); }

void send_no_more(Request& request) {
  request.transmitted = packets_of(request);
  if (has_source(request.verb)) {
    std::ranges::fill(request.data, Datum{Datum::kPassed, 0});
  }
}

void drop_result(Request& request) {
  if (replies(request.verb)) {
    std::ranges::fill(request.data, Datum{Datum::kPassed, 0});
  }
}

// Whether a result that will never land whole keeps those behind it from landing.
bool results_keep_order(const Program& program, EndId id) {
  return program.queue_pair_of(id).placement != Placement::kAny;
}

// Only what the responder has served can still land.
void drop_unserved_results(const Program& program, EndState& end, EndId id) {
  bool blocked = (end.next_error != Status::kFlushed && program.old.giving_up_drops_results) ||
                 program.queue_pair_of(id).ordered_landing || program.queue_pair_of(id).has_pieces();
  for (Request& request : std::span(end.requests).subspan(end.served)) {
    request.ahead = request.device_ahead = 0;
    if (blocked || is_flush(request.verb)) {
      drop_result(request);
    }
    for (Datum& datum : request.data) {
      if (has_result(request.verb) && datum.stage == Datum::kAwaited) {
        datum.stage = Datum::kPassed;
        blocked = results_keep_order(program, id);
      }
    }
  }
}

// Only the first `served` requests can still lift a fence, or let an end that has answered fetch again.
void drop_held_packets(EndState& end, uint32_t served) {
  bool replies_due = false;
  bool held = served == 0 && std::exchange(end.answered, 0) != 0;
  for (Request& request : std::span(end.requests).subspan(served)) {
    held = held || (request.fence && replies_due && is_unsent(request));
    replies_due = replies_due || replies(request.verb);
    if (held) {
      send_no_more(request);
    }
  }
}

}  // namespace

void fail_requests(Move& move, EndId id, Status first) {
  EndState& end = move.state.ends[id];
  end.next_error = first;
  if (first == Status::kFlushed && !move.program.queue_pair_of(id).is_srd()) {
    end.served = std::ranges::find_if_not(end.requests, is_served) - end.requests.begin();
  }
  drop_held_packets(end, move.program.old.errors_keep_fences ? 0 : end.served);
  drop_unserved_results(move.program, end, id);
  end.with_pieces = move.program.queue_pair_of(id).is_srd() ? end.requests.size() : 0;
}

void complete_at_once_in_old_fabrics(Move& move, EndId id) {
  while (move.program.old.errors_complete_at_once && can_complete_in_error(move.state.ends[id])) {
    complete_in_error(move, id);
  }
}

void post_in_error(Move& move, EndId id, Request request) {
  send_no_more(request);
  drop_result(request);
  move.state.ends[id].requests.push_back(std::move(request));
  complete_at_once_in_old_fabrics(move, id);
}

bool has_unsent_packets(const EndState& end) { return std::ranges::any_of(end.requests, is_unsent); }

void drop_unsent_packets(EndState& end) {
  std::ranges::for_each(end.requests, send_no_more);
  end.with_pieces = 0;
}

void stop_failed_requests(EndState& end) {
  end.served = end.answered = 0;
  drop_unsent_packets(end);
  std::ranges::for_each(end.requests, drop_result);
}

bool can_complete_in_error(const EndState& end) { return end.error && !end.requests.empty(); }

void complete_in_error(Move& move, EndId id) {
  EndState& end = move.state.ends[id];
  if (std::exchange(end.served, 0) != 0) {  // No `OK` follows an error completion.
    drop_held_packets(end, 0);
    drop_unserved_results(move.program, end, id);
  }
  const Request request = take_oldest(end.requests);
  if (is_unsent(request)) {  // What follows it would be out of sequence.
    drop_unsent_packets(end);
  }
  // An adapter that gives up writes that completion behind all the results that it has taken.
  if (end.next_error != Status::kFlushed ||
      (has_result(request.verb) && !has_landed(request) && results_keep_order(move.program, id))) {
    std::ranges::for_each(end.requests, drop_result);
  }
  end.with_pieces -= end.with_pieces != 0 ? 1 : 0;
  complete(end, std::exchange(end.next_error, Status::kFlushed), request.id);
}

// The rules.

namespace {

Subject oldest_and_its_status(const Attempt& at) {
  return {.verb = name_of(at.end().requests.front().verb),
          .remark = std::string(name_of(at.end().next_error))};
}

constexpr auto kFailedTable = std::to_array<Rule>({
    {.kind = StepKind::kCompleteInError,
     .enabled = [](const Attempt& at) { return can_complete_in_error(at.end()); },
     .fire = [](Move& move, Step step) { complete_in_error(move, step.actor); },
     .subject = oldest_and_its_status,
     .track = [](Tracking& taken) { taken.fail_all(taken.step.actor); }},
});

}  // namespace

constinit const std::span<const Rule> kFailedRules = kFailedTable;

}  // namespace ringcheck::rules
