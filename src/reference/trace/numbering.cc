// A `safe` can rest on this, so it demands only what every responder does. Each end can start from any number
// at its reset. An atomic takes one number. Any other request takes one or more, since a word can stand for
// many packets, and the words of a write and its `imm` can share one.
//
// The numbers are integers, which assumes that no packet is still under way 2^23 numbers later.
#include "reference/trace/numbering.h"

#include <algorithm>

#include "reference/fabric/rules.h"

namespace ringcheck {
namespace {

bool is_numbered(const Program& program, EndId end) {
  const QueuePair& pair = program.queue_pair_of(end);
  return !pair.has_pieces() && (pair.strays[0].peer_resets || pair.strays[1].peer_resets);
}

}  // namespace

bool has_sequence_numbers(const Program& program) {
  for (EndId end = 0; end < program.ends(); ++end) {
    if (is_numbered(program, end)) return true;
  }
  return false;
}

Numbering::Numbering(const Fabric& fabric, int32_t precision) : fabric_(&fabric), precision_(precision) {
  const Program& program = fabric.program();
  for (EndId id = 0; id < program.ends(); ++id) {
    if (!is_numbered(program, id)) continue;
    Direction& own = directions_.emplace_back();
    own.id = id;
    own.is_ordered = !program.queue_pair_of(id).any_arrival;
    own.checks_answers = !own.is_ordered || program.strays(id).are_followed;
    own.numbers.add();  // Where the past has left both ends.
    own.forget_the_rest(precision);
  }
}

void Numbering::Direction::transmit(const Request& request) {
  const bool is_last = request.transmitted + 1 == packets_of(request);
  const Unknown middle = numbers.add();
  const Unknown to = is_last && is_write(request.verb) && request.notice ? numbers.add() : middle;
  numbers.require(next, middle, request.transmitted == 0 ? 1 : 0);
  numbers.require(middle, to, 0);
  if (is_atomic(request.verb)) numbers.require(to, next, -1);
  in_flight.push_back({next, middle, to, !is_last});
  if (is_last && checks_answers) awaited.push_back(to);
  next = to;
}

// Which numbers have come out of turn is not kept, so any up to the furthest may have.
void Numbering::Direction::pass_on() {
  if (is_ordered) return;
  const Unknown later = numbers.add();
  numbers.require(expected, later, 0);
  numbers.require(later, furthest, 0);
  expected = later;
}

// The responder heeds the packet, to take it or to refuse it. It serves a duplicate read or flush too.
void Numbering::Direction::meet(Span span, Verb verb) {
  // Out of order each packet stands alone, so it is enough that the word's last one is no duplicate.
  if (!is_ordered && is_write(verb)) return numbers.require(expected, span.to, 1);
  pass_on();
  numbers.require(span.from, expected, 0);
  if (!is_sampled(verb)) numbers.require(expected, span.from, 0);
  // No number fits the last packet of a write that has not begun.
  if (is_ordered && span.is_imm && !is_amid_write) numbers.require(expected, expected, 1);
}

void Numbering::Direction::take(Span span, const Packet& packet) {
  if (!is_ordered && is_write(packet.verb) && packet.notice) {
    take(span.word(), {.verb = Verb::kWrite});
    return take(span.imm(), {.verb = Verb::kSend});
  }
  meet(span, packet.verb);
  if (is_sampled(packet.verb)) {
    expected = numbers.add_greater_of(expected, span.to);
  } else if (is_ordered || !is_write(packet.verb)) {
    expected = span.to;
    is_amid_write = span.goes_on;
  }
  furthest = is_ordered ? expected : numbers.add_greater_of(furthest, span.to);
}

// The step names the first such packet, and stands for them all.
void Numbering::Direction::deny_stale(const Program& program, const State& state) {
  const std::vector<Packet>& packets = state.ends[id].stale;
  std::optional<Direction> any;
  for (uint32_t index = 0; index < packets.size(); ++index) {
    if (!rules::has_wrong_key(state, packets[index].verb, packets[index].grant) ||
        rules::first_stale_accepted(program, state, id, index) != index) {
      continue;
    }
    Direction one = *this;
    one.meet(stale[index], packets[index].verb);
    one.forget_the_rest(kExact);
    if (any) one.numbers.unite(any->numbers);
    any = std::move(one);
  }
  *this = std::move(any).value();
}

// The responder has passed the request's numbers, since its reset or before.
void Numbering::Direction::acknowledge() {
  const Unknown to = rules::take_oldest(awaited);
  pass_on();
  Unknowns earlier = numbers;
  earlier.require(to, answered, 0);
  numbers.require(to, expected, 0);
  numbers.unite(earlier);
}

void Numbering::Direction::reset_requester(const EndState& end) {
  for (size_t each = 0; each < in_flight.size(); ++each) {
    const Packet& packet = end.in_flight[each];
    if (is_write(packet.verb) && packet.notice) {
      stale.push_back(in_flight[each].word());
      stale.push_back(in_flight[each].imm());
    } else if (!packet.is_mark()) {
      stale.push_back(in_flight[each]);
    }
  }
  next = numbers.add();
}

void Numbering::Direction::reset_responder() {
  if (checks_answers) answered = numbers.add_greater_of(answered, furthest);
  expected = furthest = numbers.add();
  is_amid_write = false;
}

// For a step of this end.
void Numbering::Direction::before_step(const Program& program, const State& state, Step step) {
  const EndState& end = state.ends[id];
  const StepKind kind = step.kind;
  const auto denied =
      kind == StepKind::kDeny ? rules::denied_by(program, state, step).queue : rules::Denied::kNothing;
  if (kind == StepKind::kTransmit) {
    transmit(end.requests[rules::next_to_transmit(end)]);
  } else if (kind == StepKind::kLosePacket) {
    next = in_flight.front().from;
  } else if (kind == StepKind::kAccept) {
    take(copies.emplace_back(in_flight.front()), end.in_flight.front());
  } else if (kind == StepKind::kOvertake) {
    Span& span = in_flight[step.which];
    take(copies.emplace_back(span.word()), {.verb = Verb::kWrite});
    span = span.imm();
  } else if (kind == StepKind::kDiscard) {
    numbers.require(copies.emplace_back(in_flight.front()).to, furthest, 0);
  } else if (kind == StepKind::kAcceptStale) {
    const uint32_t first = rules::first_stale_accepted(program, state, id, step.which);
    for (uint32_t each = first; each <= step.which; ++each)
      take(copies.emplace_back(stale[each]), end.stale[each]);
    stale.erase(stale.begin() + first, stale.begin() + step.which + 1);
  } else if (kind == StepKind::kAcceptCopy) {
    for (uint32_t each = rules::first_copy_taken(end, step.which); each <= step.which; ++each)
      take(copies[each], end.copies[each].packet);
  } else if (denied == rules::Denied::kStale) {
    deny_stale(program, state);
  } else if (denied == rules::Denied::kInFlight || kind == StepKind::kNoReceive ||
             kind == StepKind::kNoReceiveByFault) {
    meet(in_flight.front(), end.in_flight.front().verb);
  }
}

// For any step. `own_kind` is kThread unless it is of this end.
void Numbering::Direction::after_step(const EndState& end, StepKind own_kind, size_t requests_before) {
  using enum StepKind;
  if (own_kind == kAccept || own_kind == kOvertake || own_kind == kDiscard)
    in_flight.erase(in_flight.begin(), in_flight.end() - std::ssize(end.in_flight));
  if ((own_kind == kAcknowledge || own_kind == kOldAcknowledgement) && checks_answers &&
      end.requests.size() < requests_before) {
    acknowledge();
  }
  // Whatever else leaves a queue is its newest part, or all of it.
  in_flight.resize(end.in_flight.size());
  stale.resize(end.stale.size());
  copies.resize(end.copies.size());
  const auto is_sent = [](const Request& request) { return request.transmitted == packets_of(request); };
  if (checks_answers) awaited.resize(end.error ? end.served : std::ranges::count_if(end.requests, is_sent));
}

// The four that are always there share no unknown, so that like states have like roles.
void Numbering::Direction::forget_the_rest(int32_t precision) {
  if (!checks_answers) answered = furthest;
  std::vector<Unknown> kept;
  const auto keep = [&](Unknown old) {
    kept.push_back(old);
    return static_cast<Unknown>(kept.size() - 1);
  };
  for (Unknown* role : {&next, &expected, &furthest, &answered}) *role = keep(*role);
  std::vector<Unknown> renamed(numbers.size(), kNone);
  const auto rename = [&](Unknown& role) {
    if (renamed[role] == kNone) renamed[role] = keep(role);
    role = renamed[role];
  };
  for (auto* queue : {&in_flight, &stale, &copies}) {
    for (Span& span : *queue) {
      for (Unknown* role : {&span.from, &span.middle, &span.to}) rename(*role);
    }
  }
  std::ranges::for_each(awaited, rename);
  numbers.keep(kept, precision);
}

bool Numbering::apply(State& state, Step step) {
  EndId resets = kNone;
  if (step.kind == StepKind::kThread && fabric_->instruction(state, step.actor).code == Code::kReset) {
    // Its index can be out of range.
    if (State trial = state; fabric_->apply(trial, step).ok()) resets = fabric_->picked(state, step);
  }
  const EndId actor = is_of_end(step.kind) ? step.actor : kNone;
  const size_t requests = actor == kNone ? 0 : state.ends[actor].requests.size();
  for (Direction& own : directions_) {
    if (own.id == resets) own.reset_requester(state.ends[resets]);
    if (peer_of(own.id) == resets) own.reset_responder();
    if (own.id == actor) own.before_step(fabric_->program(), state, step);
  }
  const bool goes_on = fabric_->apply(state, step).ok();
  return std::ranges::all_of(directions_, [&](Direction& own) {
    const auto queued = [&] {
      return own.in_flight.size() + own.stale.size() + own.copies.size() + own.awaited.size();
    };
    const size_t before = queued();
    own.after_step(state.ends[own.id], own.id == actor ? step.kind : StepKind::kThread, requests);
    if (goes_on && (own.id == actor || own.id / 2 == resets / 2 || queued() != before))
      own.forget_the_rest(precision_);
    return own.numbers.has_solution();
  });
}

bool Numbering::includes(const Numbering& other) const {
  return std::ranges::equal(directions_, other.directions_, [](const Direction& own, const Direction& its) {
    return static_cast<const Roles&>(own) == its && own.numbers.includes(its.numbers);
  });
}

void Numbering::put_key(std::string& bytes) const {
  const auto put = [&](auto... numbers) { (put_number(static_cast<int64_t>(numbers), bytes), ...); };
  for (const Direction& own : directions_) {
    put(own.is_amid_write, own.in_flight.size(), own.stale.size(), own.copies.size(), own.awaited.size());
    for (const auto* queue : {&own.in_flight, &own.stale, &own.copies}) {
      for (const Span span : *queue) put(span.from, span.middle, span.to, span.goes_on, span.is_imm);
    }
    for (const Unknown to : own.awaited) put(to);
    own.numbers.put_key(bytes);
  }
}

std::string why_misnumbered(const Program& program, const Trace& trace) {
  const auto needs_nothing_old = [](Step step) {
    using enum StepKind;
    return std::ranges::count(std::array{kAcceptStale, kAcceptCopy, kDeny, kDiscard, kOldAcknowledgement},
                              step.kind) == 0;
  };
  const auto holds_throughout = [&](const auto& test) {
    return trace.each_step(test) && std::ranges::all_of(trace.cycle, test);
  };
  if (!has_sequence_numbers(program) || holds_throughout(needs_nothing_old)) return {};
  const Fabric fabric(program, {.repaired_losses = true});
  Numbering numbering(fabric);
  State state;
  fabric.start(state);
  if (holds_throughout([&](Step step) { return numbering.apply(state, step); })) return {};
  return "no sequence numbers let its packets be taken in that order after a reset, and a real violation was "
         "neither found nor ruled out; use `reuse = fresh`, or let both ends wait for `drained` before "
         "either "
         "resets, and post only once both have";
}

}  // namespace ringcheck
