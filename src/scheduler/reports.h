// Brings the scheduler's state into line with what a worker says, and the worker into line with the state.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// Null if the worker is turned away.
WorkerEntry* take_hello(State& state, LinkId link, const Hello& hello);
void take_size(State& state, WorkerEntry& worker, const Grown& size);
void take_report(State& state, WorkerEntry& worker, const Report& report);
void take_outcome(State& state, const WorkerEntry& worker, Searched searched);
void take_early_trace(State& state, Sighted sighted);
void take_result(State& state, WorkerEntry& worker, Finished finished);

}  // namespace ringcheck::fleet
