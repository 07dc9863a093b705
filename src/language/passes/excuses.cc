// What a state must keep for an `abort` to be judged. reference/fabric/blame.h has the rule.
#include <algorithm>
#include <vector>

#include "language/passes/last_steps.h"
#include "language/passes/passes.h"
#include "language/traverse.h"

namespace ringcheck::language {
namespace {

// By queue pair: the protocol can make it fail by itself.
std::vector<bool> find_breakable(const Program& program, bool counts_close) {
  std::vector<bool> breakable(program.queue_pairs.size());
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      for (const EndId end : is_on_end(at.code) ? at.pick.ids : std::vector<EndId>()) {
        if (may_break(at, program.queue_pair_of(end)) && (counts_close || at.code != Code::kClose))
          breakable[end / 2] = true;
      }
    }
  }
  return breakable;
}

// A process that can neither end nor work on behind its `close` has given up whatever becomes of a last post,
// such as the marker of a drain.
bool has_given_up(const Thread& thread, const Instruction& close) {
  return !thread.is_service && !can_reach(thread, close.next, [&](const Instruction& at) {
    return at.code == Code::kEnd || at.code == Code::kProgress ||
           (at.code == Code::kPost &&
            can_reach(thread, at.next, [&](const Instruction& next) { return &next == &at; }));
  });
}

void mark_reuses(Program& program, Thread& thread) {
  for (const Instruction& close : thread.code) {
    if (close.code != Code::kClose || has_given_up(thread, close)) continue;
    walk(thread, close.next, [&](Pc pc) {
      Instruction& at = thread.code[pc];
      if (!is_on_end(at.code) || std::ranges::find_first_of(at.pick.ids, close.pick.ids) == at.pick.ids.end())
        return true;
      for (const EndId end : at.pick.ids) {
        if (QueuePair& pair = program.queue_pairs[end / 2]; at.code == Code::kPost && pair.notes_mistakes)
          at.reuses = pair.notes_closes = pair.notes_strikes = true;
      }
      return at.code != Code::kReset || at.pick.ids.size() > 1 || close.pick.ids.size() > 1;
    });
  }
}

}  // namespace

bool may_break(const Instruction& at, const QueuePair& pair) {
  return at.code == Code::kClose || at.code == Code::kReset || at.post.key != kNone ||
         (at.post.notice != kNone && pair.rnr_fails);
}

void find_excuses(Program& program) {
  if (!can_excuse_aborts(program) || program.old.any_error_excuses) return;
  bool has_plain_abort = false;
  for (const Thread& thread : program.threads) {
    for (const Instruction& at : thread.code) {
      has_plain_abort |= is_plain_abort(at);
      for (const Pick& name : at.named) {
        for (const EndId end : name.ids) program.queue_pairs[end / 2].notes_strikes = true;
      }
    }
  }
  const std::vector<bool> breakable = find_breakable(program, true);
  const std::vector<bool> breakable_unclosed = find_breakable(program, false);
  for (uint32_t id = 0; QueuePair & pair : program.queue_pairs) {
    pair.notes_mistakes = breakable[id] && (has_plain_abort || pair.notes_strikes);
    pair.notes_strikes |= pair.notes_mistakes && !program.old.one_fault_excuses;
    pair.errs_without_close = breakable_unclosed[id++] && pair.notes_mistakes;
  }
  for (Thread& thread : program.threads) mark_reuses(program, thread);
  if (!program.old.one_fault_excuses) find_rails(program);
}

}  // namespace ringcheck::language
