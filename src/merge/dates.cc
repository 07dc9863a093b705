#include "merge/dates.h"

#include <algorithm>

#include "language/flow_graph.h"
#include "language/locks.h"

namespace ringcheck {
namespace {

std::vector<bool> places_that_need(const Thread& thread, uint32_t date) {
  const auto reads = [&](const Instruction& at) {
    return std::ranges::count(at.after, date) != 0 || (is_on_old_answer(at.code) && at.date == date);
  };
  std::vector<bool> live = goal_follows(
      thread, reads, [&](const Instruction& at) { return at.date != date || at.index != kNone; });
  for (Pc pc = 0; pc < live.size(); ++pc) live[pc] = live[pc] || reads(thread.code[pc]);
  return live;
}

std::vector<bool> barred_places(const Program& program, const Thread& thread, uint32_t array, uint32_t lock) {
  const auto loads = [&](const Instruction& at) { return at.code == Code::kLoad && at.word.array == array; };
  const auto takes_it = [&](const Instruction& at) {
    return at.word.array == lock && takes_lock(program, at);
  };
  // A run can leave out the tries that fail.
  std::vector<bool> places = goal_follows(thread, loads, [&](const Instruction& at) {
    return !kInstructions[at.code].orders_loads && !takes_it(at);
  });
  for (Pc pc = 0; pc < places.size(); ++pc) places[pc] = !places[pc] && !loads(thread.code[pc]);
  return places;
}

}  // namespace

Dates::Dates(const Program& program, const Thread& thread, const std::set<uint32_t>& remembered) {
  const std::vector<Instruction>& code = thread.code;
  std::vector<bool> acquires(code.size());
  for (Pc pc = 0; pc < code.size(); ++pc) {
    acquires[pc] = code[pc].code == Code::kAcquire && takes_lock(program, code[pc]);
  }
  const std::vector<bool> is_behind_lock =
      reached_from(thread, acquires, [&](Pc pc, Pc) { return !kInstructions[code[pc].code].orders_loads; });
  for (Pc pc = 0; pc < code.size(); ++pc) {
    const Instruction& at = code[pc];
    if (at.code == Code::kLoad && remembered.contains(at.word.array) &&
        (is_behind_lock[pc] || !at.after.empty())) {
      lost.insert(at.word.array);
    }
  }
  if (lost.empty() && thread.answer_dates == 0) return;
  for (uint32_t date = 0; date < thread.dates.size(); ++date) {
    of_variables.push_back(cells);
    cells += thread.dates[date];
    if (date < thread.answer_dates) answers = cells;
    live.push_back(places_that_need(thread, date));
  }
  for (Pc pc = 0; pc < code.size(); ++pc) {
    const uint32_t array = code[pc].word.array;
    if ((acquires[pc] || (array != kNone && code[pc].date != kNone)) && born.emplace(array, cells).second) {
      cells += program.arrays[array].size;
    }
  }
  for (const auto& [lock, cell] : born) {
    if (!program.arrays[lock].is_lock) continue;
    for (const uint32_t array : lost)
      barred.push_back({array, lock, barred_places(program, thread, array, lock)});
  }
  for (const Instruction& at : code) {
    if (is_cpu_atomic(at.code) && born.contains(at.word.array) &&
        written.emplace(at.word.array, cells).second) {
      cells += program.arrays[at.word.array].size;
    }
  }
}

}  // namespace ringcheck
