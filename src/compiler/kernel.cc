// Assembles a kernel from the writers in code/ and forget/.
#include "compiler/code/kernel.h"

#include <fmt/format.h>

#include "compiler/code/completion_code.h"
#include "compiler/code/native_rule.h"
#include "compiler/code/scan_code.h"
#include "compiler/code/thread_code.h"
#include "compiler/forget/forget.h"
#include "compiler/pull/shape_keys.h"
#include "merge/hang_graph.h"

namespace ringcheck::compiler {
namespace {

class KernelWriter {
 public:
  KernelWriter(const Codegen& codegen, const ActionTable& table)
      : codegen_(codegen),
        code_(codegen.code),
        program_(codegen.program),
        layout_(codegen.layout),
        table_(table) {
    for (EndId end = 0; end < program_.ends(); ++end) {
      directions_.emplace_back(codegen, end);
    }
    const auto take = [&](const Action& action) { return take_fabric_step(action, action.choice); };
    const Function quiet =
        has_step(program_, Code::kQuiet) ? define_quiet(codegen, directions_, table, take) : nullptr;
    for (uint32_t thread = 0; thread < program_.threads.size(); ++thread) {
      threads_.push_back(define_thread(codegen, directions_, thread, quiet));
    }
    take_eager_steps_ = code_.define("", [&] { take_eager_steps(); });
  }

  void write() {
    constexpr int64_t kEveryone = ~kStatusMask;
    code_.define("start", [&] {
      code_.note(kSpillNote, 0);
      // As on the reference checker, every thread comes to its first step before any takes one.
      for (const auto entry : {entry_to_try_start, entry_to_start}) {
        for (uint32_t thread = 0; thread < threads_.size(); ++thread) {
          if (program_.threads[thread].recovers) continue;
          leave_unless_taken(code_.call(threads_[thread], entry(layout_.threads[thread])));
        }
      }
      finish_step(code_.call(take_eager_steps_, kEveryone));
    });
    code_.define("resume", [&] {
      code_.copy_other_to_state(layout_.words);
      for (uint32_t thread = 0; thread < threads_.size(); ++thread) {
        code_.when(code_.argument() == thread, [&] {
          code_.leave(
              code_.call(threads_[thread], entry_to_resume(layout_.threads[thread].position.get(code_))));
        });
      }
    });
    define_forget(codegen_, directions_);
    define_checks(codegen_, directions_, table_);
    define_shape_keys(codegen_);
    for (size_t index = 0; index < table_.actions.size(); ++index) {
      code_.define(fmt::format("action{}", index), [&] { write_action(table_.actions[index]); });
    }
  }

 private:
  void leave_unless_taken(Value result) { code_.leave_if(result & kStatusMask, result); }

  // Only a step that is taken counts, since any other may write anything before it gives up.
  void finish_step(Value status) {
    code_.leave(select(status == kTaken && code_.noted(kSpillNote), codegen_.given_up(kSpilled), status));
  }

  // The argument is the wake set. The order is that of the reference checker, so that both meet the same
  // violation.
  void take_eager_steps() {
    const Cell wakes = code_.cell(code_.argument());
    const auto take_one_round = [&] {
      int64_t group = 0;
      Value awake = 0;
      const auto run = [&](int64_t wake, Value able, const std::function<Value()>& agent) {
        if (wake != 0 && wake != std::exchange(group, wake)) {
          awake = wakes.get() & wake;
          wakes.set(wakes.get() & ~wake);
        }
        code_.when(wake != 0 && awake && able, [&] {
          const Value result = agent();
          leave_unless_taken(result);
          wakes.set(wakes.get() | result);
        });
      };
      for (uint32_t thread = 0; thread < threads_.size(); ++thread) {
        const Value position = layout_.threads[thread].position.get(code_);
        const Value eager =
            rests_where(codegen_, thread, [&](Pc pc) { return codegen_.plan.eager[thread][pc]; });
        run(codegen_.wake_thread(thread), eager, [&] {
          const Value result = code_.call(threads_[thread], entry_to_resume(position));
          codegen_.note_outcome((layout_.threads[thread].position.get(code_) != position) << kWokeBit);
          return result;
        });
      }
      for (DirectionCode& direction : directions_) {
        run(direction.wake_self(), 1,
            [&] { return code_.call(code_.define("", [&] { direction.take_eager_steps(); })); });
      }
      wakes.set(wakes.get() & every_wake());
    };
    code_.repeat_while([&] { return wakes.get(); }, take_one_round);
  }

  int64_t every_wake() const {
    int64_t wakes = 0;
    for (uint32_t thread = 0; thread < threads_.size(); ++thread) {
      wakes |= codegen_.wake_thread(thread);
    }
    for (const DirectionCode& direction : directions_) {
      wakes |= direction.wake_self();
    }
    return wakes;
  }

  Value take_fabric_step(const Action& action, Value choice) {
    Function& step = fabric_steps_[&action];
    if (step == nullptr) {
      step = code_.define(
          "", [&] { write_fabric_step(action, action.more_choices ? code_.argument() : action.choice); });
    }
    return code_.call(step, choice);
  }

  void write_action(const Action& action) {
    code_.copy_other_to_state(layout_.words);
    code_.note(kSpillNote, 0);
    const auto choice = [&] { return action.more_choices ? code_.argument() : action.choice; };
    const Value result =
        action.kind == ActionKind::kThread
            ? code_.call(threads_[action.actor],
                         entry_to_step(layout_.threads[action.actor].position_of(action.pc), choice()))
            : take_fabric_step(action, choice());
    if (action.kind != ActionKind::kThread && !program_.completion_queues.empty()) {
      leave_unless_taken(result);
      check_for_overrun(codegen_);
    }
    if (action.kind != ActionKind::kThread && native_rule_of(action.kind).reorders_placement &&
        codegen_.plan.dead().ends[action.actor].placement_order) {
      leave_unless_taken(result);
      code_.when((choice() & kByIndex) == 0, [&] { sort_placement(codegen_, action.actor); });
    }
    code_.when(result == kTaken || (result & kStatusMask), [&] { finish_step(result); });
    finish_step(code_.call(take_eager_steps_, result));
  }

  void write_fabric_step(const Action& action, Value choice) {
    if (needs_numbers(program_, action.kind, action.actor, action.choice))
      code_.reach(Points::kNeededNumbers);
    native_rule_of(action.kind).fire({codegen_, directions_, action}, choice);
  }

  const Codegen& codegen_;
  Emitter& code_;
  const Program& program_;
  const Layout& layout_;
  const ActionTable& table_;
  std::vector<DirectionCode> directions_;
  std::vector<Function> threads_;
  std::map<const Action*, Function> fabric_steps_;
  Function take_eager_steps_ = nullptr;
};

}  // namespace

std::string write_kernel(const Plan& plan, const Layout& layout, const ActionTable& table, CodeEffort effort,
                         size_t most_instructions) {
  return make_object(
      effort, [&](Emitter& code) { KernelWriter(Codegen(plan, layout, code), table).write(); },
      most_instructions);
}

Kernel::Kernel(const ActionTable& table, std::unique_ptr<const NativeModule> code)
    : module(std::move(code)),
      start(module->find("start")),
      scan(module->find("scan")),
      shape_keys(module->find("shape_keys")),
      resume(module->find("resume")),
      forget(module->find("forget")),
      progress(module->find("progress")),
      can_be_cut(module->find("can_be_cut")),
      owes_goal(module->find("owes_goal")),
      check_finals(module->find("check_finals")) {
  for (size_t index = 0; index < table.actions.size(); ++index) {
    actions.push_back(module->find(fmt::format("action{}", index)));
  }
}

}  // namespace ringcheck::compiler
