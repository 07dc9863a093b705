// What each step pulls, and how it is then taken.
#include <algorithm>

#include "compiler/pull/following.h"
#include "compiler/pull/puller.h"

namespace ringcheck::compiler {
namespace {

// Each of these is tried after all that could stop it or change what it gives, and all that it takes away.
bool can_be_sure(Code code) {
  using enum Code;
  constexpr std::array kCodes = {kLoad,        kStore,   kCpuFetchAdd, kCpuCompareSwap, kAcquire,
                                 kPost,        kPoll,    kRecv,        kPostRecv,       kHasCompletion,
                                 kHasNotice,   kHasRoom, kFailed,      kDeliver,        kFence,
                                 kBeginSettle, kClose,   kBeginRevoke, kFinishRevoke};
  return std::ranges::count(kCodes, code) != 0;
}

// Of the end that it picks, which that time-out puts in error.
bool is_ready_after_time_out(const Program& program, const Instruction& at) {
  return (at.code == Code::kPoll || at.code == Code::kHasCompletion || at.code == Code::kFailed) &&
         at.pick.completion_queue == kNone && std::ranges::none_of(at.pick.ids, [&](EndId end) {
           return program.queue_pair_of(end).has_pieces();
         });
}

}  // namespace

void Puller::thread_woke(State state) {
  endings_ += passes_wakings_ ? 0 : 1;
  is_doubtful_ = true;
  if (keeps_wakings_) {
    record(kTaken, state);
  }
}

// `keep` is asked whether what an enabled action gives is a step.
Puller::Try Puller::try_action(const Move& move, State state, Callback<bool, const Try&> keep) {
  const Try outcome = tape_.take(move.step, state);
  if (state != State::kFirst) {
    is_doubtful_ = is_doubtful_ || outcome.status != kTaken;
    was_retried_ = true;
  }
  if (is_enabled(outcome.status) && keep(outcome)) {
    const bool can_wait = outcome.pc != kNone && move.thread->steps[outcome.pc].can_wait;
    record(outcome.status, outcome.next, can_wait ? move.thread->id : kNone);
  }
  return outcome;
}

// A load whose view is that of an earlier point of its history could have been taken there.
void Puller::pull_for_load(const Move& move, const Try& first, State state) {
  const PullTable::OfStep& load = move.thread->steps[first.pc];
  std::vector<EventId>& list = histories_.list;
  const EventId head = tape_.first_on_word(first.note);
  for (EventId id = head; id != kNone; id = events_.next_on_word(id)) {
    const Event& event = events_[id];
    if (event.writes && (event.kind != ActionKind::kCommitStore || event.actor != move.thread->id)) {
      list.push_back(id);
    }
  }
  if (list.empty()) {
    return;
  }
  // Writes that come later leave the thread old values, which can be a way out of a hang. A load would end
  // them, so it must take a view that comes back, and each order of a race, even if its guard then fails.
  const bool remembers = load.remembers;
  const Events::Doubt doubt = remembers ? events_.doubt_of(head) : Events::Doubt::kNone;
  const bool is_raced = doubt == Events::Doubt::kRace;
  views_.resize(std::max(views_.size(), list.size() + 1));
  views_[0] = first.note;
  histories_.choose(0, state, [&](State next, uint32_t chosen) {
    const auto is_new = [&](const Try& outcome) {
      if (is_raced || (outcome.is_test && !remembers)) {
        return is_raced || outcome.holds != first.holds;
      }
      const Tape::Seen seen = tape_.compare_views(outcome.note, views_[chosen - 1]);
      return seen == Tape::Seen::kNever || (remembers && seen == Tape::Seen::kEarlier);
    };
    const Try outcome = try_action(move, next, is_new);
    if (!is_enabled(outcome.status) && is_new(outcome) && doubt != Events::Doubt::kNone) {
      record(kTaken, next);
      return false;  // That state takes the rest.
    }
    views_[chosen] = outcome.note;
    return is_raced || remembers || !outcome.is_test || outcome.holds == first.holds;
  });
}

void Puller::pull_until_ready(const Move& move, const Try& first, State state) {
  const Instruction& at = *move.thread->steps[first.pc].at;
  const auto is_ready = [&](const Try& outcome) {
    return is_test(at.code) ? outcome.holds : is_enabled(outcome.status);
  };
  histories_.choose(0, state,
                    [&](State before, uint32_t) { return !is_ready(try_action(move, before, is_ready)); });
}

// The test could be put off until the `poll`, so the two are one step, for each end that the `poll` can pick.
void Puller::pull_for_shared_poll(const Move& move, Pc test, State state) {
  const uint32_t thread = move.thread->id;
  const std::vector<EndId>& ends = table_.program.threads[thread].code[test].pick.ids;
  for (uint32_t index = 0; index < ends.size(); ++index) {
    const Queue& completions = table_.layout.directions[ends[index]].completions;
    const auto take = [&](State before, uint32_t) {
      const bool is_ready = tape_.read_size(completions, before) != 0;
      const Tape::Taken tested = tape_.take(move.step, before);
      if (!is_ready || !is_enabled(tested.status)) {
        return !is_ready;
      }
      const PullTable::OfPosition* rest =
          tested.status == kTaken ? &move.thread->positions[tape_.read(move.thread->position, tested.next)]
                                  : nullptr;
      if (rest == nullptr || !polls_shared_queue(*rest->at) || rest->loop_head) {
        record(tested.status, tested.next);
      } else {
        try_action(table_.actions[rest->action + index], tested.next, [](const Try&) { return true; });
      }
      return false;
    };
    if (tape_.read_size(completions, state) != 0) {
      take(state, 0);
    } else {
      list_for(thread, test, ends[index], false, state);
      histories_.choose(0, state, take);
    }
  }
}

// The arm's polls that give `OK` can wait, so they are taken only on the way to an error.
void Puller::defer_polls(const Move& move, EndId end, State state) {
  // The first is tried for the statements that it reaches.
  const auto try_first = [&](State before, uint32_t) {
    try_action(move, before, [](const Try&) { return false; });
    return false;
  };
  if (tape_.read_size(table_.layout.directions[end].completions, state) != 0) {
    try_first(state, 0);
  } else if (const EventId completion = events_.lanes(end).completion; completion != kNone) {
    histories_.list.push_back(completion);
    histories_.choose(0, state, try_first);
  }
  list_failures(end);
  is_doubtful_ = false;
  was_retried_ = false;
  const Direction& direction = table_.plan.directions[end];
  if (!histories_.list.empty() && !direction.late_errors) {
    polling_arm_ = {&move, end};
    state = acknowledged(end, state);
  } else if (!histories_.list.empty() && !direction.defers_atomics) {
    // An atomic that runs late would be taken there before its update is wanted, and so in each order.
    histories_.list.clear();
    fail_in_turn(move, end, events_.lanes(end).failures.first, state);
  }
  histories_.choose(0, state, [&](State failed, uint32_t) {
    poll_to_error(move, end, failed);
    return false;
  });
  polling_arm_ = {nullptr, kNone};
  if (!is_doubtful_ && was_retried_) {
    tape_.raise(Tape::kHeeds, end);
  }
}

// Deferred polls commute with every event. So each is taken once, after its acknowledgement, and not again
// behind each later time-out.
Puller::State Puller::poll_successes(const Move& move, EndId end, State state) {
  const Queue& completions = table_.layout.directions[end].completions;
  for (uint32_t left = tape_.read_size(completions, state); left != 0; --left) {
    const Tape::Taken poll = tape_.take(move.step, state);
    if (poll.status != kTaken || tape_.read_size(completions, poll.next) != left - 1) break;
    state = poll.next;
  }
  return state;
}

Puller::State Puller::acknowledged(EndId end, State state) {
  return end == polling_arm_.second ? poll_successes(*polling_arm_.first, end, state) : state;
}

// Each request can time out once those before it are acknowledged.
void Puller::fail_in_turn(const Move& move, EndId end, EventId id, State state) {
  const EventSpan failures = events_.lanes(end).failures;
  while (id < failures.end && !histories_.is_free(id)) ++id;
  if (id == failures.end) return;
  histories_.take_all(events_[id].needs[0], state, [&](State oldest) {
    const State polled = poll_successes(move, end, oldest);
    histories_.take(id, polled, [&](State failed) { poll_to_error(move, end, failed); });
    fail_in_turn(move, end, id + 1, polled);
  });
}

void Puller::poll_to_error(const Move& move, EndId end, State state) {
  const DirectionLayout& direction = table_.layout.directions[end];
  const uint32_t completions = tape_.read_size(direction.completions, state);
  const Tape::Taken poll = tape_.take(move.step, state);
  is_doubtful_ = is_doubtful_ || poll.status != kTaken;
  was_retried_ = true;
  if (poll.status == kTaken && completions > tape_.read(direction.failures, state) &&
      tape_.read_size(direction.completions, poll.next) < completions) {
    poll_to_error(move, end, poll.next);
  } else if (is_enabled(poll.status)) {
    record(poll.status, poll.next);
  }
}

// Takes each event of the direction, from `id` on, whose packet has been accepted.
void Puller::finish_accepted(EndId end, EventId id, State state, Histories::Then then) {
  const Lanes& lanes = events_.lanes(end);
  // An `imm` arrives with its word.
  const auto has_come = [&](EventId step) {
    return events_.is_done(step) ||
           (lanes.accepts.contains(step) && events_[step].automatic && events_.is_done(step - 1));
  };
  const auto is_done = [&](EventSpan span) { return span.first == span.end || has_come(span.end - 1); };
  const auto is_due = [&] {
    const Event& event = events_[id];
    if (event.is_update) {
      return event.atomic == kNone || events_.is_done(event.atomic);
    }
    return lanes.places.contains(id)
               ? has_come(lanes.accept_of(id))
               : (lanes.atomics.contains(id) || lanes.raises.contains(id)) && is_done(event.needs[1]);
  };
  while (id < lanes.all.end && (events_.is_done(id) || !is_due())) {
    ++id;
  }
  if (id >= lanes.all.end) {
    then(state);
  } else if (histories_.is_free(id)) {
    histories_.take(id, state, [&](State next) { finish_accepted(end, lanes.all.first, next, then); });
  }
}

// The end is in error. Any start of its packets can arrive, and must then be placed, before the rest vanish.
void Puller::pull_for_drained(const Move& move, EndId end, State state) {
  const auto finish = [&](State emptied) {
    finish_accepted(end, events_.lanes(end).all.first, emptied, [&](State placed) {
      try_action(move, placed, [](const Try& outcome) { return outcome.holds; });
    });
  };
  const EventId vanish = events_.lanes(end).vanish;
  vanish != kNone ? histories_.take(vanish, state, finish) : finish(state);
}

void Puller::pull_for_death(uint32_t action, State state) {
  const auto take = [&](State before, uint32_t) {
    for (uint32_t choice = table_.table.actions[action].choice, more = 1; more != 0 && tape_.spend();
         ++choice) {
      const Tape::Taken death = tape_.take({action, choice}, before);
      more = stepper_.has_next_choice(action, death.status) ? 1 : 0;
      if (is_enabled(death.status)) {
        record(death.status, death.next);
      }
    }
    return true;
  };
  take(state, 0);
  const std::vector<EndId>& ends = table_.killed.at(action);
  const ActionKind kind = table_.table.actions[action].kind;
  const bool is_crash = kind == ActionKind::kCrash;
  for (const EndId end : ends) {
    is_crash                           ? list_for_crash(end)
    : kind == ActionKind::kStopAdapter ? list_for_stop(end)
                                       : list_for_death(end);
  }
  std::ranges::for_each(ends, [&](EndId end) { list_time_out(end); });
  if (is_crash) {
    std::ranges::for_each(ends, [&](EndId end) { list_faulty_time_out(peer_of(end)); });
  }
  histories_.choose(0, state, take);
}

void Puller::pull_each_choice(const Move& move, bool tried, State state) {
  const auto take = [&](State next, uint32_t) {
    try_action(move, next, [](const Try&) { return true; });
    return true;
  };
  std::vector<EventId>& list = histories_.list;
  clashes_.swap(list);
  list.clear();
  histories_.take_all(tried ? EventSpan() : events_.commits(move.thread->id), state, [&](State next) {
    if (!tried) {
      take(next, 0);
    }
    const size_t first = list.size();
    list.insert(list.end(), clashes_.begin(), clashes_.end());
    histories_.choose(first, next, take);
  });
}

void Puller::pull_for_action(const Move& move, bool has_events, State state) {
  const auto joins_poll = [&](Pc pc) {
    return pc != kNone && move.thread->steps[pc].can_wait && move.thread->steps[pc].leads_to_poll;
  };
  is_doubtful_ = false;
  was_retried_ = false;
  const Try first = try_action(move, state, [&](const Try& outcome) { return !joins_poll(outcome.pc); });
  // A load that leaves an older value behind is a step even if its guard fails.
  if (first.status == kNotEnabled &&
      (first.pc == kNone || move.thread->steps[first.pc].at->code == Code::kLoad)) {
    tape_.raise(Tape::kOldest);
  }
  if (first.pc == kNone) {
    return first.status == kTaken ? tape_.raise(Tape::kSure) : void();
  }
  const Code code = move.thread->steps[first.pc].at->code;
  // An old value is one that an earlier load would have given.
  if (code == Code::kLoad && move.step.choice >= kPerAge) {
    return;
  }
  if (joins_poll(first.pc)) {
    pull_for_shared_poll(move, first.pc, state);
  } else if (has_events && code == Code::kQuiet) {
    tape_.add_timer(move.step.action);
  } else if (has_events) {
    code == Code::kLoad ? pull_for_load(move, first, state) : pull_for_step(move, first, state);
  }
  tell_sureness(move, first);
}

void Puller::tell_sureness(const Move& move, const Try& first) {
  const Instruction& at = *move.thread->steps[first.pc].at;
  if (is_doubtful_ || !can_be_sure(at.code)) {
    return;
  }
  if (first.status == kTaken) {
    tape_.raise(Tape::kSure);
  }
  if (was_retried_ && is_ready_after_time_out(table_.program, at)) {
    tape_.raise(Tape::kHeeds, at.pick.ids[first.pick]);
  }
}

void Puller::pull_for_step(const Move& move, const Try& first, State state) {
  const Instruction& at = *move.thread->steps[first.pc].at;
  const bool is_ready = is_test(at.code) ? first.holds : is_enabled(first.status);
  if (fails_only_before_events(at, first.status)) {
    return offer(kNone, state);
  }
  if (at.code == Code::kFinishRevoke && !is_ready) {
    return pull_awaited_words(move, at.number, table_.program.threads[move.thread->id].revoke_bit);
  }

  const auto pull = [&](uint32_t operand) {
    const Pull how = list_for(move.thread->id, first.pc, operand, is_ready, state);
    if (how == Pull::kUntilReady) {
      pull_until_ready(move, first, state);
    } else if (how == Pull::kEachChoice) {
      pull_each_choice(move, is_ready, state);
    } else if (how == Pull::kDraining) {
      pull_for_drained(move, operand, state);
    } else if (how == Pull::kOffer) {
      offer(is_on_end(at.code) ? operand / 2 : kNone, state);
    }
  };
  if (!is_on_end(at.code)) {
    pull(writes_memory(table_.program, at.code) ? tape_.first_on_word(first.note) : kNone);
  } else if (at.pick.completion_queue == kNone) {
    pull(at.pick.ids[first.pick]);
  } else if (at.code == Code::kPoll) {
    pull(at.pick.ids[move.step.choice / kPerAge]);
  } else {
    std::ranges::for_each(at.pick.ids, pull);
  }
}

// The thread waits at an eager step, so the event that lets it go on ends the step.
void Puller::pull_for_waiter(uint32_t thread, const Instruction& at, State state) {
  const uint32_t picked = at.pick.index == kNone ? 0 : tape_.pick_of_waiter(thread, state);
  const EndId end = is_on_end(at.code) ? at.pick.ids[picked] : kNone;
  if (list_for(thread, &at - table_.program.threads[thread].code.data(), end, false, state) == Pull::kOffer) {
    offer(end == kNone ? kNone : end / 2, state);
  }
  keeps_wakings_ = true;
  histories_.choose(0, state, [](State, uint32_t) { return true; });
  keeps_wakings_ = false;
  if (is_ready_after_time_out(table_.program, at)) {
    tape_.raise(Tape::kHeeds, end);
  } else if (at.code == Code::kFinishSettle) {
    tape_.raise(Tape::kSure);
  }
}

void Puller::take_timers(State state) {
  for (uint32_t index = 0, action = 0; (action = tape_.timer(index)) != kNone; ++index) {
    try_action(table_.actions[action], state, [](const Try&) { return true; });
  }
}

// Gives true only if the event itself has happened. A history can also end before it, at another event.
bool Puller::take_alone(EventId id, State state) {
  bool has_happened = false;
  keeps_wakings_ = true;
  histories_.take(id, state, [&](State next) {
    if (next != State::kFirst) {
      has_happened = true;
      record(kTaken, next);
    }
  });
  keeps_wakings_ = false;
  return has_happened;
}

// Each event of the queue pair, or of all, is a step of its own.
void Puller::offer(uint32_t queue_pair, State state) {
  is_doubtful_ = true;
  const auto take_each = [&](EventSpan span) {
    for (EventId id = span.first; id < span.end; ++id) {
      if (histories_.is_free(id) && !events_[id].completes && events_[id].rivals.empty()) {
        take_alone(id, state);
      }
    }
  };
  if (queue_pair == kNone) {
    std::ranges::for_each(table_.used_parts, [&](uint32_t part) { take_each(events_.of_part(part)); });
  } else {
    take_each(events_.lanes(2 * queue_pair).all);
    take_each(events_.lanes(2 * queue_pair + 1).all);
  }
}

// Only an error of its own queue pair can keep an event that is possible from happening.
void Puller::take_visible(EventId id, State state) {
  if (take_alone(id, state) && !events_[id].is_optional &&
      (events_[id].kind == ActionKind::kCommitStore || !can_fail(events_[id].actor))) {
    tape_.raise(Tape::kNeverQuiet);
  }
}

bool Puller::can_fail(EndId end) const {
  return events_.lanes(end).time_out != kNone || events_.lanes(end).vanish != kNone ||
         events_.has_failed_requests(end) || events_.lanes(peer_of(end)).time_out != kNone;
}

}  // namespace ringcheck::compiler
