// Decides whether a failure is the job's or the machine's. A job that fails on a worker is tried on others,
// and ends only once it has failed on all, or for a day. A worker on which jobs fail that then go well
// elsewhere is rested.
#pragma once

#include "scheduler/state.h"

namespace ringcheck::fleet {

// For a report with a failure.
void take_failure(State& state, JobEntry& job, WorkerEntry& worker, const TaskReport& task);
// A machine has failed the job, and gets a strike. That ends the job only once it has closed no new level for
// as long as an absent worker stays registered.
Strike& note_trouble(State& state, JobEntry& job, Strike::Cause cause, const WorkerEntry& worker,
                     std::string what);
// The same, for its disk or its children.
void blame_machine(State& state, JobEntry& job, const WorkerEntry& worker, const std::string& why);
// The job's code ended the worker's previous process.
void charge_crash(State& state, JobEntry& job, const WorkerEntry& worker);
// The job has closed a new level or reached a result, so its failures were those of the workers.
void acquit(State& state, JobEntry& job);

// After its first few tries, a job that keeps failing pauses for as long as it has been failing. So it harms
// few workers, and outlasts bad ones that are mended or drained within the day.
void check_pause(State& state, JobEntry& job);
// For a job that no worker in service will do for. Each such wait has an end of its own, but they may follow
// each other for ever, so this ends the job after two of them.
void check_stall(State& state, JobEntry& job);

// Takes all work off a worker that is sick.
void check_health(State& state, WorkerEntry& worker);
// Ends a job that has failed, once no worker is left that could do better.
void check_failures(State& state, JobEntry& job);
// A worker whose disk has stalled is sick until its next report, if its jobs have another to go to.
void take_pulse(const State& state, WorkerEntry& worker, const Pulse& pulse);

}  // namespace ringcheck::fleet
