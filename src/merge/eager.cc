#include "merge/eager.h"

#include <algorithm>

#include "language/crashes.h"
#include "language/traverse.h"

namespace ringcheck {
namespace {

// Whether it matters to `b` if `a` has been taken: `a` can take away what `b` needs, or bring about what `b`
// can do without. Bringing about what `b` only waits for does no harm.
bool matters_to(const EndUse& a, const EndUse& b) {
  return ((a.disables & (b.waits_for | b.tests) & ~kOfOneThread) | (a.enables & b.depends)) != 0;
}

bool unseen_on_end(const EndUse& use, const EndUsage& end, uint32_t thread) {
  return std::ranges::none_of(end.uses, [&](const auto& other) {
    return other.first != thread && (matters_to(use, other.second) || matters_to(other.second, use));
  });
}

// Whether the eager step at `start` can be followed by itself with only eager steps between.
bool repeats(const Thread& thread, const std::vector<bool>& eager, Pc start) {
  bool found = false;
  walk(thread, thread.code[start].next, [&](Pc pc) {
    found = found || pc == start;
    return !found && (eager[pc] || !is_step(thread.code[pc].code));
  });
  return found;
}

}  // namespace

bool is_unseen(const Program& program, const Usage& usage, const std::vector<bool>& can_fail, uint32_t thread,
               const Instruction& instruction) {
  const Code code = instruction.code;
  if (kInstructions[code].commutes != Commutes::kEagerly || instruction.in_guard ||
      (usage.may_pause[thread] && enables(code, kFabricSteps)) || writes_memory(program, code) ||
      !contested_loans(program, usage, instruction).empty()) {
    return false;
  }
  if (reads_word(code) && usage.arrays[instruction.word.array].changes_under(thread)) {
    return false;
  }
  // A crash can come just before a delivery, and undoes none.
  if (is_on_stream(code) && can_crash(program, program.threads[thread].host)) {
    return false;
  }
  // A receive that is given back early can no longer be missed. With a pool, `recv` gives none back.
  if (disables(code, of(StepKind::kNoReceive)) && std::ranges::any_of(instruction.pick.ids, [&](EndId end) {
        const QueuePair& queue_pair = program.queue_pair_of(end);
        return queue_pair.rnr_fails && (program.pool_of(end) == kNone || queue_pair.has_pieces());
      })) {
    return false;
  }
  // A post on an end in error gives a completion only until the end falls silent.
  if (code == Code::kPost &&
      std::ranges::any_of(instruction.pick.ids, [&](EndId end) { return can_fall_silent(program, end); })) {
    return false;
  }
  // A `poll` of a shared queue picks an end. The order of the steps that fill it decides whether it overruns.
  if (uses_completion_queue(program, instruction) &&
      (code != Code::kPost || std::ranges::any_of(instruction.pick.ids, [&](EndId end) {
         return can_fail[end] && can_overrun(program, program.completion_queue_of(end));
       }))) {
    return false;
  }
  return std::ranges::all_of(instruction.pick.ids, [&](uint32_t id) {
    return is_on_stream(code) ? !has_other(usage.deliverers[id], thread)
                              : unseen_on_end(use_of(program, code, id, false), usage.ends[id], thread);
  });
}

std::vector<bool> find_eager_steps(const Program& program, const Usage& usage,
                                   const std::vector<bool>& can_fail, uint32_t thread_id) {
  const Thread& thread = program.threads[thread_id];
  std::vector<bool> eager(thread.code.size());
  for (Pc pc = 0; pc < eager.size(); ++pc) {
    eager[pc] = is_unseen(program, usage, can_fail, thread_id, thread.code[pc]);
  }
  // A loop is best cut where the thread often waits anyway.
  for (const bool only_waiting : {true, false}) {
    for (Pc pc = 0; pc < eager.size(); ++pc) {
      const bool waits = needs(thread.code[pc].code, of(Condition::kCompletion, Condition::kNotice));
      if (eager[pc] && (!only_waiting || waits) && repeats(thread, eager, pc)) {
        eager[pc] = false;
      }
    }
  }
  return eager;
}

}  // namespace ringcheck
