// Timers and armed queues, as docs/language.md describes them.
#pragma once

#include "reference/fabric/state.h"

namespace ringcheck::rules {

void start_timer(const Program& program, State& state, uint32_t thread, uint32_t timer);
void stop_timer(const Program& program, State& state, uint32_t thread, uint32_t timer);
bool can_expire(const Program& program, const State& state, uint32_t thread, uint32_t timer);
bool holds_back(const Program& program, const State& state, uint32_t shorter, uint32_t longer);
// Whether one of its holders is about to end the run.
bool is_quit(const Program& program, const State& state, uint32_t timer);
// Those for which a clock now waits.
std::vector<uint32_t> watched_timers(const Program& program, const State& state);
// Whether a permitted `abort` or a false assumption must wait. See language/passes/clock.cc.
bool must_wait_for_clock(const Program& program, const State& state);

// These take the queue that the instruction names at this end.
void arm_queue(const Program& program, State& state, uint32_t thread, const Instruction& at, EndId end);
bool has_event(const Program& program, const State& state, uint32_t thread, const Instruction& at, EndId end);
void take_event(const Program& program, State& state, const Instruction& at, EndId end);

// The thread's oldest store has reached memory.
void shorten_lags(const Program& program, State& state, uint32_t thread);

// Moves an event from the entry that stands for it into the queue's signal. No thread can tell.
void note_new_entry(State& state, const ArmedQueue& queue);

// Call this before any step of a thread on an end, since it may take entries out of an armed queue.
void keep_events(const Program& program, State& state, Code code, EndId end);

}  // namespace ringcheck::rules
