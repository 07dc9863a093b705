#include "compiler/stubborn/rank.h"

#include <algorithm>

#include "language/traverse.h"

namespace ringcheck::compiler {
namespace {

// Whether some statement adds to the variable, and none subtracts from it or lets it wrap.
bool counts_up(const Program& program, const Thread& thread, uint32_t variable) {
  const auto is_changed_by = [&](Op op) {
    return std::ranges::any_of(thread.code, [&](const Instruction& at) {
      bool found = false;
      for_each_part(program, at.code == Code::kAssign && at.variable == variable ? at.value : kNone,
                    [&](const Expr& part) {
                      found = found || (part.op == op && program.exprs[part.a].op == Op::kVar &&
                                        program.exprs[part.a].value == variable);
                    });
      return found;
    });
  };
  return !thread.variables[variable].type.wraps && is_changed_by(Op::kAdd) && !is_changed_by(Op::kSub);
}

}  // namespace

// A variable that is declared earlier weighs more, as it belongs to an outer loop.
Ranking::Ranking(const Plan& plan, const Layout& layout) : plan_(plan), layout_(layout) {
  for (uint32_t id = 0; id < layout.threads.size(); ++id) {
    const Thread& thread = plan.program.threads[id];
    const ThreadLayout& own = layout.threads[id];
    std::vector<std::vector<Counter>>& counters = counters_.emplace_back(own.rests.size());
    uint64_t weight = 1;
    for (uint32_t variable = thread.variables.size(); variable-- > 0;) {
      if (own.scalar_of[variable] == kNone || !counts_up(plan.program, thread, variable)) {
        continue;
      }
      for (size_t position = 0; position < own.rests.size(); ++position) {
        if (plan.liveness.live(id, own.rests[position], variable)) {
          counters[position].push_back({&own.scalars[own.scalar_of[variable]], weight});
        }
      }
      const Type& type = thread.variables[variable].type;
      weight *= static_cast<uint64_t>(type.high) - type.low + 1;
    }
  }
}

Ranking::Rank Ranking::rank_of(const uint64_t* state) const {
  Rank rank = {0, 0, 0, UINT32_MAX, 0};
  auto& [progress, errors, counted, work_done, positions] = rank;
  for (const StreamLayout& stream : layout_.streams) {
    progress += stream.delivered.read(state);
  }
  for (uint32_t id = 0; id < layout_.threads.size(); ++id) {
    const ThreadLayout& own = layout_.threads[id];
    const int64_t position = own.position.read(state);
    progress += plan_.program.threads[id].code[own.rests[position]].code == Code::kEnd ? 1 : 0;
    for (const Counter& counter : counters_[id][position]) {
      counted += counter.weight * counter.column->read(state);
    }
    work_done -= own.stores.read_size(state);
    positions += position;
  }
  for (const DirectionLayout& own : layout_.directions) {
    errors += own.error.read(state);
    work_done -= 4 * own.items.read_size(state) - 2 * own.placing.read(state) +
                 3 * own.unexecuted.read_size(state) + 2 * own.requests.read_size(state) +
                 own.notices.read_size(state) + own.completions.read_size(state);
  }
  return rank;
}

}  // namespace ringcheck::compiler
