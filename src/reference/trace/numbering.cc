// A responder accepts only the number that it expects, and discards only lower ones. An atomic takes one
// number. Any other request takes one or more, since a word can stand for many packets, and the words of a
// write can share one. Each of these facts bounds the difference of two unknowns, so Bellman-Ford decides
// them.
//
// The numbers are integers, which assumes that a run does not use all 2^24. No `safe` rests on any of this.
#include "reference/trace/numbering.h"

#include <fmt/format.h>

#include <algorithm>

#include "reference/fabric/rules.h"
#include "reference/stuck/state_set.h"

namespace ringcheck {

Numbering::Numbering(const Fabric& fabric) : fabric_(&fabric), directions_(fabric.program().ends()) {}

bool Numbering::is_numbered(EndId end) const {
  const QueuePair& pair = fabric_->program().queue_pair_of(end);
  return pair.reuses && !pair.any_arrival && !pair.has_pieces();
}

void Numbering::Direction::transmit(const Packet& packet) {
  const Span span{next, add_unknown()};
  sizes.push_back({span.from, span.to, is_amid_write ? 0 : 1});
  if (is_atomic(packet.verb)) sizes.push_back({span.to, span.from, -1});
  in_flight.push_back(span);
  next = span.to;
  is_amid_write = !packet.last;
}

void Numbering::Direction::accept(std::span<const Span> packets) {
  for (const Span packet : packets) {
    if (packet.from == kNone) continue;
    if (packet.from != expected) {
      arrivals.push_back({packet.from, expected, 0});
      arrivals.push_back({expected, packet.from, 0});
    }
    expected = packet.to;
  }
}

// A duplicate read or flush is answered too, and leaves the expected number as it was.
void Numbering::Direction::accept_or_repeat(Span packet) {
  const Unknown after = add_unknown();
  arrivals.push_back({packet.from, expected, 0});
  arrivals.push_back({expected, after, 0});
  arrivals.push_back({packet.to, after, 0});
  expected = after;
}

void Numbering::Direction::make_stale(const EndState& end) {
  for (size_t each = 0; each < in_flight.size(); ++each) {
    stale.push_back(in_flight[each]);
    if (is_write(end.in_flight[each].verb) && end.in_flight[each].notice) stale.emplace_back();
  }
  next = add_unknown();
  is_amid_write = false;
}

// The sizes form trees, where a path goes up and then down. So a round settles them all, and then at least
// one more arrival of any path without a cycle.
bool Numbering::Direction::has_solution() const {
  std::vector<int64_t> numbers(unknowns);
  const auto widen = [&](const auto& gaps) {
    bool has_grown = false;
    for (const Gap& gap : gaps) {
      has_grown |= numbers[gap.high] < numbers[gap.low] + gap.least;
      numbers[gap.high] = std::max(numbers[gap.high], numbers[gap.low] + gap.least);
    }
    return has_grown;
  };
  const std::vector<Gap> backwards(sizes.rbegin(), sizes.rend());
  for (size_t round = 0; round <= arrivals.size(); ++round) {
    widen(backwards);
    widen(sizes);
    if (!widen(arrivals)) return true;
  }
  return false;
}

void Numbering::note_arrival(const State& state, Step step) {
  const Program& program = fabric_->program();
  const EndState& end = state.ends[step.actor];
  Direction& own = directions_[step.actor];
  const auto accept_old = [&](const std::vector<Span>& queue, uint32_t first, uint32_t last) {
    own.accept(std::span(queue).subspan(first, last + 1 - first));
    own.took_old_packet = true;
  };
  if (step.kind == StepKind::kAccept || step.kind == StepKind::kDiscard) {
    const Span packet = own.copies.emplace_back(rules::take_oldest(own.in_flight));
    if (step.kind == StepKind::kDiscard) {
      own.arrivals.push_back({packet.to, own.expected, 0});
    } else if (end.displaced && is_sampled(end.in_flight.front().verb)) {
      own.accept_or_repeat(packet);
    } else {
      own.accept({&packet, 1});
    }
  } else if (step.kind == StepKind::kAcceptStale) {
    const uint32_t first = rules::first_stale_accepted(program, state, step.actor, step.which);
    accept_old(own.stale, first, step.which);
    own.copies.insert(own.copies.end(), own.stale.begin() + first, own.stale.begin() + step.which + 1);
    own.stale.erase(own.stale.begin() + first, own.stale.begin() + step.which + 1);
  } else if (step.kind == StepKind::kAcceptCopy) {
    accept_old(own.copies, rules::first_copy_taken(end, step.which), step.which);
  } else if (step.kind == StepKind::kDeny) {
    const rules::Denied denied = rules::denied_by(program, state, step);
    if (denied.queue == rules::Denied::kStale) accept_old(own.stale, denied.index, denied.index);
  }
}

void Numbering::apply(State& state, Step step) {
  if (step.kind == StepKind::kThread && fabric_->instruction(state, step.actor).code == Code::kReset) {
    // Its index can be out of range.
    if (State trial = state; fabric_->apply(trial, step).ok()) {
      const EndId end = fabric_->picked(state, step);
      directions_[end].make_stale(state.ends[end]);
      Direction& incoming = directions_[peer_of(end)];
      incoming.expected = incoming.add_unknown();
    }
  } else if (is_of_end(step.kind) && is_numbered(step.actor)) {
    note_arrival(state, step);
  }
  if (!fabric_->apply(state, step).ok()) return;
  // Whatever else leaves a queue is its newest part, or all of it.
  for (EndId id = 0; id < directions_.size(); ++id) {
    if (!is_numbered(id)) continue;
    const EndState& end = state.ends[id];
    Direction& own = directions_[id];
    if (end.in_flight.size() > own.in_flight.size()) own.transmit(end.in_flight.back());
    own.in_flight.resize(end.in_flight.size());
    own.stale.resize(end.stale.size());
    own.copies.resize(end.copies.size());
  }
}

const QueuePair* Numbering::contradicted() const {
  for (EndId id = 0; id < directions_.size(); ++id) {
    if (directions_[id].took_old_packet && !directions_[id].has_solution())
      return &fabric_->program().queue_pair_of(id);
  }
  return nullptr;
}

void Numbering::put_key(std::string& bytes) const {
  std::string all;
  const auto put = [&](auto... numbers) { (put_number(static_cast<int64_t>(numbers), all), ...); };
  for (const Direction& own : directions_) {
    put(own.next, own.expected, own.took_old_packet, own.sizes.size(), own.arrivals.size());
    for (const auto* gaps : {&own.sizes, &own.arrivals}) {
      for (const Gap& gap : *gaps) put(gap.low, gap.high, gap.least);
    }
    for (const auto* queue : {&own.in_flight, &own.stale, &own.copies}) {
      for (const Span packet : *queue) put(packet.to);
    }
  }
  put_number(static_cast<int64_t>(StateSet::hash(all)), bytes);
}

std::string why_misnumbered(const Program& program, const Trace& trace) {
  const auto takes_nothing_old = [](Step step) {
    return step.kind != StepKind::kAcceptStale && step.kind != StepKind::kAcceptCopy &&
           step.kind != StepKind::kDeny;
  };
  if (trace.each_step(takes_nothing_old) && std::ranges::all_of(trace.cycle, takes_nothing_old)) return {};
  const Fabric fabric(program, {.repaired_losses = true});
  Numbering numbering(fabric);
  State state;
  fabric.start(state);
  trace.each_step([&](Step step) {
    numbering.apply(state, step);
    return true;
  });
  for (const Step step : trace.cycle) numbering.apply(state, step);
  const QueuePair* pair = numbering.contradicted();
  if (pair == nullptr) return {};
  return fmt::format(
      "no sequence numbers let {} take its packets in that order after a reset, and a real violation was "
      "neither found nor ruled out; use `reuse = fresh`, or let both ends wait for `drained` before either "
      "resets, and post only once both have",
      pair->name);
}

}  // namespace ringcheck
