#include "compiler/usual_changes.h"

#include <algorithm>

namespace ringcheck::compiler {
namespace {

// The components that a thread changes from the step at `pc` up to its next one that is not eager.
void add_run(const Plan& plan, const Layout& layout, uint32_t id, Pc start, std::set<size_t>& changes) {
  const Thread& thread = plan.program.threads[id];
  std::set<Pc> seen = {start};
  for (std::vector<Pc> work = {start}; !work.empty();) {
    const Instruction& at = thread.code[work.back()];
    work.pop_back();
    if (at.code == Code::kStore && !plan.program.tso) {
      changes.insert(at.word.array);
    }
    for (const uint32_t picked : at.pick.ids) {
      const bool receives = at.code == Code::kRecv || at.code == Code::kHasNotice;
      changes.insert(at.code == Code::kDeliver
                         ? layout.stream_component(picked)
                         : layout.direction_component(receives ? peer_of(picked) : picked));
    }
    for (const Pc next : following(at)) {
      if ((plan.eager[id][next] || !is_step(thread.code[next].code)) && seen.insert(next).second) {
        work.push_back(next);
      }
    }
  }
}

}  // namespace

std::vector<size_t> usual_changes(const Plan& plan, const Layout& layout, const Action& action,
                                  const Footprint& footprint) {
  std::set<size_t> changes;
  for (const auto& [first, last] : footprint.writes) {
    changes.insert(std::ranges::upper_bound(plan.program.arrays, first, {}, &Array::first) -
                   plan.program.arrays.begin() - 1);
  }
  if (action.kind > ActionKind::kCommitStore) {
    changes.insert(layout.direction_component(action.actor));
    return {changes.begin(), changes.end()};
  }
  const Thread& thread = plan.program.threads[action.actor];
  changes.insert(layout.thread_component(action.actor));
  if (action.kind == ActionKind::kThread) {
    add_run(plan, layout, action.actor, action.pc, changes);
    for (const Pc pc : first_steps(thread, action)) {
      add_run(plan, layout, action.actor, pc, changes);
    }
  }
  for (Pc pc = 0; action.kind == ActionKind::kCommitStore && pc < thread.code.size(); ++pc) {
    if (thread.code[pc].code == Code::kStore) {
      add_run(plan, layout, action.actor, pc, changes);
    }
  }
  return {changes.begin(), changes.end()};
}

}  // namespace ringcheck::compiler
