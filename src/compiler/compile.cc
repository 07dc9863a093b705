#include "compiler/compile.h"

#include <algorithm>

#include "compiler/actions/usual_changes.h"
#include "compiler/expander/native_model.h"
#include "compiler/expander/stepper.h"

namespace ringcheck {
namespace compiler {

NativeModel::NativeModel(Program checked, const CompileOptions& chosen)
    : program(std::move(checked)),
      options(chosen),
      plan(program, {}),
      layout(plan),
      table(plan, layout),
      quick_(plan, layout, table, Effort::kQuickToCompile),
      current_(&quick_),
      initial_state_(layout.blank_state(program)) {
  Stepper stepper(table, layout.words, program.points.count);
  if (const int64_t status = stepper.run(quick_.start, initial_state_.data()); status != kTaken) {
    initial_violation_ = violation_of(status);
  }
  initial_coverage_.assign(stepper.coverage().begin(), stepper.coverage().end());
  components_ = fine_components(plan, layout, table);
  for (const StreamLayout& stream : layout.streams) {
    if (stream.delivered.total_bits() != 0) {
      progress_fields_.push_back(stream.delivered.bit_field());
    }
  }
}

void NativeModel::optimise() const {
  std::call_once(optimising_, [&] {
    current_.store(&optimised_.emplace(plan, layout, table, Effort::kQuickToRun), std::memory_order_release);
  });
}

}  // namespace compiler

void check_state_width(const Program& program) {
  [[maybe_unused]] const compiler::Layout layout(Plan(program, {}));
}

std::shared_ptr<const Model> compile(const Program& program, const CompileOptions& options) {
  return std::make_shared<compiler::NativeModel>(program, options);
}

}  // namespace ringcheck
