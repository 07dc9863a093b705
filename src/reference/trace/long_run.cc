#include "reference/trace/long_run.h"

#include <fmt/format.h>

#include "reference/trace/step_words.h"
#include "reference/trace/summary.h"

namespace ringcheck {

std::vector<std::string> sentences_of_long_run(const Program& program, const Trace& trace,
                                               const Violation& violation) {
  constexpr size_t kToldFaults = 4;
  constexpr size_t kToldLastSteps = 8;
  const size_t count = trace.literal_steps();
  std::vector<std::string> told = {fmt::format(
      "The run has {} literal steps, so only its first faults and its last steps are told.", count)};
  const Fabric fabric(program, {.repaired_losses = true});
  State state;
  fabric.start(state);
  size_t number = 0;
  size_t faults = 0;
  trace.each_step([&](Step step) {
    if (++number + kToldLastSteps <= count && (!is_fault(step.kind) || ++faults > kToldFaults)) {
      fabric.apply(state, step);
      return true;
    }
    const State before = state;
    Effects effects;
    fabric.apply(state, step, &effects);
    const StepWords words = words_for(fabric, before, step, effects);
    const std::string& actor = is_of_thread(step.kind) ? program.threads[step.actor].name : "the fabric";
    told.push_back(fmt::format("Step {}: {} {}{}.", number, actor, words.action, words.detail));
    return true;
  });
  told.push_back(closing_sentence(program, violation));
  return told;
}

}  // namespace ringcheck
