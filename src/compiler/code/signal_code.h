// Timers and armed queues: the twin of reference/fabric/signal_rules.h.
#pragma once

#include "compiler/code/codegen.h"
#include "merge/fair_goals.h"

namespace ringcheck::compiler {

void start_timer(const Codegen& codegen, uint32_t thread, uint32_t timer);
void stop_timer(const Codegen& codegen, uint32_t thread, uint32_t timer);
Value can_expire(const Codegen& codegen, uint32_t thread, uint32_t timer);
Value must_wait_for_clock(const Codegen& codegen);
// Whether a clock waits for the longer timer, which the shorter holds back, and no holder is about to end the
// run.
Value holds_up_clock(const Codegen& codegen, TimerPair timers);

void arm_queue(const Codegen& codegen, uint32_t thread, const Instruction& at, EndId end);
Value has_event(const Codegen& codegen, uint32_t thread, const Instruction& at, EndId end);
void take_event(const Codegen& codegen, const Instruction& at, EndId end);
void shorten_lags(const Codegen& codegen, uint32_t thread);
void keep_events(const Codegen& codegen, Code code, EndId end);

}  // namespace ringcheck::compiler
