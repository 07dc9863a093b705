#include "reference/trace/early_receives.h"

#include <algorithm>

namespace ringcheck {
namespace {

struct EarlyReceive {
  uint32_t thread = 0;
  uint32_t pool = 0;
  size_t ahead = 0;  // So many of the thread's oldest stores came before it.
};

}  // namespace

bool takes_early_receive(const Program& program, const Trace& trace) {
  if (program.pools.empty()) return false;
  const Fabric fabric(program, {.repaired_losses = true});
  State state;
  fabric.start(state);
  std::vector<EarlyReceive> early;
  for (const Step step : trace.steps()) {
    if (step.kind == StepKind::kThread && fabric.instruction(state, step.actor).code == Code::kPostRecv) {
      early.push_back({step.actor, fabric.instruction(state, step.actor).number,
                       state.threads[step.actor].stores.size()});
    }
    for (EarlyReceive& each : early) {
      each.ahead -=
          step.kind == StepKind::kCommitStore && step.actor == each.thread && step.which < each.ahead ? 1 : 0;
    }
    std::erase_if(early, [](const EarlyReceive& each) { return each.ahead == 0; });
    fabric.apply(state, step);
    const auto is_taken = [&](const EarlyReceive& each) {
      return std::ranges::count(early, each.pool, &EarlyReceive::pool) > state.receives[each.pool];
    };
    if (std::ranges::any_of(early, is_taken)) return true;
  }
  return false;
}

}  // namespace ringcheck
