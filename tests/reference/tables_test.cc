// The analyses trust the rows of language/tables. These tests hold each row against what its step really
// does.
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <bit>
#include <set>

#include "merge/usage.h"
#include "random/generator.h"
#include "reference/fabric/rules.h"
#include "reference/stuck/state_set.h"
#include "reference/variants.h"
#include "support/expectations.h"

namespace ringcheck {
namespace {

constexpr uint32_t kStatesOfEachProgram = 400;

// For each actor, the kinds of step that it can take and the conditions that hold for it.
std::vector<Guards> open_guards(const Fabric& fabric, const State& state) {
  const Program& program = fabric.program();
  std::vector<Guards> open(std::max<size_t>(program.ends(), program.threads.size()));
  std::vector<Step> steps;
  fabric.list_all(state, steps);
  for (const Step step : steps) {
    open[step.actor] |= step.kind == StepKind::kThread ? 0 : of(as_named_in_rows(step.kind));
  }
  Guards conditions = 0;
  for (const Code code : kInstructions) {
    conditions |= kInstructions[code].needs();
  }
  for (; conditions != 0; conditions &= conditions - 1) {
    const auto condition = static_cast<Condition>(std::countr_zero(conditions));
    const bool own = (of(condition) & kOfOneThread) != 0;
    for (uint32_t actor = 0; actor < (own ? program.threads.size() : program.ends()); ++actor) {
      open[actor] |= rules::holds(fabric, state, own ? actor : 0, actor, condition) ? of(condition) : 0;
    }
  }
  return open;
}

// Whether one of the words that have these roles for the step can lie in this array.
bool names_array(const Fabric& fabric, const Usage& usage, const State& state, Step step,
                 uint8_t Access::* column, uint32_t array) {
  if (step.kind == StepKind::kThread) {
    const Instruction& at = fabric.instruction(state, step.actor);
    return (kInstructions[at.code].words.*column & Access::kOperand) != 0 && at.word.array == array;
  }
  const int roles = kSteps[step.kind].words.*column;
  // No role names these words, so the reductions leave persistent ones alone and know of a crash.
  const Array& declared = fabric.program().arrays[array];
  if (step.kind == StepKind::kCrash) {
    return declared.host == step.actor;
  }
  const bool persists =
      step.kind == StepKind::kWriteBack ||
      (step.kind == StepKind::kSample && is_flush(state.ends[step.actor].requests[step.request].verb) &&
       state.ends[step.actor].requests[step.request].operand != 0);
  if (persists) {
    return column == &Access::reads && declared.persistent;
  }
  if (step.kind == StepKind::kDrain ||
      (fabric.program().arrays[array].device && column == &Access::writes && is_of_end(step.kind))) {
    return roles != 0 &&
           fabric.program().arrays[array].device;  // A full device queue drains its oldest word.
  }
  if (!is_of_end(step.kind)) {
    return (roles & Access::kOperand) != 0 && usage.arrays[array].storers.contains(step.actor);
  }
  const EndId requester = kSteps[step.kind].subject == StepRow::kItem ? peer_of(step.actor) : step.actor;
  return std::ranges::any_of(usage.ends[requester].posts, [&](const Post* post) {
    const int shared = roles & kVerbs[post->verb].words.*column;
    return ((shared & Access::kRemote) != 0 && post->remote.array == array) ||
           ((shared & Access::kLocal) != 0 && post->local.array == array);
  });
}

class Audit {
 public:
  void explore(const Program& program) {
    const Fabric fabric(program, {.repaired_losses = true});
    const Usage usage = find_usage(program);
    StateSet seen;
    State state;
    std::string bytes;
    const auto add = [&](const State& found) {
      encode(found, bytes);
      seen.insert(bytes);
    };
    if (fabric.start(state).ok()) {
      add(state);
    }
    for (uint32_t index = 0; index < std::min<size_t>(seen.size(), kStatesOfEachProgram); ++index) {
      decode(seen[index], state);
      const std::vector<Guards> open = open_guards(fabric, state);
      std::vector<Step> steps;
      fabric.list_all(state, steps);
      for (const Step step : steps) {
        if (State next = state; fabric.apply(next, step).ok()) {
          const Code code =
              step.kind == StepKind::kThread ? fabric.instruction(state, step.actor).code : Code::kJump;
          name_ = is_step(code) ? kInstructions[code].name : name_of(step.kind);
          taken.insert(name_);
          check_guards(step, code, open, open_guards(fabric, next));
          check_words(fabric, usage, state, step, next);
          add(next);
        }
      }
    }
  }

  std::set<std::string_view> taken;
  std::set<std::string> omissions;

 private:
  void omits(std::string_view what, Guards guards) {
    for (; guards != 0; guards &= guards - 1) {
      const auto* kind = std::ranges::find(kSteps, guards & -guards, [](StepKind each) { return of(each); });
      omissions.insert(kind == kSteps.end()
                           ? fmt::format("{} {} condition {}", name_, what, std::countr_zero(guards))
                           : fmt::format("{} {} {}", name_, what, name_of(*kind)));
    }
  }

  void check_guards(Step step, Code code, const std::vector<Guards>& before,
                    const std::vector<Guards>& after) {
    const Guards enabled = is_step(code) ? kInstructions[code].enables : kSteps[step.kind].enables;
    const Guards disabled = is_step(code) ? kInstructions[code].disables : kSteps[step.kind].disables;
    for (uint32_t actor = 0; actor < before.size(); ++actor) {
      omits("enables", after[actor] & ~before[actor] & ~enabled);
      omits("disables",
            before[actor] & ~after[actor] & ~disabled & ~(actor == step.actor ? of(step.kind) : 0));
    }
  }

  // With other values in all the words that it does not read, the step must do the same.
  void check_words(const Fabric& fabric, const Usage& usage, const State& before, Step step,
                   const State& after) {
    State other = before;
    for (uint32_t address = 0; address < before.memory.size(); ++address) {
      const uint32_t array = fabric.array_of(address);
      const Type& type = fabric.program().arrays[array].type;
      if (before.memory[address] != after.memory[address] &&
          !names_array(fabric, usage, before, step, &Access::writes, array)) {
        omissions.insert(fmt::format("{} writes a word", name_));
      }
      if (!names_array(fabric, usage, before, step, &Access::reads, array)) {
        other.memory[address] = before.memory[address] == type.low ? type.high : type.low;
      }
    }
    const bool ok = fabric.enabled(other, step) && fabric.apply(other, step).ok();
    other.memory = after.memory;
    for (size_t thread = 0; thread < other.threads.size(); ++thread) {
      other.threads[thread].old_values = after.threads[thread].old_values;  // They go with memory.
      other.threads[thread].dates = after.threads[thread].dates;
    }
    if (!ok || other != after) {
      omissions.insert(fmt::format("{} reads a word", name_));
    }
  }

  std::string_view name_;
};

TEST(Tables, EachRowCoversWhatItsStepDoes) {
  Audit audit;
  for (const Expectation& expectation : all_expectations()) {
    audit.explore(build_program(load_variant(expectation.file, expectation.defines)));
  }
  for (uint64_t seed = 0; seed < 200; ++seed) {
    audit.explore(program_of(random_draft(seed)));
  }
  EXPECT_THAT(audit.omissions, testing::IsEmpty());
  for (const StepKind kind : kSteps) {
    EXPECT_TRUE(kind == StepKind::kThread || !is_literal(kind) || audit.taken.contains(name_of(kind)))
        << name_of(kind);
  }
  for (const Code code : kInstructions) {
    const std::string_view name = kInstructions[code].name;
    EXPECT_TRUE(!is_step(code) || code == Code::kAbort || code == Code::kCut || code == Code::kLeave ||
                audit.taken.contains(name))
        << name;
  }
}

}  // namespace
}  // namespace ringcheck
