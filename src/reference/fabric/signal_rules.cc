#include "reference/fabric/signal_rules.h"

#include <utility>

#include "language/signals.h"

namespace ringcheck::rules {
namespace {

int64_t entries_at(const State& state, const ArmedQueue& queue, EndId id) {
  const EndState& end = state.ends[id];
  return queue.of_notices ? std::ssize(end.notices) - end.delayed : std::ssize(end.completions);
}

bool has_new_entry(const State& state, const ArmedQueue& queue) {
  return std::ranges::any_of(queue.ends, [&](EndId id) {
    const int64_t due = state.signals[queue.due_at(id)];
    return due != 0 && entries_at(state, queue, id) >= due;
  });
}

bool any_is_set(const State& state, const std::vector<uint32_t>& signals) {
  return std::ranges::any_of(signals, [&](uint32_t id) { return state.signals[id] != 0; });
}

void show_arms(const Program& program, State& state, const ArmedQueue& queue) {
  for (const uint32_t lag : lags_of(program, queue)) state.signals[lag] = 0;
}

// Several calls can stand behind one event, which then shows with the first of them.
void buffer_arm(const Program& program, State& state, const ArmedQueue& queue, uint32_t thread) {
  int64_t& event = state.signals[queue.event];
  const int64_t stores = std::ssize(state.threads[thread].stores);
  const bool was_armed = state.signals[queue.due_at(queue.ends[0])] != 0;
  const bool joins = any_is_set(state, lags_of(program, queue)) && (was_armed || event == kNewEvent);
  if (!joins || stores == 0) show_arms(program, state, queue);
  if (was_armed && !joins) return;
  if (int64_t& lag = state.signals[lag_of(program, thread, queue)]; lag == 0) lag = stores;
  if (!joins && stores != 0 && event != 0) event = kEventBeforeArm;
}

bool is_left_running(const Program& program, const State& state, uint32_t timer) {
  return !program.old.timers_hold_for_ever &&
         std::ranges::all_of(program.timers[timer].holders, [&](uint32_t id) {
           const ThreadState& holder = state.threads[id];
           return holder.stores.empty() && has_left(program.threads[id].code[holder.pc], timer);
         });
}

// Whether the timer is held back, and by none whose holder is about to end the run.
bool is_held_beyond_ends(const Program& program, const State& state, uint32_t timer) {
  bool is_held = false;
  for (const uint32_t shorter : program.timers[timer].outlasts) {
    if (!holds_back(program, state, shorter, timer)) continue;
    if (is_quit(program, state, shorter)) return false;
    is_held = true;
  }
  return is_held;
}

}  // namespace

void note_new_entry(State& state, const ArmedQueue& queue) {
  if (!has_new_entry(state, queue)) return;
  state.signals[queue.event] = std::max(state.signals[queue.event], kNewEvent);
  for (const EndId end : queue.ends) state.signals[queue.due_at(end)] = 0;
}

void stop_timer(const Program& program, State& state, uint32_t thread, uint32_t timer) {
  const int64_t held = std::exchange(state.signals[timer], 0);
  if (!program.threads[thread].buffers_signals) return;
  const int64_t stores = std::ssize(state.threads[thread].stores);
  state.signals[lag_of(program, thread, timer)] = stores;
  for (uint32_t longer = timer + 1; longer < program.timers.size(); ++longer) {
    if ((held & holding_back(longer)) != 0) state.signals[release_lag_of(program, thread, longer)] = stores;
  }
}

void start_timer(const Program& program, State& state, uint32_t thread, uint32_t timer) {
  stop_timer(program, state, thread, timer);
  state.signals[timer] = kTimerRuns;
  for (const uint32_t shorter : program.timers[timer].outlasts) {
    if (state.signals[shorter] != 0) state.signals[shorter] |= holding_back(timer);
    for (uint32_t holder = 0; holder < program.threads.size(); ++holder) {
      int64_t& lag = state.signals[release_lag_of(program, holder, timer)];
      lag = std::max(lag, state.signals[lag_of(program, holder, shorter)]);
    }
  }
  // A longer timer counts as started only once that shows.
  for (uint32_t longer = timer + 1; longer < program.timers.size(); ++longer) {
    if (outlasts(program, longer, timer) && any_is_set(state, lags_of(program, longer)))
      state.signals[timer] |= holding_back(longer);
  }
}

bool can_expire(const Program& program, const State& state, uint32_t thread, uint32_t timer) {
  return (state.signals[timer] != 0 || program.threads[thread].is_clock) &&
         !any_is_set(state, lags_before_expiry(program, thread, timer)) &&
         std::ranges::none_of(program.timers[timer].outlasts,
                              [&](uint32_t shorter) { return holds_back(program, state, shorter, timer); });
}

bool holds_back(const Program& program, const State& state, uint32_t shorter, uint32_t longer) {
  return (state.signals[shorter] & holding_back(longer)) != 0 && !is_left_running(program, state, shorter);
}

bool is_quit(const Program& program, const State& state, uint32_t timer) {
  return std::ranges::any_of(program.timers[timer].holders, [&](uint32_t id) {
    return is_early_end(program.threads[id].code[state.threads[id].pc]);
  });
}

std::vector<uint32_t> watched_timers(const Program& program, const State& state) {
  std::vector<uint32_t> timers;
  for (uint32_t id = 0; id < program.threads.size(); ++id) {
    const Instruction& at = program.threads[id].code[state.threads[id].pc];
    if (program.threads[id].is_clock && (at.code == Code::kAwait || at.code == Code::kExpired))
      timers.push_back(at.number);
  }
  return timers;
}

bool must_wait_for_clock(const Program& program, const State& state) {
  return state.seeks_way_out && std::ranges::any_of(watched_timers(program, state), [&](uint32_t timer) {
           return is_held_beyond_ends(program, state, timer);
         });
}

void arm_queue(const Program& program, State& state, uint32_t thread, const Instruction& at, EndId end) {
  const ArmedQueue& queue = *armed_queue_of(program, end, at.number != 0);
  note_new_entry(state, queue);
  if (queue.is_shared) buffer_arm(program, state, queue, thread);
  for (const EndId each : queue.ends) state.signals[queue.due_at(each)] = entries_at(state, queue, each) + 1;
}

bool has_event(const Program& program, const State& state, uint32_t thread, const Instruction& at,
               EndId end) {
  const ArmedQueue& queue = *armed_queue_of(program, end, at.number != 0);
  if (any_is_set(state, lags_of(program, queue)) && state.signals[lag_of(program, thread, queue)] == 0)
    return state.signals[queue.event] == kEventBeforeArm;
  return state.signals[queue.event] != 0 || has_new_entry(state, queue);
}

void shorten_lags(const Program& program, State& state, uint32_t thread) {
  for (uint32_t timer = 0; timer < program.timers.size(); ++timer) {
    if (int64_t& lag = state.signals[lag_of(program, thread, timer)]; lag != 0) --lag;
    if (int64_t& lag = state.signals[release_lag_of(program, thread, timer)]; lag != 0) --lag;
  }
  for (const ArmedQueue& queue : program.armed_queues) {
    int64_t& lag = state.signals[lag_of(program, thread, queue)];
    if (lag == 1) show_arms(program, state, queue);
    if (lag != 0) --lag;
  }
}

void take_event(const Program& program, State& state, const Instruction& at, EndId end) {
  const ArmedQueue& queue = *armed_queue_of(program, end, at.number != 0);
  note_new_entry(state, queue);
  state.signals[queue.event] = 0;
}

void keep_events(const Program& program, State& state, Code code, EndId end) {
  for (const ArmedQueue& queue : program.armed_queues) {
    if (!queue.loses_entries_by(code, end)) continue;
    note_new_entry(state, queue);
    if (int64_t& due = state.signals[queue.due_at(end)]; due != 0) due = code == Code::kReset ? 1 : due - 1;
  }
}

}  // namespace ringcheck::rules
