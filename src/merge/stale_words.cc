#include "merge/stale_words.h"

#include <algorithm>

#include "language/flow_graph.h"
#include "language/locks.h"
#include "merge/usage.h"

namespace ringcheck {
namespace {

// By pc: a load of the array can follow that instruction, with nothing between that orders loads.
std::vector<bool> load_follows(const Thread& thread, uint32_t array, bool across_retries) {
  return goal_follows(
      thread, [&](const Instruction& at) { return at.code == Code::kLoad && at.word.array == array; },
      [&](const Instruction& at) {
        return !kInstructions[at.code].orders_loads && (across_retries || at.code != Code::kRetry);
      });
}

}  // namespace

StaleWords::StaleWords(const Program& program)
    : uses_(program.threads.size()), dates_(program.threads.size()) {
  if (program.cpu != Cpu::kArm) {
    return;
  }
  const Usage usage = find_usage(program);
  for (uint32_t id = 0; id < uses_.size(); ++id) {
    const Thread& thread = program.threads[id];
    const std::vector<bool> is_guarded = guarded_arrays(program, thread);
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      const uint32_t array = thread.code[pc].word.array;
      if (thread.code[pc].code != Code::kLoad || !usage.arrays[array].changes_under(id) ||
          is_guarded[array] || program.arrays[array].is_crash_mark) {
        continue;
      }
      if (!uses_[id].contains(array)) {
        uses_[id][array] = {load_follows(thread, array, true), load_follows(thread, array, false)};
      }
      uses_[id][array].keeps[pc] = true;
    }
    std::set<uint32_t> remembered;
    for (const auto& [array, use] : uses_[id]) {
      for (Pc pc = 0; pc < thread.code.size(); ++pc) {
        if (use.remembers[pc] && is_step(thread.code[pc].code)) remembered.insert(array);
      }
    }
    dates_[id] = Dates(program, thread, remembered);
  }
}

bool StaleWords::is_dated(uint32_t array) const {
  return std::ranges::any_of(
      dates_, [&](const Dates& dates) { return dates.lost.contains(array) || dates.born.contains(array); });
}

uint32_t fixed_load(const Program& program, const Instruction& at) {
  const Type index = at.word.index == kNone ? Type() : program.exprs[at.word.index].range;
  return at.code == Code::kLoad && index.low == index.high ? program.arrays[at.word.array].first + index.low
                                                           : kNone;
}

}  // namespace ringcheck
