#include "compiler/compile.h"

#include <fmt/core.h>

#include <algorithm>

#include "base/error.h"
#include "compiler/expander/stepper.h"
#include "compiler/forms/form_model.h"
#include "compiler/marks/marked_model.h"
#include "compiler/native_model.h"
#include "compiler/pull/pulled_expander.h"
#include "compiler/walk/cover_runs.h"

namespace ringcheck {
namespace compiler {

NativeModel::NativeModel(Program checked, const CompileOptions& chosen, CodeSource source)
    : program(std::move(checked)),
      options(chosen),
      plan(program, options.reductions),
      layout(plan),
      table(plan, layout),
      source_(std::move(source)),
      quick_(table, code(CodeEffort::kQuickToCompile)),
      current_(&quick_),
      initial_state_(layout.blank_state(program)),
      pulls(plan, layout, table, start()) {
  for (size_t stream = 0; stream < layout.streams.size(); ++stream) {
    const Column& delivered = layout.streams[stream].delivered;
    if (delivered.total_bits() == 0) continue;
    progress_fields_.push_back(delivered.bit_field());
    most_progress_.push_back(program.streams[stream].messages);
  }
  for (const Column& budget : {layout.loss, layout.link_failures, layout.nic_failures, layout.crashes}) {
    if (budget.total_bits() != 0) fault_fields_.push_back(budget.bit_field());
  }
}

std::span<const uint8_t> NativeModel::start() {
  Stepper stepper(table, layout.words, program.points.count);
  int64_t status = stepper.run(quick_.start, initial_state_.data());
  if (status == kTaken) status = stepper.run(quick_.forget, initial_state_.data());
  if (status == kTooNarrow) {
    initial_state_ = layout.blank_state(program);  // The search is void from its first level.
  } else if (status != kTaken) {
    initial_violation_ = violation_of(status);
  }
  initial_coverage_.assign(stepper.coverage().begin(), stepper.coverage().end());
  // A run at a length of `any` can be in doubt.
  if (plan.reductions.applies(Reduction::kPulledSteps) && !initial_violation_ && program.sequences.empty()) {
    walking::reach_covers(*this, initial_coverage_);
  }
  return initial_coverage_;
}

std::unique_ptr<const NativeModule> NativeModel::code(CodeEffort effort) const {
  // The source would first have to analyse the variant again. So few take at most some 30 ms and 20 MB.
  constexpr size_t kFewInstructionsOfThreads = 4'000;
  constexpr size_t kFewInstructions = 300'000;
  if (!source_) return load_object(effort, write_kernel(plan, layout, table, effort));
  size_t length = 0;
  for (const Thread& thread : program.threads) length += thread.code.size();
  if (effort == CodeEffort::kQuickToRun || length > kFewInstructionsOfThreads)
    return load_object(effort, source_(effort));
  try {
    return load_object(effort, write_kernel(plan, layout, table, effort, kFewInstructions));
  } catch (const InputError&) {
    return load_object(effort, source_(effort));
  }
}

std::unique_ptr<Expander> NativeModel::expander() const { return pulled_expander(*this, false); }

void NativeModel::optimise() const {
  std::call_once(optimising_, [&] {
    try {
      current_.store(&optimised_.emplace(table, code(CodeEffort::kQuickToRun)), std::memory_order_release);
    } catch (const std::runtime_error&) {
      return;  // The search goes on with the code that it has.
    }
  });
}

}  // namespace compiler

namespace {

constexpr int64_t kMostStepsOfAThread = 25'000;

// The analyses take time by the square of a thread's steps, and come before there is any code to count.
void check_step_count(const Program& program) {
  for (const Thread& thread : program.threads) {
    if (const int64_t steps = std::ranges::count_if(thread.code, is_step, &Instruction::code);
        steps > kMostStepsOfAThread) {
      throw InputError(
          fmt::format("the variant would take too long to compile: {} has {} steps, and the limit is {}; "
                      "write it as a loop",
                      thread.name, steps, kMostStepsOfAThread));
    }
  }
}

}  // namespace

size_t check_state_width(const Program& program) {
  check_step_count(program);
  return compiler::Layout(Plan(program, {})).words;
}

std::vector<ReductionOff> reductions_off(const Program& program, Reductions reductions) {
  check_step_count(program);
  const Plan plan(program, reductions);
  return compiler::with_native_gaps(plan, compiler::ActionTable(plan, compiler::Layout(plan))).off(plan);
}

std::string generate_code(const Program& program, Reductions reductions, CodeEffort effort) {
  check_step_count(program);
  const Plan plan(program, reductions);
  const compiler::Layout layout(plan);
  return write_kernel(plan, layout, compiler::ActionTable(plan, layout), effort);
}

std::shared_ptr<const Model> compile(const Program& program, const CompileOptions& options,
                                     CodeSource source) {
  check_step_count(program);
  // The limit is on the stated bounds, so that no job meets it midway, as its queues are widened.
  if (options.reductions.widths != QueueWidths()) check_state_width(program);
  if (!program.sequences.empty()) {
    return compiler::compile_forms(program, options, std::move(source));
  }
  return with_marks(std::make_shared<compiler::NativeModel>(program, options, std::move(source)));
}

}  // namespace ringcheck
