// Which requests are attempts at a goal: those whose success surely leads to its `progress`.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "language/program.h"

namespace ringcheck::language {

// By Instruction::attempt, its Chore::no_help_to.
using Attempts = std::map<uint32_t, std::vector<uint32_t>>;

// Also sets Instruction::attempt. `goals` are the thread's own.
Attempts find_attempts(const Program& program, Thread& thread, const std::vector<uint32_t>& goals);

// A poll of a shared queue takes whatever has come, so it asks for traffic on none of its ends.
inline bool picks_its_end(const Instruction& at) {
  return !polls_shared_queue(at) || at.pick.ids.size() == 1;
}

// Whether the thread can come back to `start`, past no instruction that `stops` it.
bool comes_round(const Thread& thread, Pc start, const std::function<bool(const Instruction&)>& stops);

}  // namespace ringcheck::language
