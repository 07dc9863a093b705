// Faults, and what an end does when it goes into error.
#include <algorithm>
#include <utility>

#include "language/failures.h"
#include "reference/fabric/rules.h"

namespace ringcheck::rules {

static void fail_as_requester(Move& move, EndId id, Status first) {
  EndState& end = move.state.ends[id];
  if (!std::exchange(end.error, true)) {
    leave_orphans(move, id);
    fail_requests(move, id, first);
  }
  end.late_pieces = 0;
  end.timed_out = false;
  end.forestalled = 0;
  end.denied = false;
  complete_at_once_in_old_fabrics(move, id);
}

void go_into_error(Move& move, EndId id, Status first) {
  EndState& peer = move.state.ends[peer_of(id)];
  flush_receives(move, id);
  abandon_atomics(move.program, peer);
  if (!peer.error) {
    lose_late_pieces(peer);
  }
  forget_orphans(peer);
  move.state.ends[id].serving = false;
  fail_as_requester(move, id, first);
}

void close_end(Move& move, EndId id) {
  if (!move.program.dead_adapters_ignore_close || !move.state.ends[id].serving)
    go_into_error(move, id, Status::kFlushed);
}

// What has yet to be sent would be out of sequence.
void vanish(EndState& end) {
  forget_orphans(end);
  end.vanished = false;
  lose_late_pieces(end);
  if (end.error) {
    end.in_flight.clear();
    drop_unsent_packets(end);
  }
}

bool reaches_no_responder(const Program& program, const State& state, EndId requester) {
  const QueuePair& queue_pair = program.queue_pair_of(requester);
  return state.ends[peer_of(requester)].is_deaf() || state.ends[requester].vanished ||
         (!queue_pair.reliable && state.failed_paths[queue_pair.path] == kPathCut);
}

// Lose either, and time out. On a path that has failed it is free, so the two that cost are not offered
// there: they would reach the same state with less budget.

bool can_time_out(const Program& program, const State& state, EndId end, StepKind kind) {
  if (state.ends[end].requests.empty() || state.ends[end].error || state.ends[end].answered != 0 ||
      program.queue_pair_of(end).is_ud()) {
    return false;
  }
  if (peer_is_gone(state, end)) {
    return kind == StepKind::kTimeOut;
  }
  const QueuePair& queue_pair = program.queue_pair_of(end);
  if (queue_pair.reliable) {
    return false;
  }
  if (state.failed_paths[queue_pair.path] != kPathWorks) {
    return kind == StepKind::kTimeOutOnFailedPath;
  }
  return (kind == StepKind::kTimeOutByLoss && state.loss > 0) ||
         (kind == StepKind::kTimeOutByLinkFailure && state.link_failures > 0);
}

Wait time_out_wait(const Program& program, const State& state, Step step) {
  const bool alone = fails_alone(program, step.actor);
  if (!can_time_out(program, state, step.actor, step.kind) ||
      step.which >= (alone ? state.ends[step.actor].requests.size() : 1)) {
    return Wait::kForOthers;
  }
  return alone && has_too_many_late_requests(program, state, step.actor, step.which) ? Wait::kForPlacementRoom
                                                                                     : Wait::kNot;
}

void pay_for_time_out(Move& move, EndId end, StepKind kind) {
  if (kind == StepKind::kTimeOutByLoss) {
    --move.state.loss;
    move.reach(Points::kLoss);
  } else if (kind == StepKind::kTimeOutByLinkFailure) {
    --move.state.link_failures;
    move.state.failed_paths[move.program.queue_pair_of(end).path] = kPathFailed;
    move.reach(Points::kLinkFailure);
  }
}

void time_out(Move& move, Step step) {
  const auto [kind, end, which, request] = step;
  pay_for_time_out(move, end, kind);
  if (fails_alone(move.program, end)) {
    return fail_request(move.state, end, which);
  }
  go_into_error(move, end, Status::kRetryExceeded);
}

// Lose a packet or an acknowledgement, and retransmit.

bool can_repair_loss(const Program& program, const State& state, EndId end, StepKind kind) {
  const EndState& requester = state.ends[end];
  if (state.loss == 0 || program.queue_pair_of(end).reliable || requester.error || requester.denied ||
      requester.answered != 0 || peer_is_gone(state, end) || program.queue_pair_of(end).is_ud()) {
    return false;
  }
  if (kind == StepKind::kLosePacket) {
    return !requester.in_flight.empty() && requester.forestalled == 0 &&
           std::ranges::none_of(requester.in_flight, &Packet::arrived);
  }
  if (!ready_to_acknowledge(requester)) {
    return false;
  }
  const Request& oldest = requester.requests.front();
  return !has_result(oldest.verb) || std::ranges::count(oldest.data, Datum::kPassed, &Datum::stage) == 0;
}

void repair_loss(Move& move, EndId end, StepKind kind) {
  EndState& requester = move.state.ends[end];
  --move.state.loss;
  move.reach(Points::kLoss);
  if (kind == StepKind::kLoseAcknowledgement) {
    if (Request& oldest = requester.requests.front(); is_read(oldest.verb)) {
      std::ranges::fill(oldest.data, Datum{});
      // As any read that has yet to be sampled, it waits for an update that Execute has made meanwhile.
      const std::vector<Pending>& queue = move.state.ends[peer_of(end)].placement;
      const uint32_t first = first_of_connection(queue, queue.size());
      const bool waits = first < queue.size() && queue[first].kind == Pending::kUpdate;
      oldest.ahead = waits && !move.program.queue_pair_of(end).ordered_atomics ? first + 1 : 0;
    }
    return;
  }
  requester.in_flight.clear();
  for (Request& request : requester.requests) {
    request.transmitted = request.accepted;
    if (has_source(request.verb)) {
      std::fill(request.data.begin() + request.accepted, request.data.end(), Datum{});
    }
  }
}

// Kill an adapter. In way 0 every end still gives its completions, for now. Any other way, less one, has a
// digit for each of its ends: how many of that end's requests complete before it falls silent, or one more
// than all if it does not yet.
//
// Up to fabric 6 its ends lost what they had accepted in all of those. If there was any such thing, the ways
// with digits then came once more, or else way 0 did, and in these they still placed it.

static uint32_t ways_of_end(const Program& program, const EndState& end) {
  return end.requests.size() + (program.old.silence_is_at_death ? 1 : 2);
}

bool has_accepted(const State& state, EndId id) {
  const EndState& end = state.ends[id];
  return !end.placement.empty() || end.delayed != 0 || !state.ends[peer_of(id)].unexecuted.empty();
}

static uint32_t silent_ways(const Fabric& fabric, const State& state, uint32_t adapter) {
  uint64_t ways = fabric.program().dead_adapters_flush ? 0 : 1;
  for (const EndId end : fabric.adapters()[adapter].unreliable_ends)
    ways = std::min<uint64_t>(ways * ways_of_end(fabric.program(), state.ends[end]), UINT32_MAX / 2);
  return ways;
}

uint32_t ways_to_die(const Fabric& fabric, const State& state, uint32_t adapter) {
  const std::vector<EndId>& ends = fabric.adapters()[adapter].unreliable_ends;
  if (state.nic_failures == 0 || ends.empty()) {
    return 0;
  }
  const OldRules& old = fabric.program().old;
  const bool can_place = old.death_ends_service && !old.death_stops_requests &&
                         std::ranges::any_of(ends, [&](EndId id) { return has_accepted(state, id); });
  const uint32_t silent = silent_ways(fabric, state, adapter);
  return 1 + silent + (can_place ? std::max(silent, 1U) : 0);
}

void cut_off(Move& move, EndId id) {
  State& state = move.state;
  EndState& end = state.ends[id];
  go_into_error(move, id, Status::kFlushed);
  drop_atomics(state, peer_of(id));
  end.notices.resize(end.notices.size() - std::exchange(end.delayed, 0));
  end.revocations.clear();
  for (; !end.placement.empty(); end.placement.pop_back()) {
    note_departure(state, id, end.placement.size() - 1);
  }
}

// Only so many of its oldest requests will still get completions.
static void leave_unanswered(EndState& end, uint32_t answered) {
  end.unanswered += end.requests.size() - answered;
  end.requests.resize(answered);
  end.next_error = answered == 0 ? Status::kFlushed : end.next_error;
}

void kill(Move& move, uint32_t adapter, uint32_t way) {
  State& state = move.state;
  --state.nic_failures;
  state.failed_paths[move.fabric.adapters()[adapter].path] = kPathFailed;
  move.reach(Points::kNicFailure);
  const uint32_t silent = silent_ways(move.fabric, state, adapter);
  uint32_t digits = way - 1;
  for (const EndId id : move.fabric.adapters()[adapter].unreliable_ends) {
    EndState& end = state.ends[id];
    const uint32_t ways = ways_of_end(move.program, end);
    const uint32_t answered = way == 0 || silent == 0 ? kNone : digits % ways;
    digits /= ways;
    end.fading = !end.silent && can_fall_silent(move.program, id) && !move.program.old.silence_is_at_death;
    leave_orphans(move, id);
    if (answered <= end.requests.size()) {
      leave_unanswered(end, answered);
      fall_silent(end);
    }
    if (move.program.old.death_ends_service) {
      way > silent ? go_into_error(move, id, Status::kFlushed) : cut_off(move, id);
    } else {
      end.dying = true;
      end.serving = !end.is_deaf();
      fail_as_requester(move, id, Status::kFlushed);
    }
    if (answered <= end.requests.size() || !outlives_death(move.program, id)) stop_failed_requests(end);
  }
}

EndId end_to_fall_silent(const Fabric& fabric, const State& state, Step step) {
  const std::vector<EndId>& ends = fabric.adapters()[step.actor].unreliable_ends;
  return step.which < ends.size() && state.ends[ends[step.which]].fading ? ends[step.which] : kNone;
}

void fall_silent(EndState& end) {
  end.silent = true;
  end.fading = false;
}

// The rules.

namespace {

Subject timed_out_request(const Attempt& at) {
  Subject subject = usual_subject(at);
  if (at.step.kind == StepKind::kTimeOut && !at.state.ends[peer_of(at.step.actor)].is_deaf()) {
    subject.told = "times out on {qp}|, because only one end has been reset";
  }
  return subject;
}

void track_time_out(Tracking& taken) {
  const EndState& after = taken.after.ends[taken.step.actor];
  if (after.error) {
    return taken.fail_all(taken.step.actor);
  }
  EndNumbers& end = taken.end();
  const uint32_t late = taken.before.ends[taken.step.actor].late_pieces;
  std::erase(end.requests, taken.request);
  std::erase(end.pieces, taken.request);
  end.pieces.insert(end.pieces.begin() + late, after.late_pieces - late, taken.request);
  end.completions.push_back(taken.request);
  taken.fail(taken.request);
}

constexpr Rule time_out_rule(StepKind kind) {
  return {
      .kind = kind,
      .choices = [](const Attempt& at) -> uint32_t { return at.end().requests.size(); },
      .enabled = [](const Attempt& at) { return time_out_wait(at.program, at.state, at.step) == Wait::kNot; },
      .fire = time_out,
      .subject = timed_out_request,
      .track = track_time_out};
}

constexpr Rule repaired_loss_rule(StepKind kind, void (*track)(Tracking&)) {
  return {.kind = kind,
          .enabled =
              [](const Attempt& at) {
                return at.fabric.options().repaired_losses &&
                       can_repair_loss(at.program, at.state, at.step.actor, at.step.kind);
              },
          .fire = [](Move& move, Step step) { repair_loss(move, step.actor, step.kind); },
          .track = track};
}

void track_lost_acknowledgement(Tracking& taken) {
  if (is_read(taken.story().verb)) {
    taken.progress().sampled = 0;
  }
}

bool can_vanish(const Attempt& at) {
  const EndState& end = at.end();
  return end.late_pieces != 0 || end.orphans != 0 ||
         (end.error && (!end.in_flight.empty() || !end.pieces.empty() || has_unsent_packets(end)));
}

// A closed `srd` end loses its answers by a second step. Only `drained` can tell the two apart.
void fire_vanish(Move& move, Step step) {
  EndState& end = move.end(step);
  if (end.with_pieces != 0 && !end.vanished && has_step(move.program, Code::kDrained)) {
    end.vanished = true;
  } else {
    vanish(end);
  }
}

bool only_orphans_vanish(const EndState& end) {
  return end.orphans != 0 && (!end.error || (end.in_flight.empty() && !has_unsent_packets(end)));
}

Subject what_vanishes(const Attempt& at) {
  return {.told =
              only_orphans_vanish(at.end()) ? "has no read left that its peer is still serving on {qp}" : ""};
}

void track_vanishing(Tracking& taken) {
  if (!only_orphans_vanish(taken.before.ends[taken.step.actor])) taken.lose_packets();
}

uint32_t first_to_vanish(const Attempt& at, const Tracked& tracked) {
  if (only_orphans_vanish(at.end())) return kNone;
  if (!at.end().in_flight.empty() || !at.end().pieces.empty()) return usual_request(at, tracked);
  const std::vector<Request>& requests = at.end().requests;
  const auto has_packet_left = [](const Request& request) {
    return request.transmitted < packets_of(request);
  };
  return tracked.ends[at.step.actor]
      .requests[std::ranges::find_if(requests, has_packet_left) - requests.begin()];
}

Subject way_of_death(const Attempt& at) {
  const uint32_t silent = silent_ways(at.fabric, at.state, at.step.actor);
  const bool places = at.step.which > silent;
  const uint32_t way = !places ? at.step.which : at.step.which < 2 * silent ? at.step.which - silent : 0;
  const char* silence = way == 0   ? ""
                        : way == 1 ? ", and gives no more completions"
                                   : ", and gives only some more completions";
  return {.remark = silence + std::string(places ? ", but still places what it has accepted" : "")};
}

void track_kill(Tracking& taken) {
  for (const EndId id : taken.fabric.adapters()[taken.step.actor].unreliable_ends) {
    taken.fail_all(id);
    EndNumbers& end = taken.tracked.ends[id];
    const auto lost = end.notices.begin() + std::ssize(taken.after.ends[id].notices);
    taken.lost.insert(taken.lost.end(), lost, end.notices.end());
    end.notices.erase(lost, end.notices.end());
    if (taken.after.ends[id].placement.empty())
      std::ranges::unique_copy(std::exchange(end.placement, {}), std::back_inserter(taken.lost));
  }
  for (const uint32_t number : taken.lost) {
    taken.tracked.stories[number - 1].lost_with_adapter = true;
  }
}

bool can_stop(const Attempt& at) {
  return std::ranges::any_of(at.fabric.adapters()[at.step.actor].unreliable_ends,
                             [&](EndId id) { return at.state.ends[id].dying; });
}

void stop(Move& move, Step step) {
  for (const EndId id : move.fabric.adapters()[step.actor].unreliable_ends) {
    cut_off(move, id);
    move.state.ends[id].dying = false;
  }
}

// To spare some requests would only be to fall silent after their completions.
void fire_silence(Move& move, Step step) {
  EndState& end = move.state.ends[end_to_fall_silent(move.fabric, move.state, step)];
  fall_silent(end);
  if (move.program.old.silence_spares_requests) return;
  leave_unanswered(end, 0);
  stop_failed_requests(end);
}

Subject silenced_end(const Attempt& at) {
  return {.remark = " on " + at.program.queue_pair_of(end_to_fall_silent(at.fabric, at.state, at.step)).name};
}

constexpr auto kFaultTable = std::to_array<Rule>({
    time_out_rule(StepKind::kTimeOut),
    time_out_rule(StepKind::kTimeOutByLoss),
    time_out_rule(StepKind::kTimeOutByLinkFailure),
    time_out_rule(StepKind::kTimeOutOnFailedPath),
    repaired_loss_rule(StepKind::kLosePacket, [](Tracking& taken) { taken.lose_packets(); }),
    repaired_loss_rule(StepKind::kLoseAcknowledgement, track_lost_acknowledgement),
    {.kind = StepKind::kVanish,
     .enabled = can_vanish,
     .fire = fire_vanish,
     .subject = what_vanishes,
     .request = first_to_vanish,
     .track = track_vanishing},
    {.kind = StepKind::kKillAdapter,
     .choices = [](const Attempt& at) -> uint32_t { return ways_to_die(at.fabric, at.state, at.step.actor); },
     .enabled =
         [](const Attempt& at) { return at.step.which < ways_to_die(at.fabric, at.state, at.step.actor); },
     .fire = [](Move& move, Step step) { kill(move, step.actor, step.which); },
     .subject = way_of_death,
     .track = track_kill},
    {.kind = StepKind::kStopAdapter, .enabled = can_stop, .fire = stop, .track = track_kill},
    {.kind = StepKind::kFallSilent,
     .choices = [](const Attempt& at) -> uint32_t {
       return at.fabric.adapters()[at.step.actor].unreliable_ends.size();
     },
     .enabled = [](const Attempt& at) { return end_to_fall_silent(at.fabric, at.state, at.step) != kNone; },
     .fire = fire_silence,
     .subject = silenced_end,
     .track =
         [](Tracking& taken) { taken.fail_all(end_to_fall_silent(taken.fabric, taken.before, taken.step)); }},
});

}  // namespace

constinit const std::span<const Rule> kFaultRules = kFaultTable;

}  // namespace ringcheck::rules
