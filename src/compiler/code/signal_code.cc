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

void buffer_arm(const Codegen& codegen, const ArmedQueue& queue, uint32_t thread) {
  const Value event = signal_value(codegen, queue.event);
  const Value was_armed = signal_value(codegen, queue.due_at(queue.ends[0])) != 0;
  const Value is_own =
      signal_value(codegen, queue.stores_ahead()) && signal_value(codegen, queue.armer()) == thread;
  codegen.code.when(!(is_own && (was_armed || event == kNewEvent)), [&] {
    const Value ahead = select(was_armed, 0, codegen.layout.threads[thread].stores.size(codegen.code));
    set_signal(codegen, queue.stores_ahead(), ahead);
    set_signal(codegen, queue.armer(), select(ahead, thread, 0));
    set_signal(codegen, queue.event, select(ahead && event, kEventBeforeArm, event));
  });
}

Value is_left_running(const Codegen& codegen, uint32_t timer) {
  Value by_all = 1;
  for (const uint32_t id : codegen.program.timers[timer].holders) {
    const ThreadLayout& holder = codegen.layout.threads[id];
    const Value position = holder.position.get(codegen.code);
    Value left = 0;
    for (const Pc pc : holder.rests) {
      if (has_left(codegen.program.threads[id].code[pc], timer))
        left = left || position == holder.position_of(pc);
    }
    by_all = by_all && left && !holder.stores.size(codegen.code);
  }
  return by_all;
}

}  // namespace

void start_timer(const Codegen& codegen, uint32_t timer) {
  set_signal(codegen, timer, kTimerRuns);
  for (const uint32_t shorter : codegen.program.timers[timer].outlasts) {
    const Value bits = signal_value(codegen, shorter);
    set_signal(codegen, shorter, select(bits, bits | holding_back(timer), 0));
  }
}

Value can_expire(const Codegen& codegen, uint32_t timer) {
  Value can = signal_value(codegen, timer) != 0;
  for (const uint32_t shorter : codegen.program.timers[timer].outlasts)
    can =
        can && (!(signal_value(codegen, shorter) & holding_back(timer)) || is_left_running(codegen, shorter));
  return can;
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
  const Value is_hidden =
      signal_value(codegen, queue.stores_ahead()) && signal_value(codegen, queue.armer()) != thread;
  return select(is_hidden, event == kEventBeforeArm, event || has_new_entry(codegen, queue));
}

void pass_on_arms(const Codegen& codegen, uint32_t thread) {
  for (const ArmedQueue& queue : codegen.program.armed_queues) {
    const Value ahead = signal_value(codegen, queue.stores_ahead());
    codegen.code.when(ahead && signal_value(codegen, queue.armer()) == thread, [&] {
      set_signal(codegen, queue.stores_ahead(), ahead - 1);
      set_signal(codegen, queue.armer(), select(ahead == 1, 0, thread));
    });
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
