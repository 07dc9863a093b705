// What both engines ask of a program whose hosts can crash. docs/fabric.md has the rules.
#pragma once

#include <algorithm>
#include <vector>

#include "language/program.h"

namespace ringcheck {

// An index in Program::arrays, or kNone if the host is not declared with `crashes`.
inline uint32_t crash_mark_of(const Program& program, uint32_t host) {
  const auto found = std::ranges::find_if(
      program.arrays, [&](const Array& array) { return array.is_crash_mark && array.host == host; });
  return found == program.arrays.end() ? kNone : found - program.arrays.begin();
}

inline bool can_crash(const Program& program, uint32_t host) {
  return program.crashes > 0 && crash_mark_of(program, host) != kNone;
}

// If not, it stays down after a crash.
inline bool restarts(const Program& program, uint32_t host) {
  return std::ranges::any_of(program.threads,
                             [&](const Thread& thread) { return thread.recovers && thread.host == host; });
}

inline std::vector<EndId> ends_of_host(const Program& program, uint32_t host) {
  std::vector<EndId> found;
  for (EndId end = 0; end < program.ends(); ++end) {
    if (program.host_of(end) == host) found.push_back(end);
  }
  return found;
}

inline std::vector<uint32_t> persistent_arrays_of(const Program& program, uint32_t host) {
  std::vector<uint32_t> found;
  for (uint32_t array = 0; array < program.arrays.size(); ++array) {
    if (program.arrays[array].persistent && program.arrays[array].host == host) found.push_back(array);
  }
  return found;
}

// Where a thread rests that a crash has ended, or that none has started yet.
inline Pc end_of(const Thread& thread) {
  return std::ranges::find(thread.code, Code::kEnd, &Instruction::code) - thread.code.begin();
}

inline Pc pc_after_crash(const Thread& thread) { return thread.recovers ? 0 : end_of(thread); }

}  // namespace ringcheck
