#include "job/sizes/lifting.h"

#include <algorithm>

#include "compiler/compile.h"
#include "compiler/pull/spell_out.h"
#include "hunt/simulate.h"
#include "merge/action.h"
#include "merge/lanes.h"
#include "reference/merged/merged.h"

namespace ringcheck {
namespace {

// A `when` over slots has more arms at larger sizes, so an arm is known by its place in the text and its turn
// among those of that place.
std::optional<uint32_t> same_arm(const Thread& small, const Instruction& choose, uint32_t arm,
                                 const Thread& large) {
  const Location place = small.code[choose.arms.at(arm)].where;
  auto turn = std::count_if(choose.arms.begin(), choose.arms.begin() + arm,
                            [&](Pc pc) { return small.code[pc].where == place; });
  const auto twin = std::ranges::find_if(large.code, [&](const Instruction& at) {
    return at.code == Code::kChoose && at.where == choose.where;
  });
  for (uint32_t index = 0; twin != large.code.end() && index < twin->arms.size(); ++index) {
    if (large.code[twin->arms[index]].where == place && turn-- == 0) return index;
  }
  return {};
}

Bounds room_at_full_size(const Program& written, const Bounds& room_of_copy) {
  Bounds room = late_receives_lose_no_run(written) ? all_late_receives(written) : Bounds();
  for (const DefaultBound& bound : default_bounds(written, written)) {
    const auto raised = room_of_copy.find(bound.name);
    if (raised != room_of_copy.end() && raised->second > bound.value) room.insert(*raised);
  }
  return room;
}

}  // namespace

std::optional<LiftedRun> lift(const Program& written, const Program& copy, Reductions reductions,
                              const FoundViolation& found, const Bounds& room_of_copy) {
  LiftedRun lifted{.room = room_at_full_size(written, room_of_copy)};
  if (copy.threads.size() != written.threads.size() || copy.ends() != written.ends() ||
      !can_be_searched(written, lifted.room))
    return {};
  spell_out(copy, reductions, found.path, found.kind, [&](std::span<const StepId> steps, bool /*close*/) {
    lifted.path.insert(lifted.path.end(), steps.begin(), steps.end());
  });
  const auto semantics = merged_semantics(copy, reductions);
  State state;
  semantics->start(nullptr, [&](const Transition& start) { state = start.state; });
  for (StepId& step : lifted.path) {
    const State before = state;
    semantics->follow(before, step, [&](const Transition& taken) { state = taken.state; });
    if (kind_of(step) != ActionKind::kThread) continue;
    const uint32_t thread = actor_of(step);
    const Instruction& at = semantics->fabric().instruction(before, thread);
    if (at.code != Code::kChoose) continue;
    const uint32_t arm = arm_of(static_cast<uint32_t>(step));
    const std::optional<uint32_t> same = same_arm(copy.threads[thread], at, arm, written.threads[thread]);
    if (!same) return {};
    step = step - arm + *same;
  }
  if (found.kind != ViolationKind::kStuck) return lifted;
  // The hang is a guess, and the replay would search without end for a way out of it.
  const std::shared_ptr<const Model> model = compile(with_bounds(written, lifted.room), {reductions});
  if (model->initial_violation()) return {};
  hunt::Runner runner(*model);
  std::optional<std::vector<StepId>> path = path_to_hang(runner, std::move(lifted.path), 0);
  if (!path) return {};
  lifted.path = *std::move(path);
  return lifted;
}

}  // namespace ringcheck
