// What a thread does on its way to a plain `abort`. passes/rails.cc asks.
#pragma once

#include <functional>

#include "language/program.h"
#include "language/traverse.h"

namespace ringcheck::language {

using StepTest = std::function<bool(const Instruction&)>;

bool can_reach(const Thread& thread, Pc start, const auto& is_wanted) {
  bool found = false;
  walk(thread, start, [&](Pc pc) { return !(found = found || is_wanted(thread.code[pc])); });
  return found;
}

// Whether each way from `start` to a plain `abort` has such a step.
bool comes_before_aborts(const Thread& thread, Pc start, const StepTest& is_wanted);

// Whether the thread's last news, on each way to a plain `abort`, is from a `poll` or `failed` among such
// looks. Nor may it bide its time before: it can give up right behind each of those, and asks no timer or
// `quiet()`.
bool gives_up_straight_at(const Thread& thread, const StepTest& is_a_look);

// Whether the thread comes to such a step only once it has found that a `poll` gave that status.
bool is_behind_status(const Program& program, const Thread& thread, int64_t status,
                      const StepTest& is_wanted);

}  // namespace ringcheck::language
