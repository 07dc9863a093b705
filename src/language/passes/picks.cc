// A false assumption waits for a clock that is held up: see clock.cc. But one that only narrows an `any` must
// not, or each value that it leaves out would be a hang. Which it is depends on the state: can the thread get
// past it by any of its picks?
//
// The state before the picks answers that. So the code from an `any` to the assumptions that it can come to
// with no effect on others is there twice. The variant's own runs take a copy, whose assumptions never wait.
// The runs that judge `stuck` take the original, unless they begin within the copy. No hang is lost: each
// state within the copy has a twin in which the thread has not picked yet, and that is `stuck` if no pick
// helps.
#include <utility>

#include "language/flow_graph.h"
#include "language/passes/passes.h"
#include "language/signals.h"

namespace ringcheck::language {
namespace {

// One with a text is the CPU's own choice.
bool is_pick(const Instruction& at) { return at.code == Code::kAny && at.text.empty(); }

bool only_looks(const Instruction& at) {
  return !at.in_guard && at.code != Code::kAwait &&
         (!is_step(at.code) || at.code == Code::kAny || at.code == Code::kLoad || is_test(at.code));
}

void set_picks_apart(Program& program, Thread& thread) {
  std::vector<Instruction>& code = thread.code;
  const auto size = static_cast<Pc>(code.size());
  const auto is_cut = [](const Instruction& at) { return at.code == Code::kCut; };
  const std::vector<bool> leads_to_cut = goal_follows(thread, is_cut, only_looks);
  std::vector<bool> picks(size);
  for (Pc pc = 0; pc < size; ++pc) picks[pc] = leads_to_cut[pc] && is_pick(code[pc]);
  const std::vector<bool> follows =
      reached_from(thread, picks, [&](Pc, Pc to) { return leads_to_cut[to] || is_cut(code[to]); });
  std::vector<Pc> copy_of(size);
  for (Pc pc = 0; pc < size; ++pc) {
    copy_of[pc] = follows[pc] ? code.size() : pc;
    if (follows[pc]) code.push_back(code[pc]);
  }
  if (code.size() == size) return;
  for (Pc pc = size; pc < code.size(); ++pc) {
    code[pc].follows_pick = true;
    for_each_target(code[pc], [&](Pc& target) { target = copy_of[target]; });
  }
  const auto judges = static_cast<uint32_t>(thread.variables.size());
  thread.variables.push_back({"", {0, 1}});
  for (Pc pc = 0; pc < size; ++pc) {
    if (!picks[pc]) continue;
    const Pc next = std::exchange(code[pc].next, code.size());
    code[pc].which_variable = judges;
    program.exprs.push_back({.op = Op::kVar, .value = judges, .range = {0, 1}, .where = code[pc].where});
    code.push_back({.code = Code::kBranch,
                    .where = code[pc].where,
                    .next = next,
                    .other = copy_of[next],
                    .value = static_cast<ExprId>(program.exprs.size() - 1)});
  }
}

}  // namespace

void set_picks_apart(Program& program) {
  if (!has_clock(program)) return;
  for (Thread& thread : program.threads) set_picks_apart(program, thread);
}

}  // namespace ringcheck::language
