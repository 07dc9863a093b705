#include "reference/fabric/signal_rules.h"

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

// An `arm` acts at once, but other threads see its event only behind the stores that are buffered now. If the
// queue was armed already, or still holds the event of this thread's last `arm`, the earlier one decides.
void buffer_arm(State& state, const ArmedQueue& queue, uint32_t thread) {
  int64_t& event = state.signals[queue.event];
  int64_t& ahead = state.signals[queue.stores_ahead()];
  int64_t& armer = state.signals[queue.armer()];
  const bool was_armed = state.signals[queue.due_at(queue.ends[0])] != 0;
  if (ahead != 0 && armer == thread && (was_armed || event == kNewEvent)) return;
  ahead = was_armed ? 0 : std::ssize(state.threads[thread].stores);
  armer = ahead != 0 ? thread : 0;
  if (ahead != 0 && event != 0) event = kEventBeforeArm;
}

bool is_left_running(const Program& program, const State& state, uint32_t timer) {
  return !program.old.timers_hold_for_ever &&
         std::ranges::all_of(program.timers[timer].holders, [&](uint32_t id) {
           const ThreadState& holder = state.threads[id];
           return holder.stores.empty() && has_left(program.threads[id].code[holder.pc], timer);
         });
}

}  // namespace

void note_new_entry(State& state, const ArmedQueue& queue) {
  if (!has_new_entry(state, queue)) return;
  state.signals[queue.event] = std::max(state.signals[queue.event], kNewEvent);
  for (const EndId end : queue.ends) state.signals[queue.due_at(end)] = 0;
}

void start_timer(const Program& program, State& state, uint32_t timer) {
  state.signals[timer] = kTimerRuns;
  for (const uint32_t shorter : program.timers[timer].outlasts) {
    if (state.signals[shorter] != 0) state.signals[shorter] |= holding_back(timer);
  }
}

bool can_expire(const Program& program, const State& state, uint32_t timer) {
  return state.signals[timer] != 0 &&
         std::ranges::none_of(program.timers[timer].outlasts, [&](uint32_t shorter) {
           return (state.signals[shorter] & holding_back(timer)) != 0 &&
                  !is_left_running(program, state, shorter);
         });
}

void arm_queue(const Program& program, State& state, uint32_t thread, const Instruction& at, EndId end) {
  const ArmedQueue& queue = *armed_queue_of(program, end, at.number != 0);
  note_new_entry(state, queue);
  if (queue.is_shared) buffer_arm(state, queue, thread);
  for (const EndId each : queue.ends) state.signals[queue.due_at(each)] = entries_at(state, queue, each) + 1;
}

bool has_event(const Program& program, const State& state, uint32_t thread, const Instruction& at,
               EndId end) {
  const ArmedQueue& queue = *armed_queue_of(program, end, at.number != 0);
  if (state.signals[queue.stores_ahead()] != 0 && state.signals[queue.armer()] != thread)
    return state.signals[queue.event] == kEventBeforeArm;
  return state.signals[queue.event] != 0 || has_new_entry(state, queue);
}

void pass_on_arms(const Program& program, State& state, uint32_t thread) {
  for (const ArmedQueue& queue : program.armed_queues) {
    int64_t& ahead = state.signals[queue.stores_ahead()];
    if (ahead == 0 || state.signals[queue.armer()] != thread) continue;
    if (--ahead == 0) state.signals[queue.armer()] = 0;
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
