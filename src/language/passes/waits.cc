#include "language/passes/waits.h"

#include <algorithm>

#include "language/traverse.h"

namespace ringcheck::language {
namespace {

// A label lies where it was made. So each way out lies ahead of the head, as does the top of a loop, or else
// just behind the head of an `await` or a `choose`.
WaitInCode wait_at(const Thread& thread, Pc head) {
  const bool is_loop = thread.code[head].code == Code::kEnterLoop;
  const Pc top = is_loop ? thread.code[head].next : head;
  WaitInCode wait;
  walk(thread, head, [&](Pc pc) {
    const Instruction& at = thread.code[pc];
    if ((pc < head && pc != top) || (!is_loop && pc == head + 1)) {
      wait.ways_out.push_back(pc);
      return false;
    }
    wait.code.push_back(pc);
    const bool ends_round = is_loop ? at.code == Code::kRound && at.number == thread.code[head].number
                                    : at.code == Code::kRetry && at.next == head;
    // A `for` does not lead back from there, but goes on to test its counter.
    if (ends_round && at.next == top) wait.repeats.push_back(pc);
    return !ends_round;
  });
  std::ranges::sort(wait.code);
  return wait;
}

}  // namespace

std::vector<WaitInCode> waits_of(const Program& program, const Thread& thread) {
  std::vector<WaitInCode> waits;
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Code code = thread.code[pc].code;
    const bool is_compound = code == Code::kChoose || code == Code::kEnterLoop;
    if (code != Code::kAwait && (!is_compound || program.old.code_counts_as_written)) continue;
    if (WaitInCode wait = wait_at(thread, pc); !wait.repeats.empty()) waits.push_back(std::move(wait));
  }
  return waits;
}

void open_ways_out(const WaitInCode& wait, Thread& thread) {
  for (const Pc pc : wait.repeats) thread.code[pc].arms = wait.ways_out;
}

}  // namespace ringcheck::language
