// Where every thread waits for the fabric, none is sure to go on, and a time-out can cut two queues of n
// requests in some n^3 ways. A proof can leave all those rests out too. This adds to the argument of
// headway.h.
//
// An action *awaits* an event if it has a step once that has happened, whatever else does, and each step that
// it then can have makes headway:
//
// - A load awaits the last pending write of its word, if all are plain, come in one order from one
//   source, and the last gives another view than the word has now. Each pulled step with a history must
//   make headway.
// - `has_notice` and `recv` await the next notice, and `has_completion` and `poll` the next completion,
//   if they are not ready now. A deferred poll awaits nothing, since a proof does not take it.
// - A thread that waits at an eager step awaits the event that wakes it. No rest has that event at all.
//
// Let the event have a history, and belong to an end that is not in error. No other event can then keep it
// from happening, but for a time-out of its queue pair. And if it never happens, its request is never
// acknowledged. No quiet state has such a request, so its own end has timed out, whichever end did so first.
// So each rest has the event, or that end in error. If the end cannot time out, or a thread heeds that, then
// one of two actions takes any hang of this state to a successor, with headway. No rest is then made.
//
// A state in which some event is visible, or some queue pair explicit, has steps that no history takes. It is
// left as it is.
//
// A word of device memory awaits its last drain, which happens in each rest that has its write. A read there
// can wait for the drains of other queue pairs' words, but only of those that have been placed, and no error
// keeps those from happening.
#include <algorithm>

#include "compiler/pull/puller.h"

namespace ringcheck::compiler {

// Each of its packets belongs to a request that can yet time out, and they arrive in order.
bool Puller::is_plain_and_live(EndId end) const {
  const Lanes& lanes = events_.lanes(end);
  return lanes.time_out != kNone && lanes.vanish == kNone && table_.plan.directions[end].word_places == 0 &&
         !table_.program.queue_pair_of(end).has_pieces() && !table_.plan.usage.resets_either_end(end);
}

EventId Puller::event_for(const Instruction& at, uint32_t pick) const {
  const bool polls = at.code == Code::kPoll || at.code == Code::kHasCompletion;
  if (!polls && at.code != Code::kRecv && at.code != Code::kHasNotice) return kNone;
  if (at.pick.completion_queue != kNone || table_.program.queue_pair_of(at.pick.ids[pick]).has_pieces())
    return kNone;
  return polls ? events_.lanes(at.pick.ids[pick]).completion
               : events_.lanes(peer_of(at.pick.ids[pick])).notice;
}

EventId Puller::last_write_for(const Move& move, const Try& first) {
  if (move.step.choice >= kPerAge || move.thread->steps[first.pc].remembers) return kNone;
  EventId last = kNone;
  EventId last_drain = kNone;
  for (EventId id = tape_.first_on_word(first.note); id != kNone; id = events_.next_on_word(id)) {
    const Event& event = events_[id];
    if (!event.writes) continue;
    const bool drains = event.kind == ActionKind::kDrain;
    const bool is_plain =
        event.kind == ActionKind::kCommitStore
            ? event.actor != move.thread->id
            : drains || (event.kind == ActionKind::kPlace && !event.is_update && !event.is_of_piece);
    const EventId before = std::exchange(drains ? last_drain : last, id);
    if (!is_plain || (before != kNone && !event.follows.contains(before))) return kNone;
  }
  if (last_drain == kNone) return last;
  return last == kNone || events_[last_drain].needs[1].contains(last) ? last_drain : kNone;
}

// It adds the steps that the action has with no history.
EventId Puller::awaited_by(const Move& move) {
  const Try first = try_action(move, State::kFirst, [](const Try&) { return true; });
  if (first.pc == kNone) return kNone;
  const Instruction& at = *move.thread->steps[first.pc].at;
  const auto is_ready = [&](const Try& tried) {
    return is_test(at.code) ? tried.holds : is_enabled(tried.status);
  };
  const bool loads = at.code == Code::kLoad;
  const EventId id = loads             ? last_write_for(move, first)
                     : is_ready(first) ? kNone
                                       : event_for(at, first.pick);
  const auto lets_it_go_on = [&](State after) {
    const Try tried = tape_.take(move.step, after);
    return tried.status == kTaken &&
           (loads ? tape_.compare_views(tried.note, first.note) == Tape::Seen::kNever : is_ready(tried));
  };
  return id != kNone && holds_after(id, State::kFirst, lets_it_go_on) ? id : kNone;
}

EventId Puller::awaited_by_waiter(uint32_t thread, const Instruction& at) {
  const EventId id = event_for(at, at.pick.index == kNone ? 0 : tape_.pick_of_waiter(thread, State::kFirst));
  if (id == kNone || !histories_.is_free(id)) return kNone;
  const uint64_t endings = endings_;
  bool sleeps_on = false;
  histories_.take(id, State::kFirst, [&](State) { sleeps_on = true; });
  return !sleeps_on && endings_ != endings ? id : kNone;
}

// Whether each rest that no thread heeds has the event that `find` gives.
bool Puller::comes_in_each_rest(uint32_t root, uint64_t given, Callback<EventId> find) {
  const int64_t budget = tape_.budget;
  tape_.pull(root, given, [&] {
    const EventId id = find();
    if (id == kNone) return;
    const bool is_unwritten = events_[id].kind == ActionKind::kDrain && !events_[id].needs[1].empty();
    const Event& event = events_[is_unwritten ? events_[id].needs[1].first : id];
    if (event.kind == ActionKind::kCommitStore || event.kind == ActionKind::kDrain ||
        !can_fail(event.actor)) {
      tape_.raise(Tape::kSure);
    } else if (is_plain_and_live(event.actor)) {
      tape_.raise(Tape::kHeeds, event.actor);
    }
  });
  const uint32_t flags = std::exchange(tape_.flags, tape_.flags & Tape::kNeverQuiet);
  const bool is_heeded = (flags & Tape::kHeeds) != 0 && (heeded_ & bit_of_end(flags >> Tape::kEndShift)) != 0;
  return std::exchange(tape_.budget, budget) >= 0 && (is_heeded || (flags & Tape::kSure) != 0);
}

bool Puller::awaits_headway(const uint64_t* state) {
  constexpr uint64_t kAwaits = uint64_t{1} << 32U;  // No other pull of these roots is given that bit.
  const auto multiplies_rests = [&](EndId end) {
    const Lanes& lanes = backlog_.shape(end).lanes;
    return lanes.vanish != kNone || (lanes.time_out != kNone && (heeded_ & bit_of_end(end)) == 0);
  };
  if (std::ranges::none_of(table_.used_ends, multiplies_rests)) return false;  // One costs no more than this.
  if (is_busy_ || !backlog_.explicit_queue_pairs().empty()) return false;
  const size_t own_steps = tape_.steps.size();
  const auto by_action = [&](const StepsOfAction& steps) {
    const Move& move = table_.actions[steps.action];
    size_t with_headway = steps.end;  // From here on.
    while (with_headway > steps.first && makes_headway(move, with_headway - 1, state)) --with_headway;
    if (with_headway == steps.end) return false;
    const bool comes = comes_in_each_rest(steps.action, kAwaits, [&] { return awaited_by(move); });
    const size_t without_history = tape_.steps.size() - own_steps;
    tape_.steps.truncate(own_steps);
    return comes && with_headway <= steps.first + without_history;
  };
  const auto by_waiter = [&](const PullTable::OfThread* thread) {
    const uint64_t position = thread->position.read(state);
    const PullTable::OfPosition& rest = thread->positions[position];
    const bool comes = rest.eager && comes_in_each_rest(root_of_waiter(thread->id), kAwaits | position, [&] {
                         return awaited_by_waiter(thread->id, *rest.at);
                       });
    const bool has_only_woken = tape_.steps.size() == own_steps;
    tape_.steps.truncate(own_steps);
    return comes && has_only_woken;
  };
  return std::ranges::any_of(awaiting_, by_action) || std::ranges::any_of(table_.waiters, by_waiter);
}

}  // namespace ringcheck::compiler
