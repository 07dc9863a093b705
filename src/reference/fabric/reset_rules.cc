// Reset, and the stale packets that it leaves.
//
// A stale packet has no request, like one of an end in error. So it is accepted by that rule, with the end
// made to look so for a moment.
//
// A responder takes only the number that it expects. The numbers themselves are not kept, since a connection
// may have a past, and a word may stand for many packets. Each stale packet has a StaleFit instead.
#include <algorithm>
#include <utility>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {
namespace {

bool is_disconnected(const State& state, EndId end) {
  return state.ends[end].rejoining || state.ends[peer_of(end)].rejoining;
}

bool reuses_sequence_numbers(const Program& program, EndId end) {
  return program.queue_pair_of(end).reuses && !program.old.stale_packets_are_extra;
}

bool keeps_fits(const Program& program, EndId end) {
  return program.queue_pair_of(end).reuses && !program.old.stale_packets_mix;
}

bool needs_no_turn(const Program& program, EndId end, const Packet& packet) {
  return program.queue_pair_of(end).any_arrival && is_write(packet.verb);
}

// Whether the oldest packet, as a duplicate, would be answered with the result of the newest stale atomic.
bool takes_stale_result(const EndState& end) {
  const Packet& packet = end.in_flight.front();
  return !end.error && is_atomic(packet.verb) && end.unexecuted.size() > end.abandoned &&
         end.unexecuted.back().stale && end.unexecuted.back().packet.address == packet.address;
}

// What has arrived of a request whose rest cannot follow counts as a whole one.
template <typename Item>
void close_last_request(std::vector<Item>& queue) {
  if (!queue.empty()) {
    queue.back().last = true;
  }
}

void make_stale(Move& move, EndId id) {
  EndState& end = move.state.ends[id];
  const bool all_fit = end.stale.empty();
  const size_t older = end.stale.size();
  const bool agree = !end.displaced && !move.state.ends[peer_of(id)].rejoining;
  const auto keep = [&](Packet packet, StaleBond bond) {
    if (keeps_fits(move.program, id)) {
      const bool is_first = end.stale.size() == older;
      const StaleFit first = end.precursor == Precursor::kCopy ? StaleFit::kDue : StaleFit::kPossible;
      packet.fit = !agree ? StaleFit::kPossible : is_first ? first : StaleFit::kEarly;
      packet.bond = is_first ? StaleBond::kNothing : bond;
    }
    if (all_fit ||
        std::ranges::count_if(end.stale, &Packet::last) < move.program.queue_pair_of(id).most_stale()) {
      end.stale.push_back(packet);
    } else {
      move.reach(move.program.points.full(id / 2, Points::kStaleRequests));
    }
  };
  std::erase_if(end.in_flight, std::mem_fn(&Packet::is_mark));
  close_last_request(end.in_flight);
  for (Packet packet : end.in_flight) {
    packet.arrived = false;
    packet.last = packet.last || move.fabric.word_places(id) != 0;
    const std::optional<int64_t> imm =
        is_write(packet.verb) ? std::exchange(packet.notice, {}) : std::nullopt;
    keep(packet, StaleBond::kConnection);
    if (imm) {
      keep({.verb = Verb::kSend, .notice = imm, .unseen = packet.unseen}, StaleBond::kImmediate);
    }
  }
}

void reset_requester(Move& move, EndId id) {
  const QueuePair& queue_pair = move.program.queue_pair_of(id);
  EndState& end = move.state.ends[id];
  if (queue_pair.reuses || !is_disconnected(move.state, id)) {
    make_stale(move, id);
  }
  leave_orphans(move, id);
  strays_meet_requesters_reset(move, id);
  close_last_request(move.state.ends[peer_of(id)].placement);
  if (move.program.old.errors_drop_atomics && end.unexecuted.size() > queue_pair.depth) {
    end.unexecuted.resize(queue_pair.depth);
  }
  for (Unexecuted& atomic : end.unexecuted) {
    atomic.stale = true;
  }
  end.in_flight.clear();
  end.requests.clear();
  end.completions.clear();
  end.unsignaled = end.unanswered = end.answered = end.served = 0;
  end.next_error = Status::kFlushed;
  end.displaced |= reuses_sequence_numbers(move.program, id) && !move.state.ends[peer_of(id)].rejoining;
  end.severed = end.denied = end.fading = end.serving = false;
  end.error = end.silent;
}

void reset_responder(Move& move, EndId id) {
  EndState& end = move.state.ends[id];
  EndState& peer = move.state.ends[peer_of(id)];
  end.notices.clear();
  end.delayed = 0;
  end.revocations.clear();
  flush_receives(move, id);
  for (uint32_t item = end.placement.size(); item-- > 0;) {
    if (end.placement[item].kind == Pending::kNotice) {
      if (item > 0) {
        end.placement[item - 1].last = true;
      }
      end.placement.erase(end.placement.begin() + item);
      note_departure(move.state, id, item);
    }
  }
  abandon_atomics(move.program, peer);
  peer.displaced = false;
  forget_orphans(peer);
  strays_meet_responders_reset(move, peer_of(id));
  if (!move.program.queue_pair_of(id).reuses) {
    if (!move.program.old.connections_keep_order && !move.program.queue_pair_of(id).has_pieces()) {
      close_last_request(end.placement);
      const bool has_items =
          !end.placement.empty() && !std::exchange(end.placement.back().ends_connection, true);
      for (Unexecuted& atomic : peer.unexecuted) {
        if (!std::exchange(atomic.parted, true) && has_items && !move.program.old.old_writes_split_atomics)
          atomic.own_end = end.placement.size();
      }
      disown_unflushed(move, peer_of(id));
    }
    return peer.stale.clear();
  }
  blur_fits(peer, StaleFit::kPassed);
  peer.severed |= std::ranges::any_of(peer.requests, [](const Request& request) {
    return is_atomic(request.verb) && request.accepted > 0 && request.data[0].stage == Datum::kAwaited;
  });
}

// The responder is about to accept the stale packets from `first` to `last`.
void refit(std::vector<Packet>& stale, uint32_t first, uint32_t last, bool in_turn) {
  const Packet taken = stale[last];
  uint32_t begins = first;
  uint32_t ends = last + 1;
  while (stale[begins].bond != StaleBond::kNothing) --begins;
  while (ends < stale.size() && stale[ends].bond != StaleBond::kNothing) ++ends;
  for (uint32_t each = 0; each < stale.size(); ++each) {
    StaleFit& fit = stale[each].fit;
    if (each < begins || each >= ends) {
      fit = fit == StaleFit::kPassed ? fit : StaleFit::kPossible;
    } else if (in_turn) {
      fit = each < first ? StaleFit::kPassed : StaleFit::kEarly;
    }
  }
  if (last + 1 == ends) return;
  Packet& next = stale[last + 1];
  next.bond = first == begins ? StaleBond::kNothing : StaleBond::kConnection;
  // The rest of a write is not kDue, so that its copy can still be placed before that of the first words.
  if (taken.fit <= StaleFit::kDue || in_turn)
    next.fit = in_turn && taken.last ? StaleFit::kDue : StaleFit::kPossible;
}

Wait take_stale(Move& move, EndId id, uint32_t index) {
  EndState& end = move.state.ends[id];
  const uint32_t first = first_stale_accepted(move.program, move.state, id, index);
  if (first == kNone || reaches_no_responder(move.program, move.state, id)) {
    return Wait::kForOthers;
  }
  std::vector<Packet> packets(end.stale.begin() + first, end.stale.begin() + index + 1);
  const bool follows_copy =
      packets.front().fit == StaleFit::kDue && !end.copies.empty() && !end.has_more_copies;
  for (Packet& packet : packets) {
    packet.fit = StaleFit::kPossible;
    packet.bond = StaleBond::kNothing;
  }
  if (keeps_fits(move.program, id)) {
    refit(end.stale, first, index, !needs_no_turn(move.program, id, packets.back()));
  }
  end.stale.erase(end.stale.begin() + first, end.stale.begin() + index + 1);
  if (first > 0 && packets.back().last) {
    end.stale[first - 1].last = true;
  }
  leave_gap(end);
  end.has_old_answers |= end.has_strays && move.program.strays(id).are_followed;
  return accept_alone(move, id, std::move(packets), follows_copy ? Precursor::kCopy : Precursor::kNothing);
}

}  // namespace

Wait accept_alone(Move& move, EndId requester, std::vector<Packet> packets, Precursor precursor) {
  EndState& end = move.state.ends[requester];
  const EndState real = end;
  end.in_flight = std::move(packets);
  close_last_request(end.in_flight);
  close_last_request(move.state.ends[peer_of(requester)].placement);
  end.error = true;
  end.rejoining = end.severed = end.denied = false;
  end.precursor = precursor;
  Wait wait = Wait::kNot;
  while (!end.in_flight.empty() && (wait = accept_wait(move.fabric, move.state, requester)) == Wait::kNot) {
    accept(move, requester);
  }
  if (end.unexecuted.size() > real.unexecuted.size()) {
    end.unexecuted.back().stale = true;
  }
  end.in_flight = real.in_flight;
  end.stale = real.stale;
  std::tie(end.error, end.rejoining, end.severed, end.denied, end.precursor) =
      std::tie(real.error, real.rejoining, real.severed, real.denied, real.precursor);
  return wait;
}

bool is_refused(const Program& program, const State& state, EndId requester) {
  return reaches_no_responder(program, state, requester) || state.ends[requester].severed ||
         state.ends[requester].denied ||
         ((!program.queue_pair_of(requester).reuses || state.seeks_way_out) &&
          is_disconnected(state, requester));
}

bool peer_is_gone(const State& state, EndId requester) {
  const EndState& end = state.ends[requester];
  return !end.denied &&
         (state.ends[peer_of(requester)].is_deaf() || end.severed || is_disconnected(state, requester));
}

void reset(Move& move, EndId end, int64_t number) {
  reset_requester(move, end);
  reset_responder(move, end);
  EndState& own = move.state.ends[end];
  EndState& peer = move.state.ends[peer_of(end)];
  own.rejoining = true;
  own.connection = number & QueuePair::kConnectionMask;
  if (peer.rejoining && peer.connection == own.connection) {
    own.rejoining = peer.rejoining = false;
    own.connection = peer.connection = 0;
  }
}

uint32_t first_stale_accepted(const Program& program, const State& state, EndId requester, uint32_t index) {
  const std::vector<Packet>& stale = state.ends[requester].stale;
  if (index >= stale.size()) {
    return kNone;
  }
  const bool reuses = program.queue_pair_of(requester).reuses;
  if ((reuses && program.old.stale_packets_mix) || needs_no_turn(program, requester, stale[index])) {
    return stale[index].fit == StaleFit::kPassed ? kNone : index;
  }
  uint32_t first = index;
  while (first > 0 && !stale[first - 1].last) --first;
  const bool fits =
      reuses ? stale[first].fit <= StaleFit::kDue && stale[first].bond != StaleBond::kImmediate : first == 0;
  return fits ? first : kNone;
}

void blur_fits(EndState& end, StaleFit worst) {
  for (Packet& packet : end.stale) {
    packet.fit = packet.fit <= worst ? StaleFit::kPossible : packet.fit;
  }
}

Wait stale_wait(const Fabric& fabric, const State& state, EndId requester, uint32_t index) {
  State trial = state;
  Move move{fabric, fabric.program(), trial, nullptr};
  return take_stale(move, requester, index);
}

void accept_stale(Move& move, EndId requester, uint32_t index) {
  take_stale(move, requester, index);
  move.state.ends[requester].displaced = reuses_sequence_numbers(move.program, requester);
}

// What a responder accepts between its own reset and its peer's counts towards the next connection. Under
// `arrival = any`, a packet in order may only fill a gap below a number that is used.
void count_sequence_number(Move& move, EndId requester, bool is_in_order) {
  const bool shows_agreement = is_in_order && (!move.program.queue_pair_of(requester).any_arrival ||
                                               move.program.old.gaps_end_discards);
  blur_fits(move.state.ends[requester], StaleFit::kEarly);
  bool& displaced = move.state.ends[requester].displaced;
  displaced = (displaced && !shows_agreement) || (reuses_sequence_numbers(move.program, requester) &&
                                                  move.state.ends[peer_of(requester)].rejoining);
}

bool may_be_duplicate(const Program& program, const State& state, EndId requester) {
  const EndState& end = state.ends[requester];
  return end.displaced && !state.ends[peer_of(requester)].rejoining && !end.in_flight.empty() &&
         !is_refused(program, state, requester);
}

bool can_discard(const Program& program, const State& state, EndId requester) {
  const EndState& end = state.ends[requester];
  // A responder that has reset first may have started from a higher number, unless it has taken one in order.
  if (state.ends[peer_of(requester)].rejoining) {
    const QueuePair& queue_pair = program.queue_pair_of(requester);
    return queue_pair.reuses && !program.old.resets_start_low && (!end.displaced || queue_pair.any_arrival) &&
           !end.in_flight.empty() && !replies(end.in_flight.front().verb) &&
           !is_refused(program, state, requester);
  }
  return may_be_duplicate(program, state, requester) &&
         (end.answered == 0 || !replies(end.in_flight.front().verb));
}

void discard(Move& move, EndId requester) {
  leave_copy(move, requester);
  EndState& end = move.state.ends[requester];
  blur_fits(end, StaleFit::kDue);
  const bool needs_reply = replies(end.in_flight.front().verb);
  if (needs_reply && !end.error) {
    move.reach(move.program.points.full(requester / 2, Points::kStray));
  }
  if (takes_stale_result(end)) {
    end.unexecuted.back().stale = false;
  } else if (needs_reply && !end.error) {
    go_into_error(move, requester, Status::kRetryExceeded);
  }
  if (skip_packet(end).last && !needs_reply) {
    close_last_request(move.state.ends[peer_of(requester)].placement);
  }
}

void lose_stale(EndState& end) {
  end.stale.pop_back();
  close_last_request(end.stale);
}

// The rules.

namespace {

Subject oldest_packet(const Attempt& at) { return {name_of(at.end().in_flight.front().verb)}; }

void track_stale_arrival(Tracking& taken) {
  std::vector<uint32_t>& stale = taken.end().stale;
  const uint32_t packets = stale.size() - taken.after.ends[taken.step.actor].stale.size();
  taken.progress().accepted_late += packets;
  stale.erase(stale.begin() + taken.step.which + 1 - packets, stale.begin() + taken.step.which + 1);
  taken.note_arrival();
}

void track_discard(Tracking& taken) {
  taken.lost = {taken.request};
  taken.note_packets_taken();
  if (taken.after.ends[taken.step.actor].error) {
    taken.fail_all(taken.step.actor);
  }
}

constexpr auto kResetTable = std::to_array<Rule>({
    {.kind = StepKind::kAcceptStale,
     .enabled =
         [](const Attempt& at) {
           return stale_wait(at.fabric, at.state, at.step.actor, at.step.which) == Wait::kNot;
         },
     .fire = [](Move& move, Step step) { accept_stale(move, step.actor, step.which); },
     .subject =
         [](const Attempt& at) {
           return arriving(at, at.end().stale[at.step.which], at.queue_pair().ordered_atomics);
         },
     .track = track_stale_arrival,
     .track_violation = [](Tracking& taken) { ++taken.accepted(); }},
    {.kind = StepKind::kLoseStale,
     .enabled = [](const Attempt& at) { return !at.end().stale.empty(); },
     .fire = [](Move& move, Step step) { lose_stale(move.end(step)); },
     .subject = [](const Attempt& at) { return Subject{name_of(at.end().stale.back().verb)}; },
     .request = [](const Attempt& at,
                   const Tracked& tracked) { return tracked.ends[at.step.actor].stale.back(); },
     .track =
         [](Tracking& taken) {
           taken.lost = {taken.request};
           taken.end().stale.pop_back();
         }},
    {.kind = StepKind::kDiscard,
     .enabled = [](const Attempt& at) { return can_discard(at.program, at.state, at.step.actor); },
     .fire = [](Move& move, Step step) { discard(move, step.actor); },
     .subject = oldest_packet,
     .track = track_discard},
    {.kind = StepKind::kCatchUp,
     .enabled = [](const Attempt& at) { return may_be_duplicate(at.program, at.state, at.step.actor); },
     .fire = [](Move& move, Step step) { move.end(step).displaced = false; },
     .subject = oldest_packet},
});

}  // namespace

constinit const std::span<const Rule> kResetRules = kResetTable;

}  // namespace ringcheck::rules
