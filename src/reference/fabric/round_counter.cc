#include "reference/fabric/round_counter.h"

#include <fmt/format.h>

#include <bit>

#include "language/rounds.h"

namespace ringcheck::rules {

void RoundCounter::enter_loop(const Instruction& at) {
  if (move_.program.old.long_loops_are_endless) {
    old_rounds_.resize(move_.program.threads[thread_].loops);
    old_rounds_[at.number] = 0;
  }
}

// Scalars that will not be read again are left out.
bool RoundCounter::repeats_saved_round() {
  const ThreadState& self = move_.state.threads[thread_];
  if (self.pc != saved_pc_ || (last_difference_ < self.variables.size() &&
                               self.variables[last_difference_] != saved_variables_[last_difference_])) {
    return false;
  }
  const std::vector<Variable>& variables = move_.program.threads[thread_].variables;
  for (uint32_t variable = 0; variable < variables.size(); ++variable) {
    const uint32_t size = variables[variable].size;
    const auto first = self.variables.begin() + move_.fabric.offset_of(thread_, variable);
    const auto saved = saved_variables_.begin() + move_.fabric.offset_of(thread_, variable);
    if (const auto differs = std::mismatch(first, first + size, saved).first;
        differs != first + size && (size > 1 || move_.fabric.liveness().live(thread_, self.pc, variable))) {
      last_difference_ = differs - self.variables.begin();
      return false;
    }
  }
  return true;
}

void RoundCounter::count_round() {
  const Thread& thread = move_.program.threads[thread_];
  const ThreadState& self = move_.state.threads[thread_];
  const Instruction& at = thread.code[self.pc];
  ++rounds_;
  if (move_.program.old.long_loops_are_endless) {
    old_rounds_.resize(thread.loops);
    if (++old_rounds_[at.number] == kOldEndlessRounds) {
      return move_.violate(ViolationKind::kEndless,
                           fmt::format("{} runs 100,000 rounds of a loop without taking a step", thread.name),
                           at.where);
    }
  } else if (rounds_ >= kFirstComparedRound) {
    outermost_ = std::max(outermost_, self.pc);
    if (repeats_saved_round()) {
      return move_.violate(ViolationKind::kEndless,
                           fmt::format("{} runs a loop for ever without taking a step", thread.name),
                           thread.code[outermost_].where);
    }
    if (std::has_single_bit(static_cast<uint64_t>(rounds_))) {
      outermost_ = saved_pc_ = self.pc;
      saved_variables_ = self.variables;
      last_difference_ = SIZE_MAX;
    }
  }
  if (rounds_ == kMaxRounds) {
    give_up_on_rounds(at.where.line);
  }
}

}  // namespace ringcheck::rules
