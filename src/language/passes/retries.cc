#include "language/passes/retries.h"

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "language/lowering/apart.h"
#include "language/passes/looks.h"

namespace ringcheck::language {
namespace {

bool can_gain_receives(const Program& program, EndId end) {
  const uint32_t pool = program.pool_of(end);
  const auto adds_one = [&](const Instruction& at) {
    return gives_receive(program, at, end) || (pool != kNone && pool_rung_by(program, at) == pool);
  };
  return std::ranges::any_of(
      program.threads, [&](const Thread& thread) { return std::ranges::any_of(thread.code, adds_one); });
}

// It moves its variable towards an end of its range.
bool steps_a_counter(const Program& program, const Thread& thread, const Instruction& at) {
  if (at.code != Code::kAssign || thread.variables[at.variable].type.wraps) return false;
  const Expr& value = program.exprs[at.value];
  const Expr& sum = value.op == Op::kFit ? program.exprs[value.a] : value;
  return at.text == kCounts ||
         ((sum.op == Op::kAdd || sum.op == Op::kSub) && program.exprs[sum.a].op == Op::kVar &&
          program.exprs[sum.a].value == at.variable && program.exprs[sum.b].op == Op::kConst);
}

// Like walk(), from behind `start`, while the poll's status is a refusal.
template <typename Visit>
void walk_refused(const Program& program, const Thread& thread, const Instruction& poll,
                  const Instruction& start, const Visit& visit) {
  const KnownVariables known = [&](uint32_t variable) {
    return variable == poll.variable ? std::optional(kRefusedStatus) : std::nullopt;
  };
  std::set<Pc> seen;
  for (std::vector<Pc> work = {start.next}; !work.empty();) {
    const Pc pc = work.back();
    work.pop_back();
    if (seen.insert(pc).second && visit(thread.code[pc]))
      for_each_way(program, thread.code[pc], known, [&](Pc next) { work.push_back(next); });
  }
}

// Some way must lead to a post on the same end, and on to a poll, without using up one of a number of tries.
bool can_try_again(const Program& program, const Thread& thread, const Instruction& poll) {
  std::set<int64_t> pickers;
  for_each_variable_read(program, poll, [&](int64_t variable) { pickers.insert(variable); });
  std::map<uint32_t, int> writers;  // By variable.
  walk_refused(program, thread, poll, poll, [&](const Instruction& at) {
    ++writers[at.variable];
    return true;
  });
  const auto next_steps = [&](const Instruction& start, Code code) {
    std::vector<const Instruction*> found;
    walk_refused(program, thread, poll, start, [&](const Instruction& at) {
      if (at.code == code && shares_end(at, poll)) found.push_back(&at);
      return !(code == Code::kPost && pickers.contains(at.variable)) &&
             !(writers[at.variable] == 1 && steps_a_counter(program, thread, at));
    });
    return found;
  };
  return std::ranges::any_of(next_steps(poll, Code::kPost), [&](const Instruction* post) {
    return !next_steps(*post, Code::kPoll).empty();
  });
}

}  // namespace

void mark_retries(Program& program) {
  for (Thread& thread : program.threads) {
    const std::vector<bool> looks = find_looks(program, thread);
    for (Pc pc = 0; pc < looks.size(); ++pc) {
      Instruction& at = thread.code[pc];
      if (at.code != Code::kPoll || !looks[pc]) continue;
      Interruptible::end_if_stopped();
      std::vector<EndId> ends = at.pick.ids;
      std::erase_if(ends, [&](EndId end) {
        return !program.queue_pair_of(end).is_srd() || !can_gain_receives(program, peer_of(end));
      });
      at.tries_again = !ends.empty() && can_try_again(program, thread, at);
      for (const EndId end : ends) program.queue_pairs[end / 2].retries[end % 2] |= at.tries_again;
    }
  }
}

}  // namespace ringcheck::language
