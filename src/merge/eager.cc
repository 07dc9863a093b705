// Which steps of threads are eager. An *eager* step stays enabled and takes nothing from others, so any run
// can be reordered to take it early.
//
// A test *only waits* if it is the first step of an `await` or a `when`, and the guard fails when it is
// false. It can tell that something has happened, never that it has not. Any other test is *two-way*.
//
// These are eager:
// - Store, unless `cpu = sc`: always. Only its thread sees the store buffer. The commit is explicit.
// - Load, if no other thread and no adapter writes the array. The value cannot change meanwhile.
// - A fence, the wait of `settle`: always. They change nothing that others see. Under `arm`, ordering loads
//   early leaves more old values to load.
// - `deliver`, if no other thread delivers on the stream. Nothing else reads the stream.
// - Post, if on that end no other thread posts, tests `has_room`, or tests `has_completion` two-way. It only
//   enables the fabric. A post before an error gives the same completion as one after it, and the extra
//   packets may vanish.
// - `poll`, if on that end no other thread polls, tests `has_completion`, or tests `has_room` two-way. It
//   only makes room.
// - `recv`, if on that end no other thread receives or tests `has_notice`. It only makes room.
//
// These stay explicit all the same:
//
// - A step within a guard, and one step of each loop. So a small step is finite, and the fabric can always
//   become quiet while the threads stand still.
// - Under `when_full = overflow`, a post and a `poll` of different threads on one end, since their order
//   decides whether it overflows.
// - Stores, posts and `recv` of a thread that *may pause*, which means that the quiet state before them
//   matters. That is a service if the variant has a `final`, and any thread if another tests `quiet()` or
//   there is an avoidable end.
// - Under `ownership`, the posts, polls and stores to owned words of an end, if several threads take them.
// - A `deliver` on a host that can crash. A crash wipes out each other eager step, but for the packets of a
//   post, which may vanish.
// - A post on an end that can fall silent, since on an end in error it gives a completion only before then.
// - A step at which its thread has left a timer, since a longer one can expire just then.
// - Every step of a thread, in a search that must keep each fair run.
//
// A `choose` is one step with the first step of the guard that it picks: picking can be put off, since a
// guard that fails commits to nothing. One that fails at its first step is no step.
//
// `quiet()` is always the first step of a guard, and only waits, so it cannot tell that an eager step of the
// fabric was taken early. Eager steps of other threads leave a quiet state quiet. The moves of
// buffered_posts.cc happen while a store buffer is not empty, so they cross no quiet state.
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
