#include "merge/eager.h"

#include <algorithm>

#include "merge/liveness.h"

namespace ringcheck {
namespace {

bool unseen_on_end(Code code, const EndUsage& end, bool overflows, uint32_t thread) {
  const auto others = [&](const ThreadSet& threads) { return has_other(threads, thread); };
  if (code == Code::kPost) {
    return !others(end.posters) && !others(end.completion.two_way) && !others(end.room.all) &&
           !(overflows && others(end.pollers));
  }
  if (code == Code::kPoll) {
    return !others(end.pollers) && !others(end.completion.all) && !others(end.room.two_way) &&
           !(overflows && others(end.posters));
  }
  return !others(end.receivers) && !others(end.notice.all);
}

bool unseen(const Program& program, const Usage& usage, uint32_t thread, const Instruction& instruction) {
  const Code code = instruction.code;
  // `final` is asked of states in which a service has yet to take its next step.
  const bool may_pause = program.threads[thread].is_service && !program.finals.empty();
  if (instruction.in_guard ||
      (may_pause && (code == Code::kStore || code == Code::kPost || code == Code::kRecv))) {
    return false;
  }
  switch (code) {
    case Code::kLoad: {
      const ArrayUsage& array = usage.arrays[instruction.word.array];
      return !array.fabric_writes && !has_other(array.storers, thread);
    }
    case Code::kStore:
      return program.tso;
    case Code::kFence:
    case Code::kFinishSettle:
      return true;
    case Code::kDeliver:
      return std::ranges::none_of(
          instruction.pick.ids, [&](uint32_t stream) { return has_other(usage.deliverers[stream], thread); });
    case Code::kPost:
    case Code::kPoll:
    case Code::kRecv:
      return std::ranges::all_of(instruction.pick.ids, [&](EndId end) {
        return unseen_on_end(code, usage.ends[end], program.queue_pair_of(end).overflows, thread);
      });
    default:
      return false;
  }
}

// Whether the eager step at `start` can be followed by itself with only eager steps between.
bool repeats(const Thread& thread, const std::vector<bool>& eager, Pc start) {
  std::vector<bool> seen(thread.code.size());
  for (std::vector<Pc> work = {thread.code[start].next}; !work.empty();) {
    const Pc pc = work.back();
    work.pop_back();
    if (pc == start) {
      return true;
    }
    if (!seen[pc] && (eager[pc] || !is_step(thread.code[pc].code))) {
      seen[pc] = true;
      std::ranges::copy(following(thread.code[pc]), std::back_inserter(work));
    }
  }
  return false;
}

}  // namespace

std::vector<bool> find_eager_steps(const Program& program, const Usage& usage, uint32_t thread_id) {
  const Thread& thread = program.threads[thread_id];
  std::vector<bool> eager(thread.code.size());
  for (Pc pc = 0; pc < eager.size(); ++pc) {
    eager[pc] = unseen(program, usage, thread_id, thread.code[pc]);
  }
  // A loop is best cut where the thread often waits anyway.
  for (const bool only_waiting : {true, false}) {
    for (Pc pc = 0; pc < eager.size(); ++pc) {
      const Code code = thread.code[pc].code;
      if (eager[pc] && (!only_waiting || code == Code::kPoll || code == Code::kRecv) &&
          repeats(thread, eager, pc)) {
        eager[pc] = false;
      }
    }
  }
  return eager;
}

}  // namespace ringcheck
