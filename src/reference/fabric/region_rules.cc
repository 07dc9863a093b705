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

bool has_orphan_in(const EndState& end, uint32_t region) { return (end.orphan_regions >> region & 1) != 0; }

void spoil_orphans(EndState& end) {
  end.orphans = kWrongOrphan;
  end.orphan_regions = 0;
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
    if (has_orphan_in(end, region)) spoil_orphans(end);
  }
}

void forget_orphans(EndState& end) {
  end.orphans = kNoOrphans;
  end.orphan_regions = 0;
}

void add_orphan(Move& move, EndId id, Grant grant) {
  if (grant.region == kNone || !leaves_orphans(move.program, id)) return;
  EndState& end = move.state.ends[id];
  if (end.orphans == kWrongOrphan || move.state.keys[grant.region] != grant.key) return spoil_orphans(end);
  end.orphans = kRightOrphans;
  end.orphan_regions |= int64_t{1} << grant.region;
}

// A responder that is in error or has reset has none.
void leave_orphans(Move& move, EndId id) {
  const EndState& responder = move.state.ends[peer_of(id)];
  if (responder.is_deaf() || responder.rejoining) return;
  for (const Request& request : move.state.ends[id].requests) {
    if (awaits_sample(request)) add_orphan(move, id, request.grant);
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
    return has_wrong_key(state, next.verb, next.grant) ? next : Denied{};
  }
  for (uint32_t index = 0; deny.which == 1 && index < end.stale.size(); ++index) {
    const Packet& packet = end.stale[index];
    if (!reaches_no_responder(program, state, deny.actor) &&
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
  return at.end().orphans == kWrongOrphan && at.end().unexecuted.empty() &&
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
           !has_orphan_in(at.end(), request.grant.region);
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
