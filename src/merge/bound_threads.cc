#include "merge/bound_threads.h"

#include <algorithm>

#include "language/traverse.h"
#include "merge/counters.h"

namespace ringcheck {
namespace {

bool never_waits(const Instruction& at) {
  using enum Code;
  constexpr std::array kCodes = {kAssign,    kEvaluate, kBranch, kJump,      kAssert, kReach,    kProgress,
                                 kEnterLoop, kRound,    kLoad,   kLoadFence, kDate,   kOutdated, kRenew};
  return std::ranges::count(kCodes, at.code) != 0;
}

// Whether it raises a count that nothing else sets before the thread waits or delivers.
bool runs_out(const Program& program, const Thread& thread, Pc start) {
  if (drift_of(program, thread.code[start]) != kUpward) return false;
  const uint32_t count = thread.code[start].variable;
  bool is_set = false;
  walk(thread, start, [&](Pc pc) {
    const Instruction& at = thread.code[pc];
    is_set = is_set || (at.variable == count && drift_of(program, at) != kUpward);
    return never_waits(at);
  });
  return !is_set;
}

}  // namespace

// First come the places from which each path leads to a `deliver` or to a count that runs out. Then those are
// taken back from which a path leaves them, beyond such a count.
std::vector<bool> find_bound_places(const Program& program, const Thread& thread) {
  std::vector<bool> is_bound(thread.code.size());
  for (Pc pc = 0; pc < is_bound.size(); ++pc)
    is_bound[pc] = thread.code[pc].code == Code::kDeliver || runs_out(program, thread, pc);
  for (const bool becomes : {true, false}) {
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (Pc pc = is_bound.size(); pc-- > 0;) {
        const Instruction& at = thread.code[pc];
        if (is_bound[pc] == becomes || !never_waits(at)) continue;
        is_bound[pc] = is_bound[at.next] && (at.code != Code::kBranch || is_bound[at.other]);
        has_changed = has_changed || is_bound[pc] == becomes;
      }
    }
  }
  return is_bound;
}

}  // namespace ringcheck
