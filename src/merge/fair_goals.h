// What both searches for starvation ask of a program's code. Thread-safe.
#pragma once

#include <optional>
#include <vector>

#include "language/program.h"

namespace ringcheck {

struct TimerPair {
  uint32_t longer = 0;
  uint32_t shorter = 0;
};

// The goal of `fair finish` comes after the program's own, and then one for each pair of timers.
inline uint32_t goal_of_finish(const Program& program) { return program.goals.size(); }
inline uint32_t goal_of_timers(const Program& program, TimerPair timers) {
  return goal_of_finish(program) + 1 + timers.longer * program.timers.size() + timers.shorter;
}
std::optional<TimerPair> timers_of_goal(const Program& program, uint32_t goal);

// All that no fair cycle may lack.
std::vector<uint32_t> fair_goals(const Program& program);

// The steps of the guard that starts at `arm`.
std::vector<Pc> steps_of_guard(const Thread& thread, Pc arm);
// Whether one of them tests one of these timers.
bool arm_heeds(const Thread& thread, Pc arm, const std::vector<uint32_t>& timers);

// False only if a thread can run the instruction in a try of a guard that fails.
bool is_move(const Thread& thread, const Instruction& at);

}  // namespace ringcheck
