// What a thread with several lanes may not shun for ever, in order to put off an `abort`. See Chore.
#pragma once

#include <functional>

#include "language/passes/attempts.h"
#include "language/program.h"

namespace ringcheck::language {

// As walk(). But where a `poll` or `failed` is tested at once, and `is_left_out` holds of it and of the
// branch for an error, only the other branch is followed.
void walk_past_errors(const Program& program, const Thread& thread, Pc start,
                      const std::function<bool(Pc)>& goes_on,
                      const std::function<bool(Pc look, Pc failure)>& is_left_out);

// Whether a fair run that serves the thread's goals is bound to this `poll` or `failed`, whichever goal is
// dead.
bool cannot_be_shunned(const Program& program, const Thread& thread, const Attempts& attempts, Pc look);

// Adds to Program::chores the thread's attempts, and the completions of each end that it polls.
void add_chores(Program& program, uint32_t thread, const Attempts& attempts);

}  // namespace ringcheck::language
