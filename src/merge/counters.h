// Finds the guards that wait for a counter, such as a ring's credits. A word that only grows keeps such a
// guard true once it is, so the guard can be tested later.
#pragma once

#include "merge/liveness.h"
#include "merge/usage.h"

namespace ringcheck {

enum Drift : uint8_t { kUpward = 1, kDownward = 2, kEitherWay = kUpward | kDownward };

// What the instruction does to the sum of its variable's elements. Only so many can move that one way.
Drift drift_of(const Program& program, const Instruction& at);

// Whether the step loads a word that only grows, for a guard that fails unless the word is great enough.
bool waits_for_counter(const Program& program, const Usage& usage, const Liveness& liveness, uint32_t thread,
                       Pc pc);

// Whether each word of the array that anything writes only grows, by the writes of one post.
bool has_only_counters(const Program& program, const Usage& usage, uint32_t array);

// For each pc: a scalar whose value there is no greater than any that is read from this one later, or kNone.
// It is mostly this one itself, and its value never falls along a run.
std::vector<uint32_t> floors_of(const Program& program, const Thread& thread, uint32_t variable);

// Whether the instruction raises a count that is never lowered or forgotten afterwards, so that it lies on no
// cycle of states.
bool raises_for_good(const Program& program, const Thread& thread, Pc pc);

}  // namespace ringcheck
