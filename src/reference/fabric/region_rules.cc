// Regions and their keys.
#include <fmt/core.h>

#include <algorithm>

#include "language/failures.h"
#include "reference/fabric/rules.h"

namespace ringcheck::rules {
namespace {

uint32_t region_of(const Fabric& fabric, uint32_t address) {
  return fabric.program().arrays[fabric.array_of(address)].region;
}

bool is_awaited(const Request& request) {
  return replies(request.verb) && std::ranges::count(request.data, Datum::kAwaited, &Datum::stage) != 0;
}

bool awaits_sample(const Request& request) {
  return is_sampled(request.verb) && request.accepted > 0 && is_awaited(request);
}

uint32_t turn_of_orphans(const EndState& end, uint32_t region) {
  return end.orphan_turns.empty() ? 0 : end.orphan_turns[region];
}

bool precedes(uint32_t turn, uint32_t other) { return other == 0 || turn < other; }

void add_wrong_orphan(EndState& end, uint32_t turn) {
  if (!precedes(turn, end.orphan_turns.back())) return;
  std::ranges::replace_if(end.orphan_turns, [&](uint32_t other) { return other >= turn; }, 0);
  end.orphan_turns.back() = turn;
  end.orphans = kWrongOrphan;
}

// The turn of a read behind so many atomics that requests wait for. Stale ones that could have come after it
// do not count.
uint32_t turn_behind(const EndState& end, uint32_t awaited) {
  uint32_t index = end.abandoned;
  for (; awaited > 0 && index < end.unexecuted.size(); ++index)
    awaited -= end.unexecuted[index].stale ? 0 : 1;
  return index - end.abandoned + 1;
}

// The responder serves all that it has accepted before it denies what comes next.
Denied next_to_serve(const EndState& end) {
  for (uint32_t index = 0; index < end.requests.size(); ++index) {
    if (const Request& request = end.requests[index]; request.accepted > 0 && is_awaited(request)) {
      return is_read(request.verb) ? Denied{Denied::kRequests, index, request.verb, request.grant} : Denied{};
    }
  }
  return end.in_flight.empty() ? Denied{}
                               : Denied{Denied::kInFlight, 0, end.in_flight[0].verb, end.in_flight[0].grant};
}

}  // namespace

bool has_wrong_key(const State& state, Verb verb, Grant grant) {
  return grant.region != kNone && !is_send(verb) && state.keys[grant.region] != grant.key;
}

void change_key(State& state, uint32_t region) {
  state.keys[region] = (state.keys[region] + 1) % Region::kKeys;
  for (EndState& end : state.ends) {
    if (const uint32_t turn = turn_of_orphans(end, region); turn != 0) add_wrong_orphan(end, turn);
  }
}

void forget_orphans(EndState& end) {
  end.orphans = kNoOrphans;
  end.orphan_turns.clear();
}

void add_orphan(Move& move, EndId id, Grant grant, uint32_t turn) {
  if (grant.region == kNone || !leaves_orphans(move.program, id)) return;
  EndState& end = move.state.ends[id];
  end.orphan_turns.resize(move.program.regions.size() + 1);
  if (move.state.keys[grant.region] != grant.key) return add_wrong_orphan(end, turn);
  if (precedes(turn, end.orphan_turns.back()) && precedes(turn, end.orphan_turns[grant.region]))
    end.orphan_turns[grant.region] = turn;
  if (end.orphans == kNoOrphans) end.orphans = kRightOrphans;
}

void advance_orphans(EndState& end, uint32_t atomic) {
  for (uint32_t& turn : end.orphan_turns)
    turn -= atomic >= end.abandoned && atomic - end.abandoned + 1 < turn ? 1 : 0;
}

bool denial_waits(const Program& program, const EndState& end) {
  return atomics_to_run(end) != 0 && !program.old.denials_ignore_order;
}

// A responder that is in error or has reset has none.
void leave_orphans(Move& move, EndId id) {
  const EndState& responder = move.state.ends[peer_of(id)];
  if (responder.is_deaf() || responder.rejoining) return;
  const EndState& end = move.state.ends[id];
  for (uint32_t atomics = 0; const Request& request : end.requests) {
    if (awaits_sample(request)) add_orphan(move, id, request.grant, turn_behind(end, atomics));
    atomics += is_atomic(request.verb) && is_awaited(request) ? 1 : 0;
  }
}

void begin_revoke(Move& move, uint32_t region, int64_t revoke_bit) {
  change_key(move.state, region);
  for (EndState& end : move.state.ends) {
    for (Pending& item : end.placement) {
      if (item.kind != Pending::kNotice && region_of(move.fabric, item.address) == region)
        item.awaited |= revoke_bit;
    }
    for (Unexecuted& atomic : end.unexecuted) {
      if (region_of(move.fabric, atomic.packet.address) == region) atomic.awaited |= revoke_bit;
    }
  }
}

bool has_awaited_words(const Fabric& fabric, const State& state, uint32_t region, int64_t revoke_bit) {
  return std::ranges::any_of(state.ends, [&](const EndState& end) {
    return std::ranges::any_of(end.placement,
                               [&](const Pending& item) {
                                 return (item.awaited & revoke_bit) != 0 &&
                                        region_of(fabric, item.address) == region;
                               }) ||
           std::ranges::any_of(end.unexecuted, [&](const Unexecuted& atomic) {
             return (atomic.awaited & revoke_bit) != 0 && region_of(fabric, atomic.packet.address) == region;
           });
  });
}

Denied denied_by(const Program& program, const State& state, Step deny) {
  const EndState& end = state.ends[deny.actor];
  if (deny.which == 0 && !is_refused(program, state, deny.actor)) {
    const Denied next = next_to_serve(end);
    const bool waits = next.queue == Denied::kInFlight && denial_waits(program, end);
    return has_wrong_key(state, next.verb, next.grant) && !waits ? next : Denied{};
  }
  for (uint32_t index = 0; deny.which == 1 && index < end.stale.size(); ++index) {
    const Packet& packet = end.stale[index];
    if (!reaches_no_responder(program, state, deny.actor) && !denial_waits(program, end) &&
        has_wrong_key(state, packet.verb, packet.grant) &&
        first_stale_accepted(program, state, deny.actor, index) == index) {
      return {Denied::kStale, index, packet.verb, packet.grant};
    }
  }
  return {};
}

void deny(Move& move, Step step) {
  EndState& requester = move.state.ends[step.actor];
  requester.denied |= step.which == 0 && !requester.error;
  go_into_error(move, peer_of(step.actor), Status::kFlushed);
}

bool can_get_denial(const EndState& end) { return end.denied && !ready_to_acknowledge(end); }

// The rules.

namespace {

uint32_t denied_request(const Attempt& at, const Tracked& tracked) {
  const Denied denied = denied_by(at.program, at.state, at.step);
  const EndNumbers& end = tracked.ends[at.step.actor];
  return (denied.queue == Denied::kRequests ? end.requests
          : denied.queue == Denied::kStale  ? end.stale
                                            : end.in_flight)[denied.index];
}

bool can_deny_orphan(const Attempt& at) {
  return at.end().orphans == kWrongOrphan &&
         (at.program.old.denials_ignore_order ? at.end().unexecuted.empty()
                                              : at.end().orphan_turns.back() == 1) &&
         !reaches_no_responder(at.program, at.state, at.step.actor);
}

// A requester whose timer runs out sends its reads again, and may still get the first replies. A copy is then
// an orphan. It can wait for as long as it likes, so it is enough to send it before the read is sampled.
StepKind timer_of_resending(const Program& program, const State& state, Step step) {
  if (step.which == 1) return StepKind::kTimeOutByLinkFailure;
  const bool works = state.failed_paths[program.queue_pair_of(step.actor).path] == kPathWorks;
  return works ? StepKind::kTimeOutByLoss : StepKind::kTimeOutOnFailedPath;
}

bool can_resend_read(const Attempt& at) {
  const auto is_news = [&](const Request& request) {
    return awaits_sample(request) && request.grant.region != kNone &&
           turn_of_orphans(at.end(), request.grant.region) == 0;
  };
  return at.step.which < 2 && at.end().orphans != kWrongOrphan &&
         std::ranges::any_of(at.end().requests, is_news) &&
         can_time_out(at.program, at.state, at.step.actor,
                      timer_of_resending(at.program, at.state, at.step)) &&
         !reaches_no_responder(at.program, at.state, at.step.actor) &&
         !at.state.ends[peer_of(at.step.actor)].rejoining && resends_reads(at.program, at.step.actor);
}

void resend_read(Move& move, Step step) {
  pay_for_time_out(move, step.actor, timer_of_resending(move.program, move.state, step));
  leave_orphans(move, step.actor);
}

Subject why_resent(const Attempt& at) {
  const StepKind timer = timer_of_resending(at.program, at.state, at.step);
  if (timer == StepKind::kTimeOutByLoss) return {.remark = ", as after a loss"};
  return {.remark = fmt::format(", as path {} {}", at.queue_pair().path_number,
                                timer == StepKind::kTimeOutByLinkFailure ? "fails" : "has failed")};
}

void track_denial(Tracking& taken) { taken.fail_all(peer_of(taken.step.actor)); }

constexpr auto kRegionTable = std::to_array<Rule>({
    {.kind = StepKind::kDeny,
     .choices = [](const Attempt& at) -> uint32_t { return at.program.regions.empty() ? 0 : 2; },
     .enabled =
         [](const Attempt& at) { return denied_by(at.program, at.state, at.step).queue != Denied::kNothing; },
     .fire = deny,
     .subject =
         [](const Attempt& at) { return Subject{name_of(denied_by(at.program, at.state, at.step).verb)}; },
     .request = denied_request,
     .track = track_denial},
    {.kind = StepKind::kDenyOrphan,
     .enabled = can_deny_orphan,
     .fire = [](Move& move, Step step) { go_into_error(move, peer_of(step.actor), Status::kFlushed); },
     .track = track_denial},
    {.kind = StepKind::kResendRead,
     .choices = [](const Attempt& at) -> uint32_t { return at.program.regions.empty() ? 0 : 2; },
     .enabled = can_resend_read,
     .fire = resend_read,
     .subject = why_resent},
    {.kind = StepKind::kGetDenial,
     .enabled = [](const Attempt& at) { return at.step.which == 0 && can_get_denial(at.end()); },
     .fire = [](Move& move, Step step) { go_into_error(move, step.actor, Status::kAccess); },
     .track = [](Tracking& taken) { taken.fail_all(taken.step.actor); }},
});

}  // namespace

constinit const std::span<const Rule> kRegionRules = kRegionTable;

}  // namespace ringcheck::rules
