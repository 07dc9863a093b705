// The locks of `atomic` blocks, and what they keep apart.
//
// Under `cpu = arm`, taking a lock is a load with acquire, which waits only for the thread's own unlocks. It
// can have run as soon as the lock was last released, so that is all that later loads and tests stay behind.
// For loads, merge/dates.h keeps that moment. For tests, a thread *reserves* the free lock by setting a bit
// of its own in the word, which lasts until the next release. See passes/early_tests.cc.
#pragma once

#include <functional>
#include <vector>

#include "language/program.h"

namespace ringcheck {

inline constexpr int64_t kHeld = 1;  // The bit of a lock's word.

// Whether the step tries to, rather than releasing or reserving one.
inline bool takes_lock(const Program& program, const Instruction& at) {
  return is_on_lock(program, at) && program.exprs[at.value].value == kHeld;
}

// Whether there is one lock that each thread holds at each of its instructions that `counts`.
bool share_a_lock(const Program& program,
                  const std::function<bool(const Thread&, const Instruction&)>& counts);

// By array: no adapter writes it, and there is one lock that the thread holds at each of its loads there, and
// every other thread at each of its writes. So those loads give the newest value whenever they run.
std::vector<bool> guarded_arrays(const Program& program, const Thread& self);

}  // namespace ringcheck
