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
    set_signal(codegen, queue.event, 1);
    for (const EndId end : queue.ends) set_signal(codegen, queue.due_at(end), 0);
  });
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
    can = can && !(signal_value(codegen, shorter) & holding_back(timer));
  return can;
}

void arm_queue(const Codegen& codegen, const Instruction& at, EndId end) {
  const ArmedQueue& queue = *armed_queue_of(codegen.program, end, at.number != 0);
  note_new_entry(codegen, queue);
  for (const EndId each : queue.ends)
    set_signal(codegen, queue.due_at(each), entries_at(codegen, queue, each) + 1);
}

Value has_event(const Codegen& codegen, const Instruction& at, EndId end) {
  const ArmedQueue& queue = *armed_queue_of(codegen.program, end, at.number != 0);
  return signal_value(codegen, queue.event) || has_new_entry(codegen, queue);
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
