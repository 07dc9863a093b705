// Strays: the retransmitted copies and the responses that can outlive a reset under `reuse = same`.
//
// A responder takes each sequence number once between two resets. So however often a packet was sent, one
// copy stands for all, and each reset makes it live again. A *series* is copies with consecutive numbers.
#include <algorithm>
#include <span>
#include <utility>

#include "reference/fabric/rules.h"

namespace ringcheck::rules {
namespace {

void leave_out_if(bool condition, const Move& move, EndId id, Points::Queue why) {
  if (condition) {
    move.reach(move.program.points.full(id / 2, why));
  }
}

bool awaits_answers(const EndState& end) { return !end.error && !end.requests.empty(); }

// Where it begins and ends.
std::pair<uint32_t, uint32_t> series_of(const std::vector<Copy>& copies, uint32_t index) {
  uint32_t first = index;
  uint32_t end = index + 1;
  while (copies[first].precursor == Precursor::kCopy) --first;
  while (end < copies.size() && copies[end].precursor == Precursor::kCopy) ++end;
  return {first, end};
}

void use_numbers_up_to(std::vector<Copy>& copies, uint32_t index) {
  for (uint32_t each = series_of(copies, index).first; each <= index; ++each) {
    copies[each].is_live = false;
  }
}

bool is_denied(const State& state, const Copy& copy) {
  return has_wrong_key(state, copy.packet.verb, copy.packet.grant);
}

Wait take_copy(Move& move, EndId id, uint32_t index) {
  EndState& end = move.state.ends[id];
  const uint32_t first = first_copy_taken(end, index);
  if (is_denied(move.state, end.copies[index])) {
    if (denial_waits(move.program, end)) return Wait::kForOthers;
    go_into_error(move, peer_of(id), Status::kFlushed);
    return Wait::kNot;
  }
  std::vector<Packet> packets;
  for (uint32_t each = first; each <= index; ++each) {
    packets.push_back(end.copies[each].packet);
  }
  use_numbers_up_to(end.copies, index);
  blur_fits(end, StaleFit::kEarly);
  // A copy from the requester's present connection uses its own number, and no other's.
  const bool is_current =
      end.precursor == Precursor::kCopy && series_of(end.copies, index).second == end.copies.size();
  const bool displaced = end.displaced || !is_current || move.state.ends[peer_of(id)].rejoining;
  end.has_strays = false;  // So it leaves no copy of itself.
  const Wait wait = accept_alone(move, id, std::move(packets));
  end.has_strays = true;
  end.displaced = displaced;
  return wait;
}

bool can_take_old_acknowledgement(const Attempt& at) {
  const EndState& end = at.end();
  if (!end.has_old_answers || !at.program.strays(at.step.actor).are_plain || !awaits_answers(end)) {
    return false;
  }
  const Request& oldest = end.requests.front();
  return oldest.transmitted == packets_of(oldest) && !is_served(oldest) &&
         end.forestalled < at.queue_pair().copies;
}

// Nobody sends a forestalled packet again if it is lost, or finds no receive.
bool could_lose_for_good(const Program& program, const State& state, EndId id) {
  const QueuePair& queue_pair = program.queue_pair_of(id);
  const bool has_faults = state.loss + state.link_failures + state.nic_failures != 0 ||
                          state.failed_paths[queue_pair.path] != kPathWorks;
  return !state.ends[peer_of(id)].is_deaf() &&
         (program.strays(id).notify || (!queue_pair.reliable && has_faults));
}

void take_old_acknowledgement(Move& move, Step step) {
  const EndId id = step.actor;
  acknowledge(move, id, 0);
  leave_out_if(++move.end(step).forestalled == move.program.queue_pair_of(id).copies, move, id,
               Points::kCopies);
  leave_out_if(could_lose_for_good(move.program, move.state, id), move, id, Points::kStray);
}

// What could be taken can always expire, so that it hides no hang behind a request that waits for ever.
bool strays_can_expire(const EndState& end) {
  return end.has_strays &&
         (!awaits_answers(end) || end.has_old_answers || std::ranges::any_of(end.copies, &Copy::is_live));
}

void expire(EndState& end) {
  end.has_strays = awaits_answers(end);
  end.copies.clear();
  end.has_more_copies = end.has_old_answers = false;
  leave_gap(end);
}

}  // namespace

uint32_t first_copy_taken(const EndState& end, uint32_t index) {
  const std::vector<Copy>& copies = end.copies;
  if (index >= copies.size() || !copies[index].is_live) {
    return kNone;
  }
  const auto [begins, ends] = series_of(copies, index);
  uint32_t first = index;
  while (first > begins && copies[first - 1].is_live && !copies[first - 1].packet.last) --first;
  const bool is_next =
      first == begins ? copies[first].precursor == Precursor::kNothing : !copies[first - 1].is_live;
  const bool others_used_numbers = end.has_more_copies ||
                                   !std::ranges::all_of(std::span(copies).first(begins), &Copy::is_live) ||
                                   !std::ranges::all_of(std::span(copies).subspan(ends), &Copy::is_live);
  return is_next || others_used_numbers ? first : kNone;
}

void note_post(Move& move, EndId id) {
  const Strays& strays = move.program.strays(id);
  EndState& end = move.state.ends[id];
  end.has_strays = strays.are_kept;
  // A responder fails if the packets of two requests mix.
  const bool can_mix = strays.are_long && (end.has_old_answers || !end.stale.empty() || end.displaced);
  leave_out_if(can_mix || (end.has_old_answers && !strays.are_plain), move, id, Points::kStray);
}

void leave_copy(Move& move, EndId id, uint32_t overtaking) {
  const Strays& strays = move.program.strays(id);
  EndState& end = move.state.ends[id];
  if (!strays.are_followed) {
    end.precursor = strays.peer_resets && end.rejoining ? Precursor::kGone : end.precursor;
    return;
  }
  if (end.precursor == Precursor::kCopy) {
    use_numbers_up_to(end.copies, end.copies.size() - 1);
  }
  const bool in_order = move.fabric.word_places(id) == 0;
  const bool is_kept = end.has_strays && end.copies.size() < strays.copies;
  if (is_kept) {
    Packet packet = end.in_flight[overtaking == kNone ? 0 : overtaking];
    packet.last |= !in_order || (end.in_flight.size() == 1 && end.error && !has_unsent_packets(end));
    packet.notice = overtaking == kNone ? packet.notice : std::nullopt;
    packet.arrived = false;
    packet.unseen = 0;
    end.copies.push_back({packet, in_order ? end.precursor : Precursor::kNothing});
  }
  end.has_more_copies |= end.has_strays && !is_kept && strays.copies != 0;
  end.precursor = is_kept && in_order ? Precursor::kCopy : Precursor::kGone;
}

void leave_gap(EndState& end) { end.precursor = std::min(end.precursor, Precursor::kGone); }

void strays_meet_requesters_reset(Move& move, EndId id) {
  const Strays& strays = move.program.strays(id);
  EndState& end = move.state.ends[id];
  if (!strays.are_followed) {
    return leave_out_if(end.has_strays && strays.can_meet_reset, move, id, Points::kCopies);
  }
  // Only a refusal can answer a packet that was not taken.
  end.has_old_answers |= end.has_strays && (end.precursor != Precursor::kNothing || !strays.are_plain);
  end.precursor = Precursor::kNothing;
  end.forestalled = 0;
}

void strays_meet_responders_reset(Move& move, EndId id) {
  const Strays& strays = move.program.strays(id);
  EndState& end = move.state.ends[id];
  const bool is_left_ahead = end.rejoining && !end.error && end.precursor != Precursor::kNothing;
  leave_out_if(is_left_ahead, move, id, Points::kStray);
  if (!strays.are_followed) {
    return leave_out_if(end.has_strays && strays.can_meet_reset, move, id, Points::kCopies);
  }
  for (Copy& copy : end.copies) {
    copy.is_live = true;
  }
  const bool copies_differ = end.has_strays && !strays.are_exact;
  const bool is_answered_twice = !strays.are_plain && awaits_answers(end);
  leave_out_if(copies_differ || is_answered_twice || end.forestalled != 0, move, id, Points::kStray);
  // The responder now rejoins. No rule covers an older connection's packets that use its new numbers.
  const bool has_older_packets = end.has_old_answers || !end.stale.empty();
  leave_out_if(has_older_packets && !end.rejoining && !end.error, move, id, Points::kStray);
  leave_out_if(std::exchange(end.has_more_copies, false), move, id, Points::kCopies);
}

Wait copy_wait(const Fabric& fabric, const State& state, EndId id, uint32_t index) {
  if (first_copy_taken(state.ends[id], index) == kNone || reaches_no_responder(fabric.program(), state, id)) {
    return Wait::kForOthers;
  }
  State trial = state;
  Move move{fabric, fabric.program(), trial, nullptr};
  return take_copy(move, id, index);
}

// The rules.

namespace {

Subject arriving_copy(const Attempt& at) {
  const Copy& copy = at.end().copies[at.step.which];
  if (!is_denied(at.state, copy)) {
    return arriving(at, copy.packet, at.queue_pair().ordered_atomics);
  }
  Subject subject{name_of(copy.packet.verb)};
  subject.told =
      "denies a retransmitted copy of {request} on {qp}|, which has a wrong key, and goes into error";
  return subject;
}

void track_copy(Tracking& taken) {
  const EndId responder = peer_of(taken.step.actor);
  taken.after.ends[responder].error ? taken.fail_all(responder) : taken.note_arrival();
}

uint32_t newest_request(const Attempt& at, const Tracked& tracked) {
  return tracked.stories.rend() - std::ranges::find(tracked.stories.rbegin(), tracked.stories.rend(),
                                                    at.step.actor, &RequestStory::end);
}

constexpr auto kStrayTable = std::to_array<Rule>({
    {.kind = StepKind::kAcceptCopy,
     .choices = [](const Attempt& at) -> uint32_t { return at.end().copies.size(); },
     .enabled =
         [](const Attempt& at) {
           return copy_wait(at.fabric, at.state, at.step.actor, at.step.which) == Wait::kNot;
         },
     .fire = [](Move& move, Step step) { take_copy(move, step.actor, step.which); },
     .subject = arriving_copy,
     .request = [](const Attempt& at,
                   const Tracked& tracked) { return tracked.ends[at.step.actor].copies[at.step.which]; },
     .track = track_copy},
    {.kind = StepKind::kOldAcknowledgement,
     .enabled = can_take_old_acknowledgement,
     .fire = take_old_acknowledgement,
     .track = [](Tracking& taken) { rule_of(StepKind::kAcknowledge).track(taken); }},
    {.kind = StepKind::kExpire,
     .enabled = [](const Attempt& at) { return strays_can_expire(at.end()); },
     .fire = [](Move& move, Step step) { expire(move.end(step)); },
     .request = newest_request},
});

}  // namespace

constinit const std::span<const Rule> kStrayRules = kStrayTable;

}  // namespace ringcheck::rules
