// `fair` is said at a `progress` statement, but is a property of its goal. A parameter may pick between a
// fair statement and a plain one.
#include "language/passes/passes.h"
#include "language/syntax/diagnostics.h"

namespace ringcheck::language {
namespace {

void check_finish(const Program& program, std::string_view length) {
  if (!length.empty())
    refuse(program.fair_finish, "`fair finish` needs a fixed length, but {} is `any`", length);
  const auto must_end = [](const Thread& thread) { return !thread.is_service && !thread.is_clock; };
  if (program.streams.empty() && std::ranges::none_of(program.threads, must_end))
    refuse(program.fair_finish,
           "`fair finish` needs a process or a stream; for a goal, write `fair progress`");
}

}  // namespace

void find_fair_goals(Program& program, std::string_view length) {
  if (must_finish(program)) check_finish(program, length);
  std::vector<const Instruction*> firsts(program.goals.size());
  for (const Thread& thread : program.threads) {
    if (std::ranges::count(thread.code, Code::kProgress, &Instruction::code) == 0) continue;
    const std::vector<bool> is_on = switched_on(program, thread);
    for (Pc pc = 0; pc < thread.code.size(); ++pc) {
      const Instruction& at = thread.code[pc];
      if (at.code != Code::kProgress || at.number == kNone || !is_on[pc]) continue;
      ProgressGoal& goal = program.goals[at.number];
      const Instruction*& first = firsts[at.number];
      if (first == nullptr) first = &at;
      if (first->is_fair != at.is_fair) {
        refuse(at.where,
               "this `progress` and the one on line {} serve one goal, so both or neither must be `fair`; "
               "`progress(NAME);` serves another",
               first->where.line);
      }
      if (!at.is_fair) continue;
      if (!length.empty()) refuse(at.where, "a fair goal needs a fixed length, but {} is `any`", length);
      goal.is_fair = true;
      goal.where = first->where;
    }
  }
}

}  // namespace ringcheck::language
