#include "compiler/code/signal_code.h"

#include "language/signals.h"

namespace ringcheck::compiler {
namespace {

Value signal_value(const Codegen& codegen, uint32_t id) {
  return codegen.layout.signals[id].get(codegen.code);
}
void set_signal(const Codegen& codegen, uint32_t id, Value to) {
  codegen.layout.signals[id].set(codegen.code, to);
}

Value entries_at(const Codegen& codegen, const ArmedQueue& queue, EndId end) {
  if (!queue.of_notices) return codegen.layout.directions[end].completions.size(codegen.code);
  const DirectionLayout& arriving = codegen.layout.directions[peer_of(end)];
  return arriving.notices.size(codegen.code) - arriving.delayed.get(codegen.code);
}

Value has_new_entry(const Codegen& codegen, const ArmedQueue& queue) {
  Value has = 0;
  for (const EndId end : queue.ends) {
    const Value due = signal_value(codegen, queue.due_at(end));
    has = has || (due != 0 && entries_at(codegen, queue, end) >= due);
  }
  return has;
}

void note_new_entry(const Codegen& codegen, const ArmedQueue& queue) {
  codegen.code.when(has_new_entry(codegen, queue), [&] {
    const Value event = signal_value(codegen, queue.event);
    set_signal(codegen, queue.event, select(event, event, kNewEvent));
    for (const EndId end : queue.ends) set_signal(codegen, queue.due_at(end), 0);
  });
}

Value any_signal_of(const Codegen& codegen, const std::vector<uint32_t>& signals) {
  Value any = 0;
  for (const uint32_t id : signals) any = any || signal_value(codegen, id) != 0;
  return any;
}

void show_arms_if(Value shows, const Codegen& codegen, const ArmedQueue& queue) {
  codegen.code.when(shows, [&] {
    for (const uint32_t lag : lags_of(codegen.program, queue)) set_signal(codegen, lag, 0);
  });
}

void buffer_arm(const Codegen& codegen, const ArmedQueue& queue, uint32_t thread) {
  const Value event = signal_value(codegen, queue.event);
  const Value stores = codegen.layout.threads[thread].stores.size(codegen.code);
  const Value was_armed = signal_value(codegen, queue.due_at(queue.ends[0])) != 0;
  const Value joins =
      any_signal_of(codegen, lags_of(codegen.program, queue)) && (was_armed || event == kNewEvent);
  show_arms_if(!joins || !stores, codegen, queue);
  codegen.code.when(!was_armed || joins, [&] {
    const uint32_t lag = lag_of(codegen.program, thread, queue);
    codegen.code.when(!signal_value(codegen, lag), [&] { set_signal(codegen, lag, stores); });
    set_signal(codegen, queue.event, select(!joins && stores && event, kEventBeforeArm, event));
  });
}

Value rests_at(const Codegen& codegen, uint32_t id, const auto& is_wanted) {
  const ThreadLayout& thread = codegen.layout.threads[id];
  const Value position = thread.position.get(codegen.code);
  Value rests = 0;
  for (const Pc pc : thread.rests) {
    if (is_wanted(codegen.program.threads[id].code[pc])) rests = rests || position == thread.position_of(pc);
  }
  return rests;
}

Value is_left_running(const Codegen& codegen, uint32_t timer) {
  Value by_all = 1;
  for (const uint32_t id : codegen.program.timers[timer].holders) {
    const Value left = rests_at(codegen, id, [&](const Instruction& at) { return has_left(at, timer); });
    by_all = by_all && left && !codegen.layout.threads[id].stores.size(codegen.code);
  }
  return by_all;
}

Value holds_back(const Codegen& codegen, uint32_t shorter, uint32_t longer) {
  return (signal_value(codegen, shorter) & holding_back(longer)) != 0 && !is_left_running(codegen, shorter);
}

Value is_quit(const Codegen& codegen, uint32_t timer) {
  Value quits = 0;
  for (const uint32_t id : codegen.program.timers[timer].holders)
    quits = quits || rests_at(codegen, id, is_early_end);
  return quits;
}

Value is_watched(const Codegen& codegen, uint32_t timer) {
  const auto watches = [&](const Instruction& at) {
    return (at.code == Code::kAwait || at.code == Code::kExpired) && at.number == timer;
  };
  Value watched = 0;
  for (uint32_t id = 0; id < codegen.program.threads.size(); ++id) {
    if (codegen.program.threads[id].is_clock) watched = watched || rests_at(codegen, id, watches);
  }
  return watched;
}

Value is_held_beyond_ends(const Codegen& codegen, uint32_t timer) {
  Value is_held = 0;
  Value quits = 0;
  for (const uint32_t shorter : codegen.program.timers[timer].outlasts) {
    const Value holds = holds_back(codegen, shorter, timer);
    is_held = is_held || holds;
    quits = quits || (holds && is_quit(codegen, shorter));
  }
  return is_held && !quits;
}

}  // namespace

void stop_timer(const Codegen& codegen, uint32_t thread, uint32_t timer) {
  const Program& program = codegen.program;
  const Value stores = codegen.layout.threads[thread].stores.size(codegen.code);
  for (uint32_t longer = timer + 1; longer < program.timers.size(); ++longer) {
    if (!outlasts(program, longer, timer)) continue;
    codegen.code.when((signal_value(codegen, timer) & holding_back(longer)) != 0,
                      [&] { set_signal(codegen, release_lag_of(program, thread, longer), stores); });
  }
  set_signal(codegen, timer, 0);
  set_signal(codegen, lag_of(program, thread, timer), stores);
}

void start_timer(const Codegen& codegen, uint32_t thread, uint32_t timer) {
  const Program& program = codegen.program;
  stop_timer(codegen, thread, timer);
  Value own = kTimerRuns;
  for (uint32_t longer = timer + 1; longer < program.timers.size(); ++longer) {
    if (outlasts(program, longer, timer))
      own = own | select(any_signal_of(codegen, lags_of(program, longer)), holding_back(longer), 0);
  }
  set_signal(codegen, timer, own);
  for (const uint32_t shorter : codegen.program.timers[timer].outlasts) {
    const Value bits = signal_value(codegen, shorter);
    set_signal(codegen, shorter, select(bits, bits | holding_back(timer), 0));
    for (const uint32_t holder : program.timers[shorter].holders) {
      const uint32_t release = release_lag_of(program, holder, timer);
      const Value lag = signal_value(codegen, lag_of(program, holder, shorter));
      codegen.code.when(lag > signal_value(codegen, release), [&] { set_signal(codegen, release, lag); });
    }
  }
}

Value can_expire(const Codegen& codegen, uint32_t thread, uint32_t timer) {
  Value can = !any_signal_of(codegen, lags_before_expiry(codegen.program, thread, timer));
  for (const uint32_t shorter : codegen.program.timers[timer].outlasts)
    can = can && !holds_back(codegen, shorter, timer);
  return codegen.program.threads[thread].is_clock ? can : can && signal_value(codegen, timer) != 0;
}

Value must_wait_for_clock(const Codegen& codegen) {
  Value waits = 0;
  for (uint32_t timer = 0; timer < codegen.program.timers.size(); ++timer)
    waits = waits || (is_watched(codegen, timer) && is_held_beyond_ends(codegen, timer));
  return waits && codegen.layout.paths_are_cut.get(codegen.code);
}

Value holds_up_clock(const Codegen& codegen, TimerPair timers) {
  return is_watched(codegen, timers.longer) && holds_back(codegen, timers.shorter, timers.longer) &&
         !is_quit(codegen, timers.shorter);
}

void arm_queue(const Codegen& codegen, uint32_t thread, const Instruction& at, EndId end) {
  const ArmedQueue& queue = *armed_queue_of(codegen.program, end, at.number != 0);
  note_new_entry(codegen, queue);
  if (queue.is_shared) buffer_arm(codegen, queue, thread);
  for (const EndId each : queue.ends)
    set_signal(codegen, queue.due_at(each), entries_at(codegen, queue, each) + 1);
}

Value has_event(const Codegen& codegen, uint32_t thread, const Instruction& at, EndId end) {
  const ArmedQueue& queue = *armed_queue_of(codegen.program, end, at.number != 0);
  const Value event = signal_value(codegen, queue.event);
  const Value is_hidden = any_signal_of(codegen, lags_of(codegen.program, queue)) &&
                          !signal_value(codegen, lag_of(codegen.program, thread, queue));
  return select(is_hidden, event == kEventBeforeArm, event || has_new_entry(codegen, queue));
}

void shorten_lags(const Codegen& codegen, uint32_t thread) {
  const Program& program = codegen.program;
  for (const ArmedQueue& queue : program.armed_queues)
    show_arms_if(signal_value(codegen, lag_of(program, thread, queue)) == 1, codegen, queue);
  for (uint32_t id = lag_of(program, thread, 0); id < lag_of(program, thread + 1, 0); ++id) {
    const Value lag = signal_value(codegen, id);
    set_signal(codegen, id, lag - (lag != 0));
  }
}

void take_event(const Codegen& codegen, const Instruction& at, EndId end) {
  const ArmedQueue& queue = *armed_queue_of(codegen.program, end, at.number != 0);
  note_new_entry(codegen, queue);
  set_signal(codegen, queue.event, 0);
}

void keep_events(const Codegen& codegen, Code code, EndId end) {
  for (const ArmedQueue& queue : codegen.program.armed_queues) {
    if (!queue.loses_entries_by(code, end)) continue;
    note_new_entry(codegen, queue);
    const Value due = signal_value(codegen, queue.due_at(end));
    set_signal(codegen, queue.due_at(end), select(due, code == Code::kReset ? Value(1) : due - 1, 0));
  }
}

}  // namespace ringcheck::compiler
