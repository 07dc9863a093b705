#include "compiler/pull/due_deliveries.h"

#include "compiler/pull/puller.h"
#include "merge/bound_threads.h"

namespace ringcheck::compiler {

DueDeliveries::DueDeliveries(const PullTable& table) {
  const Program& program = table.program;
  for (uint32_t thread = 0; thread < program.threads.size(); ++thread) {
    const std::vector<bool> is_bound = find_bound_places(program, program.threads[thread]);
    Deliverer deliverer{table.layout.threads[thread].position.place(), {}};
    for (const Pc pc : table.layout.threads[thread].rests) deliverer.is_bound.push_back(is_bound[pc] ? 1 : 0);
    if (std::ranges::count(deliverer.is_bound, 1) != 0) deliverers_.push_back(std::move(deliverer));
  }
  for (const StreamLayout& stream : table.layout.streams) delivered_.add(stream.delivered.bit_field());
}

// No error can cut these off, so they have happened in every rest.
bool Puller::is_inevitable(EventId id) const {
  const Event& event = events_[id];
  if (event.kind == ActionKind::kRaise) {
    const EventSpan placed = event.needs[1];
    return placed.empty() || is_inevitable(placed.first);
  }
  if (event.kind != ActionKind::kPlace || event.is_of_piece) return event.kind == ActionKind::kCommitStore;
  return events_.is_done(events_.lanes(event.actor).accept_of(id)) || !can_fail(event.actor);
}

// A guard that fails is a step too, if its load ends old values.
bool Puller::passes(const Move& move, State state) {
  const int64_t position = tape_.read(move.thread->position, state);
  const Try tried = tape_.take(move.step, state);
  return tried.status == kTaken && tape_.read(move.thread->position, tried.next) != position;
}

// Whether the event has a history, and `holds` after each.
bool Puller::holds_after(EventId id, State state, Callback<bool, State> holds) {
  if (!histories_.is_free(id)) return false;
  const uint64_t endings = endings_;
  std::optional<bool> held;
  histories_.take(id, state, [&](State next) { held = held.value_or(true) && holds(next); });
  return held.value_or(false) && endings_ == endings;
}

// The next write of its word, if that comes after it.
EventId Puller::next_in_order(EventId id) const {
  const EventId next = events_.next_on_word(id);
  return next != kNone && events_[next].follows.contains(id) ? next : kNone;
}

// For this write and those in order after it. Each can be the word's last, unless an inevitable one follows.
bool Puller::passes_after_writes(const Move& move, EventId id, State state) {
  const EventId next = next_in_order(id);
  const bool may_be_last = next == kNone || !is_inevitable(next);
  return holds_after(id, state, [&](State written) {
    return (!may_be_last || passes(move, written)) &&
           (next == kNone || passes_after_writes(move, next, written));
  });
}

bool Puller::load_passes_at_rest(const Move& move, const Try& first, State state) {
  const EventId head = tape_.first_on_word(first.note);
  bool is_written = false;
  for (EventId id = head; id != kNone; id = events_.next_on_word(id)) {
    const Event& event = events_[id];
    if (event.kind != ActionKind::kCommitStore && (event.kind != ActionKind::kPlace || event.is_update))
      return false;
    is_written = is_written || is_inevitable(id);
  }
  if (!is_written || events_.has(head, kOnDevice)) return false;
  for (EventId id = head; id != kNone; id = events_.next_on_word(id)) {
    if (!passes_after_writes(move, id, state)) return false;
    while (next_in_order(id) != kNone) id = next_in_order(id);
  }
  return true;
}

// Whether the action has a step in every rest, though it may have to wait for a write or a notice first.
bool Puller::passes_at_rest(const Move& move, State state) {
  const Try first = tape_.take(move.step, state);
  if (first.pc == kNone) return false;
  const Instruction& at = *move.thread->steps[first.pc].at;
  if (at.code == Code::kLoad) return move.step.choice < kPerAge && load_passes_at_rest(move, first, state);
  if (at.code != Code::kHasNotice && at.code != Code::kRecv) return false;
  const EventId notice = events_.lanes(peer_of(at.pick.ids[first.pick])).notice;
  return notice != kNone && is_inevitable(notice) &&
         holds_after(notice, state, [&](State raised) { return passes(move, raised); });
}

// Whether an error could make an event of what is now a step of its own.
bool Puller::may_gain_events() const {
  return (!backlog_.visible().empty() || !backlog_.explicit_queue_pairs().empty()) &&
         std::ranges::any_of(table_.used_ends, [&](EndId end) {
           const Lanes& lanes = backlog_.shape(end).lanes;
           return lanes.time_out != kNone || lanes.vanish != kNone;
         });
}

// After the pull for an action, which gave the steps from `first_step` on.
void Puller::note_delivery(const Move& move, size_t first_step, bool is_sure, const uint64_t* state) {
  if (!headway_ && may_gain_events()) return;
  for (size_t step = first_step; step < tape_.steps.size(); ++step) {
    if (tape_.steps.status(step) != kTaken || !deliveries_->delivers_or_binds(state, tape_.steps.state(step)))
      return;
  }
  is_delivery_due_ = is_sure;
  delivering_.push_back(move.step.action);
}

bool Puller::awaits_due_delivery() {
  const size_t own_steps = tape_.steps.size();
  const int64_t budget = tape_.budget;
  return std::ranges::any_of(delivering_, [&](uint32_t action) {
    tape_.pull(action, kNone, [&] {
      if (passes_at_rest(table_.actions[action], State::kFirst)) tape_.raise(Tape::kSure);
    });
    tape_.steps.truncate(own_steps);
    const uint32_t flags = std::exchange(tape_.flags, tape_.flags & Tape::kNeverQuiet);
    return std::exchange(tape_.budget, budget) >= 0 && (flags & Tape::kSure) != 0;
  });
}

}  // namespace ringcheck::compiler
