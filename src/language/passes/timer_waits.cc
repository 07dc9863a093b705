// Up to version 5 of the fabric, `arm`, `start` and `stop` waited for the store buffer wherever the text let
// another thread tell their effect. Only the traces of those versions need this.
#include <algorithm>

#include "language/passes/passes.h"
#include "language/signals.h"

namespace ringcheck::language {
namespace {

bool shows_to_others(const Program& program, const Thread& self, const Instruction& change) {
  const auto can_tell = [&](const Instruction& at) {
    if (is_on_events(change.code)) {
      return is_on_events(at.code) && at.number == change.number &&
             std::ranges::find_first_of(at.pick.ids, change.pick.ids) != at.pick.ids.end();
    }
    return is_on_timer(at.code) &&
           (at.number == change.number || outlasts(program, at.number, change.number));
  };
  return std::ranges::any_of(program.threads, [&](const Thread& thread) {
    return &thread != &self && std::ranges::any_of(thread.code, can_tell);
  });
}

}  // namespace

void drop_needless_waits(Program& program) {
  for (Thread& thread : program.threads) {
    for (Instruction& wait : thread.code) {
      if (wait.code != Code::kAwaitStores) continue;
      const Instruction& change = thread.code[wait.next];
      if ((is_on_timer(change.code) || is_on_events(change.code)) &&
          !shows_to_others(program, thread, change))
        wait.code = Code::kJump;
    }
  }
}

}  // namespace ringcheck::language
