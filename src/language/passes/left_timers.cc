// `outlasts` promises a margin for what a holder does on its way to a `stop`. No margin covers a holder that
// will never get there, so its timer must not hold the longer one back for ever. docs/language.md, "Timers",
// says where a thread has *left* a timer. Where the code does not tell, clock.cc finds it from the
// runs.
#include <algorithm>
#include <map>
#include <utility>

#include "language/flow_graph.h"
#include "language/lowering/apart.h"
#include "language/passes/passes.h"

namespace ringcheck::language {
namespace {

bool can_rest_for_ever(const Instruction& at) {
  using enum Code;
  return at.in_guard || std::ranges::count(std::array{kEnd, kRecv, kGetEvent, kAwait, kChoose}, at.code) != 0;
}

bool waits_for_its_adapter(const Program& program, const Instruction& at) {
  const auto can_lack_room = [&](EndId end) { return !program.queue_pair_of(end).overflows; };
  return at.code == Code::kPoll ||
         (at.code == Code::kPost && std::ranges::any_of(at.pick.ids, can_lack_room));
}

// kAdd or kSub if it so changes a variable that cannot wrap, and otherwise kConst.
Op way_of_counting(const Program& program, const Instruction& at) {
  if (at.code != Code::kAssign) return Op::kConst;
  const Expr* value = &program.exprs[at.value];
  if (value->op == Op::kFit) value = &program.exprs[value->a];
  const auto steps = [&](ExprId own, ExprId by) {
    return program.exprs[own].op == Op::kVar && program.exprs[own].value == at.variable &&
           program.exprs[by].range.low > 0;
  };
  const bool counts = (value->op == Op::kSub && steps(value->a, value->b)) ||
                      (value->op == Op::kAdd && (steps(value->a, value->b) || steps(value->b, value->a)));
  return counts ? value->op : Op::kConst;
}

// Unmarks what counts as a `for` does: all the marked instructions that set its variable move that the same
// way.
void unmark_counting(const Program& program, const Thread& thread, std::vector<bool>& marked) {
  std::map<uint32_t, Op> ways;
  for (Pc pc = 0; pc < marked.size(); ++pc) {
    if (!marked[pc]) continue;
    const Op way = way_of_counting(program, thread.code[pc]);
    Op& common = ways.try_emplace(thread.code[pc].variable, way).first->second;
    if (common != way) common = Op::kConst;
  }
  for (Pc pc = 0; pc < marked.size(); ++pc)
    marked[pc] = marked[pc] && ways.at(thread.code[pc].variable) == Op::kConst;
}

// Unmarks the instructions to which no cycle of marked ones leads, by the edges that `for_each_next` gives.
void keep_those_behind_loops(std::vector<bool>& marked, const auto& for_each_next) {
  std::vector<uint32_t> ways_in(marked.size());
  std::vector<Pc> work;
  for (Pc pc = 0; pc < marked.size(); ++pc) {
    if (marked[pc]) for_each_next(pc, [&](Pc next) { ++ways_in[next]; });
  }
  for (Pc pc = 0; pc < marked.size(); ++pc) {
    if (marked[pc] && ways_in[pc] == 0) work.push_back(pc);
  }
  for (size_t done = 0; done < work.size(); ++done) {
    marked[work[done]] = false;
    for_each_next(work[done], [&](Pc next) {
      if (--ways_in[next] == 0 && marked[next]) work.push_back(next);
    });
  }
}

// Gives whether the thread starts or stops the timer at all.
bool mark_where_left(const Program& program, Thread& thread, uint32_t timer) {
  using enum Code;
  const auto is = [&](const Instruction& at, Code code) { return at.code == code && at.number == timer; };
  const auto changes = [&](const Instruction& at) { return is(at, kStartTimer) || is(at, kStopTimer); };
  const auto heeds = [&](const Instruction& at) { return is(at, kExpired) || is(at, kStopTimer); };
  const auto ends = [&](const Instruction& at) {
    return at.code == kEnd || at.code == kAbort || at.code == kCut;
  };
  if (std::ranges::none_of(thread.code, changes)) return false;
  const std::vector<bool> can_heed =
      goal_follows(thread, heeds, [&](const Instruction& at) { return !is(at, kStartTimer); });
  const auto can_come_to = [&](const auto& is_goal) {
    std::vector<bool> can = goal_follows(thread, is_goal, [](const Instruction&) { return true; });
    for (Pc pc = 0; pc < can.size(); ++pc) can[pc] = can[pc] || is_goal(thread.code[pc]);
    return can;
  };
  const std::vector<bool> can_change = can_come_to(changes);
  const std::vector<bool> can_look = can_come_to(heeds);
  const std::vector<bool> can_end = can_come_to(ends);
  std::vector<bool> has_forgotten(thread.code.size());
  for (Pc pc = 0; pc < thread.code.size(); ++pc)
    has_forgotten[pc] = !can_change[pc] && !(can_look[pc] && can_end[pc]);
  std::vector<bool> loops_on = has_forgotten;
  const auto forwards = [&](Pc pc, const auto& visit) { for_each_target(thread.code[pc], visit); };
  keep_those_behind_loops(loops_on, forwards);
  // A loop that can go on for ever with no `start` is a wait. One that counts its rounds cannot.
  std::vector<bool> spins(thread.code.size());
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    const Instruction& at = thread.code[pc];
    spins[pc] = !can_heed[pc] && !changes(at) && (at.code != kAssign || at.text != kCounts);
  }
  const std::vector<std::vector<Pc>> before = predecessors(thread);
  const auto backwards = [&](Pc pc, const auto& visit) { std::ranges::for_each(before[pc], visit); };
  // Once an outer loop is seen to count, it no longer resets the counter of an inner one.
  for (std::vector<bool> earlier; std::exchange(earlier, spins) != spins;) {
    keep_those_behind_loops(spins, forwards);
    keep_those_behind_loops(spins, backwards);
    unmark_counting(program, thread, spins);
  }
  for (Pc pc = 0; pc < thread.code.size(); ++pc) {
    Instruction& at = thread.code[pc];
    if (loops_on[pc] || spins[pc] || (has_forgotten[pc] && waits_for_its_adapter(program, at)) ||
        (can_rest_for_ever(at) && !can_heed[pc] && !heeds(at)))
      at.left_timers |= 1U << timer;
  }
  return true;
}

}  // namespace

void find_left_timers(Program& program) {
  for (uint32_t timer = 0; timer < program.timers.size(); ++timer) {
    const auto outlasts_it = [&](const DeclaredTimer& other) {
      return std::ranges::count(other.outlasts, timer) != 0;
    };
    if (std::ranges::none_of(program.timers, outlasts_it)) continue;
    for (uint32_t id = 0; id < program.threads.size(); ++id) {
      if (mark_where_left(program, program.threads[id], timer)) program.timers[timer].holders.push_back(id);
    }
  }
}

}  // namespace ringcheck::language
