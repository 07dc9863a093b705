// No other thread may see a timer change ahead of earlier stores, so each `start` and `stop` is lowered
// behind a wait for the store buffer. Where no thread can tell, that wait would only hide runs.
#include <algorithm>

#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

bool can_tell_of_signal(const Program& program, const Instruction& change, const Instruction& at) {
  if (is_on_events(change.code)) {  // Only old fabrics have a wait there.
    return is_on_events(at.code) && at.number == change.number &&
           std::ranges::find_first_of(at.pick.ids, change.pick.ids) != at.pick.ids.end();
  }
  if (!is_on_timer(at.code)) return false;
  const auto outlasts = [&](const Instruction& longer, const Instruction& shorter) {
    return std::ranges::count(program.timers[longer.number].outlasts, shorter.number) != 0;
  };
  // A `start` decides which runs of the shorter timers hold this one back.
  const bool is_ordered = change.code == Code::kStartTimer && at.code != Code::kExpired &&
                          outlasts(change, at) && !program.old.signals_fence_as_written;
  return at.number == change.number || outlasts(at, change) || is_ordered;
}

// A crash ends a host's ordinary threads, clears its timers, and only then starts its `recover` blocks.
bool can_run_together(const Program& program, const Thread& one, const Thread& other) {
  if (&one == &other || program.old.signals_fence_as_written) return &one != &other;
  return (one.host != other.host || one.recovers == other.recovers) &&
         (!other.recovers || program.crashes > 0);
}

}  // namespace

void drop_needless_waits(Program& program) {
  for (Thread& thread : program.threads) {
    for (Instruction& wait : thread.code) {
      if (wait.code != Code::kAwaitStores) continue;
      const Instruction& change = thread.code[wait.next];
      const auto can_tell = [&](const Thread& other) {
        return can_run_together(program, thread, other) &&
               std::ranges::any_of(other.code, [&](const Instruction& at) {
                 return can_tell_of_signal(program, change, at);
               });
      };
      if ((is_on_timer(change.code) || is_on_events(change.code)) &&
          std::ranges::none_of(program.threads, can_tell))
        wait.code = Code::kJump;
    }
  }
}

}  // namespace ringcheck::language
