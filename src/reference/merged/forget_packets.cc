// What is left in flight on a queue pair that has failed.
#include <algorithm>
#include <functional>
#include <span>

#include "reference/fabric/rules.h"
#include "reference/merged/forget.h"

namespace ringcheck::merged {
namespace {

using enum PieceStage;

bool is_late_probe(const Packet& packet) { return is_sampled(packet.verb) && packet.grant.region == kNone; }

bool has_old_key(const Plan& plan, const State& state, const Packet& packet) {
  const Grant& grant = packet.grant;
  return grant.region != kNone && !is_send(packet.verb) && !packet.arrived &&
         plan.dead().keys_rise[grant.region] && grant.key < state.keys[grant.region];
}

// The first packet with an old key can only be denied. Of those behind it, only words that overtake can
// arrive.
std::vector<Packet> up_to_old_key(const Plan& plan, const State& state, EndId id) {
  std::vector<Packet> kept;
  bool blocked = false;
  for (Packet packet : state.ends[id].in_flight) {
    const bool old = has_old_key(plan, state, packet);
    if (!blocked && old) {
      kept.push_back({.verb = packet.verb, .grant = packet.grant});
    } else if (!blocked) {
      kept.push_back(packet);
    } else if (plan.directions[id].word_places != 0 && is_write(packet.verb) && !packet.arrived && !old) {
      packet.notice.reset();
      kept.push_back(packet);
    }
    blocked = blocked || old;
  }
  return kept;
}

// Whether a failed request can still add to what is in flight.
bool is_sending(const EndState& end) {
  return end.error && (rules::has_unsent_packets(end) || end.with_pieces != 0);
}

// Whether the oldest failed request can only get its completion.
bool oldest_is_spent(const Plan& plan, const EndState& end, EndId id) {
  const Request& oldest = end.requests.front();
  const bool returns =
      plan.directions[id].late_successes && end.served != 0 && plan.directions[id].acknowledgements_act;
  const auto can_land = [](const Request& request) {
    return has_result(request.verb) && !has_landed(request);
  };
  const bool drops_result =
      end.next_error != Status::kFlushed ? std::ranges::any_of(end.requests, can_land) : can_land(oldest);
  return oldest.transmitted == packets_of(oldest) && end.with_pieces == 0 && !returns &&
         !(plan.directions[id].lands_early && drops_result);
}

// Whether nothing could tell if the end went into error.
bool is_abandoned(const Plan& plan, const Fabric& fabric, const State& state, EndId id) {
  return plan.dead().ends[peer_of(id)].peer_error &&
         (state.ends[id].error || state.ends[id].requests.empty()) && state.ends[id].late_pieces == 0 &&
         state.ends[id].buffered == 0 && state.ends[peer_of(id)].unexecuted.empty() &&
         !may_use(plan, fabric, state, id, Use::kAnything);
}

// Whether its requests can only get completions, and nothing could tell which.
bool requests_are_dead(const Plan& plan, const Fabric& fabric, const State& state, EndId id) {
  const EndState& end = state.ends[id];
  return plan.dead().ends[id].requests && !end.error && state.ends[peer_of(id)].is_deaf() &&
         (end.timed_out || !plan.directions[id].shows_time_outs) &&
         completions_are_dead(plan, fabric, state, id);
}

// What is left of one request's pieces.
void add_live_pieces(const Plan& plan, const State& state, EndId id, std::span<const SrdPiece> request,
                     std::vector<SrdPiece>& kept) {
  const auto count = [&](PieceStage stage) { return std::ranges::count(request, stage, &SrdPiece::stage); };
  const bool serves = !state.ends[peer_of(id)].is_deaf();
  const bool repeats = serves && state.loss > 0 && !plan.program.queue_pair_of(id).reliable;
  const bool arrives = count(kWord) != 0 || (count(kNotice) != 0 && count(kUnfetched) == 0);
  if (state.ends[id].error && !is_sending(state.ends[id]) &&
      !(serves && (arrives || (repeats && count(kArrived) != 0)))) {
    return;
  }
  const bool never_ends = !serves && count(kWord) + count(kNotice) != 0;
  for (SrdPiece piece : request) {
    if (never_ends && (piece.stage == kWord || piece.stage == kArrived || piece.stage == kNotice)) {
      piece = {kWord, piece.last};
    } else if (piece.stage == kArrived && !repeats) {
      piece = {kArrived, piece.last, count(kNotice) != 0 ? piece.remote : 0};
    }
    kept.push_back(piece);
  }
}

std::vector<SrdPiece> live_pieces(const Plan& plan, const State& state, EndId id) {
  const std::vector<SrdPiece>& pieces = state.ends[id].pieces;
  std::vector<SrdPiece> kept;
  for (auto first = pieces.begin(); first != pieces.end();) {
    const auto end = std::find_if(first, pieces.end(), std::mem_fn(&SrdPiece::last)) + 1;
    add_live_pieces(plan, state, id, {first, end}, kept);
    first = end;
  }
  return kept;
}

}  // namespace

bool a_reset_will_drop_packets(const Plan& plan, const State& state, EndId end) {
  const EndState& responder = state.ends[peer_of(end)];
  return plan.dead().ends[end].fresh_reset && (responder.is_deaf() || responder.rejoining) &&
         !state.ends[end].rejoining;
}

std::optional<Step> step_that_forgets(const Plan& plan, const Fabric& fabric, const State& state, EndId id) {
  const DeadRules& rules = plan.dead().ends[id];
  const EndState& end = state.ends[id];
  if (rules.fresh_reset && !end.stale.empty() && state.ends[peer_of(id)].is_deaf()) {
    return Step{StepKind::kLoseStale, id};
  }
  if (rules::can_complete_in_error(end) && oldest_is_spent(plan, end, id) &&
      completions_are_dead(plan, fabric, state, id)) {
    return Step{StepKind::kCompleteInError, id};
  }
  if (!end.requests.empty() && requests_are_dead(plan, fabric, state, id)) {
    return Step{StepKind::kTimeOut, id};
  }
  const auto is_unread = [&](uint32_t address) { return !plan.usage.arrays[fabric.array_of(address)].read; };
  if (const std::vector<Pending>& queue = state.ends[peer_of(id)].placement;
      rules.unread_words && !queue.empty() && queue[0].kind == Pending::kWord &&
      is_unread(queue[0].address)) {
    return Step{StepKind::kPlace, peer_of(id)};
  }
  if (!end.error || is_sending(end)) {
    return std::nullopt;
  }
  if (end.in_flight.empty() && end.pieces.empty()) {
    const bool is_idle = end.orphans == 0 || !is_abandoned(plan, fabric, state, peer_of(id));
    return is_idle ? std::nullopt : std::optional(Step{StepKind::kVanish, id});
  }
  if (rules.late_probes && is_late_probe(end.in_flight.front())) {
    return Step{StepKind::kAccept, id};
  }
  const bool only_denial = rules.old_keys && has_old_key(plan, state, end.in_flight.front()) &&
                           up_to_old_key(plan, state, id).size() == 1 &&
                           is_abandoned(plan, fabric, state, peer_of(id));
  const bool only_unread =
      rules.late_unread_words && std::ranges::all_of(end.in_flight, [&](const Packet& packet) {
        return is_write(packet.verb) && is_unread(packet.address);
      });
  if (only_denial || only_unread || (rules.pieces && live_pieces(plan, state, id).empty())) {
    return Step{StepKind::kVanish, id};
  }
  return std::nullopt;
}

void forget_packets(const Plan& plan, const Fabric& fabric, State& state, EndId id) {
  const DeadRules& rules = plan.dead().ends[id];
  EndState& end = state.ends[id];
  const bool is_over = end.error && !is_sending(end);
  if (rules.pieces) {
    end.pieces = live_pieces(plan, state, id);
  }
  if (is_over && rules.late_probes) {
    std::erase_if(end.in_flight, is_late_probe);
  }
  if (is_over && rules.old_keys) {
    end.in_flight = up_to_old_key(plan, state, id);
  }
  if (is_over && end.in_flight.empty() && end.pieces.empty() &&
      is_abandoned(plan, fabric, state, peer_of(id))) {
    state.ends[peer_of(id)].error = true;
    state.ends[peer_of(id)].timed_out = false;
    rules::Move move{fabric, plan.program, state, nullptr};
    rules::flush_receives(move, peer_of(id));
  }
}

void forget_service(const Plan& plan, const Fabric& fabric, State& state, EndId id) {
  const EndState& end = state.ends[id];
  const bool is_over = !plan.directions[id].used || (end.error && !is_sending(end));
  if (state.ends[peer_of(id)].serving && is_over && end.in_flight.empty() && end.pieces.empty() &&
      end.unexecuted.empty() && end.orphans == 0 &&
      (plan.dead().ends[id].service || is_abandoned(plan, fabric, state, peer_of(id)))) {
    state.ends[peer_of(id)].serving = false;
  }
}

}  // namespace ringcheck::merged
