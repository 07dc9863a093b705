// A crash can end any thread of its host, and start a `recover` block.
#include "language/crashes.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {

void add_ends_for_crashes(Program& program) {
  for (Thread& thread : program.threads) {
    if (thread.recovers) {
      for (Instruction& at : thread.code) for_each_target(at, [](Pc& target) { ++target; });
      const Location where = thread.code[0].where;
      thread.code.insert(thread.code.begin(),
                         {.code = Code::kFence, .where = where, .next = 1, .text = "starts"});
    }
    if ((thread.recovers || can_crash(program, thread.host)) && end_of(thread) == thread.code.size()) {
      thread.code.push_back({.code = Code::kEnd, .where = thread.code[0].where});
    }
  }
}

}  // namespace ringcheck::language
