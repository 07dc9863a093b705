// Looks for a run with the events of some logs among the literal steps, on the reference checker. It is far
// slower than search(), but has every prefix of every run, and follows sequence numbers. Thread-safe.
#pragma once

#include "conform/search.h"
#include "reference/fabric/fabric.h"

namespace ringcheck::conform {

// Moves the position of its thread past any event of an enabled step. Gives that event if the logs lack it.
std::optional<Alternative> pass_event(const Fabric& fabric, const Logs& logs, const State& before, Step step,
                                      Positions& positions);

// It looks first near the end of `steps`, a run that gets far. If it explains the logs, its run takes their
// place. Throws InputError if no run has a step, and std::bad_alloc.
Searched search_literally(const Program& program, const Logs& logs, std::vector<Step>& steps,
                          const Watcher& goes_on);

}  // namespace ringcheck::conform
