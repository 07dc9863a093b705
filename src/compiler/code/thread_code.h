// Writes one thread as one function. It is entered where the thread rests, runs on through local instructions
// and eager steps, and returns a Status once the thread rests again.
#pragma once

#include "compiler/code/direction_code.h"

namespace ringcheck::compiler {

// The function's argument says how it is entered.
inline constexpr int64_t kChoiceShift = 24;
inline Value entry_to_start(const ThreadLayout& thread) { return 2 * std::ssize(thread.rests); }
// Runs only up to the first step, to meet any violation on that way. The thread must then still be started.
inline Value entry_to_try_start(const ThreadLayout& thread) { return entry_to_start(thread) + 1; }
inline Value entry_to_resume(Value position) { return position * 2; }  // Takes eager steps only.
inline Value entry_to_step(int64_t position, Value choice) {
  return (choice << kChoiceShift) + (position * 2 + 1);
}

// `quiet` is from define_quiet(), if the thread tests that.
Function define_thread(const Codegen& codegen, std::vector<DirectionCode>& directions, uint32_t thread,
                       Function quiet);

}  // namespace ringcheck::compiler
