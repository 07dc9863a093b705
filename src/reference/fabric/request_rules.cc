// The life of a request after its post: transmit, accept, place, sample, land, acknowledge.
#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {
namespace {

bool any_at(const Request& request, Datum::Stage stage) {
  return std::ranges::find(request.data, stage, &Datum::stage) != request.data.end();
}

bool update_pending(const Fabric& fabric, const State& state, EndId responder) {
  return std::ranges::any_of(fabric.adapters()[fabric.adapter_of(responder)].ends, [&](EndId end) {
    const std::vector<Pending>& queue = state.ends[end].placement;
    return std::ranges::find(queue, Pending::kUpdate, &Pending::kind) != queue.end();
  });
}

// A write holds its place from when its last word is accepted. Execute needs no place.
uint32_t placement_places(const QueuePair& queue_pair, const EndState& end) {
  return std::ranges::count_if(end.placement, [&](const Pending& item) {
    return item.last && (item.kind != Pending::kUpdate || queue_pair.ordered_atomics);
  });
}

Wait word_wait(const Fabric& fabric, const State& state, EndId requester) {
  const auto words =
      std::ranges::count(state.ends[peer_of(requester)].placement, Pending::kWord, &Pending::kind);
  return words < fabric.word_places(requester) ? Wait::kNot : Wait::kForPlacementRoom;
}

// Tells the request of what was the oldest packet in flight, and gives it. Null if that is gone or has
// failed.
Request* note_accepted(EndState& sender, const Packet& packet) {
  if (sender.error) {
    return nullptr;
  }
  if (sender.forestalled != 0) {
    sender.forestalled -= packet.last ? 1 : 0;
    return nullptr;
  }
  Request& request = *std::ranges::find_if(
      sender.requests, [](const Request& candidate) { return candidate.accepted < candidate.transmitted; });
  ++request.accepted;
  return &request;
}

// A packet that overtook counts as accepted once all before it are.
void drop_marks(EndState& sender) {
  while (!sender.in_flight.empty() && sender.in_flight.front().is_mark()) {
    note_accepted(sender, take_oldest(sender.in_flight));
  }
}

// How many items of the placement queue an atomic that is accepted now must wait for.
uint32_t ahead_of_atomic(const Program& program, const State& state, EndId requester, const Packet& atomic) {
  const std::vector<Pending>& queue = state.ends[peer_of(requester)].placement;
  const auto can_pass = [&](const Pending& item) {
    return relaxes_atomics(program, requester) && !atomic.strict &&
           (item.kind == Pending::kWord ||
            (item.kind == Pending::kNotice && program.queue_pair_of(requester).words_pass_notices()));
  };
  return queue.rend() - std::find_if_not(queue.rbegin(), queue.rend(), can_pass);
}

// Its update becomes that item of the placement queue. Gives the word's old value.
int64_t run_atomic(Move& move, const Packet& packet, EndId end, uint32_t item) {
  EndState& responder = move.state.ends[end];
  see_doorbells(move, end);
  const int64_t old = adapter_reads(move.fabric, move.state, end, packet.address);
  if (const std::optional<int64_t> update = update_of(packet, old)) {
    if (const auto fitted = move.fitted(packet.address, *update, "a " + std::string(name_of(packet.verb)))) {
      responder.placement.insert(responder.placement.begin() + item,
                                 {.kind = Pending::kUpdate, .address = packet.address, .value = *fitted});
    }
  }
  return old;
}

// Whether an accepted read or flush still waits for something earlier. A flush that covers a range waits for
// the words, updates and atomics in that range, and for nothing else.
bool is_held_up(const State& state, EndId requester, uint32_t index) {
  const EndState& sender = state.ends[requester];
  const Request& request = sender.requests[index];
  if (!is_flush(request.verb) || request.operand == 0) {
    return request.ahead != 0;
  }
  const auto covers = [&](uint32_t address) {
    return address >= request.remote && address < request.remote + request.operand;
  };
  auto earlier = std::ranges::count_if(std::span(sender.requests).first(index), [](const Request& other) {
    return is_atomic(other.verb) && any_at(other, Datum::kAwaited);
  });
  for (const Unexecuted& atomic : sender.unexecuted) {
    if (atomic.stale) continue;
    if (earlier > 0 && covers(atomic.packet.address)) return true;
    --earlier;
  }
  const std::vector<Pending>& queue = state.ends[peer_of(requester)].placement;
  return std::ranges::any_of(
      queue | std::views::take(request.ahead) | std::views::drop(first_of_connection(queue, queue.size())),
      [&](const Pending& item) { return item.kind != Pending::kNotice && covers(item.address); });
}

}  // namespace

// 2. Transmit.

uint32_t next_to_transmit(const EndState& end) {
  uint32_t replies_due = 0;  // Earlier reads, atomics and flushes.
  for (uint32_t index = 0; index < end.requests.size(); ++index) {
    const Request& request = end.requests[index];
    if (request.transmitted < packets_of(request)) {
      return request.fence && replies_due > end.answered ? kNone : index;
    }
    replies_due += replies(request.verb) ? 1 : 0;
  }
  return kNone;
}

uint32_t answerable(const EndState& end) {
  uint32_t replies_due = 0;
  for (const Request& request : end.requests) {
    if (request.transmitted < packets_of(request)) {
      // A source could not be fetched until the results are in memory.
      return request.fence && !has_source(request.verb) && replies_due > end.answered ? replies_due : 0;
    }
    if (replies(request.verb) && any_at(request, Datum::kAwaited)) {
      break;
    }
    replies_due += replies(request.verb) ? 1 : 0;
  }
  return 0;
}

uint32_t request_of(const State& state, Step step) {
  const bool sends = kSteps[step.kind].subject == StepRow::kNextToSend;
  return sends                    ? next_to_transmit(state.ends[step.actor])
         : is_time_out(step.kind) ? step.which
                                  : step.request;
}

bool can_fetch(const Program& program, const State& state, EndId end, uint32_t word) {
  const uint32_t index = next_to_transmit(state.ends[end]);
  if (index == kNone || state.ends[end].answered != 0) {
    return false;
  }
  const Request& request = state.ends[end].requests[index];
  if (!has_source(request.verb) || word >= request.data.size() ||
      request.data[word].stage != Datum::kAwaited) {
    return false;
  }
  const bool in_address_order = word == 0 || request.data[word - 1].stage != Datum::kAwaited;
  return in_address_order || program.queue_pair_of(end).placement != Placement::kWord;
}

void fetch(Move& move, EndId end, uint32_t word) {
  EndState& requester = move.state.ends[end];
  Request& request = requester.requests[next_to_transmit(requester)];
  see_doorbells(move, end);
  request.data[word] = {Datum::kHeld, adapter_reads(move.fabric, move.state, end, request.local + word)};
}

bool can_transmit(const EndState& end) {
  const uint32_t index = next_to_transmit(end);
  if (index == kNone) {
    return false;
  }
  const Request& request = end.requests[index];
  return !is_write(request.verb) || request.data[request.transmitted].stage == Datum::kHeld;
}

void transmit(EndState& end) {
  Request& request = end.requests[next_to_transmit(end)];
  const uint32_t word = request.transmitted++;
  Packet packet{.verb = request.verb, .last = request.transmitted == packets_of(request)};
  if (is_write(request.verb)) {
    packet.address = request.remote + word;
    packet.value = request.data[word].value;
  } else if (is_atomic(request.verb)) {
    packet.address = request.remote;
    packet.value = request.operand;
    packet.expected = request.expected;
  }
  if (has_source(request.verb)) {
    request.data[word] = {Datum::kPassed, 0};
  }
  if (packet.last) {
    packet.notice = request.notice;
  }
  packet.grant = request.grant;
  packet.strict = request.strict;
  packet.unseen = request.unseen;
  end.in_flight.push_back(packet);
}

// 3. Accept.

std::optional<int64_t> update_of(const Packet& packet, int64_t old) {
  // clang-format off
  switch (packet.verb) {
    case Verb::kFetchAdd: return apply(Op::kAdd, old, packet.value);
    case Verb::kCompareSwap: return old == packet.expected ? std::optional(packet.value) : std::nullopt;
    case Verb::kWrite: case Verb::kWriteFrom: case Verb::kRead: case Verb::kFlush: case Verb::kSend: break;
  }
  // clang-format on
  return std::nullopt;
}

Wait accept_wait(const Fabric& fabric, const State& state, EndId requester) {
  const EndState& responder = state.ends[peer_of(requester)];
  if (state.ends[requester].in_flight.empty() || is_refused(fabric.program(), state, requester)) {
    return Wait::kForOthers;
  }
  const Packet& packet = state.ends[requester].in_flight.front();
  if (has_wrong_key(state, packet.verb, packet.grant)) {
    return Wait::kForOthers;
  }
  const QueuePair& queue_pair = fabric.program().queue_pair_of(requester);
  if (is_atomic(packet.verb) && queue_pair.ordered_atomics) {
    const uint32_t items = responder.placement.size();
    const bool clear = first_of_connection(responder.placement, items) == items &&
                       !update_pending(fabric, state, peer_of(requester));
    return clear ? Wait::kNot : Wait::kForOthers;
  }
  if (is_atomic(packet.verb) && state.ends[requester].unexecuted.size() >= queue_pair.most_unexecuted()) {
    return Wait::kForStaleRoom;
  }
  const bool joins = is_write(packet.verb) || (is_send(packet.verb) && !queue_pair.early_notice);
  if (const Wait wait =
          packet.notice ? receive_wait(fabric.program(), state, peer_of(requester)) : Wait::kNot;
      wait != Wait::kNot) {
    return wait;
  }
  if (fabric.word_places(requester) != 0) {
    return is_write(packet.verb) ? word_wait(fabric, state, requester) : Wait::kNot;
  }
  return joins && placement_places(queue_pair, responder) >= queue_pair.unplaced ? Wait::kForPlacementRoom
                                                                                 : Wait::kNot;
}

void accept(Move& move, EndId requester) {
  leave_copy(move, requester);
  EndState& sender = move.state.ends[requester];
  EndState& responder = move.state.ends[peer_of(requester)];
  const Packet packet = take_oldest(sender.in_flight);
  const bool early = move.program.queue_pair_of(requester).early_notice;
  // A duplicate read or flush can be answered too, so one that is served shows nothing.
  count_sequence_number(move, requester, !is_sampled(packet.verb));

  if (is_write(packet.verb)) {
    const bool last = (packet.last && (!packet.notice || early)) || move.fabric.word_places(requester) != 0;
    responder.placement.push_back({Pending::kWord, last, packet.address, packet.value, packet.strict});
  }
  if (packet.notice) {
    take_receive(move, peer_of(requester));
  }
  if (packet.notice && early) {
    responder.notices.push_back(*packet.notice);
    responder.delayed += move.program.notices_can_lag(requester) ? 1 : 0;
  } else if (packet.notice) {
    responder.placement.push_back({.kind = Pending::kNotice, .value = *packet.notice});
  }
  if (is_send(packet.verb) && packet.grant.region != kNone) {
    note_revocation(move, peer_of(requester), packet.grant.region);
  }
  const bool runs = is_atomic(packet.verb) && move.program.queue_pair_of(requester).ordered_atomics;
  const int64_t old = runs ? run_atomic(move, packet, peer_of(requester), responder.placement.size()) : 0;
  if (is_atomic(packet.verb) && !runs) {
    sender.unexecuted.push_back(
        {.packet = packet, .ahead = ahead_of_atomic(move.program, move.state, requester, packet)});
  }

  if (sender.error && is_sampled(packet.verb)) {
    add_orphan(move, requester, packet.grant, atomics_to_run(sender) + 1);
  }
  // A late packet's request is gone, so any result is dropped.
  if (Request* request = note_accepted(sender, packet)) {
    if (runs) {
      request->data[0] = {Datum::kHeld, old};
    } else if (is_sampled(request->verb)) {
      request->ahead = responder.placement.size();
      note_device_queue(move, peer_of(requester), *request);
    }
  }
  pass_earlier_connections(move.state, requester);
  drop_marks(sender);
}

Subject arriving(const Attempt& at, const Packet& packet, bool runs) {
  Subject subject{name_of(packet.verb), has_target(packet.verb) ? packet.address : kNone};
  subject.remark = at.end().error ? ", after its sender's error" : "";
  if (is_atomic(packet.verb) && runs) {
    const int64_t old = at.state.memory[packet.address];
    subject.remark +=
        fmt::format(": it reads {}{}", old, update_of(packet, old) ? "" : ", so the compare fails");
  }
  return subject;
}

Packet skip_packet(EndState& sender) {
  const Packet packet = take_oldest(sender.in_flight);
  note_accepted(sender, packet);
  drop_marks(sender);
  return packet;
}

Wait overtake_wait(const Fabric& fabric, const State& state, EndId requester, uint32_t index) {
  const std::vector<Packet>& packets = state.ends[requester].in_flight;
  if (fabric.word_places(requester) == 0 || index >= packets.size() ||
      is_refused(fabric.program(), state, requester) || !is_write(packets[index].verb) ||
      packets[index].arrived || has_wrong_key(state, packets[index].verb, packets[index].grant)) {
    return Wait::kForOthers;
  }
  return word_wait(fabric, state, requester);
}

void overtake(Move& move, EndId requester, uint32_t index) {
  count_sequence_number(move, requester, index == 0);
  leave_copy(move, requester, index);
  Packet& packet = move.state.ends[requester].in_flight[index];
  move.state.ends[peer_of(requester)].placement.push_back(
      {Pending::kWord, true, packet.address, packet.value, packet.strict});
  packet = {.verb = packet.notice ? Verb::kSend : packet.verb,
            .last = packet.last,
            .notice = packet.notice,
            .arrived = true};
  drop_marks(move.state.ends[requester]);
}

bool can_execute(const Fabric& fabric, const State& state, EndId requester, uint32_t index) {
  const std::vector<Unexecuted>& atomics = state.ends[requester].unexecuted;
  return index < atomics.size() && atomics[index].ahead == 0 &&
         !update_pending(fabric, state, peer_of(requester));
}

void execute(Move& move, EndId requester, uint32_t index) {
  EndState& sender = move.state.ends[requester];
  EndState& responder = move.state.ends[peer_of(requester)];
  const Packet packet = sender.unexecuted[index].packet;
  const int64_t awaited = sender.unexecuted[index].awaited;
  const bool parted = sender.unexecuted[index].parted;
  const uint32_t own_end = sender.unexecuted[index].own_end;
  const auto is_live = [](const Unexecuted& atomic) { return !atomic.stale; };
  const int64_t live =
      sender.unexecuted[index].stale
          ? -1
          : std::count_if(sender.unexecuted.begin(), sender.unexecuted.begin() + index, is_live);
  advance_orphans(sender, index);
  sender.unexecuted.erase(sender.unexecuted.begin() + index);
  sender.abandoned -= index < sender.abandoned ? 1 : 0;
  const size_t items = responder.placement.size();
  const uint32_t item = first_of_connection(responder.placement, parted ? std::max(own_end, 1U) - 1 : items);
  const int64_t old = run_atomic(move, packet, peer_of(requester), item);
  const bool updates = responder.placement.size() != items;
  if (updates) {
    responder.placement[item].awaited = awaited;
    responder.placement[item].ends_connection = parted && own_end == 0;
  }
  const auto count_update = [&](uint32_t& ahead, bool must_wait) {
    if (updates && (must_wait || ahead > item)) ahead = std::max(ahead, item) + 1;
  };
  uint32_t passed = 0;
  for (Request& request : sender.requests) {
    const bool waits = request.accepted > 0 && any_at(request, Datum::kAwaited);
    if (waits && is_atomic(request.verb) && passed++ == live) {
      request.data[0] = {Datum::kHeld, old};
    }
    const bool is_later = passed > live || move.program.old.updates_hold_all_reads;
    if (waits && is_sampled(request.verb)) count_update(request.ahead, !parted && is_later);
  }
  for (Unexecuted& atomic : sender.unexecuted) {
    count_update(atomic.ahead, !parted && !atomic.parted);
    count_update(atomic.own_end, false);
  }
  for (ThreadState& thread : move.state.threads) {
    if (thread.settle_end == peer_of(requester)) {
      const bool noted = index < thread.settle_atomics;
      thread.settle_atomics -= noted ? 1 : 0;
      count_update(thread.settle_ahead, noted);
    }
  }
}

void abandon_atomics(const Program& program, EndState& requester) {
  if (program.old.errors_drop_atomics) {
    requester.unexecuted.clear();
  }
  for (Unexecuted& atomic : requester.unexecuted) {
    atomic.stale = true;
  }
  requester.abandoned = requester.unexecuted.size();
}

void drop_atomics(State& state, EndId requester) {
  EndState& end = state.ends[requester];
  const uint32_t dropped = std::exchange(end.abandoned, 0);
  end.unexecuted.erase(end.unexecuted.begin(), end.unexecuted.begin() + dropped);
  for (ThreadState& thread : state.threads) {
    thread.settle_atomics -=
        thread.settle_end == peer_of(requester) ? std::min(thread.settle_atomics, dropped) : 0;
  }
}

// 4. Place.

Wait place_wait(const Program& program, const State& state, EndId end, uint32_t item) {
  const std::vector<Pending>& queue = state.ends[end].placement;
  const QueuePair& queue_pair = program.queue_pair_of(end);
  if (item >= queue.size()) {
    return Wait::kForOthers;
  }
  if (queue_pair.has_pieces()) {
    return can_place_unordered(queue, item) ? Wait::kNot : Wait::kForOthers;
  }
  const auto can_pass = [&](const Pending& earlier) {
    return queue[item].kind == Pending::kWord &&
           (earlier.kind == Pending::kWord ||
            (earlier.kind == Pending::kNotice && queue_pair.words_pass_notices())) &&
           (queue_pair.placement == Placement::kAny ||
            (queue_pair.placement == Placement::kMessage && !earlier.last));
  };
  const auto leads_connection = [&](uint32_t at) { return at == 0 || queue[at - 1].ends_connection; };
  // This is asked of each of thousands of items in each state, so it looks no further than the first
  // obstacle.
  uint32_t reached = item;
  while (!leads_connection(reached) && can_pass(queue[reached - 1])) --reached;
  if (!leads_connection(reached) || (queue[item].kind == Pending::kNotice &&
                                     (state.ends[end].delayed != 0 || waits_to_revoke(state.ends[end])))) {
    return Wait::kForOthers;
  }
  const bool full = program.old.receives_are_endless && queue[item].kind == Pending::kNotice &&
                    state.ends[end].notices.size() >= queue_pair.depth;
  return full ? Wait::kForNoticeRoom : Wait::kNot;
}

void place(Move& move, EndId end, uint32_t item) {
  EndState& responder = move.state.ends[end];
  const Pending pending = responder.placement[item];
  const bool is_earlier = item < first_of_connection(responder.placement, responder.placement.size());
  for (Unexecuted& atomic : move.state.ends[peer_of(end)].unexecuted) {
    for (uint32_t* count : {&atomic.ahead, &atomic.own_end}) {
      if (*count == item + 1 && first_of_connection(responder.placement, item) == item) *count = 0;
    }
  }
  responder.placement.erase(responder.placement.begin() + item);
  if (item > 0) responder.placement[item - 1].ends_connection |= pending.ends_connection;
  if (pending.last && item > 0) {
    responder.placement[item - 1].last = true;
  }
  if (pending.kind == Pending::kNotice) {
    responder.notices.push_back(pending.value);
    note_raised(move.state, end);
  } else if (const auto fitted = move.fitted(pending.address, pending.value, "a write_from")) {
    const uint32_t array = move.fabric.array_of(pending.address);
    adapter_writes(move, end, pending.address, *fitted, pending.strict);
    if (!is_earlier) note_unflushed(move, peer_of(end), pending.address);
    for (Request& request : move.state.ends[peer_of(end)].requests) {
      if (move.program.arrays[array].device && item < request.ahead) {
        note_device_queue(move, end, request);
      }
    }
  }
  note_departure(move.state, end, item);
}

uint32_t first_of_connection(const std::vector<Pending>& placement, uint32_t item) {
  while (item > 0 && !placement[item - 1].ends_connection) --item;
  return item;
}

void pass_earlier_connections(State& state, EndId requester) {
  const std::vector<Pending>& queue = state.ends[peer_of(requester)].placement;
  const auto pass = [&](uint32_t& ahead) {
    if (ahead != 0 && ahead <= queue.size() && queue[ahead - 1].ends_connection) ahead = 0;
  };
  for (Request& request : state.ends[requester].requests) pass(request.ahead);
  for (Unexecuted& atomic : state.ends[requester].unexecuted) {
    if (!atomic.parted) pass(atomic.ahead);
  }
}

void note_departure(State& state, EndId end, uint32_t item) {
  for (Request& request : state.ends[peer_of(end)].requests) {
    request.ahead -= item < request.ahead ? 1 : 0;
  }
  for (SrdPiece& piece : state.ends[peer_of(end)].pieces) {
    piece.ahead -= item < piece.ahead ? 1 : 0;
  }
  for (Unexecuted& atomic : state.ends[peer_of(end)].unexecuted) {
    atomic.ahead -= item < atomic.ahead ? 1 : 0;
    atomic.own_end -= item < atomic.own_end ? 1 : 0;
  }
  for (ThreadState& thread : state.threads) {
    thread.settle_ahead -= thread.settle_end == end && item < thread.settle_ahead ? 1 : 0;
  }
  pass_earlier_connections(state, peer_of(end));
}

// 5. Sample.

bool can_sample(const Program& program, const State& state, EndId requester, uint32_t index, uint32_t word) {
  const std::vector<Request>& requests = state.ends[requester].requests;
  if (index >= requests.size() || is_refused(program, state, requester)) {
    return false;
  }
  const Request& request = requests[index];
  return is_sampled(request.verb) && request.accepted == 1 &&
         !has_wrong_key(state, request.verb, request.grant) && request.device_ahead == 0 &&
         word < request.data.size() && request.data[word].stage == Datum::kAwaited &&
         !is_held_up(state, requester, index);
}

void sample(Move& move, EndId requester, uint32_t index, uint32_t word) {
  Request& request = move.state.ends[requester].requests[index];
  if (is_read(request.verb)) {
    see_doorbells(move, peer_of(requester));
  } else if (request.expected != 0) {
    flush_to_media(move, requester, request);
  }
  request.ahead = 0;
  request.data[word] = {
      Datum::kHeld, is_read(request.verb)
                        ? adapter_reads(move.fabric, move.state, peer_of(requester), request.remote + word)
                        : 0};
}

// 6. Land.

bool can_land(const Program& program, const State& state, EndId end, uint32_t index, uint32_t word) {
  const std::vector<Request>& requests = state.ends[end].requests;
  const QueuePair& queue_pair = program.queue_pair_of(end);
  if (queue_pair.ordered_landing || index >= requests.size() || !has_result(requests[index].verb) ||
      word >= requests[index].data.size() || requests[index].data[word].stage != Datum::kHeld) {
    return false;
  }
  return queue_pair.placement == Placement::kAny ||
         std::none_of(requests.begin(), requests.begin() + index, [](const Request& earlier) {
           return has_result(earlier.verb) && !has_landed(earlier);
         });
}

void land(Move& move, EndId end, uint32_t index, uint32_t word) {
  Request& request = move.state.ends[end].requests[index];
  if (const auto fitted = move.fitted(request.local + word, request.data[word].value,
                                      is_read(request.verb) ? "a read" : "an atomic's result")) {
    adapter_writes(move, end, request.local + word, *fitted, false);
    request.data[word] = {Datum::kPassed, 0};
  }
}

// 7. Acknowledge.

bool is_served(const Request& request) {
  return request.accepted == packets_of(request) && !any_at(request, Datum::kAwaited);
}

bool ready_to_acknowledge(const EndState& end) {
  return end.error ? end.served != 0 : !end.requests.empty() && is_served(end.requests.front());
}

bool can_acknowledge(const EndState& end, uint32_t word) {
  if (!ready_to_acknowledge(end)) {
    return false;
  }
  const Request& request = end.requests.front();
  return has_result(request.verb) && !has_landed(request)
             ? word < request.data.size() && request.data[word].stage == Datum::kHeld
             : word == 0;
}

void acknowledge(Move& move, EndId end, uint32_t word) {
  EndState& requester = move.state.ends[end];
  if (const Request& request = requester.requests.front(); has_result(request.verb) && !has_landed(request)) {
    land(move, end, 0, word);
    if (!has_landed(request)) {
      return;
    }
  }
  const Request request = take_oldest(requester.requests);
  requester.answered -= requester.answered > 0 && replies(request.verb) ? 1 : 0;
  requester.served -= requester.error ? 1 : 0;
  if (request.signaled) {
    complete(requester, Status::kOk, request.id);
  } else if (move.program.queue_pair_of(end).holds_places()) {
    ++requester.unsignaled;
  }
}

void complete(EndState& end, Status status, int64_t id) {
  end.completions.push_back({status, id, 1 + end.unsignaled});
  end.unsignaled = 0;
}

// The rules.

namespace {

Subject transmitted_packet(const Attempt& at) {
  const Request& request = at.end().requests[next_to_transmit(at.end())];
  Subject subject = usual_subject(at);
  if (packets_of(request) > 1) {
    subject.remark = fmt::format(", packet {} of {}", request.transmitted + 1, packets_of(request));
  }
  return subject;
}

Subject overtaking_packet(const Attempt& at) {
  Subject subject = arriving(at, at.end().in_flight[at.step.which], false);
  subject.remark += at.step.which == 0 ? ", ahead of its notice" : ", ahead of earlier packets";
  return subject;
}

Subject written_word(const Attempt& at) {
  Subject subject = usual_subject(at);
  if (subject.address != kNone && at.program.arrays[at.fabric.array_of(subject.address)].device) {
    subject.remark = ", into its device queue";
  }
  return subject;
}

Subject acknowledged_request(const Attempt& at) {
  Subject subject = written_word(at);
  if (at.queue_pair().is_ud()) {
    subject.told = "completes {request} on {qp}|, which says only that it was sent";
  } else if (at.end().error) {
    subject.remark += ", though its end is in error";
  }
  return subject;
}

Subject oldest_atomic(const Attempt& at) {
  const Packet& atomic = at.end().unexecuted.front().packet;
  return {name_of(atomic.verb), atomic.address};
}

void track_accept(Tracking& taken) {
  ++taken.accepted();
  taken.note_packets_taken();
  taken.note_arrival();
}

void track_overtake(Tracking& taken) {
  const std::vector<Packet>& packets = taken.before.ends[taken.step.actor].in_flight;
  for (uint32_t ahead = 0; ahead < taken.step.which; ++ahead) {
    taken.passed += taken.end().in_flight[ahead] == taken.request && !packets[ahead].arrived ? 1 : 0;
  }
  taken.accepted() += packets[taken.step.which].notice ? 0 : 1;
  taken.note_packets_taken();
  taken.note_arrival();
}

void track_execute(Tracking& taken) {
  const EndId responder = peer_of(taken.step.actor);
  ++taken.progress().sampled;
  taken.progress().ran_late = taken.late;
  taken.end().unexecuted.erase(taken.end().unexecuted.begin() + taken.step.which);
  std::vector<uint32_t>& placement = taken.tracked.ends[responder].placement;
  const std::vector<Pending>& queue = taken.after.ends[responder].placement;
  if (const auto update = std::ranges::find(queue, Pending::kUpdate, &Pending::kind); update != queue.end())
    placement.insert(placement.begin() + (update - queue.begin()), taken.request);
}

void track_dropped_atomics(Tracking& taken) {
  std::vector<uint32_t>& atomics = taken.end().unexecuted;
  const auto kept = atomics.begin() + taken.before.ends[taken.step.actor].abandoned;
  taken.lost.assign(atomics.begin(), kept);
  atomics.erase(atomics.begin(), kept);
}

void track_place(Tracking& taken) {
  EndNumbers& end = taken.end();
  ++taken.progress().placed;
  end.placement.erase(end.placement.begin() + taken.step.which);
  end.notices.resize(taken.after.ends[taken.step.actor].notices.size(), taken.request);
}

void track_acknowledge(Tracking& taken) {
  const EndState& after = taken.after.ends[taken.step.actor];
  if (after.requests.size() < taken.end().requests.size()) {
    take_oldest(taken.end().requests);
    taken.succeed();
    taken.end().completions.resize(after.completions.size(), taken.request);
  }
}

constexpr auto kRequestTable = std::to_array<Rule>({
    {.kind = StepKind::kFetch,
     .enabled =
         [](const Attempt& at) { return can_fetch(at.program, at.state, at.step.actor, at.step.which); },
     .fire = [](Move& move, Step step) { fetch(move, step.actor, step.which); }},
    {.kind = StepKind::kAnswer,
     .enabled =
         [](const Attempt& at) { return !at.program.old.fence_shows_results && answerable(at.end()) != 0; },
     .fire = [](Move& move, Step step) { move.end(step).answered = answerable(move.end(step)); }},
    {.kind = StepKind::kTransmit,
     .enabled = [](const Attempt& at) { return can_transmit(at.end()); },
     .fire = [](Move& move, Step step) { transmit(move.end(step)); },
     .subject = transmitted_packet,
     .track = [](Tracking& taken) { taken.end().in_flight.push_back(taken.request); }},
    {.kind = StepKind::kAccept,
     .enabled =
         [](const Attempt& at) { return accept_wait(at.fabric, at.state, at.step.actor) == Wait::kNot; },
     .fire = [](Move& move, Step step) { accept(move, step.actor); },
     .subject =
         [](const Attempt& at) {
           return arriving(at, at.end().in_flight.front(), at.queue_pair().ordered_atomics);
         },
     .track = track_accept,
     .track_violation = [](Tracking& taken) { ++taken.accepted(); }},
    {.kind = StepKind::kOvertake,
     .enabled =
         [](const Attempt& at) {
           return overtake_wait(at.fabric, at.state, at.step.actor, at.step.which) == Wait::kNot;
         },
     .fire = [](Move& move, Step step) { overtake(move, step.actor, step.which); },
     .subject = overtaking_packet,
     .track = track_overtake},
    // An atomic whose update does not fit has still run.
    {.kind = StepKind::kExecute,
     .enabled =
         [](const Attempt& at) { return can_execute(at.fabric, at.state, at.step.actor, at.step.which); },
     .fire = [](Move& move, Step step) { execute(move, step.actor, step.which); },
     .subject =
         [](const Attempt& at) { return arriving(at, at.end().unexecuted[at.step.which].packet, true); },
     .track = track_execute,
     .track_violation = [](Tracking& taken) { ++taken.progress().sampled; }},
    {.kind = StepKind::kDropAtomics,
     .enabled = [](const Attempt& at) { return at.end().abandoned != 0; },
     .fire = [](Move& move, Step step) { drop_atomics(move.state, step.actor); },
     .subject = oldest_atomic,
     .track = track_dropped_atomics},
    {.kind = StepKind::kPlace,
     .enabled =
         [](const Attempt& at) {
           return place_wait(at.program, at.state, at.step.actor, at.step.which) == Wait::kNot;
         },
     .fire = [](Move& move, Step step) { place(move, step.actor, step.which); },
     .subject = written_word,
     .track = track_place},
    {.kind = StepKind::kSample,
     .enabled =
         [](const Attempt& at) {
           return can_sample(at.program, at.state, at.step.actor, at.step.request, at.step.which);
         },
     .fire = [](Move& move, Step step) { sample(move, step.actor, step.request, step.which); },
     .track = [](Tracking& taken) { ++taken.progress().sampled; }},
    {.kind = StepKind::kLand,
     .enabled =
         [](const Attempt& at) {
           return can_land(at.program, at.state, at.step.actor, at.step.request, at.step.which);
         },
     .fire = [](Move& move, Step step) { land(move, step.actor, step.request, step.which); },
     .subject = written_word},
    {.kind = StepKind::kAcknowledge,
     .enabled =
         [](const Attempt& at) {
           return can_acknowledge(at.end(), at.step.which) &&
                  !has_too_many_datagrams(at.program, at.state, at.step.actor);
         },
     .fire = [](Move& move, Step step) { acknowledge(move, step.actor, step.which); },
     .subject = acknowledged_request,
     .track = track_acknowledge},
});

}  // namespace

constinit const std::span<const Rule> kRequestRules = kRequestTable;

}  // namespace ringcheck::rules
