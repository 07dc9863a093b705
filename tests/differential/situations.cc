#include "differential/situations.h"

#include <algorithm>

#include "reference/fabric/signal_rules.h"
#include "reference/merged/forget.h"
#include "reference/merged/step_builder.h"

namespace ringcheck {

// Merged steps never rest between a `choose` and the first step of a guard.
bool SituationRecorder::has_only_picked_an_arm(const State& state) const {
  for (uint32_t id = 0; id < state.threads.size(); ++id) {
    const Thread& thread = plan_.program.threads[id];
    for (const Instruction& instruction : thread.code) {
      for (const Pc arm : instruction.arms) {
        if (std::ranges::count(next_steps(thread, arm, true), state.threads[id].pc) != 0) {
          return true;
        }
      }
    }
  }
  return false;
}

void SituationRecorder::expand(const State& state, Observer* observer, const TransitionVisitor& visit) const {
  inner_->expand(state, observer, visit);
  if (observer == nullptr) {
    return;  // A search for progress, whose states have no faults left.
  }
  merged::StepBuilder run{plan_, fabric(), nullptr, state};
  run.finish();
  // A post that is merged as a fence never waits in a store buffer.
  const bool post_waits = std::ranges::any_of(run.state.ends, &EndState::buffered);
  if (!run.outcome.ok() || post_waits || has_only_picked_an_arm(run.state)) {
    return;
  }
  for (uint32_t address = 0; address < state.memory.size(); ++address) {
    run.state.memory[address] *= plan_.usage.arrays[fabric().array_of(address)].read ? 1 : 0;
  }
  for (const ArmedQueue& queue : plan_.program.armed_queues) rules::note_new_entry(run.state, queue);
  for (EndState& end : run.state.ends) {
    const bool error = end.error;
    end = {};
    end.error = error;
  }
  for (ThreadState& thread : run.state.threads) {
    thread.settle_ahead = thread.settle_atomics = thread.settle_notices = thread.settle_end = 0;
    thread.old_values.clear();
    std::ranges::fill(thread.dates, 0);
  }
  // With its queues empty, what is dead in a state does not depend on which steps merged.
  std::string bytes;
  encode(merged::without_dead_values(plan_, fabric(), run.state), bytes);
  situations_.insert(std::move(bytes));
}

}  // namespace ringcheck
